#include "common/transport/proxy.hpp"

#include <algorithm>
#include <charconv>

#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"
#include "common/transport/socket.hpp"

namespace larkspur {
namespace {

constexpr size_t kAddressBitCount = 128;
constexpr size_t kV4BitCount = 32;

// `range` is an address with an optional "/PREFIX_LENGTH".
bool is_in_range(const IpAddress& address, std::string_view range) {
  const std::string_view base_text = range.substr(0, range.find('/'));
  const std::optional<IpAddress> base = IpAddress::from_text(base_text);
  if (!base) return false;
  const size_t family_bit_count = base->is_v4() ? kV4BitCount : kAddressBitCount;
  size_t prefix_length = family_bit_count;
  if (base_text.size() < range.size()) {
    std::from_chars(range.data() + base_text.size() + 1, range.data() + range.size(),
                    prefix_length);
  }
  const size_t host_bit_count = family_bit_count - std::min(prefix_length, family_bit_count);
  for (size_t bit = 0; bit < kAddressBitCount - host_bit_count; ++bit) {
    if (((address.bytes[bit / 8] ^ base->bytes[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

bool is_in_domain(const std::string& host_name, std::string_view domain) {
  domain.remove_prefix(std::min(domain.find_first_not_of("*."), domain.size()));
  return fold_case("." + host_name).ends_with("." + fold_case(domain));
}

}  // namespace

Result<Endpoint> Proxy::get_endpoint() const {
  const std::scoped_lock lock(mutex_);
  return endpoint_;
}

void Proxy::set_endpoint(const Endpoint& endpoint) {
  const std::scoped_lock lock(mutex_);
  endpoint_ = endpoint;
}

void Proxy::request_tunnel(std::weak_ptr<const void> waiter) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(tunnel_waiters_, [](const auto& other) { return other.expired(); });
  tunnel_waiters_.push_back(std::move(waiter));
}

bool Proxy::take_tunnel_request() {
  const std::scoped_lock lock(mutex_);
  bool is_requested = false;
  for (; !is_requested && !tunnel_waiters_.empty(); tunnel_waiters_.pop_front()) {
    is_requested = !tunnel_waiters_.front().expired();
  }
  return is_requested;
}

bool Proxy::is_bypassed(const std::string& host) const {
  const std::optional<IpAddress> address = IpAddress::from_text(host);
  // A proxy on another machine cannot reach the loopback addresses of this one.
  if ((address ? transport::is_loopback(*address) : host == "localhost") && endpoint_ &&
      !transport::is_loopback(endpoint_->address)) {
    return true;
  }
  return std::ranges::any_of(settings_.bypassed_hosts, [&](const std::string& entry) {
    return entry == "*" || (address ? is_in_range(*address, entry) : is_in_domain(host, entry));
  });
}

bool Proxy::is_used_for(const IpAddress& address) const {
  const std::scoped_lock lock(mutex_);
  const auto resolved = resolved_names_.find(address);
  return !is_bypassed(address.to_text()) &&
         (resolved == resolved_names_.end() || !is_bypassed(resolved->second));
}

std::optional<IpAddress> Proxy::assign_placeholder(const std::string& host_name) {
  const std::scoped_lock lock(mutex_);
  if (!settings_.resolves_names || is_bypassed(host_name)) return std::nullopt;
  // In 100::/64, the discard prefix of RFC 6666.
  IpAddress placeholder{{1}};
  std::ranges::copy(compute_sha256({host_name}).get_view().substr(0, 8), &placeholder.bytes[8]);
  placeholder_names_[placeholder] = host_name;
  return placeholder;
}

void Proxy::record_resolution(const std::string& host_name, const IpAddress& address) {
  const std::scoped_lock lock(mutex_);
  resolved_names_[address] = host_name;
}

HostPort Proxy::get_target(const Endpoint& destination) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = placeholder_names_.find(destination.address);
  return {entry == placeholder_names_.end() ? destination.address.to_text() : entry->second,
          destination.port};
}

}  // namespace larkspur
