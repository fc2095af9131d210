#include "ledger/witnesses.hpp"

#include "core/async.hpp"
#include "core/scope_exit.hpp"
#include "ledger/accounting/change_log.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/bootstrap_files.hpp"
#include "ledger/change_exchange.hpp"
#include "rpc/checkpoint_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kWitnessCount = 8;
constexpr size_t kRoundAnswerCount = 2;
// A new process asks more nodes, since newcomers may have displaced the witnesses.
constexpr size_t kCandidateCount = 16;
constexpr size_t kConfirmationAnswerCount = 3;

constexpr CallOptions kCallOptions{.timeout = 4s};
constexpr int kMaxSwapAttemptCount = 4;
constexpr Duration kRoundTimeout = 1s;
constexpr Duration kQuorumTimeout = 2s;
constexpr Duration kFirstLookupTimeout = 4s;
constexpr Duration kMinLookupInterval = 1s;
constexpr Duration kMaxLookupInterval = 30s;
// While a recorded witness is absent or is to be replaced.
constexpr Duration kReplacementLookupInterval = 5s;
// The chunks that another copy has been paid for reach the nodes in this time, unless a put stalls.
constexpr Duration kExclusionDuration = 10min;
// Longer than a process that makes changes takes to replace a witness.
constexpr Duration kIdleReplacementDelay = 3 * kMaxLookupInterval / 2;
// The same, once that process has noticed the absence.
constexpr Duration kMinIdleReplacementDelay = 4 * kReplacementLookupInterval;

constexpr std::string_view kReconcileCommand =
    "`larkspur-ledger reconcile --ignore-absent-nodes --last-payout REFERENCE`, with the last "
    "payout that the bank has seen, or with --no-payouts instead if there is none";

// A node of release 0.2.0 stores no checkpoint.
bool is_unsupported(const Result<Reply<wire::ExchangeCheckpointResponse>>& reply) {
  return !reply && reply.error().is_answer && reply.error().code == ErrorCode::kUnsupportedVersion;
}

bool had_no_checkpoint(const wire::ExchangeCheckpointRequest& request,
                       const wire::ExchangeCheckpointResponse& response) {
  return response.has_expected_id() ? request.expected_id() == 0 : !response.has_checkpoint();
}

struct CursorComparison {
  bool has_cursor = false;
  int64_t server_id = 0;
};

Result<CursorComparison> compare_cursor(sql::Connection& connection, const std::string& cursor) {
  ASSIGN_OR_RETURN(const auto sequence, accounting::find_change_cursor(connection, cursor));
  ASSIGN_OR_RETURN(const int64_t server_id, connection.get_server_id());
  return CursorComparison{sequence.has_value(), server_id};
}

}  // namespace

using accounting::WitnessMap;
using accounting::WitnessState;

Witnesses::Witnesses(const Context& context, NetworkFileExchange& network_files)
    : context_(context),
      network_files_(network_files),
      checkpoint_mutex_(context.loop, 1),
      lookup_requested_(context.loop),
      progress_(context.loop),
      updates_(context.loop) {}

Task<> Witnesses::follow_nodes() {
  while (true) {
    const uint64_t lookup = requested_lookup_;
    co_await find_witnesses();
    finished_lookup_ = lookup;
    lookup_end_time_ = context_.loop.get_time();
    progress_.notify_all();
    // A new checkpoint would hide a rollback.
    if (is_confirmed_ && co_await detect_rollback()) {
      // The next lookup and each payout repeat it.
      std::ignore = co_await record_witnesses(false);
      const auto is_needed =
          co_await context_.read_books(accounting::needs_checkpoint, newest_.number());
      const bool is_first = newest_.number() == 0;
      if (is_needed.value_or(false) && co_await create_checkpoint()) {
        const uint64_t round = co_await run_round();
        // Until the books record who stores a checkpoint, their backup counts as one of 0.2.0.
        if (is_first) {
          co_await wait_until(context_.loop, progress_, kQuorumTimeout,
                              [&] { return is_round_finished(round); });
          std::ignore = co_await record_witnesses(false);
        }
      }
    }
    const bool awaits_replacement = has_absent_witness() || idle_replacement_time_;
    co_await wait_until(context_.loop, lookup_requested_,
                        awaits_replacement ? kReplacementLookupInterval : kMaxLookupInterval,
                        [this] { return requested_lookup_ > finished_lookup_; });
  }
}

