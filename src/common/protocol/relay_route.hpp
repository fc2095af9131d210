#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/signature.hpp"

namespace larkspur {

inline constexpr size_t kMaxRelayCount = 3;

struct RelayAddress {
  Endpoint endpoint;
  PublicKey key;
  bool operator==(const RelayAddress&) const = default;
};

// How a node behind NAT is reached. A dialable node has no relays.
struct RelayRoute {
  std::vector<RelayAddress> relays;
  // Whether the node's connections come from several subnets, as behind some carriers' NAT.
  bool has_address_pool = false;
  bool operator==(const RelayRoute&) const = default;
};

// Returns the last address of the IPv4 /16 or IPv6 /32 of `address`, which equals no subnet.
inline IpAddress get_address_pool(IpAddress address) {
  std::fill(address.bytes.begin() + (address.is_v4() ? 14 : 4), address.bytes.end(), 0xff);
  return address;
}

// Returns the failure domain of a node with `route` whose connections come from `address`.
inline IpAddress get_failure_domain(const IpAddress& address, const RelayRoute& route) {
  return route.has_address_pool ? get_address_pool(address) : address.get_subnet();
}

inline bool is_valid_destination(const Endpoint& endpoint) {
  return !endpoint.address.is_unspecified() && endpoint.port != 0;
}

// Converts two message fields to an endpoint that can be dialled.
inline Result<Endpoint> decode_endpoint(std::string_view ip_address, uint32_t port) {
  const auto address = IpAddress::from_bytes(ip_address);
  if (!address || port > std::numeric_limits<uint16_t>::max() ||
      !is_valid_destination({*address, static_cast<uint16_t>(port)})) {
    return make_error(ErrorCode::kProtocolError, "ip_address is invalid, or port {} is", port);
  }
  return Endpoint{*address, static_cast<uint16_t>(port)};
}

}  // namespace larkspur
