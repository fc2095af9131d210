#include "client/source_upload/card_check.hpp"

#include "client/verify/erase_verdict.hpp"
#include "common/core/async.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kSampleSize = 4 * kKiB;
constexpr uint64_t kSearchBlockSize = 256 * kKiB;
constexpr size_t kPatternSize = 64;

struct SampleDigests {
  Digest middles;
  Digest others;
};

// Two takes can share silence, padding or a test tone, but not a recorded signal.
bool is_periodic(std::string_view bytes) {
  const size_t period = bytes.find(bytes.substr(0, kPatternSize), 1);
  return period != std::string_view::npos && bytes.starts_with(bytes.substr(period));
}

// Adds a range of `file` to `digest`, and returns whether it is periodic.
Task<Result<bool>> add_range(EventLoop& loop, const SourceEntry& file, uint64_t offset,
                             uint64_t size, Digest& digest) {
  auto hash = [file, offset, size, digest]() -> Result<std::pair<Digest, bool>> {
    std::string bytes(size, '\0');
    RETURN_IF_ERROR(read_source_range(file, offset, bytes));
    return std::pair(compute_sha256({digest.get_view(), bytes}), is_periodic(bytes));
  };
  CO_ASSIGN_OR_RETURN(const auto result,
                      co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(hash)));
  digest = result.first;
  co_return result.second;
}

Task<Result<>> add_samples(EventLoop& loop, const SourceEntry& file, SampleDigests& digests) {
  const uint64_t sample_size = std::min(file.size, kSampleSize);
  const uint64_t middle = (file.size - sample_size) / 2;
  CO_ASSIGN_OR_RETURN(const bool has_periodic_middle,
                      co_await add_range(loop, file, middle, sample_size, digests.middles));
  if (sample_size == file.size) co_return {};
  for (const uint64_t offset : {uint64_t{0}, file.size - sample_size})
    CO_RETURN_IF_ERROR(co_await add_range(loop, file, offset, sample_size, digests.others));
  for (const bool is_forward : {false, true}) {
    bool continues = has_periodic_middle;
    for (uint64_t rest = is_forward ? file.size - middle : middle; continues && rest > 0;) {
      const uint64_t size = std::min(rest, kSearchBlockSize);
      const uint64_t offset = is_forward ? file.size - rest : rest - size;
      CO_ASSIGN_OR_RETURN(continues, co_await add_range(loop, file, offset, size, digests.others));
      rest -= size;
    }
  }
  co_return {};
}

// The snapshot itself shows each write on a drive with change times.
Task<Result<std::string>> sample_if_needed(EventLoop& loop, const SourceSnapshot& source) {
  if (source.get_findings().has_change_times) co_return "";
  co_return co_await sample_each_file(loop, source);
}

Task<Result<>> check_card(EventLoop& loop, const SourceSnapshot& source,
                          Result<SourceIdentity> identity, Result<std::string> samples) {
  CO_RETURN_IF_ERROR(identity);
  CO_RETURN_IF_ERROR(samples);
  CO_ASSIGN_OR_RETURN(const std::string present, co_await sample_if_needed(loop, source));
  CO_RETURN_IF_ERROR(co_await check_source_identity(loop, source, *identity));
  if (present == *samples) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "a file of '{}' has other content than when it was compared",
                       source.get_root().string());
}

Task<CheckOutcome> classify_check(Task<Result<>> check) {
  co_return classify_source_error(co_await std::move(check));
}

}  // namespace

Task<Result<std::string>> sample_each_file(EventLoop& loop, const SourceSnapshot& source) {
  SampleDigests digests;
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return digests.middles.to_hex() + digests.others.to_hex();
    if (entry->size > 0) CO_RETURN_IF_ERROR(co_await add_samples(loop, *entry, digests));
  }
}

Task<std::function<Task<CheckOutcome>()>> prepare_card_check(EventLoop& loop,
                                                             const SourceSnapshot& source,
                                                             Result<SourceIdentity> identity) {
  const Result<std::string> samples = co_await sample_if_needed(loop, source);
  co_return [&loop, &source, identity, samples] {
    return classify_check(check_card(loop, source, identity, samples));
  };
}

}  // namespace larkspur
