#include "node/services/forwarder.hpp"

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxExtraFlowCount = 48;
constexpr Duration kCheckInterval = 500ms;
// A dial, and the longest wait for the receiver's pool.
constexpr Duration kSilenceTimeout = 4s;
constexpr Duration kIdleTimeout = 30s;
// 15 Mbit/s. One flow for each copy of the window fills a slower uplink.
constexpr uint64_t kFewFlowsRate = 1'875'000;
// The copies of one chunk.
constexpr uint64_t kIdleWindowSize = 6 * kMaxChunkSize;
constexpr Duration kMaxLanCopyDuration = 250ms;
// The kernel shares the uplink by flow, so more flows are a higher priority.
constexpr size_t kFlowCount = 3;
constexpr size_t kAwaitedFlowCount = 4;

// One flow of loss-based TCP carries a few Mbit/s, and a copy holds a chunk of memory at both ends.
// So the pool would limit a fast uplink, unless each copy has several flows. Their connections cost
// dials, which only a steady load repays, and their ranges cost CPU, which limits a LAN.
bool needs_several_flows(const ServiceContext& context, const block_transfer::PartialChunk& chunk) {
  Uplink& uplink = context.uplink;
  // No permit covers the buffers of further connections, so they need free memory.
  return !context.replicator.is_pool_full() && chunk.get_size() > kMaxChunkSize / 2 &&
         uplink.get_send_rate() >= kFewFlowsRate &&
         uplink.get_window().get_used_bytes() > kIdleWindowSize &&
         uplink.get_min_duration() >= kMaxLanCopyDuration &&
         context.transport.get_dial_budget() >= block_transfer::FlowTable::kAmpleDialBudget;
}

}  // namespace

struct Forwarder::Load {
  explicit Load(EventLoop& loop) : finished(loop) {}

  Condition finished;
  std::optional<Result<StoredChunk>> stored;
  std::optional<block_transfer::PartialChunk> chunk;
  Task<> task;
};

Forwarder::Forwarder(ServiceContext context, RpcServer& server)
    : context_(context),
      transport_(context, server),
      extra_flow_slots_(context.loop, kMaxExtraFlowCount) {}

Task<Result<wire::StoreChunkResponse>> Forwarder::send_copy(Copy copy,
                                                            ForwardWindow::Permit share) {
  const NodeId& receiver_id = copy.receiver->id;
  const TimePoint start_time = context_.loop.get_time();
  // A forward of an arriving chunk would measure the client's link.
  const bool is_sample =
      copy.chunk->get_size() == kMaxChunkSize && copy.chunk->get_verified_payload();
  Condition finished(context_.loop);
  std::optional<Result<wire::StoreChunkResponse>> response;
  const auto progress_count = std::make_shared<std::atomic<uint64_t>>();
  Task<> transfer = store_result(push_copy(copy, progress_count), response, finished);
  transfer.start();
  for (; !response; co_await wait_until(context_.loop, finished, kCheckInterval,
                                        [&] { return response.has_value(); })) {
    const Duration elapsed = context_.loop.get_time() - start_time;
    const bool is_silent = *progress_count == 0 && !context_.needs_relay(*copy.receiver) &&
                           copy.chunk->get_verified_payload() && elapsed >= kSilenceTimeout;
    if (!is_silent && !receivers_.is_failing(receiver_id) &&
        elapsed <= context_.uplink.get_overdue_duration()) {
      continue;
    }
    share = {};
    CO_RETURN_IF_ERROR(find_other_holder(copy.request.address(), receiver_id));
    if (copy.on_overdue()) {
      receivers_.record_abandonment(receiver_id);
      co_return make_error(ErrorCode::kTimeout, "the forward was overdue");
    }
  }
  if (!*response) {
    context_.report_call_error(receiver_id, response->error());
    if (response->error().code == ErrorCode::kBusy) receivers_.record_busy_answer(receiver_id);
  } else if (is_sample) {
    context_.uplink.record_duration(context_.loop.get_time() - start_time);
  }
  co_return *std::move(response);
}

Task<Result<wire::StoreChunkResponse>> Forwarder::push_copy(
    const Copy& copy, std::shared_ptr<std::atomic<uint64_t>> progress_count) {
  const bool is_direct = !context_.needs_relay(*copy.receiver);
  block_transfer::PushOptions options{
      .receiver = copy.receiver,
      .request = copy.request,
      .idle_timeout = kIdleTimeout,
      .uses_ranges = copy.request.is_urgent() && copy.is_awaited(),
      // A slow start would overflow the queue of a slow uplink that is full.
      .may_use_new_connection = is_direct && (!context_.uplink.get_window().is_full() ||
                                              context_.uplink.get_send_rate() >= kFewFlowsRate),
      .progress_count = std::move(progress_count)};
  if (options.uses_ranges && is_direct) {
    options.try_acquire_flow = [&](Duration /*remaining_duration*/) {
      auto permit = copy.is_awaited() ? extra_flow_slots_.try_acquire() : std::nullopt;
      return permit ? std::make_shared<Semaphore::Permit>(*std::move(permit)) : nullptr;
    };
  }
  if (!options.uses_ranges && is_direct && needs_several_flows(context_, *copy.chunk)) {
    record_coverage<"forward.striped">();
    options.uses_ranges = true;
    options.initial_flow_count = copy.is_awaited() ? kAwaitedFlowCount : kFlowCount;
    options.may_duplicate = [] { return false; };
  }
  return block_transfer::push_chunk({context_, context_.network, transport_, context_.records},
                                    flows_, *copy.chunk, std::move(options));
}

Task<Result<Forwarder::ChunkPtr>> Forwarder::load_chunk(ChunkAddress address) {
  std::erase_if(loads_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Load> load = loads_[address].lock();
  if (!load) {
    loads_[address] = load = std::make_shared<Load>(context_.loop);
    load->task =
        store_result(context_.replicator.read_for_forward(address), load->stored, load->finished);
    load->task.start();
  }
  while (!load->stored) co_await load->finished.wait();
  CO_RETURN_IF_ERROR(*load->stored);
  if (!load->chunk) load->chunk.emplace(context_.loop, (*load->stored)->payload);
  co_return ChunkPtr(load, &*load->chunk);
}

Result<RecordPtr> Forwarder::find_other_holder(std::string_view encoded_address,
                                               const NodeId& id) const {
  ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(encoded_address, "address"));
  const std::vector<RecordPtr> holders = context_.replicator.get_placement(address).list_holders();
  const auto holder = std::ranges::find(holders, id, &NodeRecord::id);
  if (holder != holders.end() && id != context_.identity.id) return *holder;
  return make_error(ErrorCode::kWrongGroup, "node {} is no other holder of address {}", id.to_hex(),
                    address.to_hex());
}

}  // namespace larkspur::node
