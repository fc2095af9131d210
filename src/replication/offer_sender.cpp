#include "replication/offer_sender.hpp"

#include <algorithm>

#include "core/task_scope.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxConcurrentPeerCount = 8;
constexpr Duration kPushTimeout = 60s;
// After the first copy of a handoff, the other members get this multiple of its duration to fetch
// it from their peer. So a slow uplink sends each chunk once, and a fast one does not wait.
constexpr int kPropagationFactor = 8;

}  // namespace

Task<std::vector<OfferResult>> OfferSender::send_offers(std::vector<Offer> offers, OfferKind kind) {
  check_invariant(offers.size() <= kMaxOfferedAddressCount, "the offers fit into one request");
  std::erase_if(propagation_deadlines_, [&](const auto& entry) {
    return entry.second + kPushTimeout < context_.get_time();
  });
  std::vector<OfferResult> results(offers.size());
  std::map<NodeId, PeerOffers> offers_by_peer;
  for (size_t index = 0; index < offers.size(); ++index) {
    for (const RecordPtr& target : offers[index].targets) {
      PeerOffers& peer_offers = offers_by_peer[target->id];
      peer_offers.peer = target;
      peer_offers.chunks.emplace_back(offers[index].address, &results[index]);
    }
  }
  TaskScope tasks(context_.loop);
  for (auto& [id, peer_offers] : offers_by_peer) {
    co_await tasks.wait_until_fewer_than(kMaxConcurrentPeerCount);
    if (!peers_.is_suspended(id)) tasks.spawn(offer_to_peer(std::move(peer_offers), kind));
  }
  co_await tasks.wait_for_all();
  co_return results;
}

Task<> OfferSender::offer_to_peer(PeerOffers offers, OfferKind kind) {
  // The members of a chunk then get it at different times, and the later ones from the first.
  if (kind == OfferKind::kHandoff) std::ranges::shuffle(offers.chunks, context_.random);
  wire::OfferChunksRequest request;
  for (const auto& [address, result] : offers.chunks) request.add_addresses(address.to_bytes());
  const auto reply = co_await call_rpc(context_.transport, get_destination(*offers.peer), request,
                                       {.timeout = kQueryTimeout});
  if (!reply) peers_.record_failure(offers.peer->id, reply.error());
  if (!reply || reply->body.answers_size() != request.addresses_size()) co_return;

  const auto record_copy = [&](OfferResult& result) {
    ++result.stored_count;
    result.answered_ids.push_back(offers.peer->id);
  };
  std::vector<std::pair<ChunkAddress, OfferResult*>> missing_chunks;
  for (int index = 0; index < request.addresses_size(); ++index) {
    OfferResult& result = *offers.chunks[index].second;
    const wire::OfferAnswer answer = reply->body.answers(index);
    if (answer == wire::OFFER_ANSWER_STORED) record_copy(result);
    if (answer == wire::OFFER_ANSWER_MISSING) missing_chunks.push_back(offers.chunks[index]);
    // A full target fetches the chunk once it has space, but no list has a chunk of a handoff.
    if (answer == wire::OFFER_ANSWER_NO_SPACE && kind == OfferKind::kFreshUpload)
      result.answered_ids.push_back(offers.peer->id);
  }
  while (kind != OfferKind::kQuery && !missing_chunks.empty()) {
    const auto next = std::ranges::find_if_not(
        missing_chunks, [&](const auto& chunk) { return is_propagating(chunk.first); });
    if (next == missing_chunks.end()) {
      co_await sleep_for(context_.loop, kPollInterval / 4);
      continue;
    }
    const auto [address, result] = *next;
    missing_chunks.erase(next);
    const Result<> pushed = co_await push_chunk(offers.peer, address, kind);
    if (pushed) record_copy(*result);
    // The caller tries again later, so one slow peer does not delay the offers to the others.
    if (!pushed && (pushed.error().code == ErrorCode::kTimeout || pushed.error().is_answer)) break;
  }
}

bool OfferSender::is_propagating(const ChunkAddress& address) const {
  const auto entry = propagation_deadlines_.find(address);
  return entry != propagation_deadlines_.end() && context_.get_time() < entry->second;
}

Task<Result<>> OfferSender::push_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind) {
  const TimePoint start_time = context_.get_time();
  const bool is_first_copy =
      kind == OfferKind::kHandoff &&
      propagation_deadlines_.try_emplace(address, start_time + kPushTimeout).second;
  const Result<> pushed = co_await send_chunk(std::move(peer), address, kind);
  if (is_first_copy && pushed) {
    const TimePoint now = context_.get_time();
    propagation_deadlines_[address] =
        now + std::min(kPropagationFactor * (now - start_time), kMaxForwardingDelay);
  } else if (is_first_copy) {
    propagation_deadlines_.erase(address);
  }
  co_return pushed;
}

Task<Result<>> OfferSender::send_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind) {
  CO_ASSIGN_OR_RETURN(StoredChunk chunk,
                      co_await access_.read_chunk(address, peer->key, Priority::kUrgentRepair));
  wire::PushChunkRequest request;
  request.set_address(address.to_bytes());
  request.set_is_fresh(kind == OfferKind::kFreshUpload);
  CO_ASSIGN_OR_RETURN(*request.mutable_proof(), parse_message<wire::Signed>(chunk.proof));
  const uint64_t byte_count = chunk.payload.get_size();
  const auto reply = co_await call_rpc(
      context_.transport, get_destination(*peer), request,
      {.timeout = kPushTimeout, .priority = Priority::kUrgentRepair, .is_idle_timeout = true},
      std::move(chunk.payload));
  if (!reply) {
    if (!reply.error().is_answer) peers_.record_failure(peer->id, reply.error());
    co_return std::unexpected(reply.error());
  }
  context_.counters.served_bytes += byte_count;
  co_return {};
}

}  // namespace larkspur::replication
