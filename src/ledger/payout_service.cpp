#include "ledger/payout_service.hpp"

#include "core/async.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/payouts.hpp"

namespace larkspur::ledger {
namespace {

// After a force, all nodes but a tenth, or but fewer than a group's majority, have the new file. A
// third of this sample lies within that tenth with a probability below one in a million.
constexpr size_t kSampleSize = 64;
constexpr size_t kQuorumDivisor = 3;
constexpr Duration kMaxAbsence = 30 * 24h;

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
  co_return others.empty() ? PolledNodes{keys, majority} : PolledNodes{others, majority - 1};
}

struct NodePoll {
  Condition ended;
  size_t pending_count = 0;
  size_t answer_count = 0;
};

Task<> poll_node(NetworkFileExchange& network_files, RecordPtr node, NodePoll& poll) {
  if (co_await network_files.exchange_with_node(get_destination(*node))) ++poll.answer_count;
  --poll.pending_count;
  poll.ended.notify_all();
}

}  // namespace

PayoutService::PayoutService(const Context& context, RpcServer& server, Census& census,
                             NetworkFileExchange& network_files)
    : context_(context), census_(census), network_files_(network_files) {
  server.add_method(this, &PayoutService::record_payout);
}

Task<Result<wire::RecordPayoutResponse>> PayoutService::record_payout(
    const wire::RecordPayoutRequest& request, IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(const auto known, co_await context_.read_database(accounting::find_payout,
                                                                        request.reference()));
  if (known) {
    wire::RecordPayoutResponse response;
    *response.mutable_payout() = *known;
    co_return response;
  }
  CO_RETURN_IF_ERROR(co_await context_.read_database(accounting::check_payouts_allowed));
  const Result<> poll = co_await poll_nodes();
  if (request.ignores_absent_nodes()) {
    CO_RETURN_IF_ERROR(co_await context_.write_unlogged(accounting::waive_checkpoint_holders));
  } else {
    CO_RETURN_IF_ERROR(poll);
    CO_RETURN_IF_ERROR(co_await context_.read_database(accounting::check_holders_read));
  }
  co_return co_await context_.write_database(accounting::record_payout, request,
                                             context_.get_parameters().currency,
                                             context_.get_unix_seconds());
}

Task<Result<>> PayoutService::poll_nodes() {
  CO_ASSIGN_OR_RETURN(PolledNodes polled, co_await list_polled_nodes(context_));
  std::vector<PublicKey>& keys = polled.keys;
  std::ranges::shuffle(keys, context_.random);
  keys.resize(std::min(keys.size(), kSampleSize));
  const size_t quorum =
      std::min(keys.size(), std::max(polled.min_quorum, keys.size() / kQuorumDivisor + 1));

  NodePoll poll{Condition(context_.loop)};
  TaskScope exchanges(context_.loop);
  for (const RecordPtr& node : census_.list_known_nodes()) {
    if (std::ranges::find(keys, node->key) == keys.end()) continue;
    ++poll.pending_count;
    exchanges.spawn(poll_node(network_files_, node, poll));
  }
  while (poll.pending_count > 0 && poll.answer_count < quorum) co_await poll.ended.wait();
  if (poll.answer_count >= quorum) co_return {};
  // It finds the nodes that have moved, for the caller's next attempt.
  if (!census_.is_running()) census_.request_run();
  co_return make_error(
      ErrorCode::kUnavailable,
      "only {} of {} sampled nodes answer, and a payout needs {}: without them the ledger cannot "
      "know whether `replica force` has replaced its log, and another copy has paid these "
      "earnings. Repeat the command later or, if nobody has, pass --ignore-absent-nodes",
      poll.answer_count, keys.size(), quorum);
}

}  // namespace larkspur::ledger
