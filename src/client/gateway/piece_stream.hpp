#pragma once

#include "client/archive/piece_queue.hpp"

namespace larkspur::gateway {

// Reads the entries of a tree and the pieces of its files in order, with a read-ahead that crosses
// files. An error of the read-ahead is never returned: the read is repeated once it is needed.
class PieceStream {
 public:
  PieceStream(ArchiveReader& reader, const Entry& root)
      : reader_(reader), tree_(reader, root), pieces_(reader) {}

  // All pieces of the previous entry must have been read. Returns nullopt at the end.
  Task<Result<std::optional<TreeEntry>>> read_entry();
  // The last entry must have a further piece.
  Task<Result<Payload>> read_piece();

  // In pieces. The demand grows with what is read, so a download that is not read fetches little.
  size_t get_window_demand() const;
  void set_window(size_t piece_count) { pieces_.set_window(piece_count); }

 private:
  struct ReadAhead {
    TreeCursor tree;
    std::optional<LeafCursor> file;
  };

  Task<Result<>> fill_queue();

  ArchiveReader& reader_;
  TreeCursor tree_;
  std::optional<TreeEntry> item_;
  uint64_t offset_ = 0;
  size_t read_count_ = 0;
  // After an error it is absent until the queue is empty.
  std::optional<ReadAhead> read_ahead_;
  PieceQueue pieces_;
};

}  // namespace larkspur::gateway
