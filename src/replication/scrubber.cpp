#include "replication/scrubber.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

constexpr Duration kMaxPassDuration = 30 * 24h;
constexpr Duration kMaxReadInterval = 10s;

}  // namespace

Scrubber::Scrubber(ReplicationContext context, ChunkStore& store, ChunkAccess& access)
    : context_(context), store_(store), access_(access), tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

Task<> Scrubber::run_passes() {
  std::optional<ChunkAddress> after = context_.random.generate_id<ChunkAddress>();
  TimePoint read_time = context_.get_time();
  for (uint64_t chunk_count = 0;;) {
    const Duration interval = std::min(get_required_interval(), kMaxReadInterval);
    co_await sleep_for(context_.loop, context_.random.add_jitter(interval));
    const uint64_t previous_count = std::exchange(chunk_count, store_.get_usage().chunk_count);
    // The reads that the monthly pass does not require yield to uploads and repair.
    const bool is_required =
        context_.get_time() + kMaxReadInterval - read_time >= get_required_interval();
    if (chunk_count == 0 || (chunk_count > previous_count && !is_required)) continue;
    read_time = context_.get_time();
    const auto entries = co_await store_.list_chunks({}, after, 1);
    if (!entries) continue;
    if (entries->empty()) {
      after.reset();
      continue;
    }
    const ChunkEntry entry = entries->front();
    const auto chunk = co_await access_.read_chunk(
        entry.address, context_.membership.get_own_record()->key, Priority::kBackground);
    if (!chunk && chunk.error().code == ErrorCode::kBusy) continue;
    context_.counters.scrubbed_bytes += entry.size;
    after = entry.address;
  }
}

Duration Scrubber::get_required_interval() const {
  const auto chunk_count = static_cast<int64_t>(store_.get_usage().chunk_count);
  return kMaxPassDuration / (chunk_count + 1);
}

}  // namespace larkspur::replication
