#include "client/verify/chunk_prober.hpp"

#include <algorithm>

#include "client/verify/stored_challenges.hpp"
#include "client/verify/verdict_log.hpp"

namespace larkspur {
namespace {

// On 20,000 nodes, each call to a node then carries three challenges.
constexpr size_t kMaxConcurrentProbeCount = 8192;
// Each probe makes the holders read the chunk, so a long wait probes less often.
constexpr Duration kMinSettleInterval = 1s;
constexpr Duration kMaxSettleInterval = 30s;
constexpr int kWaitedTimePerInterval = 8;
// More inconclusive chunks than this are an outage, which is worth a wait rather than their
// rebuilding.
constexpr size_t kMaxInconclusiveCount = 1024;

}  // namespace

size_t count_ranked_holders(const ChunkProbe& probe) {
  return std::ranges::count_if(probe.holders, [&](const NodeId& holder) {
    return std::ranges::count(probe.group, holder) + std::ranges::count(probe.standbys, holder) > 0;
  });
}

ChunkProber::ChunkProber(Job& job, ProbeCallback on_probed, Duration settle_duration)
    : job_(job),
      on_probed_(std::move(on_probed)),
      earlier_wait_(job.get_retry_policy().get_failed_replication_wait()),
      settle_deadline_(job.get_loop().get_time() + settle_duration - earlier_wait_),
      fetch_slots_(job.get_loop(), 1),
      probes_(job.get_loop()) {}

Task<> ChunkProber::start_probe(ChunkAddress address, std::optional<Payload> chunk) {
  if (error_ || !results_.try_emplace(address).second) co_return;
  std::optional<ChunkChallenge> challenge;
  if (const auto unused = unused_challenges_.extract(address)) challenge = unused.mapped();
  if (chunk) challenge = co_await prepare_challenges(address, *std::move(chunk));
  co_await probes_.wait_until_fewer_than(kMaxConcurrentProbeCount);
  probes_.spawn(run_probe(address, challenge));
}

Task<Result<>> ChunkProber::start_stored_probes(std::span<const ChunkAddress> addresses) {
  // A check that fails early keeps the challenges of the later batches.
  for (size_t index = 0; index < addresses.size() && !error_;) {
    std::vector<ChunkAddress> batch;
    for (; index < addresses.size() && batch.size() < kMaxConcurrentProbeCount; ++index) {
      if (!results_.contains(addresses[index])) batch.push_back(addresses[index]);
    }
    CO_ASSIGN_OR_RETURN(auto challenges, co_await take_stored_challenges(job_, batch));
    unused_challenges_.merge(challenges);
    for (const ChunkAddress& address : batch) co_await start_probe(address, {});
  }
  co_return {};
}

Task<ChunkChallenge> ChunkProber::prepare_challenges(ChunkAddress address, Payload chunk) {
  std::vector<Task<ChunkChallenge>> tasks(1 + (has_second_round_ ? 1 : 0) +
                                          (stores_challenges_ ? kStoredChallengeCount : 0));
  for (Task<ChunkChallenge>& task : tasks) task = job_.get_client().prepare_challenge(chunk);
  const std::vector<ChunkChallenge> challenges = co_await gather(job_.get_loop(), std::move(tasks));
  if (has_second_round_) unused_challenges_[address] = challenges[1];
  // After a failed write, a later check downloads the chunk.
  if (stores_challenges_)
    store_challenges(job_, address, std::span(challenges).last(kStoredChallengeCount));
  co_return challenges[0];
}

Task<std::optional<ChunkChallenge>> ChunkProber::fetch_challenges(ChunkAddress address) {
  fetch_slots_.set_capacity(job_.get_read_ahead_bytes() / kMaxChunkSize);
  const Semaphore::Permit slot = co_await fetch_slots_.acquire();
  if (error_) co_return std::nullopt;
  Result<Payload> chunk =
      co_await job_.get_client().fetch_chunk(address, [](const Error&) { return false; });
  if (!chunk) co_return std::nullopt;
  co_return co_await prepare_challenges(address, *std::move(chunk));
}

void ChunkProber::renew_settle_deadline(Duration settle_duration) {
  earlier_wait_ = job_.get_retry_policy().get_failed_replication_wait();
  settle_deadline_ = job_.get_loop().get_time() + settle_duration - earlier_wait_;
}

void ChunkProber::start_second_round(Duration settle_duration) {
  renew_settle_deadline(settle_duration);
  results_.clear();
  summary_ = {};
}

Task<Result<ProbeSummary>> ChunkProber::wait_for_summary() {
  co_await probes_.wait_for_all();
  if (error_) co_return std::unexpected(*error_);
  co_return summary_;
}

std::optional<ChunkCopies> ChunkProber::find_result(const ChunkAddress& address) const {
  const auto result = results_.find(address);
  return result == results_.end() ? std::nullopt : result->second;
}

std::set<ChunkAddress> ChunkProber::take_missing_addresses() {
  std::set<ChunkAddress> missing = std::exchange(inconclusive_addresses_, {});
  for (const auto& [address, copies] : results_) {
    if (copies && copies->count == 0) missing.insert(address);
  }
  for (const ChunkAddress& address : missing) results_.erase(address);
  summary_.chunk_count -= std::exchange(summary_.missing_count, 0);
  return missing;
}

Task<Result<std::optional<ChunkProbe>>> ChunkProber::try_probe(
    ChunkAddress address, std::optional<ChunkChallenge> challenge) {
  Result<ChunkProbe> probe = co_await job_.get_client().probe_chunk(
      address, challenge, std::bind_front(&RetryPolicy::may_retry_fetch, &job_.get_retry_policy()));
  if (probe) co_return *std::move(probe);
  const ErrorCode code = probe.error().code;
  if (!collects_inconclusive_ || !is_temporary(code) || code == ErrorCode::kLedgerUnavailable ||
      code == ErrorCode::kNetworkUnreachable ||
      inconclusive_addresses_.size() >= kMaxInconclusiveCount) {
    co_return std::unexpected(probe.error());
  }
  inconclusive_addresses_.insert(address);
  co_return std::nullopt;
}

Task<> ChunkProber::run_probe(ChunkAddress address, std::optional<ChunkChallenge> challenge) {
  if (!challenge && stores_challenges_) challenge = co_await fetch_challenges(address);
  EventLoop& loop = job_.get_loop();
  const TimePoint start_time = loop.get_time();
  RetryPolicy& policy = job_.get_retry_policy();
  for (bool has_waited = false; !error_; has_waited = true) {
    const auto probe =
        co_await policy.run_with_retries([&] { return try_probe(address, challenge); });
    const Duration duration = loop.get_time() - start_time;
    if (probe && *probe && (*probe)->holders.empty()) policy.record_absent_chunk(duration);
    if (!probe) {
      error_ = probe.error();
      failed_address_ = address;
    } else if (!*probe) {
      co_return;
    } else if (is_replicated(**probe) || loop.get_time() >= settle_deadline_ ||
               ((*probe)->holders.empty() && (!waits_for_missing_ || policy.has_lost_chunk()))) {
      if (has_waited && !is_replicated(**probe))
        policy.raise_failed_replication_wait(earlier_wait_ + duration);
      if (!is_replicated(**probe) && !std::exchange(has_revoked_leases_, true))
        co_await record_failed_verification(job_);
      add_result(address, **probe);
      co_return;
    } else {
      co_await wait_for_replication(start_time);
    }
  }
}

Task<> ChunkProber::wait_for_replication(TimePoint first_probe_time) {
  EventLoop& loop = job_.get_loop();
  ++waiting_count_;
  job_.get_progress().set_delay_reason(
      Error{ErrorCode::kUnderReplicated, "some chunks have too few proved copies"});
  co_await sleep_for(loop, std::clamp((loop.get_time() - first_probe_time) / kWaitedTimePerInterval,
                                      kMinSettleInterval, kMaxSettleInterval));
  if (--waiting_count_ == 0) job_.get_progress().set_delay_reason(std::nullopt);
}

bool ChunkProber::is_replicated(const ChunkProbe& probe) const {
  return count_ranked_holders(probe) >= job_.get_network().parameters.group_size;
}

void ChunkProber::add_result(const ChunkAddress& address, const ChunkProbe& probe) {
  results_[address] = {probe.holders.size(), is_replicated(probe)};
  ++summary_.chunk_count;
  if (has_progress_) job_.get_progress().add_completed(1);
  if (probe.holders.empty()) {
    ++summary_.missing_count;
  } else if (!is_replicated(probe)) {
    ++summary_.under_replicated_count;
  }
  for (const RepairBacklog& backlog : probe.backlogs) {
    summary_.repair_backlog_bytes = std::max(summary_.repair_backlog_bytes, backlog.byte_count);
    summary_.repair_duration =
        std::max(summary_.repair_duration, backlog.estimated_duration.value_or(0s));
  }
  if (on_probed_) on_probed_(address, probe);
}

}  // namespace larkspur
