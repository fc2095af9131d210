#include "node/distributor.hpp"

#include <algorithm>
#include <set>

#include "core/async.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxDistributionCount = 1024;
constexpr size_t kMaxExtraFlowCount = 16;
constexpr Duration kMaxCollectionDuration = 30s;
constexpr Duration kOverdueCheckInterval = 500ms;
constexpr Duration kMaxBusyDuration = 30s;
// How long receipts are kept for a CollectReceipts that has not arrived yet.
constexpr Duration kReceiptLifetime = 10s;

}  // namespace

struct Distributor::Distribution {
  bool has_majority() const { return attestations.size() >= required_attestation_count; }

  wire::StoreChunkRequest request;
  std::shared_ptr<transfer::PartialChunk> chunk;  // Null once all forwards have ended.
  Condition changed;
  std::vector<wire::Attestation> attestations{};
  std::vector<NodeId> receiver_ids{};  // Of the forwards that have succeeded.
  std::vector<RecordPtr> confirmation_receivers{};
  size_t required_attestation_count = 1;
  size_t started_count = 0;
  size_t finished_count = 0;
  bool is_collected = false;
};

Distributor::Distributor(ServiceContext context)
    : context_(context),
      extra_flow_slots_(context.loop, kMaxExtraFlowCount),
      scope_(context.loop) {}

void Distributor::start_forwarding(const Key& key, wire::StoreChunkRequest request,
                                   std::shared_ptr<transfer::PartialChunk> chunk) {
  if (scope_.get_task_count() >= kMaxDistributionCount) return;
  request.clear_should_forward();
  request.clear_allows_transit();
  request.clear_chunk_size();
  request.clear_offset();
  distributions_[key] = std::make_shared<Distribution>(std::move(request), std::move(chunk),
                                                       Condition(context_.loop));
  scope_.spawn(run_distribution(key, distributions_[key]));
}

Task<Result<wire::CollectReceiptsResponse>> Distributor::collect_receipts(Key key,
                                                                          Duration timeout) {
  if (!has_distribution(key)) co_return make_busy_error("too many chunks are being forwarded");
  const DistributionPtr distribution = distributions_.at(key);
  distribution->is_collected = co_await wait_until(
      context_.loop, distribution->changed, std::min(timeout, kMaxCollectionDuration),
      [&] { return distribution->has_majority() || !distribution->chunk; });
  distribution->changed.notify_all();
  wire::CollectReceiptsResponse response;
  response.mutable_attestations()->Add(distribution->attestations.begin(),
                                       distribution->attestations.end());
  response.set_is_pending(!distribution->is_collected);
  response.set_send_rate_kib_per_s(context_.forward_links.get_send_rate() / kKiB);
  co_return response;
}

Task<> Distributor::run_distribution(Key key, DistributionPtr distribution) {
  const ChunkAddress& address = key.first;
  co_await forward_to_holders(address, *distribution);
  const bool is_verified =
      std::exchange(distribution->chunk, nullptr)->get_verified_payload().has_value();
  distribution->changed.notify_all();
  if (is_verified) {
    if (context_.replicator.should_hold(address)) {
      co_await context_.replicator.complete_forwarding(address, distribution->receiver_ids);
    }
    if (distribution->receiver_ids.size() == distribution->started_count)
      co_await confirm_chunk(*distribution);
    co_await wait_until(context_.loop, distribution->changed, kReceiptLifetime,
                        [&] { return distribution->is_collected; });
  }
  if (const auto entry = distributions_.find(key);
      entry != distributions_.end() && entry->second == distribution) {
    distributions_.erase(entry);
  }
}

Task<> Distributor::forward_to_holders(ChunkAddress address, Distribution& distribution) {
  TaskScope forwards(context_.loop);
  std::set<NodeId> started_ids{context_.identity.id};
  const auto start_forward = [&](const RecordPtr& receiver) {
    if (!started_ids.insert(receiver->id).second) return;
    ++distribution.started_count;
    forwards.spawn(run_forward(distribution, receiver));
  };
  // The copies that a majority needs get the uplink first. The group can change meanwhile.
  Placement placement;
  do {
    placement = context_.replicator.get_placement(address);
    std::ranges::for_each(placement.members, start_forward);
    distribution.required_attestation_count =
        context_.get_parameters().get_majority() -
        std::ranges::count(placement.members, context_.identity.id, &NodeRecord::id);
    co_await distribution.changed.wait_for(kOverdueCheckInterval);
  } while (!distribution.has_majority() &&
           distribution.finished_count < distribution.started_count);
  std::ranges::for_each(placement.standbys, start_forward);
  co_await forwards.wait_for_all();
}

