#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "client/archive/source_traversal.hpp"
#include "common/core/event_loop.hpp"
#include "common/core/task.hpp"

// Walking a local file or tree. Errors are kSourceUnreadable or kSourceChanged, and name the path.
namespace larkspur {

// The entries that a tree had earlier, in walk order. Each file has a SourceEntry::read_range.
using RecordedEntries = std::shared_ptr<const std::vector<SourceEntry>>;

// The state of a tree at one time, in 8 bytes per entry.
class SourceSnapshot {
 public:
  // The error for unreadable entries names all of them, up to a limit, so that a user can mend them
  // at once and before anything is paid. The directory `home` has the MountPointLog, and is
  // omitted if it is in the tree. With a `selection`, all other paths count as excluded.
  static Task<Result<SourceSnapshot>> scan_tree(
      EventLoop& loop, std::filesystem::path root, PathPatterns excluded = {},
      std::filesystem::path home = {}, size_t max_depth = kMaxSourceDepth,
      MetadataPolicy metadata_policy = MetadataPolicy::kOmit,
      std::shared_ptr<const PathSelection> selection = {});
  // Returns a snapshot whose walks return `entries`, whatever is at the resolved path `root` now.
  static SourceSnapshot from_entries(std::filesystem::path root, RecordedEntries entries,
                                     PathPatterns excluded, SourceFindings findings);
  // Returns a snapshot of some entries, which no change of the others affects. Returns
  // kSourceChanged if one of them is absent, or is a file or link that differs from this scan.
  Task<Result<SourceSnapshot>> select_entries(EventLoop& loop, PathSelection selection) const;
  // As select_entries for all entries of this scan, so the result ignores files that appear later.
  Task<Result<SourceSnapshot>> select_scanned_entries(EventLoop& loop) const;

  const std::filesystem::path& get_root() const { return root_; }
  // Returns the absolute path of the root, without symbolic links.
  const std::filesystem::path& get_resolved_root() const { return resolved_root_; }
  // Returns the name of the root's entry.
  const std::string& get_name() const { return name_; }
  const PathPatterns& get_excluded() const { return excluded_; }
  MetadataPolicy get_metadata_policy() const { return metadata_policy_; }
  bool is_recorded() const { return recorded_entries_ != nullptr; }
  uint64_t get_size() const { return size_; }
  // Returns whether a file has bytes that no operating system has put there, as it does .DS_Store.
  bool has_user_data() const { return has_user_data_; }
  uint64_t get_entry_count() const { return fingerprints_.size(); }
  // Returns the SourceEntry::fingerprint of each entry, in ascending order.
  std::vector<uint64_t> list_sorted_fingerprints() const;
  // Counts the regular files.
  uint64_t get_file_count() const { return file_count_; }
  // Returns the total size of the files' tails.
  uint64_t get_tail_size() const { return tail_size_; }
  uint64_t get_anchor_count() const { return anchor_count_; }
  const SourceFindings& get_findings() const { return *findings_; }
  std::shared_ptr<const SourceFindings> share_findings() const { return findings_; }
  const OmissionList& get_omissions() const { return findings_->omissions; }

  // Returns kSourceChanged unless `entry` equals the one at `index` of the scan.
  Result<> check_entry(size_t index, const SourceEntry& entry) const;
  // As check_entry for a result of SourceWalker::read_next, so a walk that ends early fails too.
  Result<> check_next_entry(size_t index, const std::optional<SourceEntry>& entry) const;
  // Scans the tree again, and returns kSourceChanged for the first entry that differs.
  Task<Result<>> check_unchanged(EventLoop& loop) const;

 private:
  friend class SourceWalker;

  void add_entry(const SourceEntry& entry);

  std::filesystem::path root_;
  std::filesystem::path resolved_root_;
  std::string name_;
  PathPatterns excluded_;
  std::shared_ptr<const PathSelection> selection_;
  RecordedEntries recorded_entries_;
  MetadataPolicy metadata_policy_ = MetadataPolicy::kOmit;
  uint64_t size_ = 0;
  uint64_t file_count_ = 0;
  uint64_t directory_count_ = 0;
  uint64_t tail_size_ = 0;
  uint64_t anchor_count_ = 0;
  std::vector<uint64_t> fingerprints_;
  // Shared with the copies and parts of this snapshot, because it may list millions of paths.
  std::shared_ptr<const SourceFindings> findings_ = std::make_shared<SourceFindings>();
  bool has_user_data_ = false;
};

// Runs a SourceTraversal on worker threads.
class SourceWalker {
 public:
  // Walks the present state of the tree of `snapshot`, without the paths that it excludes.
  SourceWalker(EventLoop& loop, const SourceSnapshot& snapshot, WalkMode mode = WalkMode::kList,
               MountPointLog mount_points = MountPointLog());

  // Returns nullopt at the end.
  Task<Result<std::optional<SourceEntry>>> read_next();

 private:
  friend class SourceSnapshot;

  EventLoop& loop_;
  std::shared_ptr<SourceTraversal> traversal_;
  std::vector<SourceEntry> batch_;    // In reverse order.
  RecordedEntries recorded_entries_;  // If not null, they replace `traversal_`.
  size_t next_recorded_index_ = 0;
};

// Compares relative paths by component, as the walks order their entries.
int compare_walk_order(std::string_view left, std::string_view right);

// An anchor starts a new pack, whatever precedes it. An added or resized file therefore shifts
// the packs only up to the next anchor, and a second upload does not pay for the later ones.
bool is_pack_anchor(std::string_view name, uint64_t size);

}  // namespace larkspur
