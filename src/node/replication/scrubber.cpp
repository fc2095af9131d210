#include "node/replication/scrubber.hpp"

#include <algorithm>

#include "common/core/housekeeping.hpp"

namespace larkspur::replication {
namespace {

constexpr Duration kMaxPassDuration = 30 * 24h;
constexpr Duration kMaxReadInterval = 10s;
// With this speed-up, a node that runs for six hours a day still completes its pass in time.
constexpr int kCatchUpFactor = 4;
constexpr Duration kSaveInterval = 1min;
// The value is the cursor, followed by the schedule time as 8 bytes of Unix seconds.
constexpr const char* kValueName = "scrubber";

}  // namespace

Scrubber::Scrubber(ReplicationContext context, ChunkStore& store, ChunkAccess& access,
                   StateStore& state)
    : context_(context),
      store_(store),
      access_(access),
      state_(state),
      cursor_(context.random.generate_id<ChunkAddress>()),
      schedule_time_(context.loop.get_unix_time()),
      tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

Task<> Scrubber::run_passes() {
  co_await load_progress();
  TimePoint save_time = context_.get_time();
  for (uint64_t chunk_count = 0;;) {
    const Duration interval = std::min(get_required_interval() / kCatchUpFactor, kMaxReadInterval);
    co_await sleep_for(context_.loop, interval == kMaxReadInterval
                                          ? get_housekeeping_delay(context_.loop, interval)
                                          : context_.random.add_jitter(interval));
    const uint64_t previous_count = std::exchange(chunk_count, store_.get_usage().chunk_count);
    const UnixTime now = context_.loop.get_unix_time();
    // The bounds also apply after a correction of the clock.
    schedule_time_ = std::clamp(schedule_time_, now - kMaxPassDuration, now);
    const UnixTime due_time = schedule_time_ + get_required_interval();
    // A small store is also read ahead of the schedule, unless uploads or repair are writing to it.
    const bool has_idle_time = interval == kMaxReadInterval && chunk_count <= previous_count;
    if (chunk_count == 0 || (now < due_time && !has_idle_time)) continue;
    if (!co_await read_next_chunk()) continue;
    schedule_time_ = std::min(due_time, now);
    if (context_.get_time() - save_time < kSaveInterval) continue;
    save_time = context_.get_time();
    co_await save_progress();
  }
}

Task<bool> Scrubber::read_next_chunk() {
  auto entries = co_await store_.list_chunks({}, cursor_, 1);
  if (entries && entries->empty()) entries = co_await store_.list_chunks({}, std::nullopt, 1);
  if (!entries || entries->empty()) co_return false;
  const ChunkEntry entry = entries->front();
  const auto chunk =
      co_await access_.read_for_proof(entry.address, context_.membership.get_own_record()->key);
  if (!chunk && chunk.error().code == ErrorCode::kBusy) co_return false;
  context_.counters.scrubbed_bytes += entry.size;
  cursor_ = entry.address;
  co_return true;
}

Task<> Scrubber::load_progress() {
  const std::string value = (co_await state_.load_value(kValueName)).value_or("");
  if (value.size() != ChunkAddress::kSize + sizeof(uint64_t)) co_return;
  cursor_ = *ChunkAddress::from_bytes(value.substr(0, ChunkAddress::kSize));
  schedule_time_ =
      UnixTime(std::chrono::seconds(decode_big_endian<uint64_t>(&value[ChunkAddress::kSize])));
}

// A failed save only makes the next process repeat some reads.
Task<> Scrubber::save_progress() {
  const auto time_s = static_cast<uint64_t>(to_unix_seconds(schedule_time_));
  co_await state_.save_value(kValueName, cursor_.to_bytes() + encode_big_endian(time_s));
}

Duration Scrubber::get_required_interval() const {
  const auto chunk_count = static_cast<int64_t>(store_.get_usage().chunk_count);
  return kMaxPassDuration / (chunk_count + 1);
}

}  // namespace larkspur::replication
