#include "catalog/record_storage.hpp"

#include "core/async.hpp"

namespace larkspur {
namespace {

constexpr Duration kFirstCheckDelay = 2s;
constexpr Duration kCheckInterval = 20s;
constexpr Duration kCheckTimeout = 8s;

Task<Result<>> store_value(Job& job, std::string value, wire::Signed proof) {
  const Payload chunk = Payload::copy_from(value);
  RetryPolicy& policy = job.get_retry_policy();
  CO_RETURN_IF_ERROR(
      co_await policy.run_with_retries(policy.get_scope(RetryPolicy::Operation::kSave), [&] {
        return job.get_client().save_paid_chunk(compute_chunk_address(value), chunk, proof);
      }));
  co_return {};
}

// Returns only if it succeeds. In an outage no group answers, so the catalog does not grow.
Task<Result<>> store_other_variant(Job& job, const std::vector<std::string>& variants,
                                   const RecordAppender& append_record) {
  EventLoop& loop = job.get_loop();
  for (Duration delay = kFirstCheckDelay;; delay = kCheckInterval) {
    co_await sleep_for(loop, delay);
    std::vector<Task<Result<>>> checks;
    checks.reserve(variants.size());
    for (const std::string& value : variants) {
      checks.push_back(run_with_timeout(
          loop, kCheckTimeout, job.get_client().check_group(compute_chunk_address(value))));
    }
    const std::vector<Result<>> results = co_await gather(loop, std::move(checks));
    const auto usable =
        std::ranges::find_if(results, [](const Result<>& result) { return result.has_value(); });
    if (usable == results.begin() || usable == results.end()) continue;
    const std::string& value = variants[usable - results.begin()];
    const Result<wire::Signed> proof = co_await append_record(value);
    if (proof && co_await store_value(job, value, *proof)) co_return {};
  }
}

}  // namespace

Task<Result<>> store_record_on_nodes(Job& job, std::vector<std::string> variants,
                                     wire::Signed proof, RecordAppender append_record) {
  co_return co_await race(job.get_loop(), store_value(job, variants.front(), std::move(proof)),
                          store_other_variant(job, variants, append_record));
}

}  // namespace larkspur
