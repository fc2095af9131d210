#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "client/archive/manifest.hpp"
#include "common/core/file.hpp"
#include "common/core/hash.hpp"

namespace larkspur {

// The hashes of the short pieces that a restore has fetched. The manifest authenticates such a
// piece only through its whole chunk, so without them a resumed restore would fetch every small
// file again to check it. A lost or damaged record only costs that fetch. Blocks; thread-safe.
class PieceJournal {
 public:
  // Reads the records of earlier runs from `file`.
  Result<> load_records(const File& file);
  // Returns whether an earlier run recorded that `bytes` are the content of `piece`.
  bool contains(const Slice& piece, std::string_view bytes) const;

  void add_piece(const Slice& piece, std::string_view bytes);
  // Appends the records that were added since the last call.
  Result<> write_records(const File& file);

 private:
  std::vector<Digest> loaded_records_;  // Sorted.
  std::mutex mutex_;
  std::string unwritten_records_;
  uint64_t file_size_ = 0;
};

}  // namespace larkspur
