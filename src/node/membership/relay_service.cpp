#include "node/membership/relay_service.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxReservationCount = 64;
// For each reservation, and for all dialled targets together, so that calls to a dead node block
// neither other relayed calls nor the node's own dials.
constexpr size_t kMaxCallCount = 32;
// A relay may be behind a home router too: this is about 1,200 NAT entries.
constexpr double kDialsPerSecond = 10;
constexpr double kDialBurstCount = 30;
constexpr double kMinDialBudget = 0.5;

}  // namespace

RelayService::Reservation::Reservation(EventLoop& loop) : call_slots(loop, kMaxCallCount) {}

RelayService::RelayService(LocalView& view, const SelfCheck& self_check, RpcServer& server)
    : view_(view),
      self_check_(self_check),
      dialled_call_slots_(view.context.loop, kMaxCallCount),
      dial_bucket_(kDialsPerSecond, kDialBurstCount, view.get_time()) {
  server.add_method(this, &RelayService::reserve_relay);
  server.add_method(this, &RelayService::request_dial_back);
  server.add_method(this, &RelayService::request_punch);
  server.add_method(this, &RelayService::relay_request);
}

size_t RelayService::count_reservations() const {
  return std::ranges::count_if(reservations_, [&](const auto& entry) {
    return entry.second.expiry_time > view_.get_time();
  });
}

Task<Result<wire::ReserveRelayResponse>> RelayService::reserve_relay(
    const wire::ReserveRelayRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const RecordPtr sender,
                      view_.identify_node(request.sender_record(), incoming.peer_key));
  // A leaving node remains a relay only while no other node can be one.
  const bool is_replaceable =
      view_.get_own_record()->state == NodeState::kLeaving &&
      !std::ranges::all_of(view_.table.get_index().get_records(), &NodeRecord::is_relayed);
  if (!view_.context.get_parameters().allows_relayed_nodes ||
      !self_check_.get_state().is_dialable() || is_replaceable ||
      view_.revocations.is_revoked(view_.get_own_record()->id)) {
    co_return make_error(ErrorCode::kUnavailable, "this node does not serve as a relay");
  }
  std::erase_if(reservations_, [&](const auto& entry) {
    return entry.second.expiry_time <= view_.get_time() &&
           entry.second.call_slots.get_used_count() == 0;
  });
  if (reservations_.size() >= kMaxReservationCount && !reservations_.contains(incoming.peer_key)) {
    co_return make_busy_error(fmt::format("this node relays for {} others", reservations_.size()));
  }
  Reservation& reservation =
      reservations_.try_emplace(incoming.peer_key, view_.context.loop).first->second;
  reservation.expiry_time = view_.get_time() + kMaxGracePeriod;
  reservation.node_id = sender->id;
  reservation.endpoint = incoming.peer_endpoint;
  on_reservation(sender);
  wire::ReserveRelayResponse response;
  response.set_observed_address(incoming.peer_endpoint.address.to_bytes());
  co_return response;
}

// The target dials only the caller's observed address, so a caller cannot aim it at a third party.
Task<Result<wire::RequestDialBackResponse>> RelayService::request_dial_back(
    const wire::RequestDialBackRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const Forwarding forwarding, admit_reserved_call(request.target_key()));
  wire::DialBackRequest dial_back;
  dial_back.set_caller_key(incoming.peer_key.to_bytes());
  dial_back.set_ip_address(incoming.peer_endpoint.address.to_bytes());
  dial_back.set_port(request.port());
  dial_back.set_nonce(request.nonce());
  CO_RETURN_IF_ERROR(co_await call_rpc(view_.context.transport, forwarding.target, dial_back,
                                       {.timeout = kProbeTimeout}));
  co_return wire::RequestDialBackResponse();
}

// As in a dial-back, each end gets only what this node has observed of the other.
Task<Result<wire::RequestPunchResponse>> RelayService::request_punch(
    const wire::RequestPunchRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const Forwarding forwarding, admit_reserved_call(request.target_key()));
  wire::PunchRequest punch;
  punch.set_caller_key(incoming.peer_key.to_bytes());
  punch.set_ip_address(incoming.peer_endpoint.address.to_bytes());
  punch.set_port(incoming.peer_endpoint.port);
  if (request.has_delay_ms()) punch.set_delay_ms(request.delay_ms());
  CO_ASSIGN_OR_RETURN(const CallResult result,
                      co_await view_.context.transport.call(
                          forwarding.target, Rpc<wire::PunchRequest>::kMethod,
                          {punch.SerializeAsString(), {}}, {.timeout = kProbeTimeout}));
  wire::RequestPunchResponse response;
  response.set_port(result.peer_endpoint.port);
  co_return response;
}

