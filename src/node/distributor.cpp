#include "node/distributor.hpp"

#include <algorithm>
#include <set>

#include "core/async.hpp"
#include "core/scope_exit.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxDistributionCount = 1024;
constexpr Duration kForwardTimeout = 30s;
constexpr Duration kStallCheckInterval = 500ms;
// How long receipts are kept for a CollectReceipts that has not arrived yet.
constexpr Duration kReceiptLifetime = 10s;
// Forwards that take longer are limited by this node's uplink, not by round trips.
constexpr Duration kSlowForwardDuration = 1200ms;

}  // namespace

struct Distributor::Distribution {
  bool has_majority() const { return attestations.size() >= required_attestation_count; }

  wire::StoreChunkRequest request;
  Condition changed;
  std::set<NodeId> slow_ids;
  std::vector<wire::Attestation> attestations;
  std::vector<NodeId> receiver_ids;  // Of the forwards that have succeeded.
  size_t required_attestation_count = 1;
  size_t started_count = 0;
  size_t finished_count = 0;
  bool is_finished = false;
  bool is_collected = false;
};

Distributor::Distributor(ServiceContext context) : context_(context), scope_(context.loop) {}

void Distributor::start_forwarding(const ChunkAddress& address, const wire::Signed& beacon,
                                   const wire::Signed& proof, Payload payload,
                                   const EncodedIds& slow_member_ids) {
  if (has_distribution(address) || distributions_.size() >= kMaxDistributionCount) return;
  wire::StoreChunkRequest request;
  request.set_address(address.to_bytes());
  *request.mutable_beacon() = beacon;
  *request.mutable_proof() = proof;
  const auto distribution =
      std::make_shared<Distribution>(std::move(request), Condition(context_.loop));
  for (const std::string& bytes : slow_member_ids) {
    if (distribution->slow_ids.size() == context_.get_parameters().group_size) break;
    if (const auto id = NodeId::from_bytes(bytes)) distribution->slow_ids.insert(*id);
  }
  distributions_.emplace(address, distribution);
  scope_.spawn(run_distribution(address, distribution, std::move(payload)));
}

bool Distributor::has_distribution(const ChunkAddress& address) const {
  return distributions_.contains(address);
}

Task<Result<std::vector<wire::Attestation>>> Distributor::collect_receipts(ChunkAddress address,
                                                                           Duration timeout) {
  if (!has_distribution(address)) {
    co_return make_busy_error("too many chunks are being forwarded");
  }
  const DistributionPtr distribution = distributions_.at(address);
  co_await wait_until(context_.loop, distribution->changed, std::min(timeout, kForwardTimeout),
                      [&] { return distribution->has_majority() || distribution->is_finished; });
  distribution->is_collected = true;
  distribution->changed.notify_all();
  co_return distribution->attestations;
}

Task<> Distributor::run_distribution(ChunkAddress address, DistributionPtr distribution,
                                     Payload payload) {
  co_await forward_to_group(address, *distribution, std::move(payload));
  distribution->is_finished = true;
  distribution->changed.notify_all();
  co_await context_.replicator.complete_forwarding(address, distribution->receiver_ids);
  co_await wait_until(context_.loop, distribution->changed, kReceiptLifetime,
                      [&] { return distribution->is_collected; });
  distributions_.erase(address);
}

Task<> Distributor::forward_to_group(ChunkAddress address, Distribution& distribution,
                                     Payload payload) {
  const Placement placement = context_.replicator.get_placement(address);
  const std::vector<RecordPtr> members = order_receivers(placement.members, distribution);
  const size_t own_attestation_count = placement.members.size() - members.size();
  distribution.required_attestation_count =
      context_.get_parameters().get_majority() - own_attestation_count;

  // On a slow uplink, the copies that a majority needs get the whole link first.
  const Duration typical_duration = context_.forward_links.get_typical_duration();
  const Duration stage_timeout =
      typical_duration > kSlowForwardDuration ? 3 * typical_duration : 0s;
  TaskScope forwards(context_.loop);
  const auto start_forward = [&](const RecordPtr& receiver) {
    ++distribution.started_count;
    forwards.spawn(run_forward(distribution, receiver, payload));
  };
  for (const RecordPtr& member : members) {
    if (distribution.started_count == distribution.required_attestation_count) {
      co_await wait_until(context_.loop, distribution.changed, stage_timeout, [&] {
        return distribution.has_majority() ||
               distribution.finished_count > distribution.attestations.size();
      });
    }
    start_forward(member);
  }
  while (!distribution.has_majority() && distribution.finished_count < members.size()) {
    co_await distribution.changed.wait();
  }
  std::ranges::for_each(order_receivers(placement.standbys, distribution), start_forward);
  co_await forwards.wait_for_all();
}

Task<> Distributor::run_forward(Distribution& distribution, RecordPtr receiver, Payload payload) {
  const TimePoint deadline = context_.loop.get_time() + kForwardTimeout;
  ForwardLinks::Forward forward(context_.forward_links, receiver->id);
  Task<> transfer = send_copy(distribution, forward, receiver, std::move(payload));
  transfer.start();
  while (!transfer.is_done() && context_.loop.get_time() < deadline) {
    if (distribution.has_majority() && forward.is_stuck()) {
      // Repair costs a slow receiver more than the rest of this transfer does.
      if (!forward.has_slot() || context_.replicator.has_waiting_upload()) break;
      forward.exclude_from_typical_duration();
    }
    co_await distribution.changed.wait_for(kStallCheckInterval);
  }
  ++distribution.finished_count;
  distribution.changed.notify_all();
}

Task<> Distributor::send_copy(Distribution& distribution, ForwardLinks::Forward& forward,
                              RecordPtr receiver, Payload payload) {
  bool is_stored = false;
  const ScopeExit finish([&] {
    ++(is_stored ? context_.statistics.forwarded_chunk_count
                 : context_.statistics.failed_forward_count);
    distribution.changed.notify_all();
  });
  co_await forward.acquire_slot();
  while (true) {
    auto reply =
        co_await call_rpc(context_.transport, get_destination(*receiver), distribution.request,
                          {.timeout = kForwardTimeout, .priority = Priority::kClient}, payload);
    if (reply) {
      is_stored = true;
      forward.record_success();
      distribution.receiver_ids.push_back(receiver->id);
      const wire::Attestation& attestation = reply->body.attestation();
      if (attestation.has_receipt() && attestation.ByteSizeLong() <= kMaxAttestationSize)
        distribution.attestations.push_back(attestation);
      co_return;
    }
    context_.report_call_error(receiver->id, reply.error());
    if (reply.error().code != ErrorCode::kBusy) co_return;
    const Duration delay = std::clamp<Duration>(reply.error().retry_delay, 20ms, 1s);
    co_await sleep_for(context_.loop, context_.random.add_jitter(delay));
  }
}

std::vector<RecordPtr> Distributor::order_receivers(std::vector<RecordPtr> nodes,
                                                    const Distribution& distribution) const {
  std::erase_if(nodes, [&](const RecordPtr& node) { return node->id == context_.identity.id; });
  std::ranges::partition(nodes, [&](const RecordPtr& node) {
    return !context_.forward_links.is_stalled(node->id) &&
           !distribution.slow_ids.contains(node->id);
  });
  return nodes;
}

}  // namespace larkspur::node
