#pragma once

#include "client/archive/path_selection.hpp"
#include "client/queue/queue_store.hpp"

namespace larkspur {

struct WatchListing {
  std::vector<WatchedFile> files;
  uint64_t volume_hash = 0;  // Each fingerprint is that of the SourceEntry, XOR this.
  Result<> skipped_error;    // Names an entry that the listing omits because it cannot be saved.
};

// Lists the files and symbolic links that an upload of `directory` with `options` would save.
Task<Result<WatchListing>> list_watched_files(EventLoop& loop, std::string directory,
                                              const wire::UploadOptions& options);

// Blocks.
uint64_t compute_volume_hash(const std::string& directory);

std::shared_ptr<const PathSelection> select_paths(const std::vector<WatchedFile>& files);

}  // namespace larkspur
