#include "ledger/services/checkpoint_import.hpp"

#include "common/core/async.hpp"
#include "common/core/hash.hpp"
#include "common/core/keystream.hpp"
#include "common/rpc/checkpoint_rpc.hpp"
#include "ledger/accounting/change_replay.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/restore.hpp"

namespace larkspur::ledger {
namespace {

// Twice the number of checkpoint holders, since newcomers may have displaced them.
constexpr size_t kCandidateCount = 16;
constexpr CallOptions kCallOptions{.timeout = 10s};
constexpr Duration kRetryDelay = 1s;
constexpr Duration kAbsentHolderInterval = 30s;
// Small, so that payments do not wait for the write lock.
constexpr size_t kReplayBatchSize = 64;

// The number of every fence, and its `online_node_count`. A ledger of 0.3.0 that lacks a checkpoint
// serves no account until it has scanned nine tenths of that many nodes.
constexpr int64_t kUnreachableCount = int64_t{1} << 48;

// The fence's id identifies the log, by its first control entry, which has a nonce.
Result<wire::Checkpoint> make_fence(sql::Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(
                       "SELECT hash FROM log_entries WHERE kind = 0 ORDER BY log_index LIMIT 1"));
  wire::Checkpoint fence;
  fence.set_number(kUnreachableCount);
  fence.set_id(static_cast<int64_t>(rows.at(0)[0].get_id<Digest>().get_prefix() | 1));
  fence.set_online_node_count(kUnreachableCount);
  fence.set_serves_accounts(true);
  return fence;
}

// A sealed change starts with a tag that authenticates it, and is the nonce of its encryption.
Result<wire::Change> open_change(const KeySeed& secret, const std::string& sealed_change) {
  const std::string tag = sealed_change.substr(0, Digest::kSize);
  std::string content = sealed_change.substr(tag.size());
  apply_keystream(CipherKey{compute_hmac(secret.get_view(), "change key" + tag).bytes}, content,
                  content.data());
  if (compute_hmac(secret.get_view(), "change tag" + content).get_view() == tag)
    return parse_message<wire::Change>(content);
  return make_error(ErrorCode::kProtocolError, "a change was not sealed by this ledger");
}

Task<Result<std::vector<wire::Change>>> fetch_changes(const Context& context, Destination node) {
  std::vector<wire::Change> changes;
  wire::ListChangesRequest request;
  for (uint64_t page_count = 0; page_count <= kFullChangePageCount; ++page_count) {
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await call_rpc(context.transport, node, request, kCallOptions));
    const wire::ChangePage& page = reply.body.page();
    for (const std::string& sealed_change : page.sealed_changes()) {
      CO_ASSIGN_OR_RETURN(changes.emplace_back(),
                          open_change(context.key_pair.seed, sealed_change));
    }
    const uint64_t number = request.has_page_number() ? request.page_number() : page.number();
    if (number == 0) break;
    request.set_page_number(number - 1);
  }
  std::ranges::sort(changes, {}, &wire::Change::version);
  co_return changes;
}

Task<Result<>> import_changes(const Context& context, Destination node, std::string cursor) {
  CO_ASSIGN_OR_RETURN(const bool has_changes,
                      co_await context.read_database(accounting::has_change_cursor, cursor));
  if (has_changes) co_return {};
  CO_ASSIGN_OR_RETURN(const auto changes, co_await fetch_changes(context, node));
  for (std::span remaining(changes); !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kReplayBatchSize));
    remaining = remaining.subspan(batch.size());
    CO_RETURN_IF_ERROR(co_await context.write_database(accounting::replay_changes,
                                                       std::vector(batch.begin(), batch.end())));
  }
  co_return {};
}

Task<Result<wire::Checkpoint>> fetch_checkpoint(const Context& context, RecordPtr node) {
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_rpc(context.transport, get_destination(*node),
                                        wire::ExchangeCheckpointRequest(), kCallOptions));
  co_return context.get_codec().verify_from_ledger<wire::Checkpoint>(reply.body.checkpoint());
}

// Returns whether some of `nodes` have a fence, and none has that of this database's log.
Task<Result<bool>> has_other_log(const Context& context, std::vector<RecordPtr> nodes) {
  CO_ASSIGN_OR_RETURN(const auto fence, co_await context.read_database(make_fence));
  std::vector<Task<Result<wire::Checkpoint>>> fetches;
  fetches.reserve(nodes.size());
  for (const RecordPtr& node : nodes) fetches.push_back(fetch_checkpoint(context, node));
  std::set<int64_t> ids;
  for (const auto& checkpoint : co_await gather(context.loop, std::move(fetches))) {
    if (checkpoint && checkpoint->number() == fence.number()) ids.insert(checkpoint->id());
  }
  co_return !ids.empty() && !ids.contains(fence.id());
}

