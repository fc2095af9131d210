#include "membership/pinger.hpp"

namespace larkspur::membership {
namespace {

// Longer than any heartbeat interval, so that one side of a pair keeps sending, over one
// connection.
constexpr Duration kPassiveHeartbeatDelay = 32s;
// A heartbeat that needs a dial takes the place of the first dial of a check, and so can start
// later. All of a late sender's passive peers would otherwise dial it at once.
constexpr Duration kUnconnectedHeartbeatDelay = 39s;
// Bounds the dials that false gossip can cause.
constexpr Duration kMinGossipDialInterval = 20s;

}  // namespace

Pinger::Pinger(LocalView& view, Revocations& revocations, RpcServer& server)
    : view_(view), revocations_(revocations) {
  server.add_method(this, &Pinger::answer_ping);
}

Task<Result<>> Pinger::ping_node(RecordPtr record, bool use_fresh_connection, Duration timeout,
                                 DialPriority priority) {
  const bool is_new_connection =
      use_fresh_connection || !view_.context.transport.is_connected(record->key);
  Semaphore::Permit dial_slot;
  if (is_new_connection) dial_slot = co_await view_.dial_window.acquire_dial_slot(priority);

  const CallOptions options{.timeout = view_.health.scale_timeout(timeout),
                            .use_fresh_connection = use_fresh_connection};
  wire::PingRequest request = make_request(*record, is_new_connection);
  const TimePoint start_time = view_.get_time();
  auto peer = co_await send_ping(record, request, options);
  if (!peer && view_.health.was_paused(start_time + options.timeout)) {
    co_return make_error(ErrorCode::kBusy, "this process was paused during the ping");
  }
  // While other answers are prompt, a timeout shows a dead peer and not a queue.
  if (is_new_connection &&
      (peer || (peer.error().code == ErrorCode::kTimeout && view_.health.is_slow()))) {
    view_.dial_window.record_dial(view_.get_time() - start_time);
  }
  if (peer && peer->get_record()->sequence < record->sequence) {
    // The node has lost its disk. Shown its higher record, it signs one that supersedes it.
    request = make_request(*record, is_new_connection);
    request.set_obsolete_record(record->encoded);
    peer = co_await send_ping(record, request, options);
  }
  if (!peer) co_return std::unexpected(std::move(peer).error());

  const RecordPtr& current = peer->get_record();
  if (current->endpoint != record->endpoint && dht::has_positions(*current)) {
    on_candidate(current);
    co_return make_error(ErrorCode::kWrongPeer, "the node now advertises {}",
                         current->endpoint.to_text());
  }
  view_.apply_answer(*peer, is_new_connection, request.gossip().is_overloaded());
  co_return Result<>();
}

Task<Result<dht::VerifiedPeer>> Pinger::send_ping(const RecordPtr& record,
                                                  const wire::PingRequest& request,
                                                  CallOptions options) {
  const uint64_t sent_sequence =
      request.sender_record().empty() ? 0 : view_.get_own_record()->sequence;
  const TimePoint start_time = view_.get_time();
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await call_rpc(view_.context.transport, get_destination(*record), request, options));
  const wire::PingResponse& response = reply.body;
  view_.health.record_latency(view_.get_time() - start_time, response.gossip().is_overloaded());
  view_.health.record_contact();

  RecordPtr current = record;
  if (!response.record().empty()) {
    CO_ASSIGN_OR_RETURN(current,
                        dht::verify_record_of(view_.context, response.record(), record->key));
  }
  if (revocations_.is_revoked(current->id)) {
    co_return make_error(ErrorCode::kPermissionDenied, "node {} is revoked", current->id.to_hex());
  }
  view_.own.supersede_record(response.obsolete_record());
  apply_gossip(current, response.gossip());
  if (response.is_address_changed()) on_address_change();
  co_return dht::VerifiedPeer(std::move(current),
                              sent_sequence != 0 ? sent_sequence : response.sender_sequence(),
                              response.gossip().is_overloaded());
}

