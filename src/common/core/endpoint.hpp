#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/core/result.hpp"

namespace larkspur {

// An IPv6 address, or an IPv4 address in its mapped form ::ffff:a.b.c.d.
struct IpAddress {
  std::array<unsigned char, 16> bytes{};

  static IpAddress from_v4(uint32_t address);
  static std::optional<IpAddress> from_bytes(std::string_view bytes);
  static std::optional<IpAddress> from_text(std::string_view text);

  bool is_v4() const;
  // Returns whether this is 0.0.0.0 or ::.
  bool is_unspecified() const;
  // Returns the IPv4 /24 or IPv6 /48 network address.
  IpAddress get_subnet() const;
  std::string to_bytes() const { return {bytes.begin(), bytes.end()}; }
  std::string to_text() const;

  auto operator<=>(const IpAddress&) const = default;
};

struct Endpoint {
  IpAddress address;
  uint16_t port = 0;

  std::string to_text() const;
  auto operator<=>(const Endpoint&) const = default;
};

// A host name or IP address with a port, as a user writes it.
struct HostPort {
  std::string host;
  uint16_t port = 0;

  // Accepts "name:port", "a.b.c.d:port" and "[ipv6]:port".
  static Result<HostPort> from_text(std::string_view text);
  std::string to_text() const;
  auto operator<=>(const HostPort&) const = default;
};

}  // namespace larkspur
