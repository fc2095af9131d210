#include "archive/range_reader.hpp"

#include "core/check.hpp"

namespace larkspur {

RangeReader::RangeReader(ArchiveReader& reader, const Entry& file, uint64_t offset, uint64_t length)
    : reader_(reader),
      pieces_(reader, file, offset),
      read_offset_(offset),
      requested_offset_(offset),
      end_offset_(offset + length),
      reads_(reader.get_loop()) {}

Task<Result<Payload>> RangeReader::read_next(size_t max_read_ahead) {
  if (read_offset_ == end_offset_) co_return Payload();
  CO_RETURN_IF_ERROR(co_await fill_read_ahead());
  CO_ASSIGN_OR_RETURN(Payload piece, co_await requested_pieces_.front().wait_for_result());
  requested_pieces_.pop_front();
  read_ahead_ = std::min(2 * read_ahead_, max_read_ahead);
  const std::string_view bytes =
      piece.get_bytes().substr(read_offset_ % kPieceSize, end_offset_ - read_offset_);
  if (bytes.empty()) co_return make_manifest_error("no piece holds offset {}", read_offset_);
  read_offset_ += bytes.size();
  co_return Payload(std::make_shared<Payload>(std::move(piece)), bytes);
}

Task<Result<>> RangeReader::fill_read_ahead() {
  while (requested_pieces_.size() < read_ahead_ && requested_offset_ < end_offset_) {
    CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces_.read_next());
    check_invariant(piece.has_value(), "the pieces of a file cover its size");
    requested_offset_ = piece->offset + piece->span.totals.size;
    requested_pieces_.emplace_back(reader_.get_loop());
    reads_.spawn(forward_result(reader_.read_piece(piece->span.slice), requested_pieces_.back()));
  }
  co_return {};
}

}  // namespace larkspur
