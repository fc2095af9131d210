#include "client/archive/source.hpp"

#include <algorithm>

#include "client/archive/link.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/async.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

constexpr size_t kEntriesPerLoopTurn = 256;

// Returns the path of `directory` relative to `root`, or "" unless both exist and it is below.
std::string find_inner_path(const std::filesystem::path& root,
                            const std::filesystem::path& directory) {
  const auto outer = platform::resolve_path(root);
  const auto inner = platform::resolve_path(directory);
  if (!outer || !inner) return "";
  const std::filesystem::path path = inner->lexically_relative(*outer);
  return path.empty() || *path.begin() == ".." ? "" : path.generic_string();
}

std::unexpected<Error> make_missing_entry_error(const std::filesystem::path& root) {
  return make_error(ErrorCode::kSourceChanged,
                    "a file of '{}' has changed or is absent since the scan", root.string());
}

}  // namespace

SourceWalker::SourceWalker(EventLoop& loop, const SourceSnapshot& snapshot, WalkMode mode,
                           MountPointLog mount_points)
    : loop_(loop),
      traversal_(std::make_shared<SourceTraversal>(
          snapshot.get_root(), snapshot.get_excluded(), snapshot.selection_,
          snapshot.get_metadata_policy(), mode, std::move(mount_points))),
      recorded_entries_(snapshot.recorded_entries_) {}

Task<Result<std::optional<SourceEntry>>> SourceWalker::read_next() {
  if (recorded_entries_) {
    if (next_recorded_index_ == recorded_entries_->size()) co_return std::nullopt;
    if (next_recorded_index_ % kEntriesPerLoopTurn == 0) co_await sleep_for(loop_, 0s);
    co_return (*recorded_entries_)[next_recorded_index_++];
  }
  if (batch_.empty()) {
    CO_ASSIGN_OR_RETURN(
        batch_, co_await run_offloaded(loop_, WorkKind::kBlockingIo, [traversal = traversal_] {
          return traversal->read_batch();
        }));
    std::ranges::reverse(batch_);
  }
  if (batch_.empty()) co_return std::nullopt;
  SourceEntry entry = std::move(batch_.back());
  batch_.pop_back();
  co_return entry;
}

Task<Result<SourceSnapshot>> SourceSnapshot::scan_tree(
    EventLoop& loop, std::filesystem::path root, PathPatterns excluded, std::filesystem::path home,
    size_t max_depth, MetadataPolicy metadata_policy,
    std::shared_ptr<const PathSelection> selection) {
  std::string home_path;
  if (!home.empty()) {
    home_path = co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                       [root, home] { return find_inner_path(root, home); });
  }
  if (home_path == ".") {
    co_return make_error(ErrorCode::kSourceUnreadable,
                         "'{}' is the home of this command, which changes while it runs",
                         root.string());
  }
  const bool omits_home = !home_path.empty() && !excluded.matches(home_path, true);
  if (omits_home) excluded.add_path(home_path);
  SourceSnapshot snapshot;
  snapshot.root_ = std::move(root);
  snapshot.excluded_ = std::move(excluded);
  snapshot.selection_ = std::move(selection);
  snapshot.metadata_policy_ = metadata_policy;
  SourceWalker walker(loop, snapshot, WalkMode::kInspect, MountPointLog(home));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    if (entry->depth > max_depth) {
      co_return make_error(ErrorCode::kSourceUnreadable,
                           "'{}' exceeds the limit of {} directory levels", entry->path, max_depth);
    }
    snapshot.add_entry(*entry);
  }
  snapshot.resolved_root_ = walker.traversal_->get_resolved_root();
  const auto findings = std::make_shared<SourceFindings>(walker.traversal_->take_findings());
  snapshot.findings_ = findings;
  if (!omits_home) co_return snapshot;
  for (Omission omission : std::exchange(findings->omissions, {})) {
    if (omission.path == home_path) omission.reason = OmissionReason::kHome;
    findings->omissions.push_back(omission);
  }
  co_return snapshot;
}

void SourceSnapshot::add_entry(const SourceEntry& entry) {
  if (entry.depth == 0) name_ = entry.metadata.name;
  size_ += entry.size;
  if (!has_user_data_ && entry.size > 0) {
    has_user_data_ = std::ranges::none_of(split_path(entry.relative_path), is_system_name);
  }
  file_count_ += entry.metadata.type == EntryType::kFile ? 1 : 0;
  directory_count_ += entry.metadata.type == EntryType::kDirectory ? 1 : 0;
  tail_size_ += entry.size % kPieceSize;
  anchor_count_ += is_pack_anchor(entry.metadata.name, entry.size) ? 1 : 0;
  fingerprints_.push_back(entry.fingerprint);
}