Task<Result<>> Witnesses::compare_books(bool needs_answer) {
  co_await wait_for_lookup();
  const uint64_t round = co_await run_round();
  if (needs_answer) CO_RETURN_IF_ERROR(co_await check_answered(round));
  if (!check_exclusive()) CO_RETURN_IF_ERROR(co_await refresh_exclusion());
  co_return co_await detect_rollback();
}

Task<Result<>> Witnesses::refresh_exclusion() {
  // An exclusion begins under this lock, and marks the books as restored.
  const Semaphore::Permit lock = co_await checkpoint_mutex_.acquire();
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_books(accounting::get_restore_state));
  if (state == accounting::RestoreState::kNone) reset_exclusion();
  co_return {};
}

Task<Result<>> Witnesses::detect_rollback() {
  if (newest_.number() == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_known,
                      co_await context_.read_books(accounting::has_checkpoint, newest_));
  if (is_known) co_return {};
  co_return co_await adopt_if_missing(newest_);
}

Task<Result<>> Witnesses::store_checkpoint(bool needs_answer) {
  if (needs_answer) {
    CO_RETURN_IF_ERROR(check_exclusive());
    account_change_time_ = context_.loop.get_time();
  }
  CO_RETURN_IF_ERROR(co_await create_checkpoint());
  const uint64_t round = co_await run_round();
  if (needs_answer) CO_RETURN_IF_ERROR(co_await check_answered(round));
  co_return needs_answer ? check_exclusive() : Result<>();
}

Result<> Witnesses::check_exclusive() const {
  if (!exclusion_end_time_ || context_.loop.get_time() >= *exclusion_end_time_) return {};
  return make_error(ErrorCode::kUnavailable,
                    "another copy of the ledger's books has been changed in the last {} minutes; "
                    "its administrator must stop one copy and run `larkspur-ledger reconcile`",
                    kExclusionDuration / 1min);
}

Task<Result<>> Witnesses::check_answered(uint64_t min_round) {
  const auto has_answer = [&] { return count_answers(min_round) > 0; };
  // check_confirmed decides for a process that has not reached its witnesses yet.
  if (!is_confirmed_ || has_answer()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto ids, co_await context_.read_books(accounting::list_witnesses));
  if (ids.empty() || co_await wait_until(context_.loop, progress_, kQuorumTimeout, has_answer))
    co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the ledger reaches none of the nodes that store its checkpoint");
}

Task<Result<>> Witnesses::check_confirmed() {
  if (is_confirmed_) co_return {};
  CO_ASSIGN_OR_RETURN(const bool has_witnesses,
                      co_await context_.read_books(accounting::has_witnesses));
  if (!has_witnesses) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the ledger has reached too few nodes since its start to tell whether its "
                       "books are current; if they are gone for good, "
                       "its administrator runs {}",
                       kReconcileCommand);
}

Task<Result<>> Witnesses::check_quorum() {
  const uint64_t round = requested_round_ + 1;
  CO_RETURN_IF_ERROR(co_await record_witnesses(true));
  co_return co_await check_majority(round);
}

Task<Result<>> Witnesses::check_replayed() {
  const uint64_t round = requested_round_ + 1;
  CO_RETURN_IF_ERROR(co_await record_witnesses(true));
  // A deposit needs no majority, and the witnesses that have nothing to replay answer first.
  co_await wait_until(context_.loop, progress_, kQuorumTimeout,
                      [&] { return is_round_finished(round) && running_replay_count_ == 0; });
  CO_RETURN_IF_ERROR(co_await check_majority(round));
  if (running_replay_count_ == 0) co_return {};
  // A cursor is not signed, so it delays only books that a checkpoint has shown to be old.
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_books(accounting::get_restore_state));
  if (state == accounting::RestoreState::kNone) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the ledger's books are still replaying changes from the nodes");
}

