#include "client/chunk_transfer/transfer_window.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::chunk_transfer {
namespace {

constexpr Duration kSampleInterval = 50ms;
constexpr Duration kBottleneckInterval = 200ms;
// The sampling stops this long after the last transfer.
constexpr Duration kIdleTimeout = 3s;
// Chunks that move no byte for this long are not limited by the source or the machine's memory.
constexpr Duration kMinStallDuration = 2s;
constexpr Duration kMinVisibleDelay = 5ms;
constexpr double kLimitedRateShare = 0.8;
constexpr double kScarceDialBudget = 0.5;
constexpr size_t kMinCatchUpFlowCount = 8;
// Chunks that stay in memory for longer wait for stalled groups, and not for their usual stages.
constexpr Duration kMaxResidenceDuration = 10s;
constexpr Duration kStallCheckInterval = 1s;
constexpr int kStallRoundTripCount = 4;
// An echo per 128 KiB keeps the probes below 0.5% of a slow link.
constexpr double kProbeCountPerChunk = 8;

uint64_t count_payload_bytes(const TransportStatistics& statistics, Direction direction) {
  return direction == Direction::kUpload ? statistics.sent_payload_bytes
                                         : statistics.received_payload_bytes;
}

}  // namespace

// The sizes are from journal/measurements/scale-0.4.0.md.
uint64_t compute_base_memory(int section_depth, uint64_t max_transfer_count) {
  constexpr uint64_t kChunkAndPeerBytes = 416 * kMiB;
  constexpr uint64_t kMinPeerBytes = 32 * kMiB;
  constexpr uint64_t kMaxPeerBytes = 192 * kMiB;
  constexpr uint64_t kBytesPerSection = kMiB;
  // The caches of records hold no more sections than this depth has.
  constexpr int kMaxCachedDepth = 7;
  // The transport keeps eight connections of 20 KiB for seven transfers. All count from the start,
  // because the heap does not return the memory of freed chunks when more connections open.
  constexpr uint64_t kBytesPerTransfer = 23 * kKiB;
  const uint64_t peer_bytes = (kBytesPerSection << std::min(section_depth, kMaxCachedDepth)) +
                              max_transfer_count * kBytesPerTransfer;
  return kChunkAndPeerBytes - std::clamp(peer_bytes, kMinPeerBytes, kMaxPeerBytes);
}

TransferWindow::TransferWindow(const NetworkContext& context, const ClientOptions& options,
                               QueueProbe& probe, Direction direction)
    : loop_(context.loop),
      transport_(context.transport),
      parameters_(context.network.parameters),
      probe_(probe),
      options_(options),
      direction_(direction),
      controller_(
          {options.max_transfer_count, options.max_memory_bytes, direction == Direction::kUpload}),
      extra_flows_(loop_, options.max_transfer_count) {
  resize_windows();
  samplers_.spawn(sample_link());
  samplers_.spawn(sample_bottleneck());
}

Semaphore::Permit TransferWindow::announce_chunks(std::optional<uint64_t> remaining_chunk_count) {
  return *announced_chunks_.try_acquire(
      remaining_chunk_count.value_or(std::numeric_limits<uint32_t>::max()));
}

Task<Semaphore::Permit> TransferWindow::acquire_memory(uint64_t byte_count) {
  // The paths' minimum round trips must be known before the transfers build a queue.
  if (memory_.get_used_count() > get_limit() * kMaxChunkSize) request_probes();
  return memory_.acquire(byte_count);
}

Task<Semaphore::Permit> TransferWindow::acquire_lead(RankFunction get_rank) {
  if (lead_.get_used_count() > get_limit()) request_probes();
  return lead_gate_.acquire_permit(std::move(get_rank));
}

Task<Semaphore::Permit> TransferWindow::acquire_slot() {
  Semaphore::Permit slot = co_await slots_.acquire();
  slot_acquired_.notify_all();
  co_return slot;
}

std::shared_ptr<const void> TransferWindow::try_acquire_extra_flow() {
  if (get_waiter_count() > 0 ||
      get_transfer_count() + extra_flows_.get_used_count() >= controller_.get_extra_flow_limit()) {
    return nullptr;
  }
  return try_acquire_catch_up_flow();
}

std::shared_ptr<const void> TransferWindow::try_acquire_catch_up_flow() {
  // A full link without a visible queue, as behind fair queueing, gives all flows equal shares.
  if (is_link_full() && probe_.estimate_queueing_delay() < kMinVisibleDelay) return nullptr;
  if (extra_flows_.get_used_count() >= std::max<size_t>(2 * get_limit(), kMinCatchUpFlowCount) ||
      transport_.get_dial_budget() <= 0)
    return nullptr;
  auto permit = extra_flows_.try_acquire();
  if (!permit) return nullptr;
  slot_acquired_.notify_all();
  return std::make_shared<Semaphore::Permit>(*std::move(permit));
}

Task<> TransferWindow::wait_for_memory_stall() const {
  co_await sleep_for(loop_, kStallCheckInterval + kStallRoundTripCount * estimate_path_rtt());
  while (!is_memory_bound()) co_await sleep_for(loop_, kStallCheckInterval);
}

bool TransferWindow::is_memory_bound() const {
  return memory_.get_waiter_count() > 0 && lead_.get_waiter_count() == 0 &&
         count_chunks(kMaxResidenceDuration) >= memory_.get_capacity() / kMaxChunkSize;
}

std::optional<Duration> TransferWindow::estimate_transfer_duration() const {
  if (get_rate() < kKiB) return std::nullopt;
  return from_seconds(static_cast<double>(std::max<size_t>(get_transfer_count(), 1)) /
                      controller_.get_rate());
}

