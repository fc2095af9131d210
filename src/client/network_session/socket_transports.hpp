#pragma once

#include "client/network_session/connectivity.hpp"
#include "client/network_session/transport_factory.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {

struct SocketOptions {
  std::optional<IpAddress> bind_address;
  std::optional<std::string> proxy_url;  // See open_proxy.
  // Without it, kAssumedNatEntryCount applies for as long as dials succeed.
  std::optional<size_t> nat_entry_count;
  RateSchedule rate_schedule;  // For the traffic with nodes.
};

// The transports of a real process.
class SocketTransports final : public TransportFactory {
 public:
  static Result<std::unique_ptr<SocketTransports>> open(AsioLoop& loop, SocketOptions options);

  Result<std::unique_ptr<Transport>> create_transport(Target target, const KeyPair& key_pair,
                                                      const NetworkConfig& network) override;
  ClientOptions make_client_options() const override;

  // Uses an anonymous transport that dials as the others do.
  Task<Connectivity> check_connectivity(const NetworkConfig& network) const;
  // Returns null without a proxy.
  const Proxy* get_proxy() const { return proxy_.get(); }

 private:
  SocketTransports(AsioLoop& loop, SocketOptions options, std::shared_ptr<Proxy> proxy);

  TransportLimits make_limits() const;
  TransportOptions make_transport_options(const KeyPair& key_pair,
                                          const NetworkConfig& network) const;

  AsioLoop& loop_;
  SocketOptions options_;
  std::shared_ptr<Proxy> proxy_;
  TaskScope proxy_follower_;
};

}  // namespace larkspur
