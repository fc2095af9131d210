#include "node/replication/hinted_handoff.hpp"

#include <algorithm>

#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

// The coordinator's own forwarding has usually finished by then.
constexpr Duration kOfferDelay = 12s;
// A pushed chunk has had that time already, and only the write to the own disk remains.
constexpr Duration kPushedOfferDelay = 4s;
// Chunks that become due within this time share their requests.
constexpr Duration kBatchWindow = 5s;
constexpr int kMaxAttemptCount = 20;
constexpr size_t kMaxQueueSize = 16'384;
constexpr size_t kMaxBatchCount = 4;

}  // namespace

HintedHandoff::HintedHandoff(ReplicationContext context, OfferSender& sender)
    : context_(context),
      sender_(sender),
      queue_changed_(context.loop),
      batches_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_offers());
}

void HintedHandoff::add_forwarded_chunk(const ChunkAddress& address,
                                        std::vector<NodeId> receiver_ids) {
  enqueue_chunk(
      {.address = address, .is_coordinator = true, .answered_ids = std::move(receiver_ids)},
      kOfferDelay);
}

void HintedHandoff::add_received_chunk(const ChunkAddress& address, const PublicKey& sender_key,
                                       bool is_forward) {
  enqueue_chunk({.address = address, .sender_key = sender_key},
                is_forward ? kMaxForwardingDelay : kOfferDelay);
}

void HintedHandoff::confirm_received_chunk(const ChunkAddress& address,
                                           const PublicKey& sender_key) {
  const auto entry = std::find_if(queue_.rbegin(), queue_.rend(), [&](const auto& queued) {
    return queued.second.address == address && queued.second.sender_key == sender_key;
  });
  if (entry != queue_.rend()) entry->second.is_confirmed = true;
}

void HintedHandoff::add_pushed_chunk(const ChunkAddress& address) {
  enqueue_chunk({.address = address}, kPushedOfferDelay);
}

void HintedHandoff::enqueue_chunk(Entry entry, Duration delay) {
  if (queue_.size() == kMaxQueueSize) return;
  queue_.emplace(context_.get_time() + delay, std::move(entry));
  queue_changed_.notify_all();
}

Task<> HintedHandoff::run_offers() {
  while (true) {
    while (queue_.empty()) co_await queue_changed_.wait();
    if (queue_.begin()->first > context_.get_time()) {
      const Duration window = context_.random.add_jitter(kBatchWindow);
      while (
          co_await queue_changed_.wait_for(queue_.begin()->first + window - context_.get_time())) {
      }
    }
    std::vector<Entry> entries;
    while (!queue_.empty() && queue_.begin()->first <= context_.get_time() &&
           entries.size() < kMaxOfferedAddressCount) {
      entries.push_back(std::move(queue_.extract(queue_.begin()).mapped()));
    }
    batches_.spawn(offer_chunks(std::move(entries)));
    co_await batches_.wait_until_fewer_than(kMaxBatchCount);
  }
}

Task<> HintedHandoff::offer_chunks(std::vector<Entry> entries) {
  std::vector<Offer> offers;
  offers.reserve(entries.size());
  for (const Entry& entry : entries) offers.push_back({entry.address, select_targets(entry)});
  const auto results = co_await sender_.send_offers(offers, OfferKind::kFreshUpload);
  for (size_t index = 0; index < entries.size(); ++index) {
    if (results[index].stored_count == offers[index].targets.size()) continue;
    Entry& entry = entries[index];
    std::ranges::copy(results[index].answered_ids, std::back_inserter(entry.answered_ids));
    entry.sender_key.reset();
    if (++entry.attempt_count < kMaxAttemptCount) enqueue_chunk(std::move(entry), kOfferDelay);
  }
}

std::vector<RecordPtr> HintedHandoff::select_targets(const Entry& entry) const {
  if (entry.is_confirmed) return {};
  std::vector<RecordPtr> holders = context_.membership.rank_nearest(
      entry.address.get_prefix(), context_.get_parameters().get_copy_count(), PositionSet::kActive);
  const auto own = std::ranges::find(holders, context_.get_own_id(), &NodeRecord::id);
  if (own != holders.end()) {
    std::ranges::rotate(holders, own + 1);
    holders.pop_back();
  }
  if (!entry.is_coordinator) {
    const auto is_sender = [&](const RecordPtr& holder) { return holder->key == entry.sender_key; };
    const bool has_coordinator = std::erase_if(holders, is_sender) > 0;
    holders.resize(std::min<size_t>(holders.size(), has_coordinator ? 1 : 2));
  }
  std::erase_if(holders, [&](const RecordPtr& holder) {
    return std::ranges::count(entry.answered_ids, holder->id) > 0;
  });
  return holders;
}

}  // namespace larkspur::replication