Task<Result<>> import_node(const Context& context, RecordPtr record, wire::Checkpoint fence) {
  const Destination node = get_destination(*record);
  wire::ExchangeCheckpointRequest request;
  auto reply = co_await call_rpc(context.transport, node, request, kCallOptions);
  // A node of release 0.2.0 stores nothing.
  if (!reply && reply.error().is_answer && reply.error().code == ErrorCode::kUnsupportedVersion)
    co_return co_await context.write_unlogged(accounting::remove_checkpoint_holder, record->id);
  CO_RETURN_IF_ERROR(reply);
  if (reply->body.has_checkpoint()) {
    CO_ASSIGN_OR_RETURN(
        const auto checkpoint,
        context.get_codec().verify_from_ledger<wire::Checkpoint>(reply->body.checkpoint()));
    request.set_expected_id(checkpoint.id());
    if (checkpoint.number() != fence.number()) {
      CO_RETURN_IF_ERROR(co_await context.write_database(accounting::adopt_checkpoint, checkpoint,
                                                         context.key_pair.seed));
    }
  }
  CO_RETURN_IF_ERROR(co_await import_changes(context, node, reply->body.change_cursor()));
  *request.mutable_checkpoint() = context.get_codec().sign(context.key_pair, fence);
  reply = co_await call_rpc(context.transport, node, request, kCallOptions);
  CO_RETURN_IF_ERROR(reply);
  if (!reply->body.has_expected_id())
    co_return make_busy_error("a ledger of release 0.3.0 has changed the node's checkpoint");
  co_return co_await context.write_unlogged(accounting::remove_checkpoint_holder, record->id);
}

}  // namespace

Task<> CheckpointImport::import_checkpoints() {
  while (!(co_await run_attempt()).value_or(false))
    co_await sleep_for(context_.loop, is_imported_ ? kAbsentHolderInterval : kRetryDelay);
}

Task<Result<>> CheckpointImport::wait_until_imported(Duration timeout) {
  if (co_await wait_until(context_.loop, imported_, timeout, [this] { return is_imported_; }))
    co_return {};
  if (has_other_log_) {
    co_return make_error(ErrorCode::kUnavailable,
                         "this network has been upgraded before, with other log replicas. Restore "
                         "a backup again, and name them with "
                         "`serve --replica`; if they are lost for good, run `larkspur-ledger "
                         "reconcile --ignore-absent-nodes`");
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the upgraded ledger has not read its changes from the nodes yet");
}

Task<Result<bool>> CheckpointImport::run_attempt() {
  CO_ASSIGN_OR_RETURN(const bool needs_import,
                      co_await context_.read_database(accounting::needs_checkpoint_import));
  if (needs_import) {
    // A replay of the log would undo what precedes the first term.
    CO_RETURN_IF_ERROR(co_await context_.log.wait_for_quorum());
    CO_RETURN_IF_ERROR(co_await context_.log.wait_until_recovered());
    CO_ASSIGN_OR_RETURN(auto nodes,
                        co_await context_.finder.find_nearest(Position{0}, kCandidateCount,
                                                              PositionSet::kActiveAndSyncing));
    CO_ASSIGN_OR_RETURN(has_other_log_, co_await has_other_log(context_, nodes));
    if (has_other_log_) {
      if (!ignores_other_log_) co_return false;
      CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::mark_restored));
    }
    CO_RETURN_IF_ERROR(co_await import_nodes(std::move(nodes)));
    CO_RETURN_IF_ERROR(co_await context_.write_unlogged(accounting::finish_checkpoint_import));
  }
  is_imported_ = true;
  imported_.notify_all();

  CO_ASSIGN_OR_RETURN(const auto ids,
                      co_await context_.read_database(accounting::list_checkpoint_holders));
  const SnapshotPtr snapshot = census_.get_snapshot();
  if (ids.empty()) co_return true;
  if (!snapshot) co_return false;
  std::vector<RecordPtr> nodes;
  for (const NodeId& id : ids) {
    if (RecordPtr record = snapshot->find_record(id)) nodes.push_back(std::move(record));
  }
  CO_RETURN_IF_ERROR(co_await import_nodes(std::move(nodes)));
  co_return false;
}

Task<Result<>> CheckpointImport::import_nodes(std::vector<RecordPtr> nodes) {
  CO_ASSIGN_OR_RETURN(const auto fence, co_await context_.read_database(make_fence));
  std::vector<Task<Result<>>> imports;
  imports.reserve(nodes.size());
  for (const RecordPtr& node : nodes) imports.push_back(import_node(context_, node, fence));
  for (const Result<>& result : co_await gather(context_.loop, std::move(imports))) {
    if (result) co_return {};
  }
  co_return make_error(ErrorCode::kNetworkUnreachable, "no checkpoint holder has answered");
}

}  // namespace larkspur::ledger
