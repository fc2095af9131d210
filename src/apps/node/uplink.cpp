#include "apps/node/uplink.hpp"

#include "core/async.hpp"
#include "core/bytes.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kRequestSize = 500 * kKiB;
constexpr size_t kMaxConnectionCount = 32;
constexpr Duration kMinRoundDuration = 4s;

}  // namespace

Task<Result<uint64_t>> measure_uplink(EventLoop& loop, SendFunction send_bytes) {
  uint64_t rate = 0;
  for (size_t connection_count = 1; connection_count <= kMaxConnectionCount;
       connection_count *= 2) {
    std::vector<Task<Result<>>> requests(connection_count);
    std::ranges::generate(requests, [&] { return send_bytes(kRequestSize); });
    const TimePoint start_time = loop.get_time();
    for (const Result<>& result : co_await gather(loop, std::move(requests)))
      CO_RETURN_IF_ERROR(result);
    const Duration duration = std::max<Duration>(loop.get_time() - start_time, 1ms);
    rate = std::max<uint64_t>(rate, connection_count * kRequestSize * 1s / duration);
    if (duration >= kMinRoundDuration) break;
  }
  co_return rate;
}

}  // namespace larkspur::node_app
