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
  while (true) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(get_read_interval()));
    if (store_.get_usage().chunk_count == 0) continue;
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

Duration Scrubber::get_read_interval() const {
  const auto chunk_count = static_cast<int64_t>(store_.get_usage().chunk_count);
  return std::min(kMaxPassDuration / (chunk_count + 1), kMaxReadInterval);
}

}  // namespace larkspur::replication
