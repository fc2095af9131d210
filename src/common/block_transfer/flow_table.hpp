#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "common/rpc/peer_health.hpp"
#include "common/rpc/transport.hpp"

namespace larkspur::block_transfer {

// Gives concurrent transfers to one peer different connections, because packet loss limits each
// connection's rate. It must outlive its leases.
class FlowTable {
 public:
  static constexpr size_t kMaxFlowCountPerPeer = 16;
  static constexpr double kMinDialBudget = 0.2;
  static constexpr double kAmpleDialBudget = 0.75;

  // Holds a CallOptions::flow_index.
  using Lease = std::shared_ptr<const uint8_t>;

  explicit FlowTable(const Transport& transport) : transport_(transport) {}

  // Takes the lowest of the least used indexes, so that open connections are reused. While dials
  // are scarce, all transfers share the first connection.
  Lease acquire_flow(const PublicKey& peer) {
    const auto entry = transfer_counts_.try_emplace(peer).first;
    Counts& counts = entry->second;
    const auto index =
        static_cast<uint8_t>(transport_.get_dial_budget() < kMinDialBudget
                                 ? 0
                                 : std::ranges::min_element(counts) - counts.begin());
    ++counts[index];
    return {new uint8_t(index), [this, entry](const uint8_t* released_index) {
              --entry->second[*released_index];
              if (entry->second == Counts{}) transfer_counts_.erase(entry);
              delete released_index;
            }};
  }

  // After a few losses, a loss-based sender keeps a small window for the life of its connection. A
  // new one moves most of a chunk in slow start, in a third of the round trips.
  bool prefers_new_connection(const NodeId& peer_id, TimePoint now) const {
    return slow_peers_.get_health(peer_id).is_backing_off(now) &&
           transport_.get_dial_budget() >= kAmpleDialBudget;
  }
  // `duration` is that of a whole chunk over a pooled connection.
  void record_duration(const NodeId& peer_id, Duration duration, TimePoint now) {
    if (duration > kMaxPooledDuration)
      slow_peers_.update_health(peer_id).record_error({.code = ErrorCode::kTimeout}, now);
  }

 private:
  using Counts = std::array<size_t, kMaxFlowCountPerPeer>;

  // About what a chunk takes on a new connection, with its dial.
  static constexpr Duration kMaxPooledDuration = 1s;

  const Transport& transport_;
  std::map<PublicKey, Counts> transfer_counts_;
  PeerHealthTable<NodeId> slow_peers_{1024, PeerHealth({10min, 10min})};
};

}  // namespace larkspur::block_transfer
