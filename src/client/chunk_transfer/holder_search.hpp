#pragma once

#include <map>

#include "client/chunk_transfer/group_locator.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur::chunk_transfer {

// One pass over the nodes that may have a chunk: the listed holders, those of a lookup, and last
// every node and every source of the section, because a signer of a receipt can have any rank by
// now, or none.
class HolderSearch {
 public:
  // Notifies `changed` when it has learned of further nodes. With `is_urgent`, the search
  // offers the cache's holders while its lookup runs.
  HolderSearch(const ClientContext& context, GroupLocator& locator, const ChunkAddress& address,
               Condition& changed, bool is_urgent);

  // Returns the most likely holders that were not asked yet. With `accepts_unconfirmed`, they may
  // come from a lookup that is still running, which saves round trips but can cost a dial in vain.
  std::vector<RecordPtr> list_candidates(bool accepts_unconfirmed) const;
  // Starts the next stage, if that is due. Returns false if no further candidate will come.
  bool widen_search();
  bool is_lookup_running() const { return is_lookup_running_; }
  bool is_searching_section() const { return stage_ == Stage::kSection; }
  // Returns how many of the present candidates were asked and have not failed.
  size_t count_requests() const;

  void record_request(const NodeId& id) { errors_[id] = std::nullopt; }
  void record_error(const NodeId& id, Error error) { errors_[id] = std::move(error); }
  // Makes the nodes that were asked and have not failed, or were only busy, candidates again.
  void forget_requests();
  // Sets Error::is_answer if most of the nodes that were asked have answered that they lack the
  // chunk.
  Error describe_failure() const;

 private:
  enum class Stage { kCache, kLookup, kSection };

  void start_holder_lookup();
  Task<> run_lookup(Task<Result<std::vector<RecordPtr>>> lookup);
  void start_section_search();
  Task<> find_sources();
  size_t count_busy_members() const;

  const ClientContext& context_;
  GroupLocator& locator_;
  ChunkAddress address_;
  Condition& changed_;
  Stage stage_ = Stage::kCache;
  bool is_lookup_running_ = false;
  std::vector<RecordPtr> nodes_;  // Nearest first.
  std::vector<RecordPtr> members_;
  bool is_source_search_running_ = false;
  std::vector<RecordPtr> sources_;
  // The nodes that were asked. A request that is still running has no error.
  std::map<NodeId, std::optional<Error>> errors_;
  std::optional<Error> lookup_error_;
  TaskScope lookups_;
};

}  // namespace larkspur::chunk_transfer
