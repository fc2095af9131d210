#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "client/archive/mount_point_log.hpp"
#include "client/archive/omission.hpp"
#include "client/archive/path_patterns.hpp"
#include "client/archive/path_selection.hpp"
#include "client/archive/source_file.hpp"

namespace larkspur {

enum class WalkMode {
  kList,
  // Skips each entry below the root that has vanished or cannot be saved; see get_skipped_error.
  kListReadable,
  // Also calls platform::track_mapped_writes, after it has taken a file's fingerprint.
  kTrackWrites,
  // As kTrackWrites; also checks that each file is readable, and collects the omissions.
  kInspect,
  // Also prepares each file for read_source_uncached.
  kEvictCaches,
};

// What a walk does with system metadata; see is_system_metadata.
enum class MetadataPolicy { kOmit, kKeep };

// What WalkMode::kInspect finds besides the entries. Paths are relative to the root.
struct SourceFindings {
  // An omitted directory stands for all of its entries.
  OmissionList omissions;
  // The omissions with the reason kSystemMetadata, which are not among `omissions`.
  OmissionList system_metadata;
  std::vector<std::string> empty_directories;  // The shallowest first.
  std::vector<std::string> dangling_links;
  // The full path of a file whose reads come through a cache that cannot be bypassed.
  std::optional<std::string> cached_path;
  bool has_reliable_times = true;  // Of all files; see SourceEntry.
  // No file can change, even between two runs, and keep both its fingerprint and its id.
  bool has_change_times = true;

  // Returns the id of the present content of `file`, as far as its status shows it.
  uint64_t get_version_id(const SourceEntry& file) const {
    return has_change_times ? combine_hashes({file.fingerprint, file.file_id}) : file.fingerprint;
  }
};

// Returns the mount points of the shares that `excluded` matches, relative to `resolved_root`. No
// walk accesses them, because a share can hang.
std::set<std::filesystem::path> list_excluded_shares(const std::filesystem::path& resolved_root,
                                                     const PathPatterns& excluded);

// Lists a tree, each directory before its entries and those in byte order of their names. Only the
// root is resolved if it is a symbolic link. Blocks.
class SourceTraversal {
 public:
  SourceTraversal(std::filesystem::path root, PathPatterns excluded,
                  std::shared_ptr<const PathSelection> selection, MetadataPolicy metadata_policy,
                  WalkMode mode, MountPointLog mount_points)
      : root_(std::move(root)),
        excluded_(std::move(excluded)),
        selection_(std::move(selection)),
        metadata_policy_(metadata_policy),
        mode_(mode),
        mount_points_(std::move(mount_points)) {}

  // Returns no entries at the end.
  Result<std::vector<SourceEntry>> read_batch();
  // These three are for a traversal that has ended.
  const std::filesystem::path& get_resolved_root() const { return *canonical_root_; }
  SourceFindings take_findings();
  // Returns the error of the first entry that kListReadable has skipped although it exists.
  const Result<>& get_skipped_error() const { return skipped_error_; }

 private:
  // A depth in the tree, and the id of a file system.
  using Level = std::pair<size_t, uint64_t>;

  struct Directory {
    std::filesystem::path path;
    std::string relative_prefix;
    std::vector<std::string> remaining_names;  // In reverse order.
    uint64_t file_system_id = 0;
  };

  bool is_selected(std::string_view path) const {
    return !selection_ || selection_->contains(path);
  }
  Result<> visit_root();
  // Completes `entry`, of which the paths and the name are set, and appends it unless it is
  // omitted.
  Result<> visit_entry(SourceEntry entry);
  platform::SystemResult<> examine_entry(SourceEntry& entry, const platform::FileStatus& status);
  platform::SystemResult<> enter_directory(SourceEntry& entry, uint64_t file_system_id);
  uint64_t compute_directory_fingerprint(const SourceEntry& entry,
                                         const Directory& directory) const;
  // Returns whether `entry` is system metadata, and adds it to the findings then.
  bool omit_system_metadata(const SourceEntry& entry,
                            const platform::SystemResult<platform::FileStatus>& status);
  Result<> handle_unreadable(const SourceEntry& entry, std::error_code error);
  Result<> check_all_readable() const;

  void find_mount_levels();
  bool is_known_mount_point(const SourceEntry& directory) const;
  platform::SystemResult<> inspect_file(SourceEntry& file, uint64_t file_system_id);
  void inspect_link(const SourceEntry& link);
  bool is_external_link(const SourceEntry& link) const;
  void add_omission(const SourceEntry& entry, OmissionReason reason);

  std::filesystem::path root_;
  PathPatterns excluded_;
  std::shared_ptr<const PathSelection> selection_;  // Null selects all.
  MetadataPolicy metadata_policy_;
  WalkMode mode_;
  MountPointLog mount_points_;
  std::optional<std::filesystem::path> canonical_root_;
  std::set<std::filesystem::path> excluded_shares_;  // Each starts with `root_`.
  uint64_t entry_count_ = 0;
  std::vector<Directory> stack_;
  std::vector<SourceEntry> batch_;
  CacheEvictor cache_evictor_;

  SourceFindings findings_;
  std::set<uint64_t> inspected_file_system_ids_;
  std::set<Level> mount_levels_;  // Of the directories on which a file system is mounted.
  std::vector<std::pair<Level, std::string>> empty_directories_;
  uint64_t omitted_entry_count_ = 0;
  uint64_t unreadable_count_ = 0;
  std::string unreadable_list_;
  Result<> skipped_error_;
};

}  // namespace larkspur