std::optional<Bottleneck> TransferWindow::get_present_bottleneck() const {
  const std::optional<Bottleneck> bottleneck = detector_.get_present_bottleneck();
  const bool waits_for_source = bottleneck == Bottleneck::kSource && count_announced_chunks() > 0;
  return stages_.count_chunks() > 0 || waits_for_source ? bottleneck : std::nullopt;
}

TransferReport TransferWindow::make_report() const {
  return {detector_.get_overall_bottleneck().value_or(Bottleneck::kNodes),
          stages_.compute_percentiles()};
}

uint64_t TransferWindow::get_base_memory() const {
  return compute_base_memory(parameters_.section_depth, options_.max_transfer_count);
}

bool TransferWindow::is_at_rate_limit() const {
  const auto limit = options_.get_rate_limit ? options_.get_rate_limit(direction_) : std::nullopt;
  return limit && get_rate() >= kLimitedRateShare * static_cast<double>(*limit);
}

void TransferWindow::request_probes() {
  const double probe_rate =
      controller_.has_steady_rate() ? controller_.get_peak_rate() * kProbeCountPerChunk : 10;
  probe_.request_samples(from_seconds(1 / std::clamp(probe_rate, 0.5, 10.0)));
}

void TransferWindow::resize_windows() {
  memory_.set_capacity(controller_.compute_memory_window(get_base_memory()));
  quote_turns_.set_capacity(controller_.get_quote_window());
  lead_.set_capacity(controller_.get_lead_window());
  slots_.set_capacity(controller_.get_flow_window());
}

Task<> TransferWindow::sample_link() {
  uint64_t total_bytes = 0;
  TimePoint end_time;
  while (true) {
    if (get_transfer_count() + extra_flows_.get_used_count() > 0)
      end_time = loop_.get_time() + kIdleTimeout;
    if (loop_.get_time() >= end_time) co_await slot_acquired_.wait();
    const TimePoint start_time = loop_.get_time();
    co_await sleep_for(loop_, kSampleInterval);
    const uint64_t previous_bytes =
        std::exchange(total_bytes, count_payload_bytes(transport_.get_statistics(), direction_));
    const LinkController::Sample sample{
        .interval = loop_.get_time() - start_time,
        .byte_count = total_bytes - previous_bytes,
        .flow_count = get_transfer_count(),
        .has_waiter = get_waiter_count() > 0,
        .is_at_rate_limit = is_at_rate_limit(),
        .queueing_delay = probe_.estimate_queueing_delay(),
        .path_rtt = estimate_path_rtt(),
        .link_rtt = probe_.estimate_link_rtt(),
        .quote_duration = stages_.get_mean_duration(Stage::kQuote),
        .payment_duration = stages_.get_mean_duration(Stage::kPayment)};
    controller_.add_sample(sample);
    if (sample.has_waiter || (sample.queueing_delay && get_transfer_count() > 0)) request_probes();
    resize_windows();
    spdlog::debug(
        "link at {:.2f} s: {:.1f} Mbit/s, queue {} ms, {}+{} of {} flows, {} of {} MiB held; "
        "chunks: {} quote, {} payment, {} queue, {} forwarding",
        to_seconds(loop_.get_time().time_since_epoch()),
        static_cast<double>(sample.byte_count) / to_seconds(sample.interval) / 125e3,
        sample.queueing_delay.value_or(0s) / 1ms, get_transfer_count(),
        extra_flows_.get_used_count(), get_limit(), memory_.get_used_count() / kMiB,
        memory_.get_capacity() / kMiB, stages_.count_chunks(Stage::kQuote),
        stages_.count_chunks(Stage::kPayment), stages_.count_chunks(Stage::kQueue),
        stages_.count_chunks(Stage::kForwarding));
  }
}

Task<> TransferWindow::sample_bottleneck() {
  uint64_t total_bytes = 0;
  Duration stall_duration{};
  while (true) {
    // The time in which a stalled source leaves every stage empty counts too.
    if (count_announced_chunks() == 0) co_await stages_.wait_for_chunk();
    const TimePoint start_time = loop_.get_time();
    co_await sleep_for(loop_, kBottleneckInterval);
    const Duration interval = loop_.get_time() - start_time;
    const bool waits_for_slot = get_waiter_count() > 0;
    const bool waits_for_memory = memory_.get_waiter_count() > 0;
    const uint64_t previous_bytes =
        std::exchange(total_bytes, count_payload_bytes(transport_.get_statistics(), direction_));
    stall_duration += interval;
    if (total_bytes != previous_bytes || stages_.count_chunks() == 0) stall_duration = {};
    const bool is_stalled = stall_duration >= kMinStallDuration;
    const bool is_memory_reused = get_rate() * to_seconds(kMaxResidenceDuration) >=
                                  static_cast<double>(memory_.get_capacity());
    detector_.add_sample(
        {.interval = interval,
         .timer_delay = interval - kBottleneckInterval,
         .occupancy = stages_.take_occupancy(interval),
         .is_at_rate_limit = is_at_rate_limit(),
         .is_link_full = is_link_full() &&
                         (waits_for_slot || probe_.estimate_queueing_delay() >= kMinVisibleDelay),
         .waits_for_slot = waits_for_slot,
         .lacks_connections = (waits_for_slot && get_limit() >= options_.max_transfer_count) ||
                              transport_.get_dial_budget() <= kScarceDialBudget,
         .lacks_memory = waits_for_memory && is_memory_reused && !is_stalled &&
                         controller_.is_limited_by_machine(),
         .lacks_input = direction_ == Direction::kUpload && count_announced_chunks() > 0 &&
                        !waits_for_memory && !is_stalled});
  }
}

}  // namespace larkspur::chunk_transfer
