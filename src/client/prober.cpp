#include "client/prober.hpp"

#include "core/async.hpp"
#include "rpc/possession.hpp"
#include "rpc/replication_rpc.hpp"

namespace larkspur::client {
namespace {

constexpr size_t kMaxProbeCount = 64;
constexpr Duration kChallengeTimeout = 10s;
constexpr Duration kBacklogTimeout = 3s;
constexpr Duration kSilentChallengeTimeout = 1s;
constexpr Duration kSilenceLifetime = 30s;
constexpr uint64_t kMaxBacklogSeconds = uint64_t{100} * 365 * 86400;

}  // namespace

Prober::Prober(ClientContext context, GroupLocator& locator, ChunkReader& reader)
    : context_(context),
      locator_(locator),
      reader_(reader),
      probe_slots_(context.loop, kMaxProbeCount) {}

Task<Result<ChunkProbe>> Prober::probe_chunk(ChunkAddress address, std::optional<Payload> payload) {
  if (!payload) {
    Result<Payload> fetched = co_await reader_.fetch_chunk(address);
    if (fetched) {
      payload = *std::move(fetched);
    } else if (fetched.error().code != ErrorCode::kUnavailable) {
      co_return std::unexpected(std::move(fetched).error());
    }
  }
  const Semaphore::Permit slot = co_await probe_slots_.acquire();
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await find_holders(address));
  ChunkProbe probe;
  for (const RecordPtr& node : nodes) {
    const bool is_member = probe.group.size() < context_.get_parameters().group_size;
    (is_member ? probe.group : probe.standbys).push_back(node->id);
  }
  if (payload) probe.holders = co_await challenge_nodes(address, *payload, nodes);
  if (payload && probe.holders.empty()) {
    CO_ASSIGN_OR_RETURN(const auto neighborhood, co_await locator_.find_neighborhood(address));
    probe.holders = co_await challenge_nodes(address, *payload, neighborhood);
  }
  probe.backlogs = co_await list_backlogs(nodes);
  context_.delays.record_progress();
  co_return probe;
}

Task<Result<std::vector<RecordPtr>>> Prober::find_holders(ChunkAddress address) {
  RetryBudget retry(context_, context_.options.read_retry_budget);
  while (true) {
    auto nodes = co_await locator_.find_holders(address);
    if (nodes) co_return nodes;
    CO_RETURN_IF_ERROR(co_await retry.wait_before_retry(nodes.error()));
  }
}

Task<std::vector<NodeId>> Prober::challenge_nodes(ChunkAddress address, Payload payload,
                                                  std::vector<RecordPtr> nodes) {
  std::vector<Task<bool>> challenges;
  challenges.reserve(nodes.size());
  for (const RecordPtr& node : nodes) challenges.push_back(challenge_node(address, payload, node));
  const std::vector<bool> results = co_await gather(context_.loop, std::move(challenges));
  std::vector<NodeId> holders;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (results[index]) holders.push_back(nodes[index]->id);
  }
  co_return holders;
}

Task<bool> Prober::challenge_node(ChunkAddress address, Payload payload, RecordPtr node) {
  const auto request = make_possession_request(address, context_.random);
  const Result<std::string> digest = co_await request_digest(node, request);
  if (!digest) co_return false;
  const Digest expected = co_await offload_possession_digest(context_.loop, request.nonce(),
                                                             node->id, std::move(payload));
  co_return *digest == expected.get_view();
}

Task<Result<std::string>> Prober::request_digest(RecordPtr node,
                                                 wire::ProvePossessionRequest request) {
  EventLoop& loop = context_.loop;
  NodeHistory& history = histories_.try_emplace(node->id, loop).first->second;
  const TimePoint start_time = loop.get_time();
  // A node that let the last challenges time out would otherwise delay every probe.
  const bool is_silent =
      history.timeout_time && start_time - *history.timeout_time < kSilenceLifetime;
  const TimePoint deadline = start_time + (is_silent ? kSilentChallengeTimeout : kChallengeTimeout);
  while (loop.get_time() < deadline) {
    auto reply =
        co_await call_rpc(context_.transport, get_relayable_destination(node), request,
                          {.timeout = deadline - loop.get_time(), .priority = Priority::kClient});
    if (reply) {
      history.timeout_time.reset();
      co_return reply->body.digest();
    }
    const Error& error = reply.error();
    locator_.report_call_error(node->id, error);
    if (error.code == ErrorCode::kTimeout) break;
    if (error.code != ErrorCode::kBusy) co_return std::unexpected(error);
    co_await sleep_for(
        loop, context_.random.add_jitter(std::clamp<Duration>(error.retry_delay, 20ms, 500ms)));
  }
  if (!is_silent) history.timeout_time = loop.get_time();
  co_return make_error(ErrorCode::kTimeout, "node {} did not answer the challenge",
                       node->endpoint.to_text());
}

Task<std::vector<RepairBacklog>> Prober::list_backlogs(std::vector<RecordPtr> nodes) {
  std::vector<Task<Result<std::optional<RepairBacklog>>>> requests;
  for (const RecordPtr& node : nodes) {
    NodeHistory& history = histories_.try_emplace(node->id, context_.loop).first->second;
    requests.push_back(history.backlog.get_or_load(fetch_backlog(node)));
  }
  std::vector<RepairBacklog> backlogs;
  for (const auto& backlog : co_await gather(context_.loop, std::move(requests))) {
    if (*backlog) backlogs.push_back(**backlog);
  }
  co_return backlogs;
}

Task<Result<std::optional<RepairBacklog>>> Prober::fetch_backlog(RecordPtr node) {
  const auto reply =
      co_await call_rpc(context_.transport, get_relayable_destination(node),
                        wire::GetRepairStatusRequest(), {.timeout = kBacklogTimeout});
  if (!reply) co_return std::nullopt;
  RepairBacklog backlog{.node_id = node->id, .byte_count = reply->body.backlog_bytes()};
  if (reply->body.has_backlog_duration_s()) {
    backlog.estimated_duration =
        std::chrono::seconds(std::min(reply->body.backlog_duration_s(), kMaxBacklogSeconds));
  }
  co_return backlog;
}

}  // namespace larkspur::client
