#include "client/catalog/record_storage.hpp"

#include "common/core/async.hpp"
#include "common/rpc/team_rpc.hpp"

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

Task<Result<wire::GetTeamResponse>> fetch_roster_copy(Job& job, uint32_t variant) {
  wire::GetTeamRequest request;
  request.set_team_account(job.get_session().get_team()->get_roster().team());
  request.set_copy_variant(variant);
  return job.call_ledger(std::move(request));
}

Task<Result<wire::Signed>> fetch_roster_proof(Job& job, std::string roster_copy) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await fetch_roster_copy(job, roster_copy.back()));
  if (response.roster_copy() == roster_copy) co_return response.copy_proof();
  co_return make_error(ErrorCode::kBusy, "an owner has changed the team meanwhile");
}

}  // namespace

Task<Result<bool>> store_roster_on_nodes(Job& job) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await fetch_roster_copy(job, 0));
  if (response.roster_copy().empty()) co_return false;
  std::vector<std::string> variants(kRosterCopyVariantCount, response.roster_copy());
  for (size_t variant = 0; variant < variants.size(); ++variant)
    variants[variant].back() = static_cast<char>(variant);
  CO_RETURN_IF_ERROR(
      co_await store_record_on_nodes(job, std::move(variants), response.copy_proof(),
                                     std::bind_front(fetch_roster_proof, std::ref(job))));
  co_return true;
}

Task<Result<>> store_record_on_nodes(Job& job, std::vector<std::string> variants,
                                     wire::Signed proof, RecordAppender append_record) {
  co_return co_await race(job.get_loop(), store_value(job, variants.front(), std::move(proof)),
                          store_other_variant(job, variants, append_record));
}

}  // namespace larkspur
