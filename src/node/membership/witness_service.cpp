#include "node/membership/witness_service.hpp"

#include "common/core/scope_exit.hpp"
#include "common/rpc/address_scope.hpp"

namespace larkspur::membership {
namespace {

// Leaves most of the transport's dial slots to the node's own checks.
constexpr size_t kMaxDialCount = 24;
constexpr size_t kMaxCallerDialCount = kMaxDialCount / 4;

}  // namespace

WitnessService::WitnessService(const LocalView& view, SelfCheck& self_check, RpcServer& server)
    : view_(view), self_check_(self_check) {
  server.add_method(this, &WitnessService::check_reachability);
  server.add_method(this, &WitnessService::dial_node);
}

void WitnessService::record_nat_state(const NodeRecord& peer, wire::NatVerdict state) {
  const RecordPtr admitted = view_.find_peer(peer.id);
  if (!admitted || admitted->endpoint != peer.endpoint || !peer.has_positions()) return;
  std::erase_if(nat_states_, [&](const PeerNatState& entry) {
    return entry.endpoint == peer.endpoint || entry.id_prefix == peer.id.get_prefix();
  });
  // A relayed peer that has been dialable may yet find that it is now behind a NAT.
  if (state != (peer.is_relayed() ? wire::NAT_VERDICT_STATEFUL : wire::NAT_VERDICT_ABSENT)) return;
  if (nat_states_.size() == dht::kMaxPeerCount) nat_states_.erase(nat_states_.begin());
  nat_states_.push_back({peer.id.get_prefix(), peer.endpoint, state});
}

// A node that was behind a NAT may have a new address that its record did not name yet.
wire::NatVerdict WitnessService::find_nat_state(const NodeId& id, const Endpoint& endpoint) const {
  const auto entry = std::ranges::find_if(nat_states_, [&](const PeerNatState& candidate) {
    return candidate.endpoint == endpoint || (candidate.id_prefix == id.get_prefix() &&
                                              candidate.state == wire::NAT_VERDICT_STATEFUL);
  });
  return entry == nat_states_.end() ? wire::NAT_VERDICT_UNKNOWN : entry->state;
}

Task<Result<wire::CheckReachabilityResponse>> WitnessService::check_reachability(
    const wire::CheckReachabilityRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(RecordPtr sender,
                      view_.identify_node(request.sender_record(), incoming.peer_key));
  CO_ASSIGN_OR_RETURN(const Endpoint endpoint,
                      decode_endpoint(incoming.peer_endpoint.address.to_bytes(), request.port()));
  RecordPtr witness;
  if (!request.witness_record().empty()) {
    CO_ASSIGN_OR_RETURN(witness, view_.verify_unrevoked_record(request.witness_record()));
  }
  wire::CheckReachabilityResponse response;
  response.set_observed_address(endpoint.address.to_bytes());
  response.set_remembered_verdict(find_nat_state(sender->id, endpoint));
  if (is_rewritten_source(endpoint.address, view_.get_own_record()->endpoint.address)) {
    response.set_outcome(wire::DIAL_OUTCOME_INCONCLUSIVE);
  } else if (!request.expected_address().empty() &&
             request.expected_address() != response.observed_address()) {
    response.set_outcome(wire::DIAL_OUTCOME_WRONG_ADDRESS);
  } else {
    wire::DialNodeRequest delegation;
    delegation.set_sender_record(view_.get_own_record()->encoded);
    delegation.set_target_record(sender->encoded);
    delegation.set_ip_address(response.observed_address());
    delegation.set_port(endpoint.port);
    delegation.set_nonce(request.nonce());
    delegation.set_path_delay_ms(request.path_delay_ms());
    Task<wire::DialOutcome> dial =
        witness ? request_dial(witness, std::move(delegation))
                : deliver_nonce(sender, endpoint, request.nonce(), request.path_delay_ms());
    const IpAddress address = (witness ? witness->endpoint : endpoint).address;
    response.set_outcome(co_await run_admitted(incoming, address, std::move(dial)));
  }
  co_return response;
}

Task<Result<wire::DialNodeResponse>> WitnessService::dial_node(const wire::DialNodeRequest& request,
                                                               IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const RecordPtr sender,
                      view_.identify_node(request.sender_record(), incoming.peer_key));
  CO_ASSIGN_OR_RETURN(const RecordPtr target,
                      view_.verify_unrevoked_record(request.target_record()));
  CO_ASSIGN_OR_RETURN(const Endpoint endpoint,
                      decode_endpoint(request.ip_address(), request.port()));
  if (sender->id == target->id) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "a node cannot name its own address; it must use CheckReachability");
  }
  wire::DialNodeResponse response;
  response.set_outcome(co_await run_admitted(
      incoming, endpoint.address,
      deliver_nonce(target, endpoint, request.nonce(), request.path_delay_ms())));
  co_return response;
}

