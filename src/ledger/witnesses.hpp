#pragma once

#include "core/semaphore.hpp"
#include "core/task_scope.hpp"
#include "ledger/context.hpp"
#include "rpc/network_file_exchange.hpp"
#include "wire/checkpoint.pb.h"

namespace larkspur::ledger {

// Keeps the newest checkpoint of the books on the witnesses, which are the nodes nearest to address
// 0. Books that lack the checkpoint of any node are marked as restored. Slow or absent witnesses
// delay a caller only briefly.
class Witnesses {
 public:
  Witnesses(const Context& context, NetworkFileExchange& network_files);

  // Follows the set of witnesses, and the changes that no request has caused, forever.
  Task<> follow_nodes();

  // Compares the books with the checkpoints that the witnesses have now.
  Task<Result<>> compare_books();
  // Stores a checkpoint that covers all earlier commits.
  Task<Result<>> store_checkpoint();
  // Compares the books with the checkpoint of `node`, and leaves it with the newest one.
  Task<Result<>> exchange_checkpoint(RecordPtr node);

  // Fails with kUnavailable if the books have witnesses, but this process has not reached them yet.
  Task<Result<>> check_confirmed();
  // Fails with kUnavailable unless a majority of the recorded witnesses now store the newest
  // checkpoint. Any two majorities intersect, so a later call finds it even on old books.
  Task<Result<>> check_quorum();

 private:
  struct Witness {
    RecordPtr record;
    uint64_t finished_round = 0;
    bool is_running = false;
    bool has_failed = false;
  };
  struct StoredCheckpoint {
    int64_t number = 0;
    int64_t id = 0;
  };

  Task<> find_witnesses();
  Task<> confirm_books(std::vector<RecordPtr> nodes);
  // Replaces recorded witnesses with current ones, once a majority has answered this process.
  Task<Result<>> record_witnesses();
  // Counts the `ids` that have completed an exchange which began in `min_round` or later.
  size_t count_answers(std::span<const NodeId> ids, uint64_t min_round) const;
  Task<Result<>> swap_checkpoint(RecordPtr node);
  Task<> wait_for_lookup();
  Task<> run_round();
  Task<> update_witness(std::shared_ptr<Witness> witness);
  Task<Result<>> create_checkpoint();
  // The caller holds `checkpoint_mutex_`.
  Task<Result<>> commit_checkpoint();
  Task<Result<>> adopt_if_missing(wire::Checkpoint checkpoint);
  void keep_if_newest(const wire::Checkpoint& checkpoint, const wire::Signed& envelope);

  const Context& context_;
  NetworkFileExchange& network_files_;
  std::map<NodeId, std::shared_ptr<Witness>> witnesses_;
  std::unordered_map<NodeId, StoredCheckpoint> stored_checkpoints_;
  std::unordered_map<NodeId, uint64_t> answered_rounds_;
  wire::Checkpoint newest_;  // Its number is 0 if there is none.
  wire::Signed newest_envelope_;
  bool is_confirmed_ = false;
  bool has_recorded_witnesses_ = false;
  // Callers that wait together share the next lookup, round or checkpoint.
  uint64_t requested_lookup_ = 1;
  uint64_t finished_lookup_ = 0;
  uint64_t requested_round_ = 0;
  uint64_t requested_checkpoint_ = 0;
  uint64_t finished_checkpoint_ = 0;
  TimePoint lookup_end_time_;
  Semaphore checkpoint_mutex_;
  Condition lookup_requested_;
  Condition progress_;
  TaskScope updates_;
};

}  // namespace larkspur::ledger
