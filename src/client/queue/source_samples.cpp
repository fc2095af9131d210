#include "client/queue/source_samples.hpp"

#include <map>

#include "client/source_upload/card_check.hpp"
#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/core/hash.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kMinClipSize = kMiB;
constexpr size_t kMaxSampleCount = 8;
constexpr uint64_t kMaxSampleSize = kMiB;
constexpr uint64_t kMaxClipSampleSize = 4 * kKiB;

Result<std::string> hash_prefix(const std::string& path, uint64_t size) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kReadRegular));
  std::string bytes(size, '\0');
  ASSIGN_OR_RETURN(const size_t read_size, file.read_at(0, bytes));
  return compute_sha256({std::string_view(bytes).substr(0, read_size)}).to_bytes();
}

// By the mount point below the source, and by size.
using PathsByDrive = std::map<std::string, std::multimap<uint64_t, std::string>>;

Task<Result<>> sample_drives(EventLoop& loop, const PathsByDrive& drives, QueuedJob& job) {
  const uint64_t max_size = job.options().is_update() ? kMaxSampleSize : kMaxClipSampleSize;
  for (const auto& [mount_point, paths] : drives) {
    for (const auto& [size, path] : paths) {
      // A camera writes the same small files to each card.
      if (size < paths.rbegin()->first / 4) continue;
      const auto take = std::bind_front(take_sample, path, std::min(size, max_size));
      QueuedJob::FileSample& sample =
          *(job.options().is_update() ? job.add_samples() : job.add_clip_samples());
      CO_ASSIGN_OR_RETURN(sample, co_await run_offloaded(loop, WorkKind::kBlockingIo, take));
      sample.set_mount_point(mount_point);
    }
  }
  co_return {};
}

}  // namespace

Result<QueuedJob::FileSample> take_sample(const std::string& path, uint64_t size) {
  QueuedJob::FileSample sample;
  sample.set_path(path);
  sample.set_size(size);
  ASSIGN_OR_RETURN(*sample.mutable_digest(), hash_prefix(path, size));
  return sample;
}

bool matches_sample(const QueuedJob::FileSample& sample) {
  return hash_prefix(sample.path(), sample.size()) == sample.digest();
}

Task<Result<>> add_samples(EventLoop& loop, const SourceSnapshot& source, QueuedJob& job) {
  PathsByDrive drives;
  std::set<std::filesystem::path> mount_points;
  std::ranges::copy(platform::list_mount_points(), std::inserter(mount_points, mount_points.end()));
  std::vector<std::string> drive_by_depth{""};
  std::vector<SourceEntry> clips;  // The first and the last.
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    if (entry->size >= kMinClipSize) {
      if (clips.size() == 2) clips.pop_back();
      clips.push_back(*entry);
    }
    const std::string path = job.source() + (entry->depth > 0 ? "/" : "") + entry->relative_path;
    drive_by_depth.resize(entry->depth + 1);
    drive_by_depth.push_back(
        entry->depth > 0 && mount_points.contains(path) ? path : drive_by_depth.back());
    if (entry->size == 0) continue;
    auto& paths = drives[drive_by_depth.back()];
    paths.emplace(entry->size, path);
    if (paths.size() > kMaxSampleCount) paths.erase(paths.begin());
  }
  for (const SourceEntry& clip : clips) {
    *job.mutable_clip_range() +=
        fmt::format("{}{} ({})", job.clip_range().empty() ? "" : " to ", clip.metadata.name,
                    format_local_time(clip.metadata.modification_time->seconds));
  }
  co_return co_await sample_drives(loop, drives, job);
}

Task<Result<>> check_sample_digest(EventLoop& loop, const SourceSnapshot& source, QueuedJob job) {
  if (job.sample_digest().empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const std::string digest, co_await sample_each_file(loop, source));
  if (digest.starts_with(job.sample_digest())) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "'{}' has another card than the expected one, or its files have changed",
                       job.source());
}

Result<> check_samples(const QueuedJob& job) {
  std::map<std::string, bool> has_match;  // By mount point.
  for (const QueuedJob::FileSample& sample : job.samples())
    has_match[sample.mount_point()] = has_match[sample.mount_point()] || matches_sample(sample);
  for (const auto& [mount_point, is_present] : has_match) {
    if (is_present) continue;
    return make_error(
        ErrorCode::kSourceChanged,
        "'{}' has none of the largest files that it had when the job was added, so its "
        "card is absent or another is there",
        mount_point.empty() ? job.source() : mount_point);
  }
  return {};
}

}  // namespace larkspur
