#pragma once

#include <set>

#include "archive/chunk_io.hpp"
#include "archive/failure_list.hpp"
#include "archive/source.hpp"
#include "core/condition.hpp"
#include "mhl/history.hpp"

namespace larkspur::mhl {

struct HashedFile {
  uint64_t size = 0;
  int64_t modification_time_s = 0;
  Hashes hashes{};
};

// Histories may contradict each other, so one format can have several hashes.
using ExpectedHashes = std::set<std::pair<HashFormat, std::string>>;

// Returns an expected hash that `file` does not have.
std::optional<ExpectedHashes::value_type> find_mismatch(const HashedFile& file,
                                                        const ExpectedHashes& expected);

// Hashes the files of a local tree with XXH64 and in the formats of the tree's histories. Paths are
// relative to the root of the tree.
class TreeHasher {
 public:
  TreeHasher(EventLoop& loop, const SourceSnapshot& source) : loop_(loop), source_(source) {}

  // Reads the histories at any depth of the tree. It precedes the other calls.
  Task<Result<>> read_histories();
  // Calls may overlap in any order. Each returns once the file is hashed up to the end of `bytes`.
  Task<> add_piece(const SourceEntry& file, uint64_t offset, Payload bytes);
  // Reads every file from its device, in place of calls of add_piece.
  Task<Result<>> read_files(ProgressCallback on_progress);

  // By the prefix that the paths of a history's files have in the tree, such as "" or "A001/".
  const std::map<std::string, History>& get_histories() const { return histories_; }
  const std::map<std::string, HashedFile>& get_files() const { return files_; }
  // Returns the hashes in all histories above `path`, also under other paths of the same file.
  ExpectedHashes find_expected_hashes(const std::string& path) const;

  // Adds the hashed files that differ from a history, and returns the number of those that match.
  uint64_t compare_files(FailureList& differences) const;
  // Adds the files and nested histories that a history names, but the tree neither has nor
  // excludes. With patterns in `included`, only those that match.
  void add_absent_files(FailureList& differences, const PathPatterns& included = {}) const;
  // Returns the referenced generations that are absent from a history that has others, and makes
  // add_absent_files omit them.
  std::vector<std::string> dismiss_absent_generations();

 private:
  struct OpenFile {
    explicit OpenFile(EventLoop& loop) : advanced(loop) {}
    std::shared_ptr<Hasher> hasher = std::make_shared<Hasher>();
    uint64_t offset = 0;
    Condition advanced;
  };

  // By a path and by its Normalization Form C: the regular file that it names or leads to.
  using FileMap = std::map<std::string, std::string>;

  Task<> resolve_links(std::vector<SourceEntry> links, FileMap& files);
  void locate_listed_files(const FileMap& files);
  void locate_references();
  void add_listed_hashes(const std::string& path, ExpectedHashes& expected) const;
  // Sets `outcome` only if it fails.
  Task<> read_piece(SourceEntry file, uint64_t offset, const ProgressCallback& on_progress,
                    Result<>& outcome);

  EventLoop& loop_;
  const SourceSnapshot& source_;
  std::map<std::string, History> histories_;
  std::vector<std::string> absent_paths_;
  // The other paths under which histories list a file.
  std::multimap<std::string, std::string> aliases_;
  std::map<std::string, OpenFile> open_files_;
  std::map<std::string, HashedFile> files_;
};

}  // namespace larkspur::mhl
