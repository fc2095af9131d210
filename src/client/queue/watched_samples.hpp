#pragma once

#include "client/queue/queue_store.hpp"

// A recorder without a clock writes equal names, sizes and times to each card, and volumes need not
// have distinct ids. So a watch also knows each file by a sample of its content. All calls block.
namespace larkspur {

// Covers the first, the middle and the last block. Returns 0 for an empty or unreadable file.
uint64_t compute_sample_hash(const std::filesystem::path& directory, const WatchedFile& watched);

// Returns whether the change time of `file` has at most the precision of exFAT. Only a running
// clock gives a more precise one, which the file of another card does not repeat.
bool has_coarse_times(const File& file);

// Sets the sample hashes of the files that `known` lacks, and of a bounded share of the others that
// rotates with `scan_index`. If one of those differs, it sets all, and returns true.
bool sample_files(const std::string& directory, const FileVersions& known, uint64_t scan_index,
                  std::vector<WatchedFile>& files);

// Omits the readable files whose content no longer has their sample hash.
std::vector<WatchedFile> omit_replaced_files(const std::string& directory,
                                             std::vector<WatchedFile> files);

}  // namespace larkspur
