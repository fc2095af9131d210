#include "ledger/services/node_poll.hpp"

#include "common/core/async.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/nodes.hpp"

namespace larkspur::ledger {
namespace {

// The sample is the nodes that registered first, which an older database selects too.
constexpr size_t kSampleSize = 64;
constexpr Duration kMaxAbsence = 30 * 24h;
// How long a poll with a quorum waits for the other nodes, which may be the ones that know more.
constexpr Duration kStragglerTimeout = 1s;
constexpr Duration kResultLifetime = 10min;

struct Sample {
  std::set<PublicKey> keys;
  // Dropped replicas must not vouch for themselves, so these are the others, if there are any.
  std::set<PublicKey> witness_keys;
  size_t witness_quorum = 0;
};

Task<Result<Sample>> select_sample(const Context& context) {
  CO_ASSIGN_OR_RETURN(
      auto keys, co_await context.read_database(accounting::list_recent_nodes,
                                                context.get_unix_seconds() - kMaxAbsence / 1s));
  keys.resize(std::min(keys.size(), kSampleSize));
  Sample sample{{keys.begin(), keys.end()}, {keys.begin(), keys.end()}};
  const ledger_log::WriterStatus log = context.log.get_writer().get_status();
  for (const ledger_log::ReplicaStatus& member : log.replicas)
    sample.witness_keys.erase(member.replica.key);
  CO_ASSIGN_OR_RETURN(const bool has_seen_node,
                      co_await context.read_database(accounting::has_seen_node));
  const bool has_any_node_run = has_seen_node || sample.witness_keys.size() < keys.size();
  if (!has_any_node_run) co_return {};
  // At least one of the nodes that have missed a force is a dropped replica.
  const size_t min_quorum =
      context.get_parameters().get_majority() - (sample.witness_keys.empty() ? 0 : 1);
  if (sample.witness_keys.empty()) sample.witness_keys = sample.keys;
  const size_t witness_count = sample.witness_keys.size();
  sample.witness_quorum = std::min(witness_count, std::max(min_quorum, witness_count / 3 + 1));
  co_return sample;
}

struct Round {
  Condition ended;
  size_t pending_count = 0;
  size_t answer_count = 0;
  size_t witness_count = 0;
};

Task<> poll_node(NetworkFileExchange& network_files, RecordPtr node, bool is_witness, Round& poll) {
  if (co_await network_files.exchange_with_node(get_destination(*node))) {
    ++poll.answer_count;
    if (is_witness) ++poll.witness_count;
  }
  --poll.pending_count;
  poll.ended.notify_all();
}

}  // namespace

NodePoll::NodePoll(const Context& context, RpcServer& server, Census& census,
                   NetworkFileExchange& network_files)
    : context_(context), census_(census), network_files_(network_files) {
  server.add_method(this, &NodePoll::waive_poll);
}

Task<Result<bool>> NodePoll::has_nodes() {
  CO_ASSIGN_OR_RETURN(const Sample sample, co_await select_sample(context_));
  co_return !sample.keys.empty();
}

Task<Result<>> NodePoll::poll_majority() { return poll_nodes(true); }

Task<Result<>> NodePoll::poll_if_due(ledger_log::Term term) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (context_.loop.get_time() < waiver_end_time_ ||
      (term == polled_term_ && context_.loop.get_time() < next_poll_time_))
    co_return {};
  CO_RETURN_IF_ERROR(co_await poll_nodes(false));
  polled_term_ = term;
  next_poll_time_ = context_.loop.get_time() + kResultLifetime;
  co_return {};
}

Task<Result<wire::WaiveNodePollResponse>> NodePoll::waive_poll(
    const wire::WaiveNodePollRequest& request, IncomingRequest& /*incoming*/) {
  // The nodes that do answer may know of a force.
  std::ignore = co_await poll_majority();
  if (request.includes_witnesses())
    CO_RETURN_IF_ERROR(co_await context_.write_unlogged(accounting::waive_checkpoint_holders));
  waiver_end_time_ = context_.loop.get_time() + kResultLifetime;
  if (request.includes_restore()) restore_waiver_end_time_ = waiver_end_time_;
  co_return wire::WaiveNodePollResponse();
}

Task<Result<>> NodePoll::poll_nodes(bool needs_majority) {
  CO_ASSIGN_OR_RETURN(const Sample sample, co_await select_sample(context_));
  const size_t quorum = needs_majority && !sample.keys.empty() ? sample.keys.size() / 2 + 1 : 0;
  Round poll{Condition(context_.loop)};
  TaskScope exchanges(context_.loop);
  for (const RecordPtr& node : census_.list_known_nodes()) {
    if (!sample.keys.contains(node->key)) continue;
    ++poll.pending_count;
    exchanges.spawn(poll_node(network_files_, node, sample.witness_keys.contains(node->key), poll));
  }
  const auto has_quorum = [&] {
    // In a small network, one absent node can be half of the witnesses.
    if (!needs_majority && poll.answer_count > 1 && poll.answer_count + 1 >= sample.keys.size())
      return true;
    return poll.answer_count >= quorum && poll.witness_count >= sample.witness_quorum;
  };
  while (poll.pending_count > 0 && !has_quorum()) co_await poll.ended.wait();
  co_await wait_until(context_.loop, poll.ended, kStragglerTimeout,
                      [&] { return poll.pending_count == 0; });
  if (has_quorum()) co_return {};
  const std::array counts =
      poll.witness_count < sample.witness_quorum
          ? std::array{poll.witness_count, sample.witness_keys.size(), sample.witness_quorum}
          : std::array{poll.answer_count, sample.keys.size(), quorum};
  // It finds the nodes that have moved, for the caller's next attempt.
  if (!census_.is_running()) census_.request_run();
  co_return make_error(
      ErrorCode::kUnavailable,
      "only {} of {} sampled nodes answer, and this needs {}: without them the ledger cannot "
      "know whether `replica force` has replaced its log, or its database lacks a payout or a "
      "network file. Repeat the command later or, if neither is so, an operator can pass "
      "--ignore-absent-nodes",
      counts[0], counts[1], counts[2]);
}

}  // namespace larkspur::ledger
