#include "node/replication/monitored_store.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/housekeeping.hpp"

namespace larkspur::replication {
namespace {

constexpr Duration kSuspicionDelay = 3s;
// A disk without writes is probed at this interval.
constexpr Duration kIdleProbeInterval = 20s;
static_assert(kIdleProbeInterval + MonitoredStore::kTimeout < 1min);
constexpr int kMaxFailedWriteCount = 3;
constexpr Duration kProbeInterval = 10s;
constexpr int kMaxRequiredProbeCount = 360;
constexpr Duration kTickInterval = 1s;
// A longer delay of a tick shows that this process lacks CPU time.
constexpr Duration kMaxTickDelay = 500ms;
// Bounds the time for which a lack of CPU time can hide a stalled disk.
constexpr int kMaxTickCount = 180;

template <typename T>
bool is_read_failure(const Result<T>& result) {
  return !result && (result.error().code == ErrorCode::kIoError ||
                     result.error().code == ErrorCode::kCorruptData);
}

}  // namespace

// A lack of space that the capacity does not show, as from a quota or a lack of inodes, is a fault
// too, because SpaceManager would release nothing for it.
template <typename T>
bool MonitoredStore::is_disk_fault(const Result<T>& result) const {
  if (result) return false;
  const ErrorCode code = result.error().code;
  const StoreUsage usage = store_.get_usage();
  return code == ErrorCode::kIoError || code == ErrorCode::kTimeout ||
         (code == ErrorCode::kDiskFull &&
          usage.stored_bytes + 2 * kMaxChunkSize <= usage.capacity_bytes);
}

template <typename T>
Task<Result<T>> MonitoredStore::run_operation(Task<Result<T>> operation) {
  // The callers' own timeouts are shorter and cancel this coroutine, so a stall is detected by a
  // timer instead of by the result.
  Timer stall_timer(loop_);
  stall_timer.schedule(kSuspicionDelay, [this] { start_diagnosis(); });
  Result<T> result = co_await run_with_timeout(loop_, kTimeout, std::move(operation));
  if (is_disk_fault(result)) start_diagnosis();
  co_return result;
}

template <typename T>
Task<Result<T>> MonitoredStore::run_read(ChunkAddress address, Task<Result<T>> read) {
  const uint64_t taken_loss_count = taken_loss_count_;
  Result<T> result = co_await run_operation(std::move(read));
  verifies_writes_ |= is_read_failure(result);
  if (!result && result.error().code == ErrorCode::kCorruptData) {
    // Counted twice, this loss would hide another one.
    if (taken_loss_count == taken_loss_count_) ++reported_loss_count_;
    listeners_.on_corruption(address);
  }
  if (!result && result.error().code == ErrorCode::kIoError && !failure_) {
    listeners_.on_read_error(address);
  }
  co_return result;
}

Task<Result<>> MonitoredStore::put_and_verify(ChunkAddress address, StoredChunk chunk) {
  CO_RETURN_IF_ERROR(co_await store_.put_chunk(address, chunk));
  const Result<StoredChunk> stored = co_await store_.get_chunk(address);
  verifies_writes_ = is_read_failure(stored);
  unreadable_write_.reset();
  if (!verifies_writes_) co_return {};
  unreadable_write_.emplace(address, std::move(chunk));
  co_return make_error(ErrorCode::kIoError, "cannot read what was just written: {}",
                       stored.error().message);
}

Task<Result<>> MonitoredStore::put_chunk(ChunkAddress address, StoredChunk chunk) {
  const ChunkEntry entry{address, static_cast<uint32_t>(chunk.payload.get_size())};
  Task<Result<>> write = verifies_writes_ ? put_and_verify(address, std::move(chunk))
                                          : store_.put_chunk(address, std::move(chunk));
  Result<> result = co_await run_operation(std::move(write));
  if (result) {
    failed_write_count_ = 0;
    schedule_idle_probe();
    if (listeners_.on_stored) listeners_.on_stored(entry);
  }
  // A timeout is left to the probe, which waits behind the same writes.
  if (is_disk_fault(result) && result.error().code != ErrorCode::kTimeout) ++failed_write_count_;
  listeners_.on_write();
  co_return result;
}

Task<Result<StoredChunk>> MonitoredStore::get_chunk(ChunkAddress address) {
  return run_read(address, store_.get_chunk(address));
}

Task<Result<StoredChunk>> MonitoredStore::get_unverified_chunk(ChunkAddress address) {
  return run_read(address, store_.get_unverified_chunk(address));
}

Task<Result<std::string>> MonitoredStore::get_proof(ChunkAddress address) {
  return run_read(address, store_.get_proof(address));
}

Task<Result<>> MonitoredStore::remove_chunk(ChunkAddress address) {
  return run_operation(store_.remove_chunk(address));
}

Task<Result<std::vector<ChunkEntry>>> MonitoredStore::list_chunks(AddressRange range,
                                                                  std::optional<ChunkAddress> after,
                                                                  size_t limit) {
  return run_operation(store_.list_chunks(range, after, limit));
}

Task<Result<std::vector<ChunkEntry>>> MonitoredStore::list_paid_since(
    int64_t min_unix_time_s, AddressRange range, std::optional<ChunkAddress> after, size_t limit) {
  return run_operation(store_.list_paid_since(min_unix_time_s, range, after, limit));
}

Task<Result<std::vector<RangeSummary>>> MonitoredStore::summarize_ranges(
    std::vector<AddressRange> ranges) {
  return run_operation(store_.summarize_ranges(std::move(ranges)));
}

Task<Result<>> MonitoredStore::probe_disk() {
  const Result<> result = co_await race(loop_, store_.probe_disk(), wait_for_stall());
  if (is_disk_fault(result)) start_diagnosis();
  co_return result;
}

Task<Result<>> MonitoredStore::refresh_index() { return run_operation(store_.refresh_index()); }

Task<Result<std::vector<ChunkAddress>>> MonitoredStore::list_corrupt_chunks() {
  return run_operation(store_.list_corrupt_chunks());
}

bool MonitoredStore::take_unreported_loss() {
  const uint64_t loss_count = store_.get_usage().unlisted_chunk_count;
  if (std::exchange(reported_loss_count_, loss_count) == loss_count) return false;
  ++taken_loss_count_;
  return true;
}

Task<Result<>> MonitoredStore::wait_for_stall() {
  const TimePoint start_time = loop_.get_time();
  TimePoint stall_start_time = start_time;
  for (int tick = 0; tick < kMaxTickCount && loop_.get_time() - stall_start_time < kTimeout;
       ++tick) {
    const uint64_t chunk_count = store_.get_usage().chunk_count;
    const TimePoint due_time = loop_.get_time() + kTickInterval;
    co_await sleep_for(loop_, kTickInterval);
    // Timers precede the loop's backlog. This result waits in it, as that of a disk operation does.
    co_await run_offloaded(loop_, WorkKind::kCompute, [] { return true; });
    const bool is_starved = loop_.get_time() - due_time > kMaxTickDelay;
    if (is_starved || store_.get_usage().chunk_count != chunk_count) {
      stall_start_time = loop_.get_time();
    }
  }
  co_return make_error(ErrorCode::kTimeout, "a test write has not finished after {} s",
                       (loop_.get_time() - start_time) / 1s);
}

void MonitoredStore::schedule_idle_probe() {
  idle_timer_.schedule(get_housekeeping_delay(loop_, kIdleProbeInterval), [this] {
    start_diagnosis();
    schedule_idle_probe();
  });
}

void MonitoredStore::start_diagnosis() {
  if (tasks_.get_task_count() == 0) tasks_.spawn(diagnose_disk());
}

Task<> MonitoredStore::diagnose_disk() {
  const Result<> probe = co_await probe_disk();
  if (!is_disk_fault(probe) && failed_write_count_ < kMaxFailedWriteCount) co_return;
  failure_ = probe ? fmt::format("{} writes in a row {}", failed_write_count_,
                                 unreadable_write_ ? "could not be read back" : "failed")
                   : probe.error().message;
  spdlog::error("the disk failed, withdrawing all positions: {}", *failure_);
  listeners_.on_health_change();

  for (bool has_recovered = false; !has_recovered;) {
    for (int success_count = 0; success_count < required_probe_count_;) {
      co_await sleep_for(loop_, kProbeInterval);
      success_count = is_disk_fault(co_await probe_disk()) ? 0 : success_count + 1;
    }
    // A disk that fails repeatedly stays out longer each time.
    required_probe_count_ = std::min(2 * required_probe_count_, kMaxRequiredProbeCount);
    has_recovered =
        !unreadable_write_ || !is_disk_fault(co_await run_operation(put_and_verify(
                                  unreadable_write_->first, unreadable_write_->second)));
  }
  failed_write_count_ = 0;
  failure_.reset();
  spdlog::info("the disk works again");
  listeners_.on_health_change();
}

}  // namespace larkspur::replication
