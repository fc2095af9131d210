#include "node/membership/partition_recovery.hpp"

#include "common/core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

// How many nodes of a section dial an evicted peer in each interval.
constexpr size_t kRetryingNodeCount = 64;
// How many nodes of the whole network visit a bootstrap node in each interval.
constexpr double kVisitingNodeCount = 50;

}  // namespace

PartitionRecovery::PartitionRecovery(LocalView& view, Pinger& pinger, SeedList& seeds,
                                     Discovery& discovery, RpcServer& server)
    : view_(view),
      pinger_(pinger),
      seeds_(seeds),
      discovery_(discovery),
      peer_added_(view.context.loop),
      scope_(view.context.loop) {
  server.add_method(this, &PartitionRecovery::list_lost_peers);
  scope_.spawn(retry_evicted_peers());
  scope_.spawn(visit_bootstrap_nodes());
}

// A relayed peer is not retried, because each attempt costs its relays three handshakes.
void PartitionRecovery::record_eviction(RecordPtr record) {
  if (record->is_relayed()) return;
  std::erase_if(evicted_peers_, [&](const RecordPtr& peer) { return peer->id == record->id; });
  if (evicted_peers_.size() == kMaxEvictedPeerCount) evicted_peers_.erase(evicted_peers_.begin());
  if (!view_.revocations.is_revoked(record->id)) evicted_peers_.push_back(std::move(record));
  peer_added_.notify_all();
}

Task<Result<wire::ListLostPeersResponse>> PartitionRecovery::list_lost_peers(
    const wire::ListLostPeersRequest& /*request*/, IncomingRequest& /*incoming*/) {
  std::vector<RecordPtr> peers = evicted_peers_;
  std::erase_if(peers, [&](const RecordPtr& peer) { return view_.find_peer(peer->id) != nullptr; });
  std::ranges::shuffle(peers, view_.context.random);
  peers.resize(std::min(peers.size(), kMaxLostPeerCount));
  wire::ListLostPeersResponse response;
  for (const RecordPtr& peer : peers) response.add_records(peer->encoded);
  co_return response;
}

Task<> PartitionRecovery::retry_evicted_peers() {
  Random& random = view_.context.random;
  while (true) {
    while (evicted_peers_.empty()) co_await peer_added_.wait();
    co_await sleep_for(view_.context.loop, random.add_jitter(kRecoveryInterval));
    if (random.generate_below(view_.table.get_siblings().size() + 1) >= kRetryingNodeCount)
      continue;
    std::erase_if(evicted_peers_, [&](const RecordPtr& peer) {
      return view_.find_peer(peer->id) || view_.revocations.is_revoked(peer->id);
    });
    // Before the node has joined, a dial admits nobody, and uses up an uncontacted witness.
    if (evicted_peers_.empty() || view_.get_table_version() == 0) continue;
    scope_.spawn(retry_peer(evicted_peers_[random.generate_below(evicted_peers_.size())]));
  }
}

Task<> PartitionRecovery::retry_peer(RecordPtr record) {
  // No error is final, because a captive portal answers for every address.
  if (!co_await pinger_.ping_node(record)) co_return;
  // It has no positions yet, as after a restart.
  if (view_.table.is_sibling(*record) && !view_.find_peer(record->id)) co_return;
  if (std::erase(evicted_peers_, record) == 0) co_return;
  record_coverage<"partition_recovery.peer_returned">();
  if (view_.table.is_sibling(*record)) {
    discovery_.compare_tables(record);
  } else {
    co_await discovery_.merge_with(std::vector(1, record));
  }
}

Task<bool> PartitionRecovery::are_bootstrap_nodes_siblings() {
  for (const HostPort& host : std::vector(view_.context.network.bootstrap_endpoints)) {
    const auto endpoints = co_await view_.context.transport.resolve_host(host);
    const auto is_bootstrap_node = [&](const RecordPtr& member) {
      return std::ranges::count(*endpoints, member->endpoint) > 0;
    };
    if (!endpoints || std::ranges::none_of(view_.list_members(view_.table.get_sibling_range()),
                                           is_bootstrap_node))
      co_return false;
  }
  co_return true;
}

Task<> PartitionRecovery::visit_bootstrap_nodes() {
  Random& random = view_.context.random;
  while (true) {
    co_await sleep_for(view_.context.loop, random.add_jitter(kKeepAliveInterval));
    if (view_.table.get_peer_count() == 0 ||
        random.generate_fraction() * view_.estimate_node_count() >= kVisitingNodeCount) {
      continue;
    }
    // The table is compared with those of siblings anyway.
    if (co_await are_bootstrap_nodes_siblings()) continue;
    if (co_await seeds_.visit_bootstrap_node()) co_await discovery_.merge_with({});
  }
}

}  // namespace larkspur::membership