SourceSnapshot SourceSnapshot::from_entries(std::filesystem::path root, RecordedEntries entries,
                                            PathPatterns excluded, SourceFindings findings) {
  SourceSnapshot snapshot;
  snapshot.root_ = snapshot.resolved_root_ = std::move(root);
  snapshot.excluded_ = std::move(excluded);
  snapshot.findings_ = std::make_shared<SourceFindings>(std::move(findings));
  for (const SourceEntry& entry : *entries) snapshot.add_entry(entry);
  snapshot.recorded_entries_ = std::move(entries);
  return snapshot;
}

Task<Result<SourceSnapshot>> SourceSnapshot::select_entries(EventLoop& loop,
                                                            PathSelection selection) const {
  if (recorded_entries_) {
    const auto entries = std::make_shared<std::vector<SourceEntry>>();
    std::ranges::copy_if(
        *recorded_entries_, std::back_inserter(*entries),
        [&](const SourceEntry& entry) { return selection.contains(entry.relative_path); });
    co_return from_entries(root_, entries, excluded_, *findings_);
  }
  SourceSnapshot part;
  part.root_ = root_;
  part.resolved_root_ = resolved_root_;
  part.excluded_ = excluded_;
  part.selection_ = std::make_shared<PathSelection>(std::move(selection));
  part.metadata_policy_ = metadata_policy_;
  part.findings_ = findings_;
  const std::vector<uint64_t> scanned = list_sorted_fingerprints();
  for (SourceWalker walker(loop, part, WalkMode::kTrackWrites);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    if (entry->metadata.type != EntryType::kDirectory &&
        !std::ranges::binary_search(scanned, entry->fingerprint)) {
      co_return make_changed_error(*entry);
    }
    part.add_entry(*entry);
  }
  if (part.get_entry_count() <= part.selection_->get_path_count())
    co_return make_missing_entry_error(root_);
  co_return part;
}

Task<Result<SourceSnapshot>> SourceSnapshot::select_scanned_entries(EventLoop& loop) const {
  const std::vector<uint64_t> scanned = list_sorted_fingerprints();
  PathSelection selection;
  for (SourceWalker walker(loop, *this);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    // A new entry changes the fingerprint of its directory.
    if (entry->metadata.type == EntryType::kDirectory ||
        std::ranges::binary_search(scanned, entry->fingerprint)) {
      selection.add_path(entry->relative_path);
    }
  }
  CO_ASSIGN_OR_RETURN(SourceSnapshot part, co_await select_entries(loop, std::move(selection)));
  if (part.get_entry_count() - part.directory_count_ != get_entry_count() - directory_count_)
    co_return make_missing_entry_error(root_);
  co_return part;
}

std::vector<uint64_t> SourceSnapshot::list_sorted_fingerprints() const {
  std::vector<uint64_t> fingerprints = fingerprints_;
  std::ranges::sort(fingerprints);
  return fingerprints;
}

Result<> SourceSnapshot::check_entry(size_t index, const SourceEntry& entry) const {
  if (index < fingerprints_.size() && fingerprints_[index] == entry.fingerprint) return {};
  return make_changed_error(entry);
}

Result<> SourceSnapshot::check_next_entry(size_t index,
                                          const std::optional<SourceEntry>& entry) const {
  if (entry) return check_entry(index, *entry);
  if (index == fingerprints_.size()) return {};
  return make_changed_error({.path = root_.string()});
}

Task<Result<>> SourceSnapshot::check_unchanged(EventLoop& loop) const {
  SourceWalker walker(loop, *this);
  for (size_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    CO_RETURN_IF_ERROR(check_next_entry(index, entry));
    if (!entry) co_return {};
  }
}

int compare_walk_order(std::string_view left, std::string_view right) {
  const auto [left_rest, right_rest] = std::ranges::mismatch(left, right);
  const auto get_rank = [](auto position, auto end) {
    if (position == end) return -1;
    return *position == '/' ? 0 : int{static_cast<unsigned char>(*position)};
  };
  return get_rank(left_rest, left.end()) - get_rank(right_rest, right.end());
}

bool is_pack_anchor(std::string_view name, uint64_t size) {
  constexpr uint64_t kMeanAnchorDistance = 32 * kMiB;
  const Digest digest = compute_sha256({encode_big_endian(size), name});
  return digest.get_prefix() % kMeanAnchorDistance < size % kPieceSize;
}

}  // namespace larkspur
