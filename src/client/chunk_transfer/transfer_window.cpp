#include "client/chunk_transfer/transfer_window.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::chunk_transfer {
namespace {

constexpr Duration kSampleInterval = 50ms;
// The sampling stops this long after the last transfer.
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kMinVisibleDelay = 5ms;
constexpr size_t kMinCatchUpFlowCount = 8;
constexpr size_t kMinLeadCount = 16;
constexpr size_t kInitialLeadCount = 32;  // Until the rate is known.
constexpr Duration kLeadDuration = 3s;
constexpr int kLeadRoundTripCount = 3;
constexpr uint64_t kMinMemoryBytes = 96 * kMiB;
// Quote, payment, transfer and forwarding take about 3 s, which at 1 Gbit/s is this much.
constexpr uint64_t kGigabitMemoryBytes = 384 * kMiB;
// The average rate of 1 Gbit/s stays below this.
constexpr double kGigabitRate = 150e6 / kMaxChunkSize;
// A slower link keeps more seconds in memory, so that a few stalled groups cannot idle it.
constexpr Duration kMemoryDuration = 20s;
// About twice the round trips of a chunk's quote, payment and transfer under loss-based TCP.
constexpr int kMemoryRoundTripCount = 60;
// A faster link keeps this much of its further rate in memory. A LAN needs almost none.
constexpr Duration kMaxFastMemoryDuration = 6s;
constexpr int kFastMemoryRoundTripCount = 200;
constexpr Duration kStallCheckInterval = 1s;
constexpr int kStallRoundTripCount = 4;
// An echo per 128 KiB keeps the probes below 0.5% of a slow link.
constexpr double kProbeCountPerChunk = 8;

}  // namespace

// The sizes are from journal/measurements/scale-0.4.0.md.
uint64_t compute_gigabit_memory(int section_depth, uint64_t max_transfer_count) {
  constexpr uint64_t kBytesPerSection = kMiB;
  // The caches of records hold no more sections than this depth has.
  constexpr int kMaxCachedDepth = 7;
  // The transport keeps eight connections of 20 KiB for seven transfers. All count from the start,
  // because the heap does not return the memory of freed chunks when more connections open.
  constexpr uint64_t kBytesPerTransfer = 23 * kKiB;
  constexpr uint64_t kSpareBytes = 32 * kMiB;
  const uint64_t peer_bytes = (kBytesPerSection << std::min(section_depth, kMaxCachedDepth)) +
                              max_transfer_count * kBytesPerTransfer;
  return kGigabitMemoryBytes + kSpareBytes -
         std::clamp(peer_bytes, kSpareBytes, kGigabitMemoryBytes / 2);
}

TransferWindow::TransferWindow(const NetworkContext& context, const ClientOptions& options,
                               QueueProbe& probe, Direction direction)
    : loop_(context.loop),
      transport_(context.transport),
      parameters_(context.network.parameters),
      probe_(probe),
      options_(options),
      direction_(direction),
      max_memory_bytes_(options.max_memory_bytes),
      max_transfer_count_(options.max_transfer_count),
      controller_(options.max_transfer_count),
      gigabit_bucket_(kGigabitRate * kMaxChunkSize, kGigabitMemoryBytes, loop_.get_time()),
      memory_(loop_, kMinMemoryBytes),
      lead_(loop_, kInitialLeadCount),
      slots_(loop_, controller_.get_limit()),
      lead_gate_(loop_, lead_),
      slot_gate_(loop_, slots_),
      extra_flows_(loop_, options.max_transfer_count),
      slot_acquired_(loop_),
      sampler_(loop_) {
  sampler_.spawn(sample_link());
  sampler_.spawn(sample_bottleneck());
}

Task<Semaphore::Permit> TransferWindow::acquire_memory(uint64_t byte_count) {
  // The paths' minimum round trips must be known before the transfers build a queue.
  if (memory_.get_used_count() > get_limit() * kMaxChunkSize) request_probes();
  return memory_.acquire(byte_count);
}

Task<Semaphore::Permit> TransferWindow::acquire_lead(bool is_preferred, RankFunction get_rank) {
  if (lead_.get_used_count() > get_limit()) request_probes();
  return is_preferred ? lead_.acquire() : lead_gate_.acquire_permit(std::move(get_rank));
}

Task<Semaphore::Permit> TransferWindow::acquire_slot(bool is_preferred, RankFunction get_rank) {
  Task<Semaphore::Permit> acquisition =
      is_preferred ? slots_.acquire() : slot_gate_.acquire_permit(std::move(get_rank));
  Semaphore::Permit slot = co_await acquisition;
  slot_acquired_.notify_all();
  co_return slot;
}

