#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/node_record.hpp"

// The options and results of Client.
namespace larkspur {

struct ClientOptions {
  // A chunk that costs more fails with kPriceTooHigh. The default is get_default_price_cap.
  std::optional<Amount> max_price;
  // A payment that would take the total of this Client above it fails with kSpendingLimit.
  std::optional<Amount> max_total;
  // How long a chunk is retried in each of the stages quote, payment and transfer; up to five times
  // as long while other chunks succeed. It exceeds the 60 s that a group needs to replace a dead
  // member.
  Duration retry_budget = 90s;
  // The same for fetch_chunk and probe_chunk.
  Duration read_retry_budget = 20s;
  // The capacity behind acquire_upload_permit: the 3 s that quote, payment, transfer and
  // forwarding take, at 1,000 Mbit/s.
  uint64_t upload_window_bytes = 384 * kMiB;
  // Called with the verified payment of a chunk that is not yet saved.
  // `is_charged` is false if an earlier run paid for it.
  std::function<void(const ChunkAddress& address, Amount price, bool is_charged)> on_chunk_paid;
};

// A verified wire::Quote or wire::Receipt.
struct NodeStatement {
  RecordPtr signer;
  Amount price;
  wire::Signed envelope;
};

struct SavedChunk {
  Amount price;
  bool is_charged = false;  // Whether this call paid for the chunk.
  bool is_sent = false;     // False if a majority already had the chunk.
  wire::Signed proof;
  std::vector<NodeStatement> quotes;    // The quotes that set the price; empty unless `is_charged`.
  std::vector<NodeStatement> receipts;  // From at least a majority of the group.
};

struct RepairBacklog {
  NodeId node_id;
  uint64_t byte_count = 0;
  std::optional<Duration> estimated_duration;  // Absent while the node's rate is unknown.
};

struct ChunkProbe {
  std::vector<NodeId> group;
  std::vector<NodeId> standbys;
  // The nodes that proved possession just now, nearest first: members, standbys, and others if no
  // member or standby has the chunk.
  std::vector<NodeId> holders;
  std::vector<RepairBacklog> backlogs;  // Of each member and standby that answered.
};

struct CostEstimate {
  Amount expected_amount;  // The chunk count times the mean price of sampled groups.
  Amount balance;
};

struct ClientStatistics {
  uint64_t saved_chunk_count = 0;
  uint64_t saved_bytes = 0;
  uint64_t paid_chunk_count = 0;  // Charged to this Client, saved or not.
  Amount paid_amount;
  uint64_t fetched_chunk_count = 0;
  uint64_t fetched_bytes = 0;
  uint64_t retry_count = 0;
  uint64_t hedge_count = 0;  // Transfers started while an earlier one of the chunk was running.
  uint64_t relayed_call_count = 0;
};

}  // namespace larkspur
