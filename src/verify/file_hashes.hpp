#pragma once

#include "mhl/tree_records.hpp"
#include "verify/probed_files.hpp"

// The home's record of the XXH64 hashes of files that were compared with their sources.
namespace larkspur {

// In hex, by ProbedFile::fingerprint.
using FileHashes = std::map<Digest, std::string>;

// Omits the unknown fingerprints.
Task<Result<FileHashes>> read_file_hashes(StateDatabase& state, std::vector<Digest> fingerprints);

// The hashes of one source, in 32 bytes for each file.
class SourceHashes {
 public:
  void add_file(const std::string& path, const mhl::HashedFile& file);
  // Records them for the `files` of the same paths, which must have the same content.
  Task<Result<>> record_hashes(StateDatabase& state, const ProbedFiles& files);

 private:
  using PathId = std::array<char, 16>;
  struct Item {
    PathId path_id;
    std::array<char, 16> hash{};
  };

  static PathId compute_path_id(std::string_view path);

  std::deque<Item> items_;
};

}  // namespace larkspur
