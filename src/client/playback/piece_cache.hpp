#pragma once

#include <map>
#include <memory>

#include "client/playback/inode.hpp"

namespace larkspur::playback {

// The plaintext of one piece of a file. Its last owner cancels the fetch.
struct Piece {
  InodePtr file;
  uint64_t offset = 0;
  uint64_t size = 0;
  ChunkAddress address;
  SharedResult<Payload> bytes;
  bool is_fetched = false;
  mutable size_t waiter_count = 0;
  Task<> fetch{};

  bool contains(const Inode& inode, uint64_t byte_offset) const {
    return file->number == inode.number && offset <= byte_offset && byte_offset < offset + size;
  }
};

using PiecePtr = std::shared_ptr<const Piece>;

// Finds the pieces that have an owner. It must outlive them.
class PieceCache {
 public:
  explicit PieceCache(ArchiveReader& reader) : reader_(reader) {}

  // Returns the piece that contains `offset`, or null. A failed piece is never returned.
  PiecePtr find_piece(const Inode& file, uint64_t offset) const;
  // Starts to fetch the piece, unless the cache has it.
  PiecePtr request_piece(const InodePtr& file, const Leaf& leaf);

 private:
  ArchiveReader& reader_;
  // By the inode number and the offset of the piece's end.
  std::map<std::pair<uint64_t, uint64_t>, std::weak_ptr<const Piece>> pieces_;
};

}  // namespace larkspur::playback
