#include "client/gateway/piece_stream.hpp"

#include "client/archive/range_reader.hpp"
#include "common/core/check.hpp"

namespace larkspur::gateway {
namespace {

constexpr size_t kInitialWindow = 8;
constexpr size_t kWindowGrowthFactor = 4;

}  // namespace

Task<Result<std::optional<TreeEntry>>> PieceStream::read_entry() {
  CO_ASSIGN_OR_RETURN(item_, co_await tree_.read_next());
  offset_ = 0;
  co_return item_;
}

Task<Result<Payload>> PieceStream::read_piece() {
  if (!read_ahead_ && pieces_.is_empty()) {
    read_ahead_.emplace(tree_, LeafCursor(reader_, item_->entry, offset_));
  }
  if (const Result<> result = co_await fill_queue(); !result) {
    read_ahead_.reset();
    if (pieces_.is_empty())
      co_return name_file_in_error(std::unexpected(result.error()), item_->path);
  }
  check_invariant(!pieces_.is_empty(), "the pieces of a file cover its size");
  CO_ASSIGN_OR_RETURN(Payload piece,
                      name_file_in_error(co_await pieces_.read_first(), item_->path));
  pieces_.pop_first();
  offset_ += piece.get_size();
  ++read_count_;
  co_return piece;
}

size_t PieceStream::get_window_demand() const {
  return kInitialWindow + kWindowGrowthFactor * read_count_;
}

Task<Result<>> PieceStream::fill_queue() {
  while (read_ahead_ && !pieces_.is_full()) {
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await read_ahead_->file->read_next());
    if (leaf) {
      pieces_.push_piece(leaf->span.slice);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto item, co_await read_ahead_->tree.read_next());
    if (!item) break;
    if (item->entry.metadata.type == EntryType::kFile)
      read_ahead_->file.emplace(reader_, item->entry);
  }
  co_return {};
}

}  // namespace larkspur::gateway
