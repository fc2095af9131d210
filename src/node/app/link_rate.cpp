#include "node/app/link_rate.hpp"

#include "common/core/async.hpp"
#include "common/core/bytes.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kRequestSize = 500 * kKiB;
constexpr size_t kMaxConnectionCount = 32;
constexpr Duration kMinRoundDuration = 4s;
// In a shorter last round, the round trips take much of the time. They last as long as the quickest
// round, but that estimate is noisy, so it raises the rate only by a bounded factor.
constexpr Duration kMaxCorrectedDuration = 2s;
constexpr int kMaxCorrectionFactor = 4;

}  // namespace

Task<Result<uint64_t>> measure_link(EventLoop& loop, SendFunction send_bytes) {
  uint64_t rate = 0;
  Duration min_duration = Duration::max();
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
    min_duration = std::min(min_duration, duration);
    if (connection_count == kMaxConnectionCount && duration < kMaxCorrectedDuration) {
      const Duration transfer_duration =
          std::max(duration - min_duration, duration / kMaxCorrectionFactor);
      rate =
          std::max<uint64_t>(rate, (connection_count - 1) * kRequestSize * 1s / transfer_duration);
    }
  }
  co_return rate;
}

}  // namespace larkspur::node_app
