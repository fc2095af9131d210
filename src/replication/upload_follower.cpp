#include "replication/upload_follower.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

// The coordinator's own forwarding has usually finished by then.
constexpr Duration kOfferDelay = 12s;
// Chunks that become due within this time share their requests.
constexpr Duration kBatchWindow = 5s;
constexpr size_t kTargetCount = 2;
constexpr int kMaxAttemptCount = 20;
constexpr size_t kMaxQueueSize = 16'384;
constexpr size_t kMaxBatchCount = 4;

}  // namespace

UploadFollower::UploadFollower(ReplicationContext context, OfferSender& sender)
    : context_(context),
      sender_(sender),
      queue_changed_(context.loop),
      batches_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_offers());
}

void UploadFollower::enqueue_chunk(const ChunkAddress& address, int attempt_count) {
  if (queue_.size() == kMaxQueueSize || attempt_count == kMaxAttemptCount) return;
  queue_.push_back({address, context_.get_time() + kOfferDelay, attempt_count});
  queue_changed_.notify_all();
}

Task<> UploadFollower::run_offers() {
  while (true) {
    while (queue_.empty()) co_await queue_changed_.wait();
    const Duration delay = queue_.front().due_time - context_.get_time();
    if (delay > 0s)
      co_await sleep_for(context_.loop, delay + context_.random.add_jitter(kBatchWindow));
    std::vector<Entry> entries;
    while (!queue_.empty() && queue_.front().due_time <= context_.get_time() &&
           entries.size() < kMaxOfferedAddressCount) {
      entries.push_back(queue_.front());
      queue_.pop_front();
    }
    batches_.spawn(offer_chunks(std::move(entries)));
    co_await batches_.wait_until_fewer_than(kMaxBatchCount);
  }
}

Task<> UploadFollower::offer_chunks(std::vector<Entry> entries) {
  std::vector<Offer> offers;
  offers.reserve(entries.size());
  for (const Entry& entry : entries)
    offers.push_back({entry.address, select_targets(entry.address)});
  const auto results = co_await sender_.send_offers(offers, OfferKind::kFreshUpload);
  for (size_t index = 0; index < entries.size(); ++index) {
    const size_t answer_count = results[index].stored_count + results[index].declined_count;
    if (answer_count < offers[index].targets.size()) {
      enqueue_chunk(entries[index].address, entries[index].attempt_count + 1);
    }
  }
}

std::vector<RecordPtr> UploadFollower::select_targets(const ChunkAddress& address) const {
  std::vector<RecordPtr> holders = context_.membership.rank_nearest(
      address.get_prefix(), context_.get_parameters().get_copy_count(), PositionSet::kActive);
  const auto own = std::ranges::find(holders, context_.get_own_id(), &NodeRecord::id);
  if (own != holders.end()) {
    std::ranges::rotate(holders, own + 1);
    holders.pop_back();
  }
  holders.resize(std::min(holders.size(), kTargetCount));
  return holders;
}

}  // namespace larkspur::replication
