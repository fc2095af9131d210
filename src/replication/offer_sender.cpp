#include "replication/offer_sender.hpp"

#include <map>

#include "core/task_scope.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxConcurrentPeerCount = 8;
constexpr Duration kPushTimeout = 60s;

}  // namespace

Task<std::vector<OfferResult>> OfferSender::send_offers(std::vector<Offer> offers, OfferKind kind) {
  check_invariant(offers.size() <= kMaxOfferedAddressCount, "the offers fit into one request");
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

  bool can_push = kind != OfferKind::kQuery;
  for (int index = 0; index < request.addresses_size(); ++index) {
    const auto& [address, result] = offers.chunks[index];
    const wire::OfferAnswer answer = reply->body.answers(index);
    bool is_stored = answer == wire::OFFER_ANSWER_STORED;
    if (answer == wire::OFFER_ANSWER_MISSING && can_push) {
      const Result<> pushed = co_await push_chunk(offers.peer, address, kind);
      is_stored = pushed.has_value();
      // The caller tries again later, so one slow peer does not delay the offers to the others.
      can_push =
          pushed || (pushed.error().code != ErrorCode::kTimeout && !pushed.error().is_answer);
    }
    if (is_stored) ++result->stored_count;
    // A full target fetches the chunk once it has space, but no list has a chunk of a handoff.
    if (is_stored || (answer == wire::OFFER_ANSWER_NO_SPACE && kind == OfferKind::kFreshUpload)) {
      result->answered_ids.push_back(offers.peer->id);
    }
  }
}

Task<Result<>> OfferSender::push_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind) {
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
