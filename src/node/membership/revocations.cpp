#include "node/membership/revocations.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kPageSize = 256;
// Several, so that a peer that claims a long list and stays silent does not block the others.
constexpr size_t kMaxFetchCount = 3;
// How many nodes of the whole network ask the ledger in each interval.
constexpr double kPollingNodeCount = 5;

}  // namespace

Revocations::Revocations(LocalView& view, RpcServer& server)
    : view_(view),
      ledger_(view.context, view.context.transport, view.context.network),
      scope_(view.context.loop) {
  server.add_method(this, &Revocations::list_revocations);
  if (!view.context.network.ledger_endpoints.empty()) scope_.spawn(poll_ledger());
}

bool Revocations::extend_list(const google::protobuf::RepeatedPtrField<wire::Signed>& revocations) {
  const bool has_grown = view_.revocations.extend_list(revocations);
  apply_list();
  return has_grown;
}

void Revocations::apply_list() {
  const size_t count = view_.revocations.get_envelopes().size();
  if (std::exchange(applied_count_, count) == count) return;
  for (RecordPtr& peer : dht::copy_records(view_.table.get_index().get_records())) {
    if (!view_.revocations.is_revoked(peer->id)) continue;
    revoked_keys_.insert(peer->key);
    view_.evict_peer(std::move(peer), EvictionReason::kRevoked, "the ledger has revoked it");
  }
  for (const RecordPtr& peer : withdrawn_peers_) {
    if (view_.revocations.is_revoked(peer->id)) revoked_keys_.insert(peer->key);
  }
  view_.changes.report_own_change();
}

void Revocations::record_withdrawal(RecordPtr peer) {
  constexpr size_t kMaxWithdrawnPeerCount = 64;
  if (withdrawn_peers_.size() == kMaxWithdrawnPeerCount) withdrawn_peers_.pop_front();
  withdrawn_peers_.push_back(std::move(peer));
}

void Revocations::observe_count(const RecordPtr& peer, uint64_t revocation_count) {
  if (revocation_count <= applied_count_ || fetch_count_ == kMaxFetchCount) return;
  ++fetch_count_;
  scope_.spawn(fetch_from_peer(peer));
}

Task<Result<wire::ListRevocationsResponse>> Revocations::list_revocations(
    const wire::ListRevocationsRequest& request, IncomingRequest& /*incoming*/) {
  const std::vector<wire::Signed>& envelopes = view_.revocations.get_envelopes();
  wire::ListRevocationsResponse response;
  const size_t first = std::min<uint64_t>(request.after_sequence(), envelopes.size());
  for (size_t index = first; index < std::min(first + kPageSize, envelopes.size()); ++index) {
    *response.add_revocations() = envelopes[index];
  }
  co_return response;
}

Task<> Revocations::fetch_from_peer(RecordPtr peer) {
  while (true) {
    const auto reply = co_await call_rpc(view_.context.transport, get_destination(*peer),
                                         view_.revocations.make_request());
    if (!reply || !extend_list(reply->body.revocations())) break;
  }
  --fetch_count_;
}

Task<> Revocations::poll_ledger() {
  Random& random = view_.context.random;
  while (true) {
    co_await sleep_for(view_.context.loop, random.add_jitter(kSelfCheckInterval));
    if (view_.table.get_peer_count() == 0) continue;
    if (random.generate_fraction() * view_.estimate_node_count() >= kPollingNodeCount) continue;
    std::ignore = co_await view_.revocations.fetch_from_ledger(ledger_, kProbeTimeout);
    apply_list();
  }
}

}  // namespace larkspur::membership
