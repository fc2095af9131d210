#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/chunk_transfer/transfer_report.hpp"
#include "common/core/keystream.hpp"
#include "common/core/task.hpp"
#include "common/protocol/node_record.hpp"
#include "common/protocol/variant.hpp"

// The options and results of Client.
namespace larkspur {

// The limits and the payments of one job. Only the Client changes the amounts.
struct Budget {
  // A chunk that costs more fails with kPriceTooHigh. The default is get_default_price_cap.
  std::optional<Amount> max_price{};
  // A payment that would take `paid_amount` above it fails with kSpendingLimit.
  std::optional<Amount> max_total{};
  Amount paid_amount{};
  Amount reserved_amount{};     // Of the payments that are queued or unconfirmed.
  Amount unconfirmed_amount{};  // Of those that were sent, and that the ledger has not answered.
  size_t rank = 0;              // The chunks of a job with a lower rank pass those of the others.
  std::set<ChunkAddress> unconfirmed_addresses{};
  // Set by the job. The repetitions of its unanswered payments then only ask for their outcome.
  bool is_cancelled = false;
};

// `is_charged` is false if an earlier call or run has paid for the chunk.
using PaymentCallback = std::function<void(const ChunkAddress&, Amount price, bool is_charged)>;

struct ClientOptions {
  // How long a chunk is retried in each of the stages quote, payment and transfer; up to five times
  // as long while other chunks succeed. It exceeds the 60 s that a group needs to replace a dead
  // member.
  Duration retry_budget = 90s;
  // The same for fetch_chunk and probe_chunk.
  Duration read_retry_budget = 20s;
  // The share of the machine's memory that a transfer may use, if its link needs over 512 MiB.
  uint64_t max_memory_bytes = 8 * kGiB;
  // In each direction. It must leave the transport some connections for other calls. Only a link of
  // several Gbit/s exceeds it.
  size_t max_transfer_count = 448;
  // Lets transfers dial instead of taking a relay. See DialOverdraft.
  bool may_exceed_dial_budget = false;
  // Is awaited before a request that may charge for `addresses`. An error fails those payments.
  std::function<Task<Result<>>(const std::string& batch_id,
                               const std::vector<ChunkAddress>& addresses)>
      prepare_payments{};
  // Is called with the same `addresses`, after SaveOptions::on_paid, if the request's outcome is
  // known.
  std::function<void(const std::string& batch_id, const std::vector<ChunkAddress>& addresses)>
      on_payments_answered{};
  // Fetches a newer network file. It is called when the ledger states another price range.
  std::function<Task<>()> refresh_network{};
  // A proxy that has no free tunnel fails a dial just as a dead node does.
  bool has_proxy = false;
  // Returns the limit that the transport enforces now, in bytes per second. Optional.
  std::function<std::optional<uint64_t>(Direction)> get_rate_limit{};
};

// Gets the error of each failed attempt, and returns whether another may follow.
using RetryFilter = std::function<bool(const Error&)>;

// How an account's chunks choose their variants.
struct VariantPolicy {
  // The secret of the tags, by which the ledger charges all variants of one content once.
  CipherKey tag_key{};
  // Returns whether release 0.1.0, whose payments have no tag, passed over a variant. Optional.
  std::function<bool(const ChunkAddress&)> is_abandoned{};
  // Gets each variant that a chunk moves to. A caller that needs the bytes for a retry keeps these,
  // so that the chunk is in memory once. Optional.
  std::function<void(const Payload&, uint8_t variant)> on_selected{};
};

// The functions are optional.
struct SaveOptions {
  VariantPolicy variants{};
  std::shared_ptr<Budget> budget = std::make_shared<Budget>();
  std::string payment_label{};  // See wire::PayRequest.
  // Gets each verified payment from the ledger, even after save_chunk was cancelled, so it owns
  // what it uses.
  PaymentCallback on_paid{};
  // Returns the price of a chunk whose receipts the caller has from an earlier run.
  std::function<std::optional<Amount>(const ChunkAddress&)> find_saved_chunk{};
  // Is called once the chunk is paid, which fixes its variant.
  std::function<void(const ChunkReference&, Amount price)> on_final_address{};
  // Is awaited before a chunk that its group lacks is sent. An error fails the chunk.
  std::function<Task<Result<>>(const ChunkAddress&)> prepare_transfer{};
};

struct PaymentStatus {
  ChunkReference reference;  // The paid variant, or else the one that an upload would try first.
  bool is_paid = false;
};

// A verified wire::Quote or wire::Receipt.
struct NodeStatement {
  RecordPtr signer;
  Amount price;
  wire::Signed envelope;
};

struct SavedChunk {
  ChunkReference reference;
  Amount price;
  bool is_charged = false;  // Whether this Client paid for the chunk.
  bool is_sent = false;     // False if a majority already had the chunk.
  wire::Signed proof;
  std::vector<NodeStatement> quotes;  // The quotes that set the price; empty unless `is_charged`.
  // From at least a majority of the group. Empty if SaveOptions::find_saved_chunk had the chunk.
  std::vector<NodeStatement> receipts;
};

struct RepairBacklog {
  NodeId node_id;
  uint64_t byte_count = 0;
  std::optional<Duration> estimated_duration;  // Absent while the node's rate is unknown.
  bool may_be_in_minority = false;
};

// What a probe needs of a chunk's bytes.
struct ChunkChallenge {
  Digest nonce;
  Digest content_digest;  // SHA-256(nonce, chunk).
};

struct ChunkProbe {
  std::vector<NodeId> group;
  std::vector<NodeId> standbys;
  // The nodes that proved possession just now, nearest first: members, standbys, and others if no
  // member or standby has the chunk.
  std::vector<NodeId> holders;
  std::vector<RepairBacklog> backlogs;  // Of the members and standbys, if one lacks the chunk.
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
