#include "common/transport/request_throttle.hpp"

namespace larkspur::transport {
namespace {

// Many times the pings and gossip of a peer.
constexpr double kBytesPerSecond = 4 * kKiB;
constexpr Duration kCleanupInterval = 1min;
constexpr size_t kMaxGenerationSize = 8192;

}  // namespace

bool RequestThrottle::try_charge_bytes(const IpAddress& address, TrafficClass traffic_class,
                                       size_t byte_count) {
  const bool is_exceeded = upload_limiter_.is_exceeded() || download_limiter_.is_exceeded();
  const IpAddress subnet = address.get_subnet();
  const uint64_t upload_rate = upload_limiter_.get_rate().value_or(0);
  const bool is_shared =
      upload_rate > 0 &&
      (traffic_class == TrafficClass::kHandshake || upload_limiter_.is_exceeded()) &&
      !known_subnets_[0].contains(subnet) && !known_subnets_[1].contains(subnet);
  if (!is_exceeded && !is_shared) return true;
  const TimePoint now = loop_.get_time();
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kCleanupInterval;
    std::erase_if(buckets_,
                  [&](const auto& entry) { return entry.second.count_tokens(now) >= kBurstSize; });
  }
  TokenBucket& bucket =
      buckets_.try_emplace({subnet, traffic_class}, kBytesPerSecond, kBurstSize, now).first->second;
  const double token_count = bucket.count_tokens(now);
  if (is_exceeded && token_count < static_cast<double>(byte_count)) return false;
  if (is_shared && !try_charge_unknown_subnet(byte_count, upload_rate,
                                              kBurstSize - token_count <= kBytesPerSecond))
    return false;
  bucket.remove_tokens(static_cast<double>(byte_count), now);
  return true;
}

// Half of the bucket is a reserve for subnets that have used little, so that a few cannot lock out
// all clients.
bool RequestThrottle::try_charge_unknown_subnet(size_t byte_count, uint64_t upload_rate,
                                                bool may_use_reserve) {
  const double cost = static_cast<double>(byte_count) / static_cast<double>(upload_rate);
  const double capacity = shared_bucket_.get_capacity();
  if (shared_bucket_.count_tokens(loop_.get_time()) <
      std::min(cost + (may_use_reserve ? 0 : capacity / 2), capacity))
    return false;
  shared_bucket_.remove_tokens(cost, loop_.get_time());
  return true;
}

void RequestThrottle::record_answer(const IpAddress& address) {
  if (known_subnets_[0].size() == kMaxGenerationSize)
    known_subnets_[1] = std::exchange(known_subnets_[0], {});
  known_subnets_[0].insert(address.get_subnet());
}

}  // namespace larkspur::transport
