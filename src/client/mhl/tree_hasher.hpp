#pragma once

#include "client/archive/chunk_io.hpp"
#include "client/mhl/tree_records.hpp"
#include "common/core/condition.hpp"

namespace larkspur::mhl {

// Hashes the files of a local tree with XXH64 and in the formats of the tree's lists. Paths are
// relative to the root of the tree.
class TreeHasher {
 public:
  using FileCallback = std::function<void(const std::string& path, const HashedFile&)>;

  // With `on_file`, which gets every file, get_files has only those that a list records.
  TreeHasher(EventLoop& loop, const SourceSnapshot& source, FileCallback on_file = {})
      : loop_(loop), source_(source), on_file_(std::move(on_file)) {}

  // Runs TreeRecords::read_tree. It precedes the other calls.
  Task<Result<>> read_lists(ListScope scope, PathPatterns included = {});
  // Calls may overlap in any order. Each returns once the file is hashed up to the end of `bytes`.
  // An empty file has one empty piece.
  Task<> add_piece(const SourceEntry& file, uint64_t offset, Payload bytes);
  // Reads every file from its device, in place of calls of add_piece.
  Task<Result<>> read_files(ProgressCallback on_progress);

  TreeRecords& get_records() { return records_; }
  const TreeRecords& get_records() const { return records_; }
  const HashedFiles& get_files() const { return files_; }
  MatchCounts check_files(CheckFindings& findings) const {
    return records_.check_files(files_, findings);
  }

 private:
  struct OpenFile {
    explicit OpenFile(EventLoop& loop) : advanced(loop) {}
    std::shared_ptr<Hasher> hasher = std::make_shared<Hasher>();
    uint64_t offset = 0;
    Condition advanced;
  };

  // Sets `outcome` only if it fails.
  Task<> read_piece(SourceEntry file, uint64_t offset, const ProgressCallback& on_progress,
                    Result<>& outcome);

  EventLoop& loop_;
  const SourceSnapshot& source_;
  FileCallback on_file_;
  TreeRecords records_;
  std::map<std::string, OpenFile> open_files_;
  HashedFiles files_;
};

}  // namespace larkspur::mhl
