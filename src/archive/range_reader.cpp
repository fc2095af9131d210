#include "archive/range_reader.hpp"

#include "core/check.hpp"
#include "core/utf8.hpp"

namespace larkspur {

Result<Payload> name_file_in_error(Result<Payload> bytes, std::string_view path) {
  if (!bytes) {
    bytes.error().message =
        fmt::format("cannot read '{}': {}", escape_text(path), bytes.error().message);
  }
  return bytes;
}

RangeReader::RangeReader(ArchiveReader& reader, const Entry& file, uint64_t offset, uint64_t length)
    : reader_(reader),
      file_name_(file.metadata.name),
      pieces_(reader, file, offset),
      requested_offset_(offset),
      end_offset_(offset + length),
      reads_(reader.get_loop()) {}

Task<Result<Payload>> RangeReader::read_next(size_t max_read_ahead) {
  CO_RETURN_IF_ERROR(co_await fill_read_ahead());
  if (requested_pieces_.empty()) co_return Payload();
  Result<Payload> bytes = co_await requested_pieces_.front().wait_for_result();
  requested_pieces_.pop_front();
  read_ahead_ = std::min(2 * read_ahead_, max_read_ahead);
  co_return name_file_in_error(std::move(bytes), file_name_);
}

Task<Result<>> RangeReader::fill_read_ahead() {
  while (requested_pieces_.size() < read_ahead_ && requested_offset_ < end_offset_) {
    CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces_.read_next());
    check_invariant(piece.has_value(), "the pieces of a file cover its size");
    const uint64_t start = std::exchange(
        requested_offset_, std::min(piece->offset + piece->span.totals.size, end_offset_));
    requested_pieces_.emplace_back(reader_.get_loop());
    reads_.spawn(forward_result(
        read_part(piece->span.slice, start - piece->offset, requested_offset_ - start),
        requested_pieces_.back()));
  }
  co_return {};
}

Task<Result<Payload>> RangeReader::read_part(Slice piece, uint64_t offset, uint64_t length) {
  CO_ASSIGN_OR_RETURN(const Payload plaintext, co_await reader_.read_piece(piece));
  co_return plaintext.get_slice(offset, length);
}

}  // namespace larkspur
