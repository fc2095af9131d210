#include "replication/offer_sender.hpp"

#include <algorithm>
#include <ranges>

#include "core/async.hpp"
#include "core/task_scope.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxConcurrentPeerCount = 8;
constexpr Duration kPushTimeout = 60s;
constexpr Duration kMinSlowPushDuration = 10s;
constexpr int kSlowPushFactor = 4;

Task<Result<>> wait_for_tasks(TaskScope& tasks) {
  co_await tasks.wait_for_all();
  co_return {};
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
  for (auto& [id, peer_offers] : offers_by_peer) {
    co_await tasks.wait_until_fewer_than(kMaxConcurrentPeerCount);
    if (!peers_.is_suspended(id)) tasks.spawn(offer_to_peer(peer_offers, kind));
  }
  const auto count_slow_pushes = [&]() -> size_t {
    return std::ranges::count_if(offers_by_peer | std::views::values,
                                 std::bind_front(&OfferSender::is_push_slow, this));
  };
  if (kind != OfferKind::kDeparture) co_await tasks.wait_for_all();
  while (tasks.get_task_count() > count_slow_pushes())
    std::ignore = co_await run_with_timeout(context_.loop, 1s, wait_for_tasks(tasks));
  tasks.cancel_all();
  co_return results;
}

Task<> OfferSender::offer_to_peer(PeerOffers& offers, OfferKind kind) {
  // The members of a chunk then get it at different times, and the later ones from the first.
  if (kind == OfferKind::kHandoff || kind == OfferKind::kDeparture)
    std::ranges::shuffle(offers.chunks, context_.random);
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
      offers.push_start_time = context_.get_time();
      const Result<> pushed = co_await push_chunk(offers.peer, address, kind);
      offers.push_start_time.reset();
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
  const TimePoint start_time = context_.get_time();
  const auto reply = co_await call_rpc(
      context_.transport, get_destination(*peer), request,
      {.timeout = kPushTimeout, .priority = Priority::kUrgentRepair, .is_idle_timeout = true},
      std::move(chunk.payload));
  if (!reply) {
    if (!reply.error().is_answer) peers_.record_failure(peer->id, reply.error());
    co_return std::unexpected(reply.error());
  }
  context_.counters.served_bytes += byte_count;
  if (kind != OfferKind::kFreshUpload && byte_count > kMiB / 2)
    push_durations_[peer->id] = context_.get_time() - start_time;
  co_return {};
}

// A slow uplink of this node delays the pushes to all targets, and so makes none of them slow.
bool OfferSender::is_push_slow(const PeerOffers& offers) const {
  const TimePoint now = context_.get_time();
  const Duration elapsed_time = now - offers.push_start_time.value_or(now);
  if (elapsed_time < kMinSlowPushDuration) return false;
  const auto faster_count = std::ranges::count_if(
      push_durations_ | std::views::values,
      [&](Duration duration) { return kSlowPushFactor * duration < elapsed_time; });
  return 2 * faster_count > std::ssize(push_durations_);
}

}  // namespace larkspur::replication
