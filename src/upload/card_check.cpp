#include "upload/card_check.hpp"

#include "core/async.hpp"
#include "core/hash.hpp"
#include "verify/erase_verdict.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kSampleSize = 4 * kKiB;

Result<Digest> add_sample(const Digest& digest, const SourceEntry& file) {
  std::string bytes(std::min(file.size, kSampleSize), '\0');
  RETURN_IF_ERROR(read_source_range(file, (file.size - bytes.size()) / 2, bytes));
  return compute_sha256({digest.get_view(), bytes});
}

Task<Result<>> check_card(EventLoop& loop, const SourceSnapshot& source,
                          Result<SourceIdentity> identity, Result<std::string> samples) {
  CO_RETURN_IF_ERROR(identity);
  CO_RETURN_IF_ERROR(samples);
  CO_ASSIGN_OR_RETURN(const std::string present, co_await sample_each_file(loop, source));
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
  if (source.get_findings().has_change_times) co_return "";
  Digest digest;
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return digest.to_hex();
    if (entry->size == 0) continue;
    CO_ASSIGN_OR_RETURN(digest,
                        co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                               std::bind_front(add_sample, digest, *entry)));
  }
}

Task<std::function<Task<CheckOutcome>()>> prepare_card_check(EventLoop& loop,
                                                             const SourceSnapshot& source,
                                                             Result<SourceIdentity> identity) {
  const Result<std::string> samples = co_await sample_each_file(loop, source);
  co_return [&loop, &source, identity, samples] {
    return classify_check(check_card(loop, source, identity, samples));
  };
}

}  // namespace larkspur
