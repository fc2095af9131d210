#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/rpc/forwarding_transport.hpp"

namespace larkspur {

// A transport to the ledger whose key can be replaced while calls are running.
class RenewingTransport final : public ForwardingTransport {
 public:
  // Follows a kPermissionDenied. If it calls replace_transport, the call is repeated. If it fails,
  // the call fails with that error.
  using DenialHandler = std::function<Task<Result<>>()>;

  explicit RenewingTransport(std::unique_ptr<Transport> transport)
      : ForwardingTransport(*transport) {
    replace_transport(std::move(transport));
  }

  void set_denial_handler(DenialHandler on_denial) { on_denial_ = std::move(on_denial); }
  void replace_transport(std::unique_ptr<Transport> transport) {
    transports_.push_back(std::move(transport));
  }

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;
  bool is_connected(const PublicKey& key) const override {
    return transports_.back()->is_connected(key);
  }
  TransportStatistics get_statistics() const override;

 private:
  // The last one is current. The others may still have running calls.
  std::vector<std::unique_ptr<Transport>> transports_;
  DenialHandler on_denial_;
};

}  // namespace larkspur