bool Witnesses::is_round_finished(uint64_t round) const {
  return std::ranges::all_of(
      witnesses_, [&](const auto& entry) { return entry.second->finished_round >= round; });
}

Task<Result<>> Witnesses::check_majority(uint64_t round) {
  WitnessMap recorded;
  const auto is_decided = [&] { return has_majority(recorded, round) || is_round_finished(round); };
  // An answer can show that its witness is erased.
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto current,
                        co_await context_.read_books(accounting::list_witnesses));
    if (std::exchange(recorded, current) == current) break;
    co_await wait_until(context_.loop, progress_, kQuorumTimeout, is_decided);
  }
  if (has_majority(recorded, round)) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "a payout or `deposit --csv` needs a majority of those of the {} witness "
                       "nodes that store the ledger's checkpoint, which nodes of 0.2.0 do not, but "
                       "too few have answered and still have one; if the others are gone for good, "
                       "run {}",
                       recorded.size(), kReconcileCommand);
}

bool Witnesses::has_answered(const NodeId& id, uint64_t min_round) const {
  const auto found = answered_rounds_.find(id);
  return found != answered_rounds_.end() && found->second >= min_round;
}

bool Witnesses::has_absent_witness() const {
  return std::ranges::any_of(recorded_nodes_, [this](const auto& entry) {
    const auto found = witnesses_.find(entry.first);
    return found == witnesses_.end() || found->second->has_failed;
  });
}

size_t Witnesses::count_answers(uint64_t min_round) const {
  return std::ranges::count_if(
      witnesses_, [&](const auto& entry) { return has_answered(entry.first, min_round); });
}

bool Witnesses::has_majority(const WitnessMap& recorded, uint64_t min_round) const {
  size_t voter_count = 0;
  size_t vote_count = 0;
  for (const auto& [id, state] : recorded) {
    if (state != WitnessState::kAssumed) ++voter_count;
    if (state == WitnessState::kIntact && has_answered(id, min_round)) ++vote_count;
  }
  if (voter_count > 0) return 2 * vote_count > voter_count;
  // Witnesses that have stored nothing know no more than other nodes.
  return recorded.empty() || 2 * count_answers(min_round) > recorded.size();
}

Task<Result<>> Witnesses::record_empty_node(NodeId id) {
  CO_ASSIGN_OR_RETURN(const auto recorded,
                      co_await context_.read_books(accounting::list_witnesses));
  if (!recorded.contains(id)) co_return {};
  co_return co_await context_.write_books(accounting::mark_witness_erased, id);
}

Task<Result<>> Witnesses::record_witnesses(bool is_requested) {
  const uint64_t round = co_await run_round();
  CO_ASSIGN_OR_RETURN(const auto recorded,
                      co_await context_.read_books(accounting::list_witnesses));
  WitnessMap current;
  for (const auto& [id, witness] : witnesses_) {
    if (!witness->is_nearest || !has_answered(id, 0)) continue;
    current[id] =
        stored_checkpoints_[id].number > 0 ? WitnessState::kIntact : WitnessState::kAssumed;
  }
  // An outage must not shrink the quorum.
  for (const auto& entry : recorded) {
    if (current.size() < kWitnessCount) current.insert(entry);
  }
  if (current == recorded) {
    // Lookups list a dead node until the others have evicted it.
    const TimePoint now = context_.loop.get_time();
    idle_replacement_time_ = std::max(idle_replacement_time_.value_or(now + kIdleReplacementDelay),
                                      now + kMinIdleReplacementDelay);
    if (!has_absent_witness()) idle_replacement_time_.reset();
    co_return {};
  }
  const bool is_idle = !is_requested && finished_checkpoint_ == 0 && !recorded.empty();
  if (is_idle && !co_await may_replace_while_idle()) co_return {};
  // A copy of the books with the old witnesses asks only those, so they get a checkpoint that it
  // lacks.
  CO_RETURN_IF_ERROR(co_await check_majority(round));
  CO_RETURN_IF_ERROR(co_await context_.write_books(accounting::replace_witnesses, current));
  if (recorded.empty()) co_return {};
  co_return co_await store_checkpoint();
}

