#include "node/app/payload_budget.hpp"

#include <algorithm>

#include "common/core/page_arena.hpp"
#include "common/platform/server_process.hpp"

namespace larkspur::node_app {
namespace {

constexpr uint64_t kMaxResidentBytes = 64 * kMiB;
// For the buffers that no permit covers, and for the growth between two updates.
constexpr uint64_t kMarginBytes = 9 * kMiB;
constexpr size_t kArenaResidentLimit = 32 * kMiB;
constexpr Duration kUpdateInterval = 50ms;

}  // namespace

PayloadBudget::PayloadBudget(EventLoop& loop) : loop_(loop) {
  get_payload_arena().set_resident_limit(kArenaResidentLimit);
}

uint64_t PayloadBudget::get_byte_count() {
  if (update_time_ && loop_.get_time() - *update_time_ < kUpdateInterval) return byte_count_;
  update_time_ = loop_.get_time();
  constexpr uint64_t kUsableBytes = kMaxResidentBytes - kMarginBytes;
  const uint64_t limit = kUsableBytes + get_payload_arena().estimate_resident_size();
  byte_count_ = limit - std::min(limit, platform::get_resident_bytes());
  return byte_count_;
}

}  // namespace larkspur::node_app