Task<Result<Reply<wire::RelayResponse>>> RelayService::relay_request(
    const wire::RelayRequest& request, IncomingRequest& incoming) {
  // The answer to an indirect probe must show that the target's port is open.
  const bool is_probe =
      !request.has_target_key() && request.request().method() == Rpc<wire::PingRequest>::kMethod;
  CO_ASSIGN_OR_RETURN(const Forwarding forwarding,
                      request.has_target_key()
                          ? admit_reserved_call(request.target_key())
                          : admit_dialled_call(request.target_record(), is_probe));
  const size_t response_payload_size = request.expects_payload() ? kMaxPayloadSize : 0;
  std::shared_ptr<const void> permit;
  if (const size_t size = incoming.payload_size + response_payload_size; size > 0) {
    // A caller with no other path joins the pool's fair queue, or a busier caller would starve it.
    if (reserve_transit)
      permit = co_await reserve_transit(incoming.peer_key, size, request.has_target_key());
    if (!permit) co_return make_busy_error("too many payloads are being relayed");
  }
  CO_ASSIGN_OR_RETURN(Payload payload, co_await incoming.read_payload());
  CallOptions options{
      .timeout = std::min<Duration>(request.timeout_ms() * 1ms, kMaxRelayedCallTimeout),
      .priority = incoming.priority,
      .max_response_payload_size = response_payload_size,
      .is_idle_timeout = request.is_idle_timeout()};
  options.use_fresh_connection = options.keeps_connection = is_probe;
  CO_ASSIGN_OR_RETURN(auto delivered,
                      co_await call_rpc(view_.context.transport, forwarding.target,
                                        request.request(), options, std::move(payload)));
  relayed_payload_bytes_ += incoming.payload_size + delivered.payload.get_size();
  Reply<wire::RelayResponse> reply{.payload = delivered.payload.attach_resource(std::move(permit))};
  *reply.body.mutable_answer() = std::move(*delivered.body.mutable_answer());
  if (reply.body.ByteSizeLong() > kMaxRelayedBodySize) {
    co_return make_error(ErrorCode::kProtocolError, "the answer has {} bytes, the limit is {}",
                         reply.body.ByteSizeLong(), kMaxRelayedBodySize);
  }
  co_return reply;
}

Result<RelayService::Forwarding> RelayService::admit_reserved_call(std::string_view target_key) {
  ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(target_key, "target_key"));
  const auto entry = reservations_.find(key);
  // A refusal would evict a node that has not yet renewed its reservation of the previous process.
  if (entry == reservations_.end() && view_.get_time() - start_time_ < kEvictionDelay) {
    return make_error(ErrorCode::kSyncing,
                      "this relay has just started, and awaits the node's reservation");
  }
  if (entry == reservations_.end() || entry->second.expiry_time <= view_.get_time() ||
      view_.revocations.is_revoked(entry->second.node_id)) {
    return make_error(ErrorCode::kConnectionFailed, "the node has no reservation at this relay");
  }
  auto slot = entry->second.call_slots.try_acquire();
  if (!slot) return make_busy_error("too many calls are being relayed to this node");
  return Forwarding{{.endpoint = entry->second.endpoint, .key = key, .may_dial = false},
                    *std::move(slot)};
}

// Only a signed record names the target, so a client cannot choose an arbitrary endpoint.
Result<RelayService::Forwarding> RelayService::admit_dialled_call(std::string_view target_record,
                                                                  bool is_probe) {
  auto slot = dialled_call_slots_.try_acquire();
  if (!slot) return make_busy_error("too many calls are being relayed");
  ASSIGN_OR_RETURN(const RecordPtr target, view_.context.records.verify_record(target_record));
  if (target->is_relayed() || view_.revocations.is_revoked(target->id)) {
    return make_error(ErrorCode::kPermissionDenied, "node {} is revoked or has relays of its own",
                      target->id.to_hex());
  }
  if (is_probe || !view_.context.transport.is_connected(target->key)) {
    if (dial_bucket_.count_tokens(view_.get_time()) < 1 ||
        view_.context.transport.get_dial_budget() < kMinDialBudget) {
      return make_busy_error("too many relayed dials");
    }
    dial_bucket_.remove_tokens(1, view_.get_time());
  }
  return Forwarding{get_destination(*target), *std::move(slot)};
}

}  // namespace larkspur::membership
