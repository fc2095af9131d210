#include "link.hpp"

#include <algorithm>

namespace testbed {

void Channel::configure(const ChannelSettings& settings, std::uint32_t seed) {
  const std::scoped_lock lock(mutex_);
  settings_ = settings;
  // Adjacent seeds would give a linear congruential generator correlated sequences.
  std::seed_seq sequence{seed};
  random_.seed(sequence);
}

std::optional<Clock::time_point> Channel::schedule_packet(Clock::time_point arrival,
                                                          std::size_t size, bool is_syn) {
  const std::scoped_lock lock(mutex_);
  if (settings_.bits_per_second > 0) {
    const auto start = std::max(arrival, transmitter_idle_);
    if (start - arrival > settings_.queue_limit) {
      ++counters_.overflow_packets;
      return std::nullopt;
    }
    const std::chrono::duration<double> transmission(static_cast<double>(size) * 8 /
                                                     settings_.bits_per_second);
    transmitter_idle_ = start + std::chrono::round<Clock::duration>(transmission);
  }
  if (std::bernoulli_distribution(settings_.loss_probability)(random_)) {
    ++counters_.lost_packets;
    return std::nullopt;
  }
  counters_.bytes += size;
  counters_.syn_packets += is_syn ? 1 : 0;
  const std::chrono::microseconds jitter(
      std::uniform_int_distribution<std::int64_t>(0, settings_.jitter.count())(random_));
  last_departure_ =
      std::max(last_departure_, std::max(arrival, transmitter_idle_) + settings_.latency + jitter);
  return last_departure_;
}

ChannelCounters Channel::get_counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

}  // namespace testbed
