#include "testing/world/network.hpp"

namespace larkspur::sim {
namespace {

// Subnet n is 11.0.0.0 + 256 n. No packet leaves the process.
constexpr uint32_t kFirstSubnet = 11U << 16;

}  // namespace

Host& Network::add_host(uint64_t seed) {
  Host& host = hosts_.emplace_back(hosts_.size(), scheduler_.add_loop(), seed);
  assign_new_address(host);
  return host;
}

void Network::assign_new_address(Host& host) {
  host.address = IpAddress::from_v4((kFirstSubnet + hosts_by_subnet_.size()) << 8 | 1);
  hosts_by_subnet_.push_back(&host);
  // A NAT mapping includes the public address.
  host.nat_mapping_times.clear();
}

void Network::assign_address_in_subnet(Host& host, const Host& neighbor) {
  uint32_t bits = get_v4_bits(neighbor.address) + 1;
  while (!hosts_in_shared_subnets_.emplace(bits, &host).second) ++bits;
  host.address = IpAddress::from_v4(bits);
}

Host* Network::find_route(const Host& source, const IpAddress& address) const {
  const uint32_t subnet_index = (get_v4_bits(address) >> 8) - kFirstSubnet;
  if (!source.is_online || subnet_index >= hosts_by_subnet_.size()) return nullptr;
  const auto shared = hosts_in_shared_subnets_.find(get_v4_bits(address));
  Host* target =
      shared == hosts_in_shared_subnets_.end() ? hosts_by_subnet_[subnet_index] : shared->second;
  const bool is_cut = target != &source && partition_ && partition_(source, *target);
  return target->address != address || is_cut ? nullptr : target;
}

bool Network::drops_dial(const Host& source, const IpAddress& address) const {
  const Host* target = dial_filter_ ? find_route(source, address) : nullptr;
  return target != nullptr && dial_filter_(source, *target);
}

bool Network::blocks_handshake(const IpAddress& source_address, const Host& target) const {
  const Host* source = handshake_filter_ ? find_route(target, source_address) : nullptr;
  return source != nullptr && handshake_filter_(*source, target);
}

bool Network::accepts_connection(const Host& source, const Endpoint& endpoint) const {
  const Host* target = find_route(source, endpoint.address);
  return target != nullptr && acknowledges_bytes(source, endpoint) &&
         !drops_dial(source, endpoint.address) &&
         (target->firewall == Firewall::kOpen || target->firewall == Firewall::kStall);
}

bool Network::acknowledges_bytes(const Host& source, const Endpoint& endpoint) const {
  const Host* target = find_route(source, endpoint.address);
  return target != nullptr && target->is_online &&
         target->transports_by_port.contains(endpoint.port) &&
         !(partition_ && partition_(*target, source));
}

Duration Network::occupy_link(TimePoint now, TimePoint& free_time, double bytes_per_second,
                              size_t size, bool is_bulk) {
  const Duration duration = from_seconds(static_cast<double>(size) / bytes_per_second);
  free_time = std::max(free_time, now) + duration;
  return is_bulk ? free_time - now : duration;
}

Duration Network::draw_path_delay(Host& source, const Host& target, size_t size,
                                  int round_trip_count) {
  constexpr Duration kMinRetransmissionTimeout = 200ms;
  const Duration latency = std::max(kLookahead, source.link.latency + target.link.latency);
  Duration delay = latency * (1 + 2 * round_trip_count);
  const size_t segment_count = 1 + size / kSegmentSize;
  const double loss_fraction = source.link.loss_fraction + target.link.loss_fraction;
  if (source.random.generate_fraction() < loss_fraction * static_cast<double>(segment_count)) {
    // Later segments trigger a fast retransmit. A short packet waits for the timer.
    delay += 2 * latency + (segment_count > 3 ? 0ms : kMinRetransmissionTimeout);
  }
  return delay;
}

}  // namespace larkspur::sim
