#include "archive/source.hpp"

#include <algorithm>

#include "archive/link.hpp"
#include "archive/system_files.hpp"
#include "core/async.hpp"
#include "core/hash.hpp"

namespace larkspur {
namespace {

// Returns the path of `directory` relative to `root`, or "" unless both exist and it is below.
std::string find_inner_path(const std::filesystem::path& root,
                            const std::filesystem::path& directory) {
  const auto outer = platform::resolve_path(root);
  const auto inner = platform::resolve_path(directory);
  if (!outer || !inner) return "";
  const std::filesystem::path path = inner->lexically_relative(*outer);
  return path.empty() || *path.begin() == ".." ? "" : path.generic_string();
}

}  // namespace

SourceWalker::SourceWalker(EventLoop& loop, const SourceSnapshot& snapshot, WalkMode mode,
                           MountPointLog mount_points)
    : loop_(loop),
      traversal_(std::make_shared<SourceTraversal>(snapshot.get_root(), snapshot.get_excluded(),
                                                   snapshot.get_metadata_policy(), mode,
                                                   std::move(mount_points))) {}

Task<Result<std::optional<SourceEntry>>> SourceWalker::read_next() {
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

Task<Result<SourceSnapshot>> SourceSnapshot::scan_tree(EventLoop& loop, std::filesystem::path root,
                                                       PathPatterns excluded,
                                                       std::filesystem::path home, size_t max_depth,
                                                       MetadataPolicy metadata_policy) {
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
  snapshot.metadata_policy_ = metadata_policy;
  SourceWalker walker(loop, snapshot, WalkMode::kInspect, MountPointLog(home));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    if (entry->depth > max_depth) {
      co_return make_error(ErrorCode::kSourceUnreadable,
                           "'{}' exceeds the limit of {} directory levels", entry->path, max_depth);
    }
    if (entry->depth == 0) snapshot.name_ = entry->metadata.name;
    snapshot.size_ += entry->size;
    if (!snapshot.has_user_data_ && entry->size > 0) {
      snapshot.has_user_data_ =
          std::ranges::none_of(split_path(entry->relative_path), is_system_name);
    }
    snapshot.file_count_ += entry->metadata.type == EntryType::kFile ? 1 : 0;
    snapshot.tail_size_ += entry->size % kPieceSize;
    snapshot.anchor_count_ += is_pack_anchor(entry->metadata.name, entry->size) ? 1 : 0;
    snapshot.fingerprints_.push_back(entry->fingerprint);
  }
  snapshot.resolved_root_ = walker.traversal_->get_resolved_root();
  snapshot.findings_ = walker.traversal_->take_findings();
  for (Omission& omission : snapshot.findings_.omissions) {
    if (omits_home && omission.path == home_path) omission.reason = OmissionReason::kHome;
  }
  co_return snapshot;
}

Result<> SourceSnapshot::check_entry(size_t index, const SourceEntry& entry) const {
  if (index < fingerprints_.size() && fingerprints_[index] == entry.fingerprint) return {};
  return make_changed_error(entry);
}

Task<Result<>> SourceSnapshot::check_unchanged(EventLoop& loop) const {
  SourceWalker walker(loop, *this);
  for (size_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry && index == fingerprints_.size()) co_return {};
    if (!entry) co_return make_changed_error({.path = root_.string()});
    CO_RETURN_IF_ERROR(check_entry(index, *entry));
  }
}

bool is_pack_anchor(std::string_view name, uint64_t size) {
  constexpr uint64_t kMeanAnchorDistance = 32 * kMiB;
  const Digest digest = compute_sha256({encode_big_endian(size), name});
  return digest.get_prefix() % kMeanAnchorDistance < size % kPieceSize;
}

}  // namespace larkspur
