#include "ledger/witnesses.hpp"

#include "core/async.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/bootstrap_files.hpp"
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

}  // namespace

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
    if (is_confirmed_) {
      co_await run_round();
      // The next lookup and each payout repeat it.
      std::ignore = co_await record_witnesses();
      const auto is_needed =
          co_await context_.read_books(accounting::needs_checkpoint, newest_.number());
      if (is_needed.value_or(false) && co_await create_checkpoint()) co_await run_round();
    }
    co_await wait_until(context_.loop, lookup_requested_, kMaxLookupInterval,
                        [this] { return requested_lookup_ > finished_lookup_; });
  }
}

Task<Result<>> Witnesses::compare_books() {
  co_await wait_for_lookup();
  co_await run_round();
  if (newest_.number() == 0) co_return {};
  // The database can also go back under a running process.
  CO_ASSIGN_OR_RETURN(const bool is_known,
                      co_await context_.read_books(accounting::has_checkpoint, newest_));
  if (is_known) co_return {};
  co_return co_await adopt_if_missing(newest_);
}

Task<Result<>> Witnesses::store_checkpoint() {
  CO_RETURN_IF_ERROR(co_await create_checkpoint());
  co_await run_round();
  co_return {};
}

Task<Result<>> Witnesses::check_confirmed() {
  if (is_confirmed_) co_return {};
  CO_ASSIGN_OR_RETURN(const bool has_witnesses,
                      co_await context_.read_books(accounting::has_witnesses));
  if (!has_witnesses) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the ledger has reached too few nodes since its start to tell whether its "
                       "books are current; if they are gone for good, "
                       "its administrator runs `larkspur-ledger reconcile --ignore-absent-nodes`");
}

Task<Result<>> Witnesses::check_quorum() {
  const uint64_t round = requested_round_ + 1;
  co_await run_round();
  CO_RETURN_IF_ERROR(co_await record_witnesses());
  CO_ASSIGN_OR_RETURN(const auto ids, co_await context_.read_books(accounting::list_witnesses));
  const auto has_quorum = [&] { return ids.empty() || 2 * count_answers(ids, round) > ids.size(); };
  if (co_await wait_until(context_.loop, progress_, kQuorumTimeout, has_quorum)) co_return {};
  co_return make_error(
      ErrorCode::kUnavailable,
      "a payout needs a majority of the {} nodes that store the ledger's "
      "checkpoint, but only {} have answered; if the others are gone for good, run "
      "`larkspur-ledger reconcile --ignore-absent-nodes`",
      ids.size(), count_answers(ids, round));
}

size_t Witnesses::count_answers(std::span<const NodeId> ids, uint64_t min_round) const {
  return std::ranges::count_if(ids, [&](const NodeId& id) {
    const auto found = answered_rounds_.find(id);
    return found != answered_rounds_.end() && found->second >= min_round;
  });
}

Task<Result<>> Witnesses::record_witnesses() {
  CO_ASSIGN_OR_RETURN(const auto recorded_ids,
                      co_await context_.read_books(accounting::list_witnesses));
  if (!recorded_ids.empty() && 2 * count_answers(recorded_ids, 0) <= recorded_ids.size())
    co_return {};
  std::set<NodeId> ids;
  for (const auto& [id, witness] : witnesses_) {
    if (answered_rounds_.contains(id)) ids.insert(id);
  }
  // An outage must not shrink the quorum.
  for (const NodeId& id : recorded_ids) {
    if (ids.size() < kWitnessCount) ids.insert(id);
  }
  if (std::ranges::is_permutation(ids, recorded_ids)) co_return {};
  co_return co_await context_.write_books(accounting::replace_witnesses, std::move(ids));
}

Task<> Witnesses::find_witnesses() {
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
  for (const RecordPtr& record : *nodes) {
    std::shared_ptr<Witness>& witness = witnesses_[record->id] = std::move(previous[record->id]);
    if (!witness) witness = std::make_shared<Witness>();
    witness->record = record;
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
  const size_t usable_count = std::ranges::count_if(
      witnesses_, [](const auto& entry) { return !entry.second->has_failed; });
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

Task<> Witnesses::run_round() {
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
  CO_RETURN_IF_ERROR(co_await swap_checkpoint(node));
  uint64_t& answered_round = answered_rounds_[node->id];
  answered_round = std::max(answered_round, round);
  co_return {};
}

Task<Result<>> Witnesses::swap_checkpoint(RecordPtr node) {
  StoredCheckpoint& stored = stored_checkpoints_[node->id];
  for (int attempt = 0; attempt < kMaxSwapAttemptCount; ++attempt) {
    const StoredCheckpoint offered{newest_.number(), newest_.id()};
    wire::ExchangeCheckpointRequest request;
    request.set_expected_id(stored.id);
    if (offered.number > stored.number) *request.mutable_checkpoint() = newest_envelope_;
    const auto reply =
        co_await call_rpc(context_.transport, get_destination(*node), request, kCallOptions);
    if (!reply) {
      // A node of release 0.2.0 stores no checkpoint.
      if (reply.error().is_answer && reply.error().code == ErrorCode::kUnsupportedVersion)
        co_return {};
      co_return std::unexpected(reply.error());
    }
    if (reply->body.has_expected_id()) {
      if (request.has_checkpoint()) stored = offered;
    } else if (reply->body.has_checkpoint()) {
      const wire::Signed& envelope = reply->body.checkpoint();
      CO_ASSIGN_OR_RETURN(const auto checkpoint,
                          context_.get_codec().verify_from_ledger<wire::Checkpoint>(envelope));
      CO_RETURN_IF_ERROR(co_await adopt_if_missing(checkpoint));
      keep_if_newest(checkpoint, envelope);
      stored = {checkpoint.number(), checkpoint.id()};
    } else {
      stored = {};
    }
    if (stored.number > 0 && !has_recorded_witnesses_) {
      CO_RETURN_IF_ERROR(co_await context_.write_books(accounting::set_has_witnesses, true));
      has_recorded_witnesses_ = true;
    }
    if (stored.number >= offered.number) co_return {};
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
      const wire::Checkpoint checkpoint,
      co_await context_.write_books(accounting::create_checkpoint,
                                    static_cast<int64_t>(context_.random() | 1),
                                    context_.key_pair.seed, context_.get_unix_seconds()));
  keep_if_newest(checkpoint, context_.get_codec().sign(context_.key_pair, checkpoint));
  finished_checkpoint_ = covered_number;
  co_return {};
}

Task<Result<>> Witnesses::adopt_if_missing(wire::Checkpoint checkpoint) {
  // No exchange may overwrite `checkpoint` until `newest_` includes what it states.
  const Semaphore::Permit lock = co_await checkpoint_mutex_.acquire();
  CO_ASSIGN_OR_RETURN(const bool is_known,
                      co_await context_.read_books(accounting::has_checkpoint, checkpoint));
  if (is_known) co_return {};
  CO_RETURN_IF_ERROR(co_await context_.write_books(accounting::adopt_checkpoint, checkpoint,
                                                   context_.key_pair.seed));
  if (newest_.number() < checkpoint.number() || newest_.id() == checkpoint.id()) co_return {};
  co_return co_await commit_checkpoint();
}

void Witnesses::keep_if_newest(const wire::Checkpoint& checkpoint, const wire::Signed& envelope) {
  if (checkpoint.number() <= newest_.number()) return;
  newest_ = checkpoint;
  newest_envelope_ = envelope;
}

}  // namespace larkspur::ledger
