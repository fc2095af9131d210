#pragma once

#include <map>

#include "replication/join_deferral.hpp"
#include "replication/summary_exchange.hpp"

namespace larkspur::replication {

// What a CellRepair works with.
struct RepairServices {
  ReplicationContext context;
  ChunkStore& store;
  RemoteIndexClient& remote_index;
  Fetcher& fetcher;
  JoinDeferral& deferral;
};

struct RepairOptions {
  bool is_standby = false;
  bool is_catching_up = false;
  // Chunks that more peers list are left for later.
  size_t max_copy_count = 0;
};

// In the order of increasing severity.
enum class RepairOutcome {
  kComplete,
  kDeferred,    // Only chunks that JoinDeferral defers are missing.
  kUnverified,  // A peer failed, or did not supply a chunk that only it has listed.
  kIncomplete,  // A chunk that several peers have listed is still missing.
};

// One attempt to fetch what this node lacks in a cell. It bisects the cell until the address lists
// are short, so that its memory is bounded and few differences cost few bytes. Destruction cancels
// it.
class CellRepair {
 public:
  // Starts from the loop, and notifies `finished` at the end.
  CellRepair(RepairServices services, Comparison comparison, RepairOptions options,
             Condition& finished);

  const std::optional<RepairOutcome>& get_outcome() const { return final_outcome_; }
  const FetchProgress& get_progress() const { return *progress_; }
  // Returns the fewest copies of a chunk that was left for later.
  std::optional<size_t> get_skipped_copy_count() const { return skipped_copy_count_; }
  // Returns the peers that the summary exchange did not reach, if nothing else is left to do in the
  // cell.
  const std::vector<NodeId>& get_retry_peer_ids() const { return retry_peer_ids_; }

 private:
  // Maps the indexes of some peers of a Comparison to the missing addresses that they all list.
  using AddressesByPeers = std::map<std::vector<size_t>, std::vector<ChunkAddress>>;

  Task<> run_repair(Comparison comparison, Condition& finished);
  Task<> repair_pattern(Comparison comparison);
  Task<Result<std::vector<Comparison>>> split_comparison(Comparison comparison);
  Task<Result<AddressesByPeers>> list_missing_chunks(Comparison comparison);
  Task<Result<std::vector<RangeSummary>>> summarize_parts(PeerSummary whole,
                                                          std::vector<placement::KeyPattern> parts);
  Task<Result<std::vector<ChunkAddress>>> list_addresses(PeerSummary whole,
                                                         placement::KeyPattern pattern);
  Task<> fetch_chunks(std::vector<ChunkAddress> addresses, std::vector<RecordPtr> sources);
  void degrade_outcome(RepairOutcome outcome) { outcome_ = std::max(outcome_, outcome); }

  RepairServices services_;
  RepairOptions options_;
  std::shared_ptr<FetchProgress> progress_ = std::make_shared<FetchProgress>();
  RepairOutcome outcome_ = RepairOutcome::kComplete;
  std::optional<RepairOutcome> final_outcome_;
  std::optional<size_t> skipped_copy_count_;
  std::vector<NodeId> retry_peer_ids_;
  TaskScope fetches_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
