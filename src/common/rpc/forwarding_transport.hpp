#pragma once

#include "common/rpc/transport.hpp"

namespace larkspur {

// Forwards everything to another Transport. A subclass overrides single methods.
class ForwardingTransport : public Transport {
 public:
  explicit ForwardingTransport(Transport& inner) : inner_(inner) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    return inner_.call(destination, method, std::move(request), options);
  }
  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port) override {
    return inner_.resolve_host(std::move(host_port));
  }
  void set_handler(RequestHandler* handler) override { inner_.set_handler(handler); }
  void set_keep_policy(const KeepPolicy& policy) override { inner_.set_keep_policy(policy); }
  bool is_connected(const PublicKey& key) const override { return inner_.is_connected(key); }
  bool is_acknowledged(const PublicKey& key) const override { return inner_.is_acknowledged(key); }
  double get_dial_budget() const override { return inner_.get_dial_budget(); }
  void disconnect(const PublicKey& key) override { inner_.disconnect(key); }
  void release_connection(const PublicKey& key) override { inner_.release_connection(key); }
  std::optional<TimePoint> get_last_contact_time(const IpAddress& address) const override {
    return inner_.get_last_contact_time(address);
  }
  Task<Result<>> punch_hole(HolePunch punch) override { return inner_.punch_hole(punch); }
  bool is_punched(const PublicKey& key) const override { return inner_.is_punched(key); }
  TransportStatistics get_statistics() const override { return inner_.get_statistics(); }

 private:
  Transport& inner_;
};

}  // namespace larkspur
