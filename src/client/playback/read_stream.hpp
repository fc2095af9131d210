#pragma once

#include <deque>
#include <functional>

#include "client/playback/piece_cache.hpp"

namespace larkspur::playback {

// The pieces around the position of one sequential reader. After the end of a file they continue
// in the directory's next file with the same extension, as a split clip or an image sequence does.
// The window starts small, so that a probe wastes little, and grows with what is read.
class ReadStream {
 public:
  // Returns whether the read-ahead ends before the piece at `offset`.
  using EndPredicate = std::function<bool(const Inode& file, uint64_t offset)>;

  ReadStream(ArchiveReader& reader, PieceCache& cache, PiecePtr first_piece, EndPredicate is_end);

  // Returns whether a read at `offset` continues this stream.
  bool is_continued_at(const Inode& file, uint64_t offset) const {
    return find_index(file, offset).has_value();
  }
  // Moves the window, of at most `max_window` bytes, after a read that continues the stream.
  // Its caller has asked for `requested_bytes`.
  void record_read(const PiecePtr& piece, uint64_t requested_bytes, uint64_t max_window);
  // Cancels the fetches after the position, until the next record_read.
  void cancel_prefetch();
  // Discards the pieces beyond `max_window` bytes, until the next record_read.
  void shrink_window(uint64_t max_window);

  // Returns how much of an unlimited window the stream would use.
  uint64_t get_window_demand() const;
  // Returns how far the stream is ahead, or will be without a further read.
  uint64_t get_committed_bytes() const;
  uint64_t get_read_bytes() const { return read_bytes_; }
  uint64_t get_held_bytes() const { return get_distance(0, items_.size() - 1); }
  // Returns whether a read of this stream is waiting for the network.
  bool is_starved() const;

 private:
  struct Item {
    PiecePtr piece;
    uint64_t end_weight = 0;  // The sum of the weights since the start of the stream.
    bool is_read = false;
    // Counts from the nearest read item before it, because two clients can read one stream.
    FetchRank rank = std::make_shared<size_t>(0);
  };

  // Returns the number of items for the piece that follows the last one.
  std::optional<size_t> find_index(const Inode& file, uint64_t offset) const;
  void append_piece(const PiecePtr& piece);
  void mark_item_read(size_t index);
  uint64_t get_distance(size_t first_index, size_t last_index) const {
    return items_[last_index].end_weight - items_[first_index].end_weight;
  }
  Task<> prefetch_files();
  Task<Result<>> prefetch_file(InodePtr file, uint64_t offset);
  Task<> prefetch_tail(InodePtr file);

  ArchiveReader& reader_;
  PieceCache& cache_;
  EndPredicate is_end_;
  std::deque<Item> items_;
  std::deque<PiecePtr> tail_pieces_;
  size_t position_ = 0;  // The index of the furthest item that was read.
  uint64_t read_bytes_ = 0;
  uint64_t window_ = 0;
  bool is_at_end_ = false;
  Condition moved_;
  TaskScope prefetcher_;
  TaskScope tail_prefetchers_;
};

}  // namespace larkspur::playback
