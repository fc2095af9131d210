#pragma once

#include "client/archive/chunk_list.hpp"
#include "client/archive/path_selection.hpp"
#include "client/verify/probed_files.hpp"
#include "common/core/hash.hpp"

namespace larkspur {

struct TreeProbe {
  ProbeSummary summary;
  ChunkCounts chunks;
  ProbedFiles files;
  std::optional<Error> manifest_error;
  bool has_parity = true;  // False if release 0.1.0 has saved any part of the tree.
  // Of ChunkList::sibling_addresses. No file needs them, so `chunks` counts them only as
  // under-replicated.
  std::set<ChunkAddress> missing_siblings{};
  bool is_single_file = false;

  // Fails if a chunk is missing, also a sibling.
  Result<> check_complete() const;
  // Also fails if a chunk has fewer than `group_size` proofs.
  Result<> check_replicated(size_t group_size) const;
};

struct TreeProbeOptions {
  std::optional<uint64_t> sample_size{};  // Probes only this many chunks, chosen uniformly.
  bool shows_progress = true;
  const PathSelection* selection = nullptr;  // See list_chunks.
  FileVisitor on_file{};                     // Gets each file, possibly more than once.
  // TreeProbe::files of a tree with more files is empty, unless that tree is damaged.
  size_t max_file_count = SIZE_MAX;
  bool probes_siblings = false;
  bool uses_stored_challenges = false;
};

// Returns those of `addresses`, or of a uniform sample, of which no node proves possession.
Task<Result<std::set<ChunkAddress>>> find_missing_chunks(Job& job, std::set<ChunkAddress> addresses,
                                                         std::optional<uint64_t> sample_size);

// Probes those chunks of `location` that `prober` has not seen yet.
Task<Result<TreeProbe>> probe_tree(Job& job, ChunkProber& prober, LinkPath location,
                                   TreeProbeOptions options = {});

}  // namespace larkspur
