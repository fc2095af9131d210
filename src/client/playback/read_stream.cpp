#include "client/playback/read_stream.hpp"

#include <algorithm>
#include <filesystem>

namespace larkspur::playback {
namespace {

constexpr uint64_t kInitialWindow = 2 * kMiB;
// An editing program reads up to this much beyond a clip's first piece to probe it.
constexpr uint64_t kMaxProbeSize = 3 * kMiB;
// It suffices for a player's first seconds.
constexpr uint64_t kProbeWindow = 10 * kMiB;
// A fetch takes seconds on a long path, so the window must fill the link after two of them.
constexpr uint64_t kWindowGrowthFactor = 16;
// The kernel and a demuxer reorder their reads by less than this.
constexpr uint64_t kMaxReorderDistance = 6 * kMiB;
// Bounds the number of small files in a window.
constexpr uint64_t kMinWeight = 128 * kKiB;
// A demuxer opens a clip by reading the index at its end.
constexpr uint64_t kMinClipSize = 16 * kMiB;
constexpr uint64_t kTailSize = kMiB;
constexpr size_t kMaxTailPieceCount = 6;

uint64_t compute_full_window(uint64_t read_bytes) {
  return std::min(kInitialWindow + kWindowGrowthFactor * read_bytes, kProbeWindow) +
         kWindowGrowthFactor * (read_bytes - std::min(read_bytes, kMaxProbeSize));
}

uint64_t get_weight(const Piece& piece) { return std::max(piece.size, kMinWeight); }

std::filesystem::path get_extension(const Entry& entry) {
  return std::filesystem::path(entry.metadata.name).extension();
}

}  // namespace

ReadStream::ReadStream(ArchiveReader& reader, PieceCache& cache, PiecePtr first_piece,
                       EndPredicate is_end)
    : reader_(reader),
      cache_(cache),
      is_end_(std::move(is_end)),
      items_{{.piece = std::move(first_piece), .is_read = true}},
      moved_(reader.get_loop()),
      prefetcher_(reader.get_loop()),
      tail_prefetchers_(reader.get_loop()) {}

// A read far ahead continues the stream only at the start of a file: a player skips frames, or
// reads several at once. Any other, as of a clip's index at its end, must not discard the pieces
// between.
std::optional<size_t> ReadStream::find_index(const Inode& file, uint64_t offset) const {
  const Piece& last = *items_.back().piece;
  if (last.file->number == file.number && last.offset + last.size == offset) return items_.size();
  const auto item = std::ranges::find_if(
      items_, [&](const Item& candidate) { return candidate.piece->contains(file, offset); });
  if (item == items_.end()) return std::nullopt;
  const size_t index = item - items_.begin();
  const bool is_far_ahead =
      index > position_ && get_distance(position_, index) > kMaxReorderDistance;
  return is_far_ahead && item->piece->offset != 0 ? std::nullopt : std::optional(index);
}

void ReadStream::record_read(const PiecePtr& piece, uint64_t requested_bytes, uint64_t max_window) {
  const size_t index = *find_index(*piece->file, piece->offset);
  if (index == items_.size()) {
    prefetcher_.cancel_all();
    append_piece(piece);
    is_at_end_ = false;
  }
  // It differs if the prefetch failed.
  items_[index].piece = piece;
  if (!items_[index].is_read) mark_item_read(index);
  position_ = std::max(position_, index);
  window_ =
      std::min(std::max(compute_full_window(read_bytes_), std::min(requested_bytes, kProbeWindow)),
               max_window);
  // A piece that was skipped stays longer, because another thread of the reader may still need it.
  while (get_distance(0, position_) >
         (items_.front().is_read ? kMaxReorderDistance : window_ / 2)) {
    items_.pop_front();
    --position_;
  }
  if (!is_at_end_ && prefetcher_.get_task_count() == 0) prefetcher_.spawn(prefetch_files());
  moved_.notify_all();
}

uint64_t ReadStream::get_window_demand() const {
  return is_at_end_ ? get_distance(position_, items_.size() - 1) : compute_full_window(read_bytes_);
}

uint64_t ReadStream::get_committed_bytes() const {
  return std::max(get_distance(position_, items_.size() - 1), is_at_end_ ? 0 : window_);
}

void ReadStream::shrink_window(uint64_t max_window) {
  window_ = std::min(window_, max_window);
  while (get_distance(position_, items_.size() - 1) > max_window) {
    prefetcher_.cancel_all();
    items_.pop_back();
    is_at_end_ = false;
  }
}

void ReadStream::append_piece(const PiecePtr& piece) {
  const Item& last = items_.back();
  items_.push_back({.piece = piece,
                    .end_weight = last.end_weight + get_weight(*piece),
                    .rank = reader_.get_source().add_fetch_rank(piece->address, *last.rank + 1)});
}

void ReadStream::mark_item_read(size_t index) {
  read_bytes_ += get_weight(*items_[index].piece);
  for (size_t next = index; next < items_.size() && !items_[next].is_read; ++next) {
    *items_[next].rank = next - index;
  }
  items_[index].is_read = true;
}

bool ReadStream::is_starved() const {
  return std::ranges::any_of(items_, [](const Item& item) { return item.piece->waiter_count > 0; });
}

void ReadStream::cancel_prefetch() {
  size_t count = position_ + 1;
  while (count < items_.size() && items_[count].piece->is_fetched) ++count;
  prefetcher_.cancel_all();
  items_.resize(count);
  window_ = 0;
  is_at_end_ = false;
}

// An error only ends the read-ahead: the read that needs the piece reports it.
Task<> ReadStream::prefetch_files() {
  const InodePtr file = items_.back().piece->file;
  Result<> result =
      co_await prefetch_file(file, items_.back().piece->offset + items_.back().piece->size);
  // No name lies between a name and its extension by the byte 1.
  DirectoryCursor siblings(reader_, file->parent->entry, file->entry.metadata.name + '\1');
  while (result && !is_at_end_) {
    auto sibling = (co_await siblings.read_next()).value_or(std::nullopt);
    if (!sibling) break;
    if (sibling->metadata.type == EntryType::kFile &&
        get_extension(*sibling) == get_extension(file->entry)) {
      result = co_await prefetch_file(make_child_inode(file->parent, std::move(*sibling)), 0);
    }
  }
  is_at_end_ = true;
}

Task<Result<>> ReadStream::prefetch_file(InodePtr file, uint64_t offset) {
  LeafCursor leaves(reader_, file->entry, offset);
  while (true) {
    while (get_distance(position_, items_.size() - 1) + kPieceSize > window_)
      co_await moved_.wait();
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await leaves.read_next());
    if (!leaf) co_return {};
    is_at_end_ = is_end_(*file, leaf->offset);
    if (is_at_end_) co_return {};
    if (leaf->offset == kPieceSize && file->entry.get_totals().size >= kMinClipSize) {
      tail_prefetchers_.spawn(prefetch_tail(file));
    }
    append_piece(cache_.request_piece(file, *leaf));
  }
}

Task<> ReadStream::prefetch_tail(InodePtr file) {
  LeafCursor leaves(reader_, file->entry, file->entry.get_totals().size - kTailSize);
  while (const auto leaf = (co_await leaves.read_next()).value_or(std::nullopt)) {
    if (tail_pieces_.size() == kMaxTailPieceCount) tail_pieces_.pop_front();
    tail_pieces_.push_back(cache_.request_piece(file, *leaf));
  }
}

}  // namespace larkspur::playback
