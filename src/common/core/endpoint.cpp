#include "common/core/endpoint.hpp"

#include <algorithm>
#include <charconv>

#include "common/core/bytes.hpp"
#include "common/platform/socket.hpp"

namespace larkspur {
namespace {

constexpr size_t kV4Offset = 12;

}  // namespace

IpAddress IpAddress::from_v4(uint32_t address) { return {platform::make_v4_address(address)}; }

std::optional<IpAddress> IpAddress::from_bytes(std::string_view bytes) {
  IpAddress result;
  if (bytes.size() != result.bytes.size()) return std::nullopt;
  std::ranges::copy(bytes, result.bytes.begin());
  return result;
}

std::optional<IpAddress> IpAddress::from_text(std::string_view text) {
  const auto bytes = platform::parse_address(std::string(text));
  return bytes ? std::optional(IpAddress{*bytes}) : std::nullopt;
}

bool IpAddress::is_v4() const { return platform::is_v4_address(bytes); }

bool IpAddress::is_unspecified() const { return *this == IpAddress{} || *this == from_v4(0); }

IpAddress IpAddress::get_subnet() const {
  IpAddress subnet = *this;
  std::fill(subnet.bytes.begin() + (is_v4() ? kV4Offset + 3 : 6), subnet.bytes.end(), 0);
  return subnet;
}

std::string IpAddress::to_text() const { return platform::format_address(bytes); }

std::string Endpoint::to_text() const { return HostPort{address.to_text(), port}.to_text(); }

Result<HostPort> HostPort::from_text(std::string_view text) {
  text = trim_text(text);
  const size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const std::string_view digits = text.substr(std::min(text.size(), host.size() + 1));
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);

  uint16_t port = 0;
  const auto [end, error] =
      std::from_chars(std::to_address(digits.begin()), std::to_address(digits.end()), port);
  if (error != std::errc() || end != std::to_address(digits.end()) || host.empty() ||
      !std::ranges::all_of(host,
                           [](char character) { return character > ' ' && character <= '~'; }) ||
      host.find_first_of(has_brackets ? "/[]" : "/[]:") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "endpoint '{}' is not HOST:PORT or [IPV6]:PORT with a port of at most 65535",
                      text);
  }
  return HostPort{std::string(host), port};
}

std::string HostPort::to_text() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

}  // namespace larkspur
