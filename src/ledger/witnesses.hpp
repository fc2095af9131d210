#pragma once

#include "core/semaphore.hpp"
#include "core/task_scope.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/context.hpp"
#include "rpc/network_file_exchange.hpp"
#include "wire/checkpoint.pb.h"

namespace larkspur::ledger {

// Keeps the newest checkpoint and changes of the books on the witnesses, which are the nodes
// nearest to address 0. Books that lack the checkpoint of any node are marked as restored. Slow or
// absent witnesses delay a caller only briefly.
class Witnesses {
 public:
  Witnesses(const Context& context, NetworkFileExchange& network_files);

  // Follows the set of witnesses, and the changes that no request has caused, forever.
  Task<> follow_nodes();

  // Compares the books with the checkpoints that the witnesses have now. With `needs_answer`, it
  // fails with kUnavailable if the books record witnesses and no node answers.
  Task<Result<>> compare_books(bool needs_answer = false);
  // Stores a checkpoint that covers all earlier commits. `needs_answer` is as above.
  Task<Result<>> store_checkpoint(bool needs_answer = false);
  // Compares the books with the checkpoint of `node`, and leaves it with the newest one.
  Task<Result<>> exchange_checkpoint(RecordPtr node);

  // Fails with kUnavailable if the books have witnesses, but this process has not reached them yet.
  Task<Result<>> check_confirmed();
  // Fails with kUnavailable unless a majority of the recorded witnesses now store the newest
  // checkpoint. Any two majorities intersect, so a later call finds it even on old books.
  Task<Result<>> check_quorum();
  // Fails with kUnavailable unless the books have the changes of a majority of the recorded
  // witnesses, and of every other witness that answers within the quorum's timeout.
  Task<Result<>> check_replayed();
  // Fails with kUnavailable while another running copy of the books is making changes. Its payments
  // reach these books only with their chunks, so both could spend one balance.
  Result<> check_exclusive() const;
  // For the administrator, who has stopped the other copy.
  void reset_exclusion() { exclusion_end_time_.reset(); }

 private:
  struct Witness {
    RecordPtr record;
    uint64_t finished_round = 0;
    bool is_nearest = false;  // Otherwise it only remains until the books replace it.
    bool is_running = false;
    bool has_failed = false;
  };
  struct StoredCheckpoint {
    int64_t number = 0;
    int64_t id = 0;
    bool has_changes = false;  // Whether the node stores all changes up to this checkpoint.
    std::optional<int64_t> server_id = {};  // Of the database, when the node last answered.
  };

  Task<> find_witnesses();
  Task<> confirm_books(std::vector<RecordPtr> nodes);
  // Runs a round, and replaces recorded witnesses with current ones if a majority answers it.
  Task<Result<>> record_witnesses(bool is_requested);
  // Returns whether a process that has made no change may replace witnesses now.
  Task<bool> may_replace_while_idle();
  bool has_absent_witness() const;
  bool is_round_finished(uint64_t round) const;
  Task<Result<>> check_answered(uint64_t min_round);
  Task<Result<>> check_majority(uint64_t round);
  // Returns whether the node has completed an exchange which began in `min_round` or later.
  bool has_answered(const NodeId& id, uint64_t min_round) const;
  size_t count_answers(uint64_t min_round) const;
  bool has_majority(const accounting::WitnessMap& recorded, uint64_t min_round) const;
  Task<Result<>> record_empty_node(NodeId id);
  // Returns the node's cursor of changes, or nothing if its release stores none.
  Task<Result<std::optional<std::string>>> swap_checkpoint(RecordPtr node);
  Task<> wait_for_lookup();
  // Returns the number of the round.
  Task<uint64_t> run_round();
  Task<> update_witness(std::shared_ptr<Witness> witness);
  Task<Result<>> create_checkpoint();
  // The caller holds `checkpoint_mutex_`.
  Task<Result<>> commit_checkpoint();
  // `server_id` is that of the previous StoredCheckpoint of the node that has `checkpoint`.
  Task<Result<>> adopt_if_missing(wire::Checkpoint checkpoint,
                                  std::optional<int64_t> server_id = std::nullopt);
  // Adopts `newest_` if the database has gone back under this process.
  Task<Result<>> detect_rollback();
  // Ends the exclusion if `reconcile` has run in another process on the same books.
  Task<Result<>> refresh_exclusion();
  void keep_if_newest(const wire::Checkpoint& checkpoint, const wire::Signed& envelope);

  const Context& context_;
  NetworkFileExchange& network_files_;
  std::map<NodeId, std::shared_ptr<Witness>> witnesses_;
  std::unordered_map<NodeId, StoredCheckpoint> stored_checkpoints_;
  std::unordered_map<NodeId, uint64_t> answered_rounds_;
  // The recorded witnesses as of the last lookup, each with its last record or null.
  std::map<NodeId, RecordPtr> recorded_nodes_;
  wire::Checkpoint newest_;  // Its number is 0 if there is none.
  wire::Signed newest_envelope_;
  bool is_confirmed_ = false;
  bool has_recorded_witnesses_ = false;
  size_t running_replay_count_ = 0;  // Exchanges with nodes whose cursor the books lack.
  // Callers that wait together share the next lookup, round or checkpoint.
  uint64_t requested_lookup_ = 1;
  uint64_t finished_lookup_ = 0;
  uint64_t requested_round_ = 0;
  uint64_t requested_checkpoint_ = 0;
  uint64_t finished_checkpoint_ = 0;
  TimePoint lookup_end_time_;
  std::optional<TimePoint> exclusion_end_time_;
  std::optional<TimePoint> account_change_time_;
  std::optional<TimePoint> idle_replacement_time_;
  Semaphore checkpoint_mutex_;
  Condition lookup_requested_;
  Condition progress_;
  TaskScope updates_;
};

}  // namespace larkspur::ledger