std::shared_ptr<const void> TransferWindow::try_acquire_extra_flow() {
  if (get_waiter_count() > 0 ||
      get_transfer_count() + extra_flows_.get_used_count() >= controller_.get_flow_limit()) {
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
         count_chunks(kMemoryDuration / 2) >= kGigabitMemoryBytes / kMaxChunkSize;
}

size_t TransferWindow::count_chunks(Duration duration) const {
  return static_cast<size_t>(controller_.get_peak_rate() * to_seconds(duration));
}

uint64_t TransferWindow::compute_memory_limit(uint64_t base_bytes) const {
  if (!has_exceeded_gigabit_) return base_bytes;
  const double excess_rate = std::max(controller_.get_peak_rate() - kGigabitRate, 0.0);
  const Duration duration =
      std::min(kFastMemoryRoundTripCount * estimate_path_rtt(), kMaxFastMemoryDuration);
  const auto excess_bytes =
      static_cast<uint64_t>(excess_rate * to_seconds(duration)) * kMaxChunkSize;
  return std::max(base_bytes, std::min(base_bytes + excess_bytes, max_memory_bytes_));
}

std::optional<Duration> TransferWindow::estimate_transfer_duration() const {
  if (get_rate() < kKiB) return std::nullopt;
  return from_seconds(static_cast<double>(std::max<size_t>(get_transfer_count(), 1)) /
                      controller_.get_rate());
}

size_t TransferWindow::get_waiter_count() const {
  return slots_.get_waiter_count() + slot_gate_.get_waiter_count();
}

void TransferWindow::request_probes() {
  const double probe_rate =
      controller_.has_steady_rate() ? controller_.get_peak_rate() * kProbeCountPerChunk : 10;
  probe_.request_samples(from_seconds(1 / std::clamp(probe_rate, 0.5, 10.0)));
}

std::optional<Bottleneck> TransferWindow::get_present_bottleneck() const {
  return stages_.count_chunks() > 0 ? detector_.get_present_bottleneck() : std::nullopt;
}

TransferReport TransferWindow::make_report() const {
  return {detector_.get_overall_bottleneck().value_or(Bottleneck::kNodes),
          stages_.compute_percentiles()};
}

Task<> TransferWindow::sample_bottleneck() {
  constexpr Duration kInterval = 200ms;
  constexpr double kLimitedRateShare = 0.8;
  while (true) {
    co_await stages_.wait_for_chunk();
    const TimePoint start_time = loop_.get_time();
    co_await sleep_for(loop_, kInterval);
    const Duration interval = loop_.get_time() - start_time;
    const auto rate_limit =
        options_.get_rate_limit ? options_.get_rate_limit(direction_) : std::nullopt;
    const bool waits_for_slot = get_waiter_count() > 0;
    const bool waits_for_memory = memory_.get_waiter_count() > 0;
    detector_.add_sample(
        {.interval = interval,
         .timer_delay = interval - kInterval,
         .occupancy = stages_.take_occupancy(interval),
         .is_at_rate_limit =
             rate_limit && get_rate() >= kLimitedRateShare * static_cast<double>(*rate_limit),
         .is_link_full = is_link_full() &&
                         (waits_for_slot || probe_.estimate_queueing_delay() >= kMinVisibleDelay),
         .waits_for_slot = waits_for_slot,
         .lacks_connections = waits_for_slot && get_limit() >= max_transfer_count_,
         .lacks_memory = is_memory_bound(),
         .lacks_input = has_input_ && has_input_() && !waits_for_memory});
  }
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
    const TransportStatistics statistics = transport_.get_statistics();
    const uint64_t previous_bytes = std::exchange(
        total_bytes, direction_ == Direction::kUpload ? statistics.sent_payload_bytes
                                                      : statistics.received_payload_bytes);
    const ConcurrencyController::Sample sample{.interval = loop_.get_time() - start_time,
                                               .byte_count = total_bytes - previous_bytes,
                                               .has_waiter = get_waiter_count() > 0,
                                               .queueing_delay = probe_.estimate_queueing_delay(),
                                               .path_rtt = estimate_path_rtt(),
                                               .link_rtt = probe_.estimate_link_rtt()};
    controller_.add_sample(sample);
    gigabit_bucket_.remove_tokens(static_cast<double>(sample.byte_count), loop_.get_time());
    has_exceeded_gigabit_ |= gigabit_bucket_.count_tokens(loop_.get_time()) < 0;
    if (sample.has_waiter || (sample.queueing_delay && get_transfer_count() > 0)) request_probes();
    slots_.set_capacity(controller_.get_limit());
    lead_.set_capacity(
        std::max(has_steady_rate() ? kMinLeadCount : kInitialLeadCount,
                 count_chunks(kLeadDuration + kLeadRoundTripCount * estimate_path_rtt())));
    memory_.set_capacity(std::clamp<uint64_t>(
        count_chunks(kMemoryDuration + kMemoryRoundTripCount * estimate_path_rtt()) * kMaxChunkSize,
        kMinMemoryBytes,
        compute_memory_limit(
            compute_gigabit_memory(parameters_.section_depth, max_transfer_count_))));
    spdlog::debug(
        "link at {:.2f} s: {:.1f} Mbit/s, queue {} ms, {}+{} of {} flows, {} waiting, {} MiB held",
        to_seconds(loop_.get_time().time_since_epoch()),
        static_cast<double>(sample.byte_count) / to_seconds(sample.interval) / 125e3,
        sample.queueing_delay.value_or(0s) / 1ms, get_transfer_count(),
        extra_flows_.get_used_count(), get_limit(), get_waiter_count(),
        memory_.get_used_count() / kMiB);
  }
}

}  // namespace larkspur::chunk_transfer
