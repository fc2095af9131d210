#pragma once

#include "queue/queue_store.hpp"

// A recorder without a clock writes equal names, sizes and times to each card, and volumes need not
// have distinct ids. So a watch also knows each file by a sample of its content. Both calls block.
namespace larkspur {

// Sets the sample hashes of the files that `known` lacks, and of a bounded share of the others that
// rotates with `scan_index`. If one of those differs, it sets all, and returns true.
bool sample_files(const std::string& directory, const FileVersions& known, uint64_t scan_index,
                  std::vector<WatchedFile>& files);

// Omits the readable files whose content no longer has their sample hash.
std::vector<WatchedFile> omit_replaced_files(const std::string& directory,
                                             std::vector<WatchedFile> files);

}  // namespace larkspur
