#include "client/chunk_transfer/bottleneck_detector.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace larkspur::chunk_transfer {
namespace {

constexpr Duration kRecentTimeConstant = 3s;
constexpr Duration kMaxTimerDelay = 20ms;
// With fewer chunks in all stages, the processor is keeping up with its input.
constexpr double kMinBacklogCount = 4;

Bottleneck classify_sample(const BottleneckDetector::Sample& sample) {
  const auto count = [&](Stage stage) { return sample.occupancy.at(static_cast<size_t>(stage)); };
  const double total_count = std::reduce(sample.occupancy.begin(), sample.occupancy.end());
  const double cipher_count = count(Stage::kEncryption) + count(Stage::kDecryption);
  if (sample.is_at_rate_limit) return Bottleneck::kBwlimit;
  if (total_count >= kMinBacklogCount &&
      (sample.timer_delay > kMaxTimerDelay || cipher_count > total_count / 2))
    return Bottleneck::kCpu;
  if (count(Stage::kOutput) > total_count / 2) return Bottleneck::kOutput;
  if (sample.is_link_full) return Bottleneck::kLink;
  if (sample.lacks_connections) return Bottleneck::kRouter;
  if (sample.waits_for_slot) return Bottleneck::kLink;
  if (sample.lacks_input) return Bottleneck::kSource;
  if (count(Stage::kPayment) > total_count / 3) return Bottleneck::kLedger;
  return sample.lacks_memory ? Bottleneck::kMemory : Bottleneck::kNodes;
}

}  // namespace

void BottleneckDetector::add_sample(const Sample& sample) {
  const double interval_s = to_seconds(sample.interval);
  for (double& seconds : recent_seconds_)
    seconds *= std::exp(-interval_s / to_seconds(kRecentTimeConstant));
  const auto index = static_cast<size_t>(classify_sample(sample));
  recent_seconds_.at(index) += interval_s;
  total_seconds_.at(index) += interval_s;
}

std::optional<Bottleneck> BottleneckDetector::find_longest(const Seconds& seconds) {
  const auto index = std::ranges::max_element(seconds) - seconds.begin();
  if (seconds.at(index) == 0) return std::nullopt;
  return static_cast<Bottleneck>(index);
}

}  // namespace larkspur::chunk_transfer