wire::PingRequest Pinger::make_request(const NodeRecord& record, bool is_new_connection) {
  const NodeRecord& own_record = *view_.get_own_record();
  const dht::PeerStatus* status = view_.table.find_status(record.id);
  wire::PingRequest request;
  request.set_sender_id_prefix(own_record.id.get_prefix());
  if (is_new_connection || !status || status->acknowledged_sequence != own_record.sequence) {
    request.set_sender_record(own_record.encoded);
  }
  request.set_receiver_sequence(record.sequence);
  fill_gossip(*request.mutable_gossip());
  return request;
}

Task<Result<wire::PingResponse>> Pinger::answer_ping(const wire::PingRequest& request,
                                                     IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const RecordPtr sender, identify_sender(request, incoming.peer_key));
  view_.own.supersede_record(request.obsolete_record());
  wire::PingResponse response;
  if (request.receiver_sequence() != view_.get_own_record()->sequence) {
    response.set_record(view_.get_own_record()->encoded);
  }
  fill_gossip(*response.mutable_gossip());
  if (!sender || revocations_.is_revoked(sender->id)) co_return response;

  view_.health.record_contact();
  accept_sender(sender, request.gossip().is_overloaded(), response);
  response.set_is_address_changed(sender->endpoint.address != incoming.peer_endpoint.address &&
                                  sender->endpoint.address.is_v4() ==
                                      incoming.peer_endpoint.address.is_v4());
  apply_gossip(sender, request.gossip());
  co_return response;
}

Result<RecordPtr> Pinger::identify_sender(const wire::PingRequest& request,
                                          const PublicKey& key) const {
  if (!request.sender_record().empty()) {
    return dht::verify_record_of(view_.context, request.sender_record(), key);
  }
  const dht::RecordIndex& index = view_.table.get_index();
  const auto slot = index.find_slot(request.sender_id_prefix());
  return slot && index.get_slots()[*slot]->key == key ? index.get_slots()[*slot] : nullptr;
}

// An inbound ping postpones the heartbeat, but never the next fresh dial: it shows that the sender
// is alive, not that it is dialable.
void Pinger::accept_sender(const RecordPtr& sender, bool is_overloaded,
                           wire::PingResponse& response) {
  response.set_sender_sequence(sender->sequence);
  const RecordPtr known = view_.find_peer(sender->id);
  if (!known) view_.evictions.cancel_delayed_gossip(sender->id, view_.get_time());
  if (known && known->sequence > sender->sequence) response.set_obsolete_record(known->encoded);
  if (!known || (known->sequence < sender->sequence && !view_.apply_record(sender))) {
    on_candidate(sender);
  } else if (dht::PeerStatus* status = view_.table.find_status(sender->id)) {
    // An overloaded sender is also late, and this side would need a dial for its own heartbeat.
    const Duration extra_delay =
        2 * view_.get_extra_heartbeat_delay(is_overloaded || view_.health.is_overloaded());
    const Duration delay = view_.context.transport.is_connected(sender->key)
                               ? kPassiveHeartbeatDelay
                               : kUnconnectedHeartbeatDelay;
    status->heartbeat_time = view_.get_time() + delay + extra_delay;
    status->contact_time = view_.get_time();
    status->is_overloaded = is_overloaded;
  }
}

void Pinger::fill_gossip(wire::Gossip& gossip) const {
  view_.evictions.add_to_gossip(gossip, view_.get_time(), view_.context.random);
  gossip.set_is_overloaded(view_.health.is_overloaded());
  gossip.set_revocation_count(revocations_.get_list().size());
}

void Pinger::apply_gossip(const RecordPtr& sender, const wire::Gossip& gossip) {
  revocations_.observe_count(sender, gossip.revocation_count());
  const int count = std::min(gossip.evicted_id_prefixes_size(), EvictionLog::kMaxGossipCount);
  for (int index = 0; index < count; ++index) {
    const auto slot = view_.table.get_index().find_slot(gossip.evicted_id_prefixes(index));
    if (!slot) continue;
    dht::PeerStatus& status = view_.table.get_statuses()[*slot];
    if (view_.get_time() - status.dial_time <= kMinGossipDialInterval) continue;
    status.is_reported = true;
    status.is_suspect = true;
  }
}

}  // namespace larkspur::membership
