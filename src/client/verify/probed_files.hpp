#pragma once

#include <deque>
#include <ranges>

#include "client/verify/chunk_prober.hpp"

namespace larkspur {

// The results of the probes of some distinct chunks.
struct ChunkCounts {
  uint64_t chunk_count = 0;
  uint64_t checked_count = 0;
  uint64_t under_replicated_count = 0;
  uint64_t missing_count = 0;
  std::optional<size_t> min_copy_count;  // Among the checked chunks.
  bool is_complete = true;               // Whether the manifest that names the chunks was readable.

  ChunkCounts& operator+=(const ChunkCounts& other);
  // `copies` is absent for a chunk that was not probed.
  void add_chunk(const std::optional<ChunkCopies>& copies);
  bool is_damaged() const { return missing_count > 0 || !is_complete; }
  // Returns "damaged", "under_replicated", "intact" or "not_checked".
  std::string_view get_result() const;
};

// Returns the SHA-256 of the addresses and ranges of `pieces`.
Digest compute_file_fingerprint(const std::vector<Slice>& pieces);

struct ProbedFile {
  std::string path;  // For the root, its name.
  uint64_t size = 0;
  Digest fingerprint;
  ChunkCounts chunks;
};

// The files of a tree, with the results of their chunks. A small file takes its name and 64 bytes.
class ProbedFiles {
 public:
  void add_file(const TreeEntry& item, const std::vector<Slice>& pieces);
  // Takes the results that `prober` has so far.
  void copy_results(const ChunkProber& prober);

  size_t get_count() const { return files_.size(); }
  ProbedFile get_file(size_t index) const;
  bool has_chunk(size_t index, const ChunkAddress& address) const;
  // Returns a view of each ProbedFile.
  auto list_files() const {
    return std::views::iota(size_t{0}, files_.size()) |
           std::views::transform([this](size_t index) { return get_file(index); });
  }
  ProbedFiles select_damaged_files() const;

 private:
  struct File {
    Digest fingerprint;
    uint64_t size = 0;
    uint64_t name_offset = 0;
    uint32_t directory_index = 0;
    uint32_t first_chunk_index = 0;
    uint32_t chunk_count = 0;
    uint16_t name_size = 0;
    bool is_complete = true;
  };
  struct Chunk {
    ChunkAddress address;
    std::optional<ChunkCopies> copies{};
  };

  // Sets the indexes of `file`.
  void append_file(File file, std::string_view path, std::span<const Chunk> chunks);
  std::vector<Chunk> list_chunks(const File& file) const;

  // Unlike a vector, a deque never needs twice its size.
  std::deque<File> files_;
  std::deque<std::string> directories_;  // Each is empty or ends with '/'.
  std::deque<char> names_;
  std::deque<Chunk> chunks_;  // Consecutive files in one chunk share its item.
};

}  // namespace larkspur