// A copy of the books that runs by mistake, and that nobody uses, must not disturb the other. That
// one replaces the witnesses first, and its checkpoint marks the unused copy as restored.
Task<bool> Witnesses::may_replace_while_idle() {
  const TimePoint now = context_.loop.get_time();
  if (!idle_replacement_time_) idle_replacement_time_ = now + kIdleReplacementDelay;
  if (now < *idle_replacement_time_) co_return false;
  const auto state = co_await context_.read_books(accounting::get_restore_state);
  co_return state == accounting::RestoreState::kNone;
}

Task<> Witnesses::find_witnesses() {
  if (const auto ids = co_await context_.read_books(accounting::list_witnesses)) {
    auto previous = std::exchange(recorded_nodes_, {});
    for (const auto& [id, state] : *ids) recorded_nodes_[id] = std::move(previous[id]);
  }
  auto nodes = co_await context_.finder.find_nearest(
      Position{0}, is_confirmed_ ? kWitnessCount : kCandidateCount, PositionSet::kActiveAndSyncing);
  if (!nodes || nodes->empty()) {
    if (!is_confirmed_)
      co_await exchange_with_hosts(context_, network_files_, context_.network.bootstrap_endpoints);
    co_return;
  }
  if (!is_confirmed_) co_await confirm_books(*nodes);
  nodes->resize(std::min(nodes->size(), kWitnessCount));
  auto previous = std::exchange(witnesses_, {});
  const auto add_witness = [&](const RecordPtr& record, bool is_nearest) {
    std::shared_ptr<Witness>& witness = witnesses_[record->id] = std::move(previous[record->id]);
    if (!witness) witness = std::make_shared<Witness>();
    witness->record = record;
    witness->is_nearest = is_nearest;
  };
  for (const RecordPtr& record : *nodes) add_witness(record, true);
  for (auto& [id, record] : recorded_nodes_) {
    if (!record && previous[id]) record = previous[id]->record;
    if (record && !witnesses_.contains(id)) add_witness(record, false);
  }
}

Task<> Witnesses::confirm_books(std::vector<RecordPtr> nodes) {
  std::vector<Task<Result<>>> exchanges;
  exchanges.reserve(nodes.size());
  for (const RecordPtr& node : nodes) exchanges.push_back(exchange_checkpoint(node));
  const auto results = co_await gather(context_.loop, std::move(exchanges));
  const size_t answer_count =
      std::ranges::count_if(results, [](const Result<>& result) { return result.has_value(); });
  const auto recorded_ids = co_await context_.read_books(accounting::list_witnesses);
  if (!recorded_ids) co_return;
  // A lookup omits the nodes that are down.
  const size_t node_count = std::max(nodes.size(), recorded_ids->size());
  is_confirmed_ = answer_count >= std::min(kConfirmationAnswerCount, node_count / 2 + 1);
}

Task<> Witnesses::wait_for_lookup() {
  const size_t usable_count = std::ranges::count_if(witnesses_, [](const auto& entry) {
    return entry.second->is_nearest && !entry.second->has_failed;
  });
  const bool must_wait = !is_confirmed_ || usable_count < kRoundAnswerCount;
  const bool is_recent = context_.loop.get_time() < lookup_end_time_ + kMinLookupInterval;
  if (!must_wait && (usable_count == kWitnessCount || is_recent)) co_return;
  const bool is_first = finished_lookup_ == 0;
  const uint64_t lookup = is_first ? requested_lookup_ : ++requested_lookup_;
  lookup_requested_.notify_all();
  if (!must_wait) co_return;
  co_await wait_until(context_.loop, progress_, is_first ? kFirstLookupTimeout : kRoundTimeout,
                      [&] { return finished_lookup_ >= lookup; });
}

