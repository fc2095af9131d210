#include "membership/revocations.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kPageSize = 256;
// Several, so that a peer that claims a long list and stays silent does not block the others.
constexpr size_t kMaxFetchCount = 3;
constexpr Duration kPollInterval = 30s;
// How many nodes of the whole network ask the ledger in each interval.
constexpr double kPollingNodeCount = 5;
constexpr Duration kLedgerTimeout = 5s;

}  // namespace

Revocations::Revocations(LocalView& view, RpcServer& server)
    : view_(view),
      ledger_(view.context, view.context.transport, view.context.network),
      scope_(view.context.loop) {
  server.add_method(this, &Revocations::list_revocations);
  if (!view.context.network.ledger_endpoints.empty()) scope_.spawn(poll_ledger());
}

bool Revocations::extend_list(const google::protobuf::RepeatedPtrField<wire::Signed>& revocations) {
  const size_t old_size = list_.size();
  for (const wire::Signed& envelope : revocations) {
    const auto revocation =
        view_.context.get_codec().verify_from_ledger<wire::Revocation>(envelope);
    const auto id = revocation ? NodeId::from_bytes(revocation->node_id()) : std::nullopt;
    if (!id) break;
    if (revocation->sequence() != list_.size() + 1) continue;
    list_.push_back(envelope);
    if (revocation->kind() != wire::SANCTION_KIND_REVOKED) continue;
    revoked_ids_.insert(*id);
    if (const RecordPtr peer = view_.find_peer(*id)) view_.evict_peer(peer, "revoked");
  }
  if (list_.size() == old_size) return false;
  view_.changes.report_own_change();
  return true;
}

void Revocations::observe_count(const RecordPtr& peer, uint64_t revocation_count) {
  if (revocation_count <= list_.size() || fetch_count_ == kMaxFetchCount) return;
  ++fetch_count_;
  scope_.spawn(fetch_from_peer(peer));
}

Task<Result<wire::ListRevocationsResponse>> Revocations::list_revocations(
    const wire::ListRevocationsRequest& request, IncomingRequest& /*incoming*/) {
  wire::ListRevocationsResponse response;
  const size_t first = std::min<uint64_t>(request.after_sequence(), list_.size());
  for (size_t index = first; index < std::min(first + kPageSize, list_.size()); ++index) {
    *response.add_revocations() = list_[index];
  }
  co_return response;
}

wire::ListRevocationsRequest Revocations::make_request() const {
  wire::ListRevocationsRequest request;
  request.set_after_sequence(list_.size());
  return request;
}

Task<> Revocations::fetch_from_peer(RecordPtr peer) {
  for (;;) {
    const auto reply =
        co_await call_rpc(view_.context.transport, get_destination(*peer), make_request());
    if (!reply || !extend_list(reply->body.revocations())) break;
  }
  --fetch_count_;
}

Task<> Revocations::poll_ledger() {
  Random& random = view_.context.random;
  for (;;) {
    co_await sleep_for(view_.context.loop, random.add_jitter(kPollInterval));
    if (view_.table.get_peer_count() == 0) continue;
    if (random.generate_fraction() * view_.estimate_node_count() >= kPollingNodeCount) continue;
    for (;;) {
      const auto response = co_await ledger_.call(make_request(), kLedgerTimeout);
      if (!response || !extend_list(response->revocations())) break;
    }
  }
}

}  // namespace larkspur::membership
