#include "membership/witness_service.hpp"

#include <array>
#include <limits>

#include "core/scope_exit.hpp"

namespace larkspur::membership {
namespace {

// Leaves most of the transport's dial slots to the node's own checks.
constexpr size_t kMaxDialCount = 24;
constexpr size_t kMaxCallerDialCount = kMaxDialCount / 4;

Result<Endpoint> decode_endpoint(const std::optional<IpAddress>& address, uint32_t port) {
  if (!address || address->is_unspecified() || port == 0 ||
      port > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "ip_address is invalid, or port {} is", port);
  }
  return Endpoint{*address, static_cast<uint16_t>(port)};
}

wire::DialOutcome classify_failure(const Error& error, const LocalHealth& health) {
  if (dht::is_busy(error)) {
    return error.is_answer ? wire::DIAL_OUTCOME_ANSWERED : wire::DIAL_OUTCOME_WITNESS_BUSY;
  }
  if (error.code == ErrorCode::kTimeout) {
    if (health.is_slow()) return wire::DIAL_OUTCOME_WITNESS_BUSY;
    constexpr std::array kOutcomesByPhase = {wire::DIAL_OUTCOME_DROPPED, wire::DIAL_OUTCOME_STALLED,
                                             wire::DIAL_OUTCOME_UNANSWERED};
    return kOutcomesByPhase.at(std::to_underlying(error.timeout_phase));
  }
  if (error.code == ErrorCode::kConnectionFailed) return wire::DIAL_OUTCOME_REJECTED;
  return wire::DIAL_OUTCOME_WRONG_PEER;
}

}  // namespace

Task<wire::DialOutcome> request_dial(const LocalView& view, RecordPtr witness, RecordPtr target,
                                     Endpoint endpoint, uint64_t nonce) {
  wire::DialNodeRequest request;
  request.set_sender_record(view.get_own_record()->encoded);
  request.set_target_record(target->encoded);
  request.set_ip_address(endpoint.address.to_bytes());
  request.set_port(endpoint.port);
  request.set_nonce(nonce);
  Transport& transport = view.context.transport;
  const auto reply = co_await call_rpc(
      transport, get_destination(*witness), request,
      {.timeout = kRelayTimeout, .use_fresh_connection = !transport.is_connected(witness->key)});
  if (reply) co_return reply->body.outcome();
  co_return dht::is_busy(reply.error()) ? wire::DIAL_OUTCOME_WITNESS_BUSY
                                        : wire::DIAL_OUTCOME_WITNESS_SILENT;
}

WitnessService::WitnessService(const LocalView& view, SelfCheck& self_check, RpcServer& server)
    : view_(view), self_check_(self_check) {
  server.add_method(this, &WitnessService::check_reachability);
  server.add_method(this, &WitnessService::dial_node);
}

Task<Result<wire::CheckReachabilityResponse>> WitnessService::check_reachability(
    const wire::CheckReachabilityRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(
      RecordPtr sender,
      dht::verify_record_of(view_.context, request.sender_record(), incoming.peer_key));
  CO_ASSIGN_OR_RETURN(const Endpoint endpoint,
                      decode_endpoint(incoming.peer_endpoint.address, request.port()));
  RecordPtr witness;
  if (!request.witness_record().empty()) {
    CO_ASSIGN_OR_RETURN(witness, view_.context.records.verify_record(request.witness_record()));
  }
  wire::CheckReachabilityResponse response;
  response.set_observed_address(endpoint.address.to_bytes());
  if (!request.expected_address().empty() &&
      request.expected_address() != response.observed_address()) {
    response.set_outcome(wire::DIAL_OUTCOME_WRONG_ADDRESS);
  } else {
    Task<wire::DialOutcome> dial =
        witness ? request_dial(view_, witness, sender, endpoint, request.nonce())
                : deliver_nonce({endpoint, sender->key}, request.nonce());
    const IpAddress address = (witness ? witness->endpoint : endpoint).address;
    response.set_outcome(co_await run_admitted(incoming, address, std::move(dial)));
  }
  co_return response;
}

Task<Result<wire::DialNodeResponse>> WitnessService::dial_node(const wire::DialNodeRequest& request,
                                                               IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(
      const RecordPtr sender,
      dht::verify_record_of(view_.context, request.sender_record(), incoming.peer_key));
  CO_ASSIGN_OR_RETURN(const RecordPtr target,
                      view_.context.records.verify_record(request.target_record()));
  CO_ASSIGN_OR_RETURN(const Endpoint endpoint,
                      decode_endpoint(IpAddress::from_bytes(request.ip_address()), request.port()));
  if (sender->id == target->id) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "a node cannot name its own address; it must use CheckReachability");
  }
  wire::DialNodeResponse response;
  response.set_outcome(co_await run_admitted(
      incoming, endpoint.address, deliver_nonce({endpoint, target->key}, request.nonce())));
  co_return response;
}

Task<wire::DialOutcome> WitnessService::deliver_nonce(Destination destination, uint64_t nonce) {
  wire::DeliverNonceRequest request;
  request.set_nonce(nonce);
  request.set_dialled_address(destination.endpoint.address.to_bytes());
  const auto reply =
      co_await call_rpc(view_.context.transport, destination, request,
                        {.timeout = kWitnessDialTimeout, .use_fresh_connection = true});
  co_return reply ? wire::DIAL_OUTCOME_ANSWERED : classify_failure(reply.error(), view_.health);
}

Task<wire::DialOutcome> WitnessService::run_admitted(const IncomingRequest& incoming,
                                                     IpAddress address,
                                                     Task<wire::DialOutcome> dial) {
  if (running_callers_.size() >= kMaxDialCount ||
      running_callers_.count(incoming.peer_key) >= kMaxCallerDialCount ||
      !self_check_.permit_witness_dial(incoming.peer_endpoint.address, address)) {
    co_return wire::DIAL_OUTCOME_WITNESS_BUSY;
  }
  const auto entry = running_callers_.insert(incoming.peer_key);
  const ScopeExit release([&] { running_callers_.erase(entry); });
  co_return co_await dial;
}

}  // namespace larkspur::membership
