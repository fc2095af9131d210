#include "node/services/distributor.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxDistributionCount = 1024;
constexpr Duration kMaxCollectionDuration = 30s;
// How long receipts are kept for a CollectReceipts that has not arrived yet.
constexpr Duration kReceiptLifetime = 10s;

}  // namespace

void Distributor::start_forwarding(const Key& key, wire::StoreChunkRequest request,
                                   std::shared_ptr<block_transfer::PartialChunk> chunk) {
  if (scope_.get_task_count() >= kMaxDistributionCount) return;
  if (chunk->get_verified_payload() && !context_.has_room_for_urgent_chunk())
    request.clear_is_urgent();
  request.clear_should_forward();
  request.clear_allows_transit();
  request.clear_chunk_size();
  request.clear_offset();
  request.clear_uses_credit();
  request.clear_ticket();
  request.clear_fair_share_rank();
  distributions_[key] = std::make_shared<Distribution>(context_, forwarder_, key.first,
                                                       std::move(request), std::move(chunk));
  scope_.spawn(run_distribution(key, distributions_[key]));
}

void Distributor::mark_as_stored(const Key& key) {
  if (has_distribution(key)) distributions_.at(key)->mark_as_stored();
}

Task<Result<wire::CollectReceiptsResponse>> Distributor::collect_receipts(Key key,
                                                                          Duration timeout) {
  if (!has_distribution(key)) co_return make_busy_error("too many chunks are being forwarded");
  const std::shared_ptr<Distribution> distribution = distributions_.at(key);
  co_return co_await distribution->collect_receipts(std::min(timeout, kMaxCollectionDuration));
}

Task<> Distributor::run_distribution(Key key, std::shared_ptr<Distribution> distribution) {
  if (co_await distribution->forward_chunk())
    co_await distribution->wait_until_collected(kReceiptLifetime);
  if (const auto entry = distributions_.find(key);
      entry != distributions_.end() && entry->second == distribution) {
    distributions_.erase(entry);
  }
}

}  // namespace larkspur::node
