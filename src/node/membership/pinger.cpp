#include "node/membership/pinger.hpp"

#include "common/rpc/address_scope.hpp"

namespace larkspur::membership {

Pinger::Pinger(LocalView& view, RpcServer& server) : view_(view) {
  server.add_method(this, &Pinger::answer_ping);
}

Task<Result<>> Pinger::ping_node(RecordPtr record, PingOptions options) {
  CO_ASSIGN_OR_RETURN(RecordPtr current, co_await send_ping(record, options, false));
  if (current->sequence < record->sequence) {
    // The node has lost its disk. Shown its higher record, it signs one that supersedes it.
    CO_ASSIGN_OR_RETURN(current, co_await send_ping(record, options, true));
  }
  if (dht::has_same_route(*record, *current) || !current->has_positions()) co_return {};
  on_candidate(current);
  // A peer has just answered, so its probe must not fail while the new route waits for a dial.
  if (view_.find_peer(record->id)) {
    options.use_fresh_connection = true;
    CO_ASSIGN_OR_RETURN(const RecordPtr newest, co_await send_ping(current, options, false));
    if (dht::has_same_route(*current, *newest)) co_return {};
  }
  co_return make_error(ErrorCode::kWrongPeer, "the node now advertises another route, from {}",
                       current->endpoint.to_text());
}

Task<Result<RecordPtr>> Pinger::send_ping(RecordPtr record, PingOptions options,
                                          bool is_record_obsolete) {
  wire::PingRequest request;
  request.set_sender_record(view_.get_own_record()->encoded);
  request.set_receiver_sequence(record->sequence);
  if (is_record_obsolete) request.set_obsolete_record(record->encoded);
  *request.mutable_condition() = get_own_condition();
  request.set_requests_probe(options.requests_probe);
  if (options.compares_tables) request.set_digest_min_depth(view_.table.get_depth());
  const CallOptions call_options{.timeout = options.timeout,
                                 .use_fresh_connection = options.use_fresh_connection,
                                 .keeps_connection = true};
  Message message{request.SerializeAsString(), {}};
  CO_ASSIGN_OR_RETURN(const CallResult result,
                      co_await view_.context.transport.call(get_destination(*record),
                                                            Rpc<wire::PingRequest>::kMethod,
                                                            std::move(message), call_options));
  CO_ASSIGN_OR_RETURN(const auto response, parse_message<wire::PingResponse>(result.message.body));
  RecordPtr current = record;
  if (!response.record().empty()) {
    current =
        dht::verify_record_of(view_.context, response.record(), record->key).value_or(nullptr);
    if (!current)
      co_return make_error(ErrorCode::kProtocolError, "the node sent an invalid record");
  }
  view_.health.record_contact();
  if (options.use_fresh_connection && current->is_relayed()) {
    CO_RETURN_IF_ERROR(co_await verify_subnet(current));
  }
  view_.own.supersede_record(response.obsolete_record());
  view_.apply_record(current);
  if (options.use_fresh_connection && dht::has_same_route(*record, *current)) {
    view_.undialable_peers.record_success(*current);
    view_.admit_peer(dht::VerifiedPeer(current));
  }
  on_message(current, response.condition());
  if (response.has_is_sender_admitted())
    on_admission_status(current, response.is_sender_admitted());
  // A relayed node sees the address of a relay, or the one that it was told to dial. The target of
  // a detour sees that of the sibling that has carried the ping.
  const bool is_direct = !record->is_relayed() && !result.peer_endpoint.address.is_unspecified();
  const auto observed_address = IpAddress::from_bytes(response.observed_address());
  if (observed_address && is_direct &&
      !is_rewritten_source(*observed_address, record->endpoint.address)) {
    on_observed_address(*observed_address);
  }
  if (options.compares_tables && response.has_digest()) compare_digest(current, response.digest());
  co_return current;
}

// A joining node reaches one sibling after another, so the tables differ for as long as that takes.
void Pinger::compare_digest(const RecordPtr& peer, const wire::SectionDigest& digest) {
  const int depth = dht::decode_depth(digest.depth());
  const wire::SectionDigest own =
      view_.compute_digest(AddressRange::from_prefix(peer->id.get_prefix(), depth));
  const bool is_equal = digest.fingerprint_sum() == own.fingerprint_sum();
  const uint64_t id_prefix = peer->id.get_prefix();
  const TimePoint now = view_.get_time();
  std::erase_if(comparison_deadlines_,
                [&](const auto& entry) { return now > entry.second + kMaxFailureDetectionTime; });
  const TimePoint deadline =
      comparison_deadlines_.try_emplace(id_prefix, now + kMaxFailureDetectionTime).first->second;
  if (is_equal || digest.active_fingerprint_sum() != own.active_fingerprint_sum() ||
      !digest.has_active_fingerprint_sum() || now >= deadline) {
    comparison_deadlines_.erase(id_prefix);
    if (!is_equal) on_table_mismatch(peer);
  }
  on_subject_depth(depth);
}

Task<Result<wire::PingResponse>> Pinger::answer_ping(const wire::PingRequest& request,
                                                     IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(
      const RecordPtr sender,
      dht::verify_record_of(view_.context, request.sender_record(), incoming.peer_key));
  view_.own.supersede_record(request.obsolete_record());
  wire::PingResponse response;
  if (request.receiver_sequence() != view_.get_own_record()->sequence) {
    response.set_record(view_.get_own_record()->encoded);
  }
  // The revocation count lets a revoked node learn why it is ignored.
  *response.mutable_condition() = get_own_condition();
  if (view_.revocations.is_revoked(sender->id)) co_return response;

  view_.health.record_contact();
  const RecordPtr known = view_.find_peer(sender->id);
  if (known && known->sequence > sender->sequence) response.set_obsolete_record(known->encoded);
  if (view_.has_complete_view() && view_.undialable_peers.has_failed(*sender)) {
    response.set_is_sender_admitted(false);
  } else if (known && dht::has_same_route(*known, *sender)) {
    response.set_is_sender_admitted(!has_detour(sender->key));
  }
  if (request.requests_probe()) on_probe_request(sender->id.get_prefix());

  on_candidate(sender);
  on_message(sender, request.condition());
  response.set_observed_address(incoming.peer_endpoint.address.to_bytes());
  if (request.has_digest_min_depth() && view_.has_complete_view()) {
    const int depth = std::max(dht::decode_depth(request.digest_min_depth()),
                               view_.get_known_range().prefix_length);
    *response.mutable_digest() = view_.compute_digest(view_.table.get_own_subtree(depth));
  }
  co_return response;
}

wire::NodeCondition Pinger::get_own_condition() const {
  wire::NodeCondition condition;
  condition.set_revocation_count(view_.revocations.get_envelopes().size());
  condition.set_is_overloaded(view_.health.is_overloaded());
  condition.set_is_starved(view_.health.is_starved());
  if (view_.dense_depth) condition.set_dense_depth(*view_.dense_depth);
  condition.set_nat_verdict(view_.nat_state);
  condition.set_lacks_dialability_proof(view_.lacks_proof);
  condition.set_activating_mask(view_.activating_mask.get_low_word());
  condition.set_high_activating_mask(view_.activating_mask.encode_high_bytes());
  condition.set_is_self_check_stale(view_.get_time() - view_.self_check_pass_time >
                                    add_max_jitter(kSelfCheckInterval) + kProbeTimeout);
  return condition;
}

}  // namespace larkspur::membership
