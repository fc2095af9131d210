#include "queue/source_samples.hpp"

#include <map>

#include "core/async.hpp"
#include "core/file.hpp"
#include "core/hash.hpp"
#include "core/units.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kMinClipSize = kMiB;
constexpr size_t kMaxSampleCount = 8;
constexpr uint64_t kMaxSampleSize = kMiB;

Result<std::string> hash_prefix(const std::string& path, uint64_t size) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kReadRegular));
  std::string bytes(size, '\0');
  ASSIGN_OR_RETURN(const size_t read_size, file.read_at(0, bytes));
  return compute_sha256({std::string_view(bytes).substr(0, read_size)}).to_bytes();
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
  std::multimap<uint64_t, std::string> paths;  // By size.
  std::vector<SourceEntry> clips;              // The first and the last.
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    if (entry->size >= kMinClipSize) {
      if (clips.size() == 2) clips.pop_back();
      clips.push_back(*entry);
    }
    if (entry->size > 0 && job.options().is_update())
      paths.emplace(entry->size,
                    job.source() + (entry->depth > 0 ? "/" : "") + entry->relative_path);
    if (paths.size() > kMaxSampleCount) paths.erase(paths.begin());
  }
  for (const SourceEntry& clip : clips) {
    *job.mutable_clip_range() +=
        fmt::format("{}{} ({})", job.clip_range().empty() ? "" : " to ", clip.metadata.name,
                    format_local_time(clip.metadata.modification_time->seconds));
  }
  for (const auto& [size, path] : paths) {
    // A camera writes the same small files to each card.
    if (size < paths.rbegin()->first / 4) continue;
    const auto take = std::bind_front(take_sample, path, std::min(size, kMaxSampleSize));
    CO_ASSIGN_OR_RETURN(*job.add_samples(),
                        co_await run_offloaded(loop, WorkKind::kBlockingIo, take));
  }
  co_return {};
}

Result<> check_samples(const QueuedJob& job) {
  if (job.samples().empty() || std::ranges::any_of(job.samples(), matches_sample)) return {};
  return make_error(ErrorCode::kSourceChanged,
                    "'{}' has none of the largest files that it had when the job was added, so its "
                    "card is absent or another is there",
                    job.source());
}

}  // namespace larkspur
