#include "node/membership/subnet_check.hpp"

#include "common/core/hedge.hpp"

namespace larkspur::membership {
namespace {

// Relays can be outside the section, so other siblings follow them.
constexpr size_t kConfirmerCount = kMaxRelayCount + 2;

}  // namespace

SubnetCheck::SubnetCheck(const LocalView& view, const PeerTransport& transport,
                         Admission& admission, RpcServer& server)
    : view_(view), transport_(transport), admission_(admission) {
  server.add_method(this, &SubnetCheck::confirm_subnet);
}

bool SubnetCheck::has_admitted_subnet(const NodeRecord& record) const {
  const RecordPtr admitted = view_.find_peer(record.id);
  return admitted && get_failure_domain(*admitted) == get_failure_domain(record);
}

// The choice is not random, so that a candidate cannot retry until an accomplice is asked.
Task<Result<>> SubnetCheck::verify_subnet(RecordPtr record) {
  const RecordPtr own_record = view_.get_own_record();
  // Without a dial-back, only a sibling that has had one shows that the node can dial at all.
  const bool needs_confirmation =
      transport_.is_dial_back_waived(record->key) ||
      ((own_record->is_relayed() || transport_.is_source_hidden(record->key)) &&
       view_.context.get_parameters().failure_domain == FailureDomain::kSubnet);
  if (!needs_confirmation || !record->is_relayed() || !view_.needs_dial(*record) ||
      has_admitted_subnet(*record)) {
    co_return {};
  }
  std::vector<Task<Result<>>> attempts;
  attempts.reserve(kConfirmerCount);
  for (const RelayAddress& relay : own_record->route.relays) {
    attempts.push_back(request_confirmation({relay.endpoint, relay.key}, record));
  }
  const auto siblings = view_.table.get_siblings();
  for (size_t offset = 0; offset < siblings.size() && attempts.size() < kConfirmerCount; ++offset) {
    const NodeRecord& sibling = *siblings[(own_record->id.get_prefix() + offset) % siblings.size()];
    if (!sibling.is_relayed()) {
      attempts.push_back(request_confirmation(get_destination(sibling), record));
    }
  }
  if (attempts.empty()) co_return make_busy_error("no dialable sibling can confirm the subnet yet");
  co_return co_await run_hedged(view_.context.loop, view_.health.get_hedge_delay(),
                                std::move(attempts));
}

Task<Result<>> SubnetCheck::request_confirmation(Destination sibling, RecordPtr record) {
  wire::ConfirmSubnetRequest request;
  request.set_target_record(record->encoded);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_rpc(view_.context.transport, sibling, request,
                                                          {.timeout = kProbeTimeout}));
  if (reply.body.is_confirmed()) co_return {};
  co_return make_error(ErrorCode::kWrongPeer, "no dialable sibling sees the node at {}",
                       record->endpoint.address.to_text());
}

// The responder would dial a new sibling anyway, so a request causes no additional dial.
Task<Result<wire::ConfirmSubnetResponse>> SubnetCheck::confirm_subnet(
    const wire::ConfirmSubnetRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const RecordPtr target,
                      view_.context.records.verify_record(request.target_record()));
  wire::ConfirmSubnetResponse response;
  if (view_.get_own_record()->is_relayed()) co_return response;
  // Anyone can send this request to the whole section, so only a relay of the caller dials at once.
  const bool is_callers_relay =
      std::ranges::any_of(view_.table.get_siblings(), [&](const RecordPtr& peer) {
        return peer->key == incoming.peer_key && has_relay(*peer, view_.get_own_record()->key);
      });
  const auto source =
      is_callers_relay ? Admission::Source::kListing : Admission::Source::kUnverifiedReport;
  if (!has_admitted_subnet(*target) && admission_.nominate_candidate(target, source)) {
    std::vector<RecordPtr> targets = {target};
    co_await admission_.wait_for_dials(std::move(targets));
  }
  response.set_is_confirmed(has_admitted_subnet(*target));
  co_return response;
}

}  // namespace larkspur::membership
