#include "client/queue/watch_listing.hpp"

#include "client/archive/source_traversal.hpp"
#include "common/platform/earlier_releases.hpp"

namespace larkspur {

// Where volumes have ids, this spares the wait for a sample that differs. On Linux, the stored
// versions of a watch's files have none, and must still match.
uint64_t compute_volume_hash(const std::string& directory) {
  return std::hash<std::string>()(
      platform::kHasAlwaysReadVolumeIds ? platform::get_volume_id(directory) : "");
}

Task<Result<WatchListing>> list_watched_files(EventLoop& loop, std::string directory,
                                              const wire::UploadOptions& options) {
  const PathPatterns excluded({options.excluded().begin(), options.excluded().end()});
  return run_offloaded(
      loop, WorkKind::kBlockingIo,
      [directory = std::move(directory), excluded]() -> Result<WatchListing> {
        SourceTraversal traversal(directory, excluded, nullptr, MetadataPolicy::kOmit,
                                  WalkMode::kListReadable, MountPointLog());
        WatchListing listing;
        listing.volume_hash = compute_volume_hash(directory);
        while (true) {
          ASSIGN_OR_RETURN(std::vector<SourceEntry> batch, traversal.read_batch());
          if (batch.empty()) break;
          for (SourceEntry& entry : batch) {
            if (entry.metadata.type == EntryType::kDirectory) continue;
            listing.files.push_back({.fingerprint = entry.fingerprint ^ listing.volume_hash,
                                     .path = std::move(entry.relative_path),
                                     .size = entry.size,
                                     .file_id = entry.file_id});
          }
        }
        listing.skipped_error = traversal.get_skipped_error();
        return listing;
      });
}

std::shared_ptr<const PathSelection> select_paths(const std::vector<WatchedFile>& files) {
  const auto selection = std::make_shared<PathSelection>();
  for (const WatchedFile& file : files) selection->add_path(file.path);
  return selection;
}

}  // namespace larkspur
