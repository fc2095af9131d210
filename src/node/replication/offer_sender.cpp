#include "node/replication/offer_sender.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxConcurrentPeerCount = 8;
constexpr Duration kPushTimeout = 60s;

Task<Result<>> wait_for_next_task(TaskScope& tasks, size_t task_count) {
  co_await tasks.wait_until_fewer_than(task_count);
  co_return {};
}

void record_copy(OfferResult& result, const NodeId& target) {
  ++result.stored_count;
  result.answered_ids.push_back(target);
}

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
  const auto is_awaited = [&](const PeerOffers& peer_offers) {
    return peer_offers.is_running &&
           (kind != OfferKind::kDeparture || !pushes_.is_slow(peer_offers.peer->id));
  };
  for (auto next = offers_by_peer.begin();;) {
    const size_t awaited_count =
        std::ranges::count_if(offers_by_peer | std::views::values, is_awaited);
    if (next == offers_by_peer.end() && awaited_count == 0) break;
    if (next == offers_by_peer.end() || awaited_count >= kMaxConcurrentPeerCount) {
      std::ignore = co_await run_with_timeout(context_.loop, kPollInterval,
                                              wait_for_next_task(tasks, tasks.get_task_count()));
    } else if (auto& [id, peer_offers] = *next++; !peers_.is_suspended(id)) {
      peer_offers.is_running = true;
      tasks.spawn(offer_to_peer(peer_offers, kind));
    }
  }
  tasks.cancel_all();
  co_return results;
}

Task<> OfferSender::offer_to_peer(PeerOffers& offers, OfferKind kind) {
  const ScopeExit mark_as_ended([&] { offers.is_running = false; });
  // The members of a chunk then get it at different times, and the later ones from the first.
  if (kind == OfferKind::kHandoff || kind == OfferKind::kDeparture)
    std::ranges::shuffle(offers.chunks, context_.random);
  auto chunks = co_await find_missing_chunks(offers.peer, std::move(offers.chunks), kind);
  while (kind != OfferKind::kQuery && chunks && !chunks->empty()) {
    const auto next = std::ranges::find_if_not(
        *chunks, [&](const OfferedChunk& chunk) { return pushes_.is_propagating(chunk.first); });
    if (next == chunks->end()) {
      co_await sleep_for(context_.loop, kPollInterval / 10);
      continue;
    }
    const OfferedChunk chunk = *next;
    chunks->erase(next);
    // A push of a chunk that the target has fetched meanwhile would count as a fast transfer.
    if (pushes_.has_first_copy(chunk.first)) {
      const auto missing = co_await find_missing_chunks(offers.peer, {chunk}, kind);
      if (!missing) break;
      if (missing->empty()) continue;
    }
    const Result<> pushed = co_await push_chunk(offers.peer, chunk.first, kind);
    if (pushed) record_copy(*chunk.second, offers.peer->id);
    // The caller tries again later, so one slow peer does not delay the offers to the others.
    if (!pushed && (pushed.error().code == ErrorCode::kTimeout || pushed.error().is_answer)) break;
  }
}

Task<Result<std::vector<OfferSender::OfferedChunk>>> OfferSender::find_missing_chunks(
    RecordPtr peer, std::vector<OfferedChunk> chunks, OfferKind kind) {
  wire::OfferChunksRequest request;
  for (const auto& [address, result] : chunks) request.add_addresses(address.to_bytes());
  const auto reply = co_await call_rpc(context_.transport, get_destination(*peer), request,
                                       {.timeout = kQueryTimeout});
  if (!reply) peers_.record_failure(peer->id, reply.error());
  CO_RETURN_IF_ERROR(reply);
  if (reply->body.answers_size() != request.addresses_size())
    co_return make_error(ErrorCode::kProtocolError, "expected {} answers", chunks.size());
  std::vector<OfferedChunk> missing_chunks;
  for (int index = 0; index < request.addresses_size(); ++index) {
    OfferResult& result = *chunks[index].second;
    const wire::OfferAnswer answer = reply->body.answers(index);
    if (answer == wire::OFFER_ANSWER_STORED) record_copy(result, peer->id);
    if (answer == wire::OFFER_ANSWER_MISSING) missing_chunks.push_back(chunks[index]);
    if (answer == wire::OFFER_ANSWER_NO_SPACE) ++result.full_count;
    // A full target fetches the chunk once it has space, but no list has a chunk of a handoff.
    if (answer == wire::OFFER_ANSWER_NO_SPACE && kind == OfferKind::kFreshUpload)
      result.answered_ids.push_back(peer->id);
  }
  co_return missing_chunks;
}

Task<Result<>> OfferSender::push_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind) {
  CO_ASSIGN_OR_RETURN(StoredChunk chunk,
                      co_await access_.read_chunk(address, peer->key, Priority::kUrgentRepair));
  wire::PushChunkRequest request;
  request.set_address(address.to_bytes());
  request.set_is_fresh(kind == OfferKind::kFreshUpload);
  CO_ASSIGN_OR_RETURN(*request.mutable_proof(), parse_message<wire::Signed>(chunk.proof));
  const uint64_t byte_count = chunk.payload.get_size();
  std::optional<PushTracker::Push> push;
  if (kind != OfferKind::kFreshUpload) push.emplace(pushes_, peer->id, address, byte_count);
  const auto reply = co_await call_rpc(
      context_.transport, get_destination(*peer), request,
      {.timeout = kPushTimeout, .priority = Priority::kUrgentRepair, .is_idle_timeout = true},
      std::move(chunk.payload));
  if (!reply) {
    if (!reply.error().is_answer) peers_.record_failure(peer->id, reply.error());
    co_return std::unexpected(reply.error());
  }
  context_.counters.served_bytes += byte_count;
  if (push) push->mark_as_stored();
  co_return {};
}

}  // namespace larkspur::replication
