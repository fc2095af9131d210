#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"

namespace larkspur {

enum class ProxyProtocol { kHttpConnect, kSocks5 };

struct ProxySettings {
  ProxyProtocol protocol = ProxyProtocol::kHttpConnect;
  HostPort server;
  std::string user;  // Empty if the proxy needs no authentication.
  std::string password;
  // The proxy gets host names instead of addresses, for a network without a name server.
  bool resolves_names = true;
  // Destinations to dial directly, as in NO_PROXY: "*", domain names, addresses and CIDR ranges.
  std::vector<std::string> bypassed_hosts{};
};

// A server through which all transports of a process dial. TLS runs inside its tunnels, so it sees
// the destinations but no content. Thread-safe.
class Proxy {
 public:
  // `endpoint` is the address of `settings.server`, or the error of its lookup.
  Proxy(ProxySettings settings, Result<Endpoint> endpoint)
      : settings_(std::move(settings)), endpoint_(std::move(endpoint)) {}

  const ProxySettings& get_settings() const { return settings_; }
  Result<Endpoint> get_endpoint() const;
  void set_endpoint(const Endpoint& endpoint);
  bool is_used_for(const IpAddress& address) const;

  // Returns an unroutable address that stands for `host_name`, or nothing if this process must
  // resolve the name.
  std::optional<IpAddress> assign_placeholder(const std::string& host_name);
  // Tells is_used_for that `address` belongs to `host_name`.
  void record_resolution(const std::string& host_name, const IpAddress& address);
  // Returns the destination as the proxy gets it, with a name instead of its placeholder.
  HostPort get_target(const Endpoint& destination) const;

  // A proxy at its limit of tunnels lets a further one wait. For as long as `waiter` exists, it
  // asks for the closing of one idle tunnel of this process.
  void request_tunnel(std::weak_ptr<const void> waiter);
  // Returns whether the caller must close its idle tunnel.
  bool take_tunnel_request();

 private:
  // Needs the mutex.
  bool is_bypassed(const std::string& host) const;

  ProxySettings settings_;
  mutable std::mutex mutex_;
  Result<Endpoint> endpoint_;
  std::deque<std::weak_ptr<const void>> tunnel_waiters_;
  // Only the network file has names, so this stays small.
  std::map<IpAddress, std::string> placeholder_names_;
  std::map<IpAddress, std::string> resolved_names_;
};

}  // namespace larkspur
