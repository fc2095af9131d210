#include "link.hpp"

#include <algorithm>

namespace testbed {

void Channel::configure(const ChannelSettings& settings, std::uint32_t seed) {
  const std::scoped_lock lock(mutex_);
  settings_ = settings;
  has_fair_queueing_ = settings.has_fair_queueing;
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

void Channel::add_fair_packet(Packet packet, std::size_t size, std::uint64_t flow_id) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t tag = std::max(last_tags_[flow_id], served_tag_) + size;
  last_tags_[flow_id] = tag;
  fair_queue_.emplace(tag,
                      QueuedPacket{.packet = std::move(packet), .size = size, .flow_id = flow_id});
  const std::chrono::duration<double> backlog(static_cast<double>(queued_bytes_) * 8 /
                                              settings_.bits_per_second);
  queued_bytes_ += size;
  if (backlog <= settings_.queue_limit) return;
  const auto entry = fair_queue_.extract(std::prev(fair_queue_.end()));
  const QueuedPacket& dropped = entry.mapped();
  last_tags_[dropped.flow_id] = entry.key() - dropped.size;
  queued_bytes_ -= dropped.size;
  ++counters_.overflow_packets;
}

std::optional<Packet> Channel::take_fair_packet(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  if (fair_queue_.empty() || transmitter_idle_ > now) return std::nullopt;
  auto entry = fair_queue_.extract(fair_queue_.begin());
  auto& [packet, size, flow_id] = entry.mapped();
  served_tag_ = entry.key();
  if (last_tags_[flow_id] <= served_tag_) last_tags_.erase(flow_id);
  queued_bytes_ -= size;
  packet.due = std::max(packet.due, transmitter_idle_);
  return std::move(packet);
}

bool Channel::has_fair_packet() const {
  const std::scoped_lock lock(mutex_);
  return !fair_queue_.empty();
}

ChannelCounters Channel::get_counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

}  // namespace testbed
