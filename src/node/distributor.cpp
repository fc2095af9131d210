#include "node/distributor.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "core/scope_exit.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxDistributionCount = 1024;
constexpr Duration kForwardTimeout = 30s;
constexpr Duration kStallCheckInterval = 500ms;
constexpr Duration kBusyRetryDelay = 200ms;
// How long receipts are kept for a CollectReceipts that has not arrived yet.
constexpr Duration kReceiptLifetime = 10s;

}  // namespace

struct Distributor::Distribution {
  bool has_majority() const { return votes.size() >= required_vote_count; }

  wire::StoreChunkRequest request;
  Condition changed;
  std::vector<wire::Vote> votes;
  size_t required_vote_count = 1;
  bool is_passed_on = false;
  size_t finished_count = 0;
  bool is_finished = false;
  bool is_collected = false;
};

Distributor::Distributor(ServiceContext context) : context_(context), scope_(context.loop) {}

void Distributor::start_forwarding(const ChunkAddress& address, const wire::Signed& beacon,
                                   const wire::Signed& proof, Payload payload,
                                   std::vector<std::string> chain) {
  if (has_distribution(address) || distributions_.size() >= kMaxDistributionCount) return;
  wire::StoreChunkRequest request;
  request.set_address(address.to_bytes());
  *request.mutable_beacon() = beacon;
  *request.mutable_proof() = proof;
  request.set_should_forward(true);
  chain.push_back(context_.identity.id.to_bytes());
  request.mutable_chain()->Add(chain.begin(), chain.end());
  const auto distribution =
      std::make_shared<Distribution>(std::move(request), Condition(context_.loop));
  distributions_.emplace(address, distribution);
  scope_.spawn(run_distribution(address, distribution, std::move(payload)));
}

bool Distributor::has_distribution(const ChunkAddress& address) const {
  return distributions_.contains(address);
}

Task<Result<std::vector<wire::Vote>>> Distributor::collect_receipts(ChunkAddress address,
                                                                    Duration timeout) {
  if (!has_distribution(address)) {
    co_return std::unexpected(
        Error{ErrorCode::kBusy, "too many chunks are being forwarded", kBusyRetryDelay});
  }
  const DistributionPtr distribution = distributions_.at(address);
  co_await wait_until(context_.loop, distribution->changed, std::min(timeout, kForwardTimeout),
                      [&] { return distribution->has_majority() || distribution->is_finished; });
  distribution->is_collected = true;
  distribution->changed.notify_all();
  co_return distribution->votes;
}

Task<> Distributor::run_distribution(ChunkAddress address, DistributionPtr distribution,
                                     Payload payload) {
  co_await forward_to_group(address, *distribution, std::move(payload));
  distribution->is_finished = true;
  distribution->changed.notify_all();
  co_await wait_until(context_.loop, distribution->changed, kReceiptLifetime,
                      [&] { return distribution->is_collected; });
  distributions_.erase(address);
}

Task<> Distributor::forward_to_group(ChunkAddress address, Distribution& distribution,
                                     Payload payload) {
  const Placement placement = context_.replicator.get_placement(address);
  const auto& chain = distribution.request.chain();
  const size_t majority = context_.get_parameters().get_majority();
  distribution.required_vote_count = majority - std::min<size_t>(majority, chain.size());
  std::vector<RecordPtr> receivers = order_receivers(placement.members);
  std::ranges::copy(order_receivers(placement.standbys), std::back_inserter(receivers));
  for (const RecordPtr& receiver : receivers) {
    if (std::ranges::count(chain, receiver->id.to_bytes()) > 0) continue;
    co_await run_forward(distribution, receiver, payload);
    if (!distribution.is_passed_on) continue;
    payload = {};
    if (distribution.has_majority()) co_return;
    wire::CollectReceiptsRequest request;
    request.set_address(address.to_bytes());
    *request.mutable_beacon() = distribution.request.beacon();
    request.set_wait_ms(kForwardTimeout / 1ms);
    const auto reply = co_await call_rpc(context_.transport, get_destination(*receiver), request,
                                         {.timeout = kForwardTimeout});
    if (reply) std::ranges::copy(reply->body.votes(), std::back_inserter(distribution.votes));
    co_return;
  }
}

Task<> Distributor::run_forward(Distribution& distribution, RecordPtr receiver, Payload payload) {
  const TimePoint deadline = context_.loop.get_time() + kForwardTimeout;
  ForwardLinks::Forward forward(context_.forward_links, receiver->id);
  Task<> transfer = send_copy(distribution, forward, receiver, std::move(payload));
  transfer.start();
  while (!transfer.is_done() && context_.loop.get_time() < deadline && !forward.is_stuck()) {
    co_await distribution.changed.wait_for(kStallCheckInterval);
  }
  ++distribution.finished_count;
  distribution.changed.notify_all();
}

Task<> Distributor::send_copy(Distribution& distribution, ForwardLinks::Forward& forward,
                              RecordPtr receiver, Payload payload) {
  const ScopeExit notify([&] { distribution.changed.notify_all(); });
  co_await forward.acquire_slot();
  while (true) {
    auto reply =
        co_await call_rpc(context_.transport, get_destination(*receiver), distribution.request,
                          {.timeout = kForwardTimeout, .priority = Priority::kClient}, payload);
    if (reply) {
      ++context_.statistics.forwarded_chunk_count;
      forward.record_success();
      distribution.is_passed_on = true;
      const wire::Vote& vote = reply->body.vote();
      if (vote.has_receipt() && vote.ByteSizeLong() <= kMaxVoteSize)
        distribution.votes.push_back(vote);
      co_return;
    }
    context_.report_call_error(receiver->id, reply.error());
    if (reply.error().code != ErrorCode::kBusy) co_return;
    const Duration delay = std::clamp<Duration>(reply.error().retry_delay, 20ms, 1s);
    co_await sleep_for(context_.loop, context_.random.add_jitter(delay));
  }
}

std::vector<RecordPtr> Distributor::order_receivers(std::vector<RecordPtr> nodes) const {
  std::erase_if(nodes, [&](const RecordPtr& node) { return node->id == context_.identity.id; });
  std::ranges::partition(
      nodes, [&](const RecordPtr& node) { return !context_.forward_links.is_stalled(node->id); });
  return nodes;
}

}  // namespace larkspur::node
