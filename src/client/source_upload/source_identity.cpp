#include "client/source_upload/source_identity.hpp"

#include "common/core/async.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

// A camera without a clock writes the same listing to each card, and the same header to each clip.
constexpr uint64_t kMaxSampledFileCount = 64;
constexpr uint64_t kSampleSize = 4 * kKiB;

Result<std::string> read_sample(const SourceEntry& file) {
  std::string sample(std::min(file.size, kSampleSize), '\0');
  RETURN_IF_ERROR(read_source_range(file, (file.size - sample.size()) / 2, sample));
  return sample;
}

}  // namespace

Task<Result<SourceIdentity>> identify_source(EventLoop& loop, const SourceSnapshot& source) {
  const uint64_t sample_distance = source.get_size() / kMaxSampledFileCount + 1;
  uint64_t offset = 0;  // In the concatenation of the files.
  uint64_t sample_offset = 0;
  Digest digest;
  SourceWalker walker(loop, source);
  for (size_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    CO_RETURN_IF_ERROR(source.check_next_entry(index, entry));
    if (!entry) break;
    std::string sample;
    offset += entry->size;
    if (offset > sample_offset) {
      sample_offset = offset + sample_distance;
      CO_ASSIGN_OR_RETURN(sample, co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                                         std::bind_front(read_sample, *entry)));
    }
    // Modes depend on how a card is mounted, and system metadata changes the times of directories.
    const Metadata& metadata = entry->metadata;
    const FileTime time = metadata.type == EntryType::kFile
                              ? metadata.modification_time.value_or(FileTime())
                              : FileTime();
    const std::string fields =
        fmt::format("{} {} {} {} {} ", std::to_underlying(metadata.type), entry->size, time.seconds,
                    time.nanoseconds, entry->relative_path.size());
    digest = compute_sha256(
        {digest.get_view(), fields, entry->relative_path, metadata.link_target, sample});
  }
  co_return SourceIdentity{
      co_await run_offloaded(loop, WorkKind::kBlockingIo,
                             std::bind_front(platform::get_volume_id, source.get_resolved_root())),
      digest.to_hex()};
}

Task<Result<>> check_source_identity(EventLoop& loop, const SourceSnapshot& source,
                                     SourceIdentity identity) {
  if (source.is_recorded()) co_return {};
  CO_ASSIGN_OR_RETURN(const SourceIdentity present, co_await identify_source(loop, source));
  if (present.matches(identity)) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "'{}' has another card than at its scan, or its files have changed",
                       source.get_root().string());
}

}  // namespace larkspur
