#include "client/queue/source_instance.hpp"

#include <fmt/format.h>

#include <numeric>

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/platform/share.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// A running job's record is written each second.
constexpr size_t kMaxFingerprintCount = 4096;

// Returns "" unless the medium of `path` can be exchanged without a new insertion id. A share keeps
// its own while its server gets another card.
std::string find_unobserved_drive(const fs::path& path) {
  fs::path mount_point;
  for (const fs::path& other : platform::list_mount_points()) {
    if (std::ranges::mismatch(other, path).in1 == other.end())
      mount_point = std::max(mount_point, other);
  }
  const bool is_observed = !platform::list_share_mount_points().contains(mount_point) &&
                           !platform::get_insertion_id(path).empty();
  return is_observed ? "" : path.string();
}

// Returns "" if the medium has no insertion id. A file id is stable only with change times.
std::string identify_directory(const fs::path& path) {
  const std::string insertion_id = platform::get_insertion_id(path);
  const auto status = platform::get_status(path, platform::FollowLink::kYes);
  return insertion_id.empty() || !status ? "" : fmt::format("{} {}", insertion_id, status->file_id);
}

// Joins the ids of the root of `source`, and of each mount point below it that is not excluded.
Task<std::string> join_drive_ids(EventLoop& loop, const SourceSnapshot& source,
                                 std::string (*get_id)(const fs::path&)) {
  auto join = [root = source.get_resolved_root(), excluded = source.get_excluded(), get_id] {
    std::set<std::string> ids{get_id(root)};
    for (const fs::path& path : platform::list_mount_points()) {
      if (std::ranges::mismatch(root, path).in1 == root.end() &&
          !excluded.matches(path.lexically_relative(root).generic_string(), true)) {
        ids.insert(get_id(path));
      }
    }
    ids.erase("");
    return fmt::to_string(fmt::join(ids, ","));
  };
  return run_offloaded(loop, WorkKind::kBlockingIo, std::move(join));
}

// System metadata changes the times of directories.
Task<Result<std::vector<uint64_t>>> list_file_fingerprints(EventLoop& loop,
                                                           const SourceSnapshot& source) {
  std::vector<uint64_t> fingerprints;
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return fingerprints;
    if (entry->metadata.type == EntryType::kFile) fingerprints.push_back(entry->fingerprint);
  }
}

std::string format_instance_id(const std::vector<uint64_t>& fingerprints) {
  return fmt::format("{:016x}", std::reduce(fingerprints.begin(), fingerprints.end()));
}

}  // namespace

Task<Result<>> record_instance(EventLoop& loop, const SourceSnapshot& source, QueuedJob& job) {
  if (!source.get_findings().has_change_times) {
    job.set_instance_id(co_await join_drive_ids(loop, source, platform::get_insertion_id));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(auto fingerprints, co_await list_file_fingerprints(loop, source));
  job.set_instance_id(format_instance_id(fingerprints));
  if (!job.options().is_update()) co_return {};
  job.set_directory_id(co_await join_drive_ids(loop, source, identify_directory));
  if (fingerprints.size() > kMaxFingerprintCount) co_return {};
  std::ranges::sort(fingerprints);
  job.mutable_file_fingerprints()->Assign(fingerprints.begin(), fingerprints.end());
  co_return {};
}

Task<bool> is_other_instance(EventLoop& loop, const SourceSnapshot& source, QueuedJob job) {
  if (job.options().should_verify() && !source.get_findings().has_change_times &&
      !(co_await join_drive_ids(loop, source, find_unobserved_drive)).empty()) {
    co_return true;
  }
  if (job.instance_id().empty()) co_return false;
  // An update may have any additions if each of its files is unchanged, and any change if its
  // medium has stayed connected.
  if (!job.file_fingerprints().empty() &&
      std::ranges::includes(source.list_sorted_fingerprints(), job.file_fingerprints())) {
    co_return false;
  }
  if (!job.directory_id().empty() &&
      co_await join_drive_ids(loop, source, identify_directory) == job.directory_id()) {
    co_return false;
  }
  if (!source.get_findings().has_change_times)
    co_return co_await join_drive_ids(loop, source, platform::get_insertion_id) !=
        job.instance_id();
  const auto fingerprints = co_await list_file_fingerprints(loop, source);
  co_return !fingerprints || format_instance_id(*fingerprints) != job.instance_id();
}

}  // namespace larkspur
