#include "membership/partition_recovery.hpp"

namespace larkspur::membership {
namespace {

constexpr Duration kRetryInterval = 8s;
constexpr int kRetryFanOut = 3;
constexpr Duration kDialTimeout = 5s;
constexpr Duration kMinMergeInterval = 20s;
constexpr Duration kBootstrapInterval = 60s;
// How many nodes of the whole network visit a bootstrap node in each interval.
constexpr double kVisitingNodeCount = 50;

}  // namespace

PartitionRecovery::PartitionRecovery(LocalView& view, Pinger& pinger, SeedList& contacts,
                                     Discovery& discovery)
    : view_(view),
      pinger_(pinger),
      contacts_(contacts),
      discovery_(discovery),
      scope_(view.context.loop) {
  scope_.spawn(retry_evicted_peers());
  scope_.spawn(visit_bootstrap_nodes());
}

Task<> PartitionRecovery::retry_evicted_peers() {
  for (;;) {
    co_await sleep_for(view_.context.loop, view_.context.random.add_jitter(kRetryInterval));
    RetryWave wave{.dials = TaskScope(view_.context.loop)};
    start_retry(wave);
    co_await wave.dials.wait_for_all();
  }
}

void PartitionRecovery::start_retry(RetryWave& wave) {
  if (RecordPtr record = view_.evictions.sample_record(view_.context.random, wave.dialled_ids)) {
    wave.dialled_ids.insert(record->id);
    wave.dials.spawn(retry_peer(wave, std::move(record)));
  }
}

Task<> PartitionRecovery::retry_peer(RetryWave& wave, RecordPtr record) {
  const auto result = co_await pinger_.ping_node(record, true, kDialTimeout);
  if (!result && is_temporary(result.error().code)) co_return;
  view_.evictions.erase_node(record->id);
  const RecordPtr peer = view_.find_peer(record->id);
  // If one peer is back, others probably are. The wave dies out unless over a third of them answer.
  for (int index = 0; index < (peer ? kRetryFanOut : 1); ++index) start_retry(wave);
  if (!peer || view_.get_time() < next_merge_time_) co_return;
  next_merge_time_ = view_.get_time() + kMinMergeInterval;
  scope_.spawn(discovery_.merge_with({peer}));
}

Task<> PartitionRecovery::visit_bootstrap_nodes() {
  Random& random = view_.context.random;
  for (;;) {
    co_await sleep_for(view_.context.loop, random.add_jitter(kBootstrapInterval));
    if (view_.table.get_peer_count() == 0 ||
        random.generate_fraction() * view_.estimate_node_count() >= kVisitingNodeCount) {
      continue;
    }
    if (co_await contacts_.visit_bootstrap_node()) co_await discovery_.merge_with({});
  }
}

}  // namespace larkspur::membership
