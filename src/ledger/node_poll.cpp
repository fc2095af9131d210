#include "ledger/node_poll.hpp"

#include "core/async.hpp"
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

struct PolledNodes {
  std::vector<PublicKey> keys;
  size_t min_quorum = 0;
};

// Dropped replicas must not vouch for themselves, so they count only if there is no other node.
Task<Result<PolledNodes>> list_polled_nodes(const Context& context) {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await context.read_database(
                                           accounting::list_recent_nodes,
                                           context.get_unix_seconds() - kMaxAbsence / 1s));
  std::vector<PublicKey> others = keys;
  const ledger_log::WriterStatus log = context.log.get_writer().get_status();
  for (const ledger_log::ReplicaStatus& member : log.replicas)
    std::erase(others, member.replica.key);
  CO_ASSIGN_OR_RETURN(const bool has_seen_node,
                      co_await context.read_database(accounting::has_seen_node));
  const bool has_any_node_run = has_seen_node || others.size() < keys.size();
  if (!has_any_node_run) co_return {};
  const size_t majority = context.get_parameters().get_majority();
  // At least one of the nodes that have missed a force is a dropped replica.
  PolledNodes polled =
      others.empty() ? PolledNodes{keys, majority} : PolledNodes{others, majority - 1};
  polled.keys.resize(std::min(polled.keys.size(), kSampleSize));
  co_return polled;
}

struct Round {
  Condition ended;
  size_t pending_count = 0;
  size_t answer_count = 0;
};

Task<> poll_node(NetworkFileExchange& network_files, RecordPtr node, Round& poll) {
  if (co_await network_files.exchange_with_node(get_destination(*node))) ++poll.answer_count;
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
  CO_ASSIGN_OR_RETURN(const PolledNodes polled, co_await list_polled_nodes(context_));
  co_return !polled.keys.empty();
}

Task<Result<>> NodePoll::poll_majority() { return poll_nodes(2); }

Task<Result<>> NodePoll::poll_if_due(ledger_log::Term term) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (is_waived() || (term == polled_term_ && context_.loop.get_time() < next_poll_time_))
    co_return {};
  CO_RETURN_IF_ERROR(co_await poll_nodes(3));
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
  co_return wire::WaiveNodePollResponse();
}

Task<Result<>> NodePoll::poll_nodes(size_t quorum_divisor) {
  CO_ASSIGN_OR_RETURN(const PolledNodes polled, co_await list_polled_nodes(context_));
  const std::vector<PublicKey>& keys = polled.keys;
  const size_t quorum =
      std::min(keys.size(), std::max(polled.min_quorum, keys.size() / quorum_divisor + 1));

  Round poll{Condition(context_.loop)};
  TaskScope exchanges(context_.loop);
  for (const RecordPtr& node : census_.list_known_nodes()) {
    if (std::ranges::find(keys, node->key) == keys.end()) continue;
    ++poll.pending_count;
    exchanges.spawn(poll_node(network_files_, node, poll));
  }
  while (poll.pending_count > 0 && poll.answer_count < quorum) co_await poll.ended.wait();
  co_await wait_until(context_.loop, poll.ended, kStragglerTimeout,
                      [&] { return poll.pending_count == 0; });
  if (poll.answer_count >= quorum) co_return {};
  // It finds the nodes that have moved, for the caller's next attempt.
  if (!census_.is_running()) census_.request_run();
  co_return make_error(
      ErrorCode::kUnavailable,
      "only {} of {} sampled nodes answer, and this needs {}: without them the ledger cannot "
      "know whether `replica force` has replaced its log, or another copy has paid the "
      "earnings. Repeat the command later or, if neither has happened, an operator can pass "
      "--ignore-absent-nodes",
      poll.answer_count, keys.size(), quorum);
}

}  // namespace larkspur::ledger
