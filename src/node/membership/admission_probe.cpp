#include "node/membership/admission_probe.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur::membership {
namespace {

constexpr int kSampleSize = 12;
// A probe fails if this many siblings, and a third of those with a result, cannot dial the node.
constexpr size_t kMinRejectionCount = 3;
constexpr int kMaxUndecidedCount = 3;

}  // namespace

AdmissionProbe::AdmissionProbe(LocalView& view, Pinger& pinger)
    : view_(view), pinger_(pinger), requested_(view.context.loop), scope_(view.context.loop) {
  scope_.spawn(run_probes());
  scope_.spawn(probe_new_routes());
}

void AdmissionProbe::record_answer(const RecordPtr& sibling, bool is_admitted) {
  if (const auto answer = answers_.find(sibling->id); answer != answers_.end())
    answer->second = is_admitted;
  if (is_admitted) return;
  state_ = std::max(state_, State::kSuspected);
  requested_.notify_all();
}

void AdmissionProbe::suggest_probe() {
  if (!view_.health.is_near_overload() && view_.has_complete_view() &&
      probe_time_ < view_.get_time() - kMaxGracePeriod) {
    requested_.notify_all();
  }
}

// The few siblings that a node pings anyway can all be among those that have admitted it.
Task<> AdmissionProbe::probe_new_routes() {
  while (true) {
    // Nodes that start together must not probe together.
    const double fraction = view_.context.random.generate_fraction();
    co_await sleep_for(view_.context.loop,
                       from_seconds(fraction * to_seconds(2 * kMaxGracePeriod)));
    const RecordPtr record = view_.get_own_record();
    if (record->is_relayed() && (!probed_record_ || !dht::has_same_route(*probed_record_, *record)))
      suggest_probe();
  }
}

Task<> AdmissionProbe::run_probes() {
  while (true) {
    co_await requested_.wait();
    probe_time_ = view_.get_time();
    probed_record_ = view_.get_own_record();
    std::optional<TimePoint> first_failure_time;
    // A new record of this node is undecided until the siblings have dialled it.
    for (int undecided_count = 0; undecided_count < kMaxUndecidedCount;) {
      const auto rejecting_peers = co_await probe_siblings();
      if (rejecting_peers && rejecting_peers->empty()) break;
      undecided_count = rejecting_peers ? 0 : undecided_count + 1;
      if (rejecting_peers && first_failure_time) {
        on_rejection(*rejecting_peers);
        if (view_.get_time() - *first_failure_time >= kMaxGracePeriod) set_state(State::kRejected);
      } else if (rejecting_peers) {
        first_failure_time = view_.get_time();
      }
    }
    set_state(State::kAdmitted);
    co_await sleep_for(view_.context.loop, kSelfCheckInterval);
  }
}

// The first ping makes a sibling dial this node, and the second gets the result.
Task<std::optional<std::vector<RecordPtr>>> AdmissionProbe::probe_siblings() {
  std::vector<RecordPtr> sample;
  std::ranges::sample(view_.table.get_siblings(), std::back_inserter(sample), kSampleSize,
                      view_.context.random);
  // Each ping costs several handshakes, so a probe without a negative answer spreads its pings.
  const Duration ping_interval = state_ != State::kAdmitted ? 0s : kProbeInterval / kSampleSize;
  for (const Duration delay : {Duration(), kProbeInterval}) {
    co_await sleep_for(view_.context.loop, delay);
    answers_.clear();
    std::vector<Task<Result<>>> pings;
    for (const RecordPtr& sibling : sample) {
      answers_.try_emplace(sibling->id);
      pings.push_back(ping_sibling(sibling, std::ssize(pings) * ping_interval, delay == 0s));
    }
    co_await gather(view_.context.loop, std::move(pings));
  }
  const size_t undecided_count =
      std::erase_if(sample, [&](const RecordPtr& sibling) { return !answers_.at(sibling->id); });
  const size_t result_count = sample.size();
  std::erase_if(sample, [&](const RecordPtr& sibling) { return answers_.at(sibling->id) == true; });
  answers_.clear();
  spdlog::debug("admission probe: {} of {} siblings cannot dial this node", sample.size(),
                result_count);
  if (result_count < 2) co_return std::nullopt;
  // Once rejected, the node needs a clearer result, so that sampling noise does not toggle it.
  const size_t limit =
      is_rejected() ? 2
                    : std::max(std::min(kMinRejectionCount, result_count), (result_count + 2) / 3);
  if (sample.size() >= limit) co_return sample;
  // A sibling that cannot dial this node is often still trying, so those without a result are no
  // random part of the sample.
  if (undecided_count > 0 && !view_.health.is_near_overload() &&
      3 * (sample.size() + undecided_count) >= result_count + undecided_count)
    co_return std::nullopt;
  co_return std::vector<RecordPtr>();
}

Task<Result<>> AdmissionProbe::ping_sibling(RecordPtr sibling, Duration delay,
                                            bool requests_probe) {
  co_await sleep_for(view_.context.loop, delay);
  co_return co_await pinger_.ping_node(
      std::move(sibling), {.use_fresh_connection = false, .requests_probe = requests_probe});
}

void AdmissionProbe::set_state(State state) {
  const bool was_rejected = std::exchange(state_, state) == State::kRejected;
  if (was_rejected != is_rejected()) view_.changes.report_own_change();
}

}  // namespace larkspur::membership