Duration WitnessService::get_dial_timeout(uint32_t path_delay_ms) const {
  return std::min(kWitnessDialTimeout + path_delay_ms * 1ms + view_.health.get_path_delay(),
                  kProbeTimeout);
}

Task<wire::DialOutcome> WitnessService::request_dial(RecordPtr witness,
                                                     wire::DialNodeRequest request) {
  Transport& transport = view_.context.transport;
  const CallOptions options{.timeout = 2 * get_dial_timeout(request.path_delay_ms()),
                            .use_fresh_connection = !transport.is_connected(witness->key)};
  const auto reply = co_await call_rpc(transport, get_destination(*witness), request, options);
  if (reply) co_return reply->body.outcome();
  co_return reply.error().code == ErrorCode::kBusy ? wire::DIAL_OUTCOME_INCONCLUSIVE
                                                   : wire::DIAL_OUTCOME_WITNESS_SILENT;
}

Task<wire::DialOutcome> WitnessService::deliver_nonce(RecordPtr target, Endpoint endpoint,
                                                      uint64_t nonce, uint32_t path_delay_ms) {
  wire::DeliverNonceRequest request;
  request.set_nonce(nonce);
  request.set_dialled_address(endpoint.address.to_bytes());
  request.set_has_recent_contact(self_check_.may_have_contacted(endpoint.address));
  request.set_has_short_log(self_check_.get_state().has_short_log(view_.get_time()));
  request.set_remembered_verdict(find_nat_state(target->id, endpoint));
  const bool was_peer = view_.find_peer(target->id) != nullptr;
  const Destination destination{endpoint, target->key};
  const auto reply =
      co_await call_rpc(view_.context.transport, destination, request,
                        {.timeout = get_dial_timeout(path_delay_ms), .use_fresh_connection = true});
  // An eviction aborts all calls to the node, which looks like a refusal.
  if (!reply && was_peer && !view_.find_peer(target->id)) co_return wire::DIAL_OUTCOME_INCONCLUSIVE;
  const auto outcome = reply ? wire::DIAL_OUTCOME_ANSWERED : get_dial_outcome(reply.error());
  co_return is_stall(outcome) && view_.health.is_delayed() ? wire::DIAL_OUTCOME_INCONCLUSIVE
                                                           : outcome;
}

Task<wire::DialOutcome> WitnessService::run_admitted(const IncomingRequest& incoming,
                                                     IpAddress address,
                                                     Task<wire::DialOutcome> dial) {
  if (view_.is_outbound_blocked || running_callers_.size() >= kMaxDialCount ||
      running_callers_.count(incoming.peer_key) >= kMaxCallerDialCount ||
      !self_check_.permit_witness_dial(incoming.peer_endpoint.address, address)) {
    co_return wire::DIAL_OUTCOME_INCONCLUSIVE;
  }
  const auto entry = running_callers_.insert(incoming.peer_key);
  const ScopeExit release([&] { running_callers_.erase(entry); });
  co_return co_await dial;
}

}  // namespace larkspur::membership
