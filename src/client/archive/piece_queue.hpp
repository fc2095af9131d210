#pragma once

#include <deque>

#include "client/archive/reader.hpp"

namespace larkspur {

// The pieces that a sequential reader will need, which are fetched ahead of it. A fetch that fails
// before its piece is needed is repeated then, because its cause may have ended.
class PieceQueue {
 public:
  explicit PieceQueue(ArchiveReader& reader) : reader_(reader), fetch_ended_(reader.get_loop()) {}

  bool is_empty() const { return pieces_.empty(); }
  bool is_full() const { return pieces_.size() >= window_; }
  size_t get_window() const { return window_; }
  // Only the first `piece_count` pieces, at least one, are fetched or kept in memory.
  void set_window(size_t piece_count);

  void push_piece(Slice piece);
  // Returns the plaintext of the first piece. Both need a queue that is not empty.
  Task<Result<Payload>> read_first();
  void pop_first();

 private:
  struct Fetch {
    std::optional<Result<Payload>> bytes;
    FetchRank rank;
    Task<> task;
  };

  void start_fetch(size_t index);
  void fill_window();
  bool has_failed(size_t index) const { return fetches_[index].bytes && !*fetches_[index].bytes; }

  ArchiveReader& reader_;
  size_t window_ = 1;
  Condition fetch_ended_;
  std::deque<Slice> pieces_;
  std::deque<Fetch> fetches_;  // Of the first pieces.
};

}  // namespace larkspur
