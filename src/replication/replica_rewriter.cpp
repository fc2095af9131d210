#include "replication/replica_rewriter.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::replication {
namespace {

constexpr size_t kMaxRewriteCount = 64;

}  // namespace

void ReplicaRewriter::start_rewrite(const ChunkAddress& address) {
  const placement::HolderMap& map = reconciler_.get_map();
  const placement::Cell* cell = map.find_cell(address.get_prefix());
  if (cell == nullptr || !reconciler_.is_enabled(*cell) ||
      running_addresses_.size() == kMaxRewriteCount || !running_addresses_.insert(address).second) {
    return;
  }
  spdlog::warn("chunk {} is unreadable, fetching another copy", address.to_hex());
  tasks_.spawn(rewrite_chunk(address, {.addresses = {address},
                                       .sources = map.list_holders(*cell),
                                       .is_standby = !cell->is_member,
                                       .progress = std::make_shared<FetchProgress>(),
                                       .replaces_stored_copies = true}));
}

Task<> ReplicaRewriter::rewrite_chunk(ChunkAddress address, FetchBatch batch) {
  co_await fetcher_.fetch_batch(std::move(batch));
  running_addresses_.erase(address);
}

}  // namespace larkspur::replication