Task<> Distributor::run_forward(Distribution& distribution, RecordPtr receiver) {
  ForwardLinks& links = context_.forward_links;
  const TimePoint start_time = context_.loop.get_time();
  // A forward of an arriving chunk would measure the client's link.
  const bool is_sample =
      distribution.chunk->get_verified_payload() && distribution.chunk->get_size() == kMaxChunkSize;
  std::optional<Result<wire::StoreChunkResponse>> response;
  Task<> transfer = store_result(send_copy(distribution, receiver), response, distribution.changed);
  transfer.start();
  // Repair costs a slow receiver more than the rest of its transfer does, so a forward is abandoned
  // only to free the pool for another upload.
  while (!response && !(distribution.has_majority() && context_.replicator.has_waiting_upload() &&
                        links.is_overdue(receiver->id, start_time))) {
    links.record_sent_bytes(context_.transport.get_statistics().sent_payload_bytes);
    context_.replicator.set_send_rate(links.get_send_rate());
    co_await distribution.changed.wait_for(kOverdueCheckInterval);
  }
  ++distribution.finished_count;
  distribution.changed.notify_all();
  if (!response) links.record_abandonment(receiver->id);
  if (!response || !*response) {
    ++context_.statistics.failed_forward_count;
    co_return;
  }
  ++context_.statistics.forwarded_chunk_count;
  links.record_success(receiver->id);
  if (is_sample) links.record_duration(context_.loop.get_time() - start_time);
  distribution.receiver_ids.push_back(receiver->id);
  if ((*response)->needs_confirmation()) distribution.confirmation_receivers.push_back(receiver);
  const wire::Attestation& attestation = (*response)->attestation();
  if (attestation.has_receipt() && attestation.ByteSizeLong() <= kMaxAttestationSize) {
    distribution.attestations.push_back(attestation);
  }
}

Task<Result<wire::StoreChunkResponse>> Distributor::send_copy(Distribution& distribution,
                                                              RecordPtr receiver) {
  transfer::PushOptions options{
      .receiver = receiver, .request = distribution.request, .idle_timeout = 30s};
  if (distribution.request.is_urgent() && !distribution.has_majority()) {
    options.uses_ranges = true;
  }
  // A node behind NAT has one connection, whatever the flow index.
  if (options.uses_ranges && !receiver->is_relayed()) {
    options.try_acquire_flow = [&] {
      auto permit = distribution.has_majority() ? std::nullopt : extra_flow_slots_.try_acquire();
      return permit ? std::make_shared<Semaphore::Permit>(*std::move(permit)) : nullptr;
    };
  }
  const TimePoint busy_deadline = context_.loop.get_time() + kMaxBusyDuration;
  Backoff backoff(20ms, 1s);
  while (true) {
    auto response = co_await transfer::push_chunk(context_, flows_, *distribution.chunk, options);
    if (response) co_return response;
    const Error& error = response.error();
    context_.report_call_error(receiver->id, error);
    if (error.code != ErrorCode::kBusy || context_.loop.get_time() >= busy_deadline)
      co_return response;
    co_await sleep_for(context_.loop, backoff.take_delay(context_.random, error.retry_delay));
  }
}

Task<> Distributor::confirm_chunk(const Distribution& distribution) {
  wire::ConfirmChunkRequest request;
  request.set_address(distribution.request.address());
  for (const wire::Attestation& attestation : distribution.attestations) {
    *request.add_receipts() = attestation.receipt();
  }
  std::vector<Task<Result<Reply<wire::ConfirmChunkResponse>>>> calls;
  calls.reserve(distribution.confirmation_receivers.size());
  for (const RecordPtr& receiver : distribution.confirmation_receivers) {
    calls.push_back(call_rpc(context_.transport, get_destination(*receiver), request));
  }
  co_await gather(context_.loop, std::move(calls));
}

}  // namespace larkspur::node
