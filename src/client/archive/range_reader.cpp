#include "client/archive/range_reader.hpp"

#include "common/core/check.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {

Result<Payload> name_file_in_error(Result<Payload> bytes, std::string_view path) {
  if (!bytes) {
    bytes.error().message =
        fmt::format("cannot read '{}': {}", escape_text(path), bytes.error().message);
  }
  return bytes;
}

RangeReader::RangeReader(ArchiveReader& reader, Entry file, uint64_t offset, uint64_t length)
    : reader_(reader),
      file_(std::move(file)),
      offset_(offset),
      requested_offset_(offset),
      end_offset_(offset + length),
      pieces_(reader) {}

Task<Result<Payload>> RangeReader::read_next(size_t max_read_ahead) {
  pieces_.set_window(max_read_ahead);
  if (const Result<> result = co_await fill_read_ahead(); !result) {
    leaves_.reset();
    if (pieces_.is_empty()) co_return std::unexpected(result.error());
  }
  if (pieces_.is_empty()) co_return Payload();
  CO_ASSIGN_OR_RETURN(const Payload piece,
                      name_file_in_error(co_await pieces_.read_first(), file_.metadata.name));
  pieces_.pop_first();
  Payload bytes = piece.get_slice(offset_ - first_piece_offset_, end_offset_ - offset_);
  first_piece_offset_ += piece.get_size();
  offset_ += bytes.get_size();
  co_return bytes;
}

Task<Result<>> RangeReader::fill_read_ahead() {
  if (!leaves_ && pieces_.is_empty()) leaves_.emplace(reader_, file_, requested_offset_);
  while (leaves_ && !pieces_.is_full() && requested_offset_ < end_offset_) {
    CO_ASSIGN_OR_RETURN(const auto piece, co_await leaves_->read_next());
    check_invariant(piece.has_value(), "the pieces of a file cover its size");
    if (pieces_.is_empty()) first_piece_offset_ = piece->offset;
    requested_offset_ = piece->offset + piece->span.totals.size;
    pieces_.push_piece(piece->span.slice);
  }
  co_return {};
}

}  // namespace larkspur
