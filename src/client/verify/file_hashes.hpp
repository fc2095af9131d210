#pragma once

#include "client/mhl/tree_records.hpp"
#include "client/verify/probed_files.hpp"

// The home's record of the XXH64 hashes of files that were compared with their sources.
namespace larkspur {

// In hex, by ProbedFile::fingerprint.
using FileHashes = std::map<Digest, std::string>;

// Omits the unknown fingerprints.
Task<Result<FileHashes>> read_file_hashes(StateDatabase& state, std::vector<Digest> fingerprints);

// The hashes of one source, in 32 bytes for each file.
class SourceHashes {
 public:
  explicit SourceHashes(StateDatabase& state) : state_(state) {}

  void add_file(const std::string& path, const mhl::HashedFile& file);
  // Records the hash of the same path for the stored `file`, which must have the same content.
  Task<> record_hash(const TreeEntry& file, const std::vector<Slice>& pieces);
  // Returns once all hashes are durable, or with the error of any write.
  Task<Result<>> flush_hashes();

 private:
  using PathId = std::array<char, 16>;
  struct Item {
    PathId path_id;
    std::array<char, 16> hash{};
  };

  static PathId compute_path_id(std::string_view path);

  StateDatabase& state_;
  std::deque<Item> items_;
  bool is_sorted_ = false;
  FileHashes batch_;
  Result<> result_;
};

}  // namespace larkspur
