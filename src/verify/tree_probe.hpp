#pragma once

#include "core/hash.hpp"
#include "verify/chunk_prober.hpp"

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
  bool is_damaged() const { return missing_count > 0 || !is_complete; }
  // Returns "damaged", "under_replicated", "intact" or "not_checked".
  std::string_view get_result() const;
};

struct ProbedFile {
  std::string path;  // Empty for the root.
  std::string name;
  uint64_t size = 0;
  Digest fingerprint;  // SHA-256 of the addresses and ranges of the file's pieces.
  ChunkCounts chunks;

  const std::string& get_shown_path() const { return path.empty() ? name : path; }
};

struct TreeProbe {
  ProbeSummary summary;
  ChunkCounts chunks;
  std::vector<ProbedFile> files;
  std::optional<Error> manifest_error;
  bool has_parity = true;  // False if release 0.1.0 has saved any part of the tree.

  // Fails if a chunk is missing.
  Result<> check_complete() const;
};

struct TreeProbeOptions {
  std::optional<uint64_t> sample_size{};  // Probes only this many chunks, chosen uniformly.
  bool shows_progress = true;
};

// Probes those chunks of `location` that `prober` has not seen yet.
Task<Result<TreeProbe>> probe_tree(Job& job, ChunkProber& prober, LinkPath location,
                                   TreeProbeOptions options = {});

}  // namespace larkspur