Task<uint64_t> Witnesses::run_round() {
  const uint64_t round = ++requested_round_;
  const auto witnesses = witnesses_;
  for (const auto& [id, witness] : witnesses) {
    if (!std::exchange(witness->is_running, true)) updates_.spawn(update_witness(witness));
  }
  co_await wait_until(context_.loop, progress_, kRoundTimeout, [&] {
    size_t answer_count = 0;
    size_t pending_count = 0;
    for (const auto& [id, witness] : witnesses) {
      if (!witness->has_failed) ++(witness->finished_round >= round ? answer_count : pending_count);
    }
    return answer_count >= kRoundAnswerCount || pending_count == 0;
  });
  co_return round;
}

Task<> Witnesses::update_witness(std::shared_ptr<Witness> witness) {
  while (witness->finished_round < requested_round_) {
    const uint64_t round = requested_round_;
    witness->has_failed = !co_await exchange_checkpoint(witness->record);
    witness->finished_round = round;
    progress_.notify_all();
    const auto current = witnesses_.find(witness->record->id);
    if (current == witnesses_.end() || current->second != witness) break;
  }
  witness->is_running = false;
}

Task<Result<>> Witnesses::exchange_checkpoint(RecordPtr node) {
  const uint64_t round = requested_round_;
  CO_ASSIGN_OR_RETURN(const auto cursor, co_await swap_checkpoint(node));
  if (recorded_nodes_.contains(node->id)) recorded_nodes_[node->id] = node;
  StoredCheckpoint& stored = stored_checkpoints_[node->id];
  CO_ASSIGN_OR_RETURN(const auto comparison,
                      co_await context_.read_books(compare_cursor, cursor.value_or("")));
  if (stored.number > 0) stored.server_id = comparison.server_id;
  // The books are marked as restored before they replay a change.
  if (!comparison.has_cursor) CO_RETURN_IF_ERROR(co_await detect_rollback());
  if (cursor && (!stored.has_changes || !comparison.has_cursor)) {
    const int64_t checkpoint_id = stored.id;
    const bool is_witness = witnesses_.contains(node->id);
    const size_t replay_count = comparison.has_cursor ? 0 : 1;
    running_replay_count_ += replay_count;
    const ScopeExit end_replay([&] { running_replay_count_ -= replay_count; });
    CO_RETURN_IF_ERROR(co_await exchange_changes(context_, node, *cursor, is_witness));
    if (is_witness && stored.id == checkpoint_id) stored.has_changes = true;
  }
  uint64_t& answered_round = answered_rounds_[node->id];
  answered_round = std::max(answered_round, round);
  co_return {};
}

Task<Result<std::optional<std::string>>> Witnesses::swap_checkpoint(RecordPtr node) {
  StoredCheckpoint& stored = stored_checkpoints_[node->id];
  for (int attempt = 0; attempt < kMaxSwapAttemptCount; ++attempt) {
    const StoredCheckpoint offered{newest_.number(), newest_.id()};
    wire::ExchangeCheckpointRequest request;
    request.set_expected_id(stored.id);
    if (offered.number > stored.number) *request.mutable_checkpoint() = newest_envelope_;
    const auto reply =
        co_await call_rpc(context_.transport, get_destination(*node), request, kCallOptions);
    if (is_unsupported(reply)) {
      if (std::exchange(stored, {}).number > 0 || !has_answered(node->id, 0))
        CO_RETURN_IF_ERROR(co_await record_empty_node(node->id));
      co_return std::nullopt;
    }
    if (!reply) co_return std::unexpected(reply.error());
    if (had_no_checkpoint(request, reply->body))
      CO_RETURN_IF_ERROR(co_await record_empty_node(node->id));
    if (reply->body.has_expected_id()) {
      if (request.has_checkpoint()) stored = offered;
    } else if (reply->body.has_checkpoint()) {
      const wire::Signed& envelope = reply->body.checkpoint();
      CO_ASSIGN_OR_RETURN(const auto checkpoint,
                          context_.get_codec().verify_from_ledger<wire::Checkpoint>(envelope));
      CO_RETURN_IF_ERROR(co_await adopt_if_missing(checkpoint, stored.server_id));
      keep_if_newest(checkpoint, envelope);
      stored = {checkpoint.number(), checkpoint.id()};
    } else {
      stored = {};
    }
    if (stored.number > 0 && !has_recorded_witnesses_) {
      CO_RETURN_IF_ERROR(co_await context_.write_books(accounting::set_has_witnesses, true));
      has_recorded_witnesses_ = true;
    }
    if (stored.number >= offered.number) co_return reply->body.change_cursor();
  }
  co_return make_busy_error("the node's checkpoint keeps changing");
}

Task<Result<>> Witnesses::create_checkpoint() {
  const uint64_t request_number = ++requested_checkpoint_;
  const Semaphore::Permit lock = co_await checkpoint_mutex_.acquire();
  if (finished_checkpoint_ >= request_number) co_return {};
  co_return co_await commit_checkpoint();
}

Task<Result<>> Witnesses::commit_checkpoint() {
  const uint64_t covered_number = requested_checkpoint_;
  CO_ASSIGN_OR_RETURN(
      wire::Checkpoint checkpoint,
      co_await context_.write_books(accounting::create_checkpoint,
                                    static_cast<int64_t>(context_.random() | 1),
                                    context_.key_pair.seed, context_.get_unix_seconds()));
  checkpoint.set_serves_accounts(account_change_time_ && check_exclusive() &&
                                 context_.loop.get_time() <
                                     *account_change_time_ + kExclusionDuration);
  keep_if_newest(checkpoint, context_.get_codec().sign(context_.key_pair, checkpoint));
  finished_checkpoint_ = covered_number;
  co_return {};
}

Task<Result<>> Witnesses::adopt_if_missing(wire::Checkpoint checkpoint,
                                           std::optional<int64_t> server_id) {
  // No exchange may overwrite `checkpoint` until `newest_` includes what it states.
  const Semaphore::Permit lock = co_await checkpoint_mutex_.acquire();
  CO_ASSIGN_OR_RETURN(const bool is_known,
                      co_await context_.read_books(accounting::has_checkpoint, checkpoint));
  if (is_known) co_return {};
  // After a failover, `checkpoint` can be a lost commit of another process on the same books.
  CO_ASSIGN_OR_RETURN(const auto comparison,
                      co_await context_.read_books(compare_cursor, std::string()));
  const bool is_from_other_copy = server_id == comparison.server_id;
  // Of two copies that serve accounts at once, the one with the lower checkpoint yields.
  const auto get_rank = [](const wire::Checkpoint& item) {
    return std::tuple(item.serves_accounts(), item.number(), item.id());
  };
  const bool must_yield = is_from_other_copy && checkpoint.serves_accounts() &&
                          get_rank(checkpoint) > get_rank(newest_);
  if (must_yield) exclusion_end_time_ = context_.loop.get_time() + kExclusionDuration;
  CO_RETURN_IF_ERROR(co_await context_.write_books(accounting::adopt_checkpoint, checkpoint,
                                                   context_.key_pair.seed));
  if (must_yield || newest_.number() < checkpoint.number() || newest_.id() == checkpoint.id())
    co_return {};
  co_return co_await commit_checkpoint();
}

void Witnesses::keep_if_newest(const wire::Checkpoint& checkpoint, const wire::Signed& envelope) {
  if (checkpoint.number() <= newest_.number()) return;
  newest_ = checkpoint;
  newest_envelope_ = envelope;
}

}  // namespace larkspur::ledger
