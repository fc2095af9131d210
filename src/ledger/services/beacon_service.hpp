#pragma once

#include "common/rpc/ledger_rpc.hpp"
#include "ledger/services/context.hpp"
#include "ledger/services/density.hpp"

namespace larkspur::ledger {

// Publishes the ledger's clock and the density that it estimates from its own lookups.
class BeaconService {
 public:
  BeaconService(const Context& context, RpcServer& server);

  wire::Beacon get_beacon() const;
  // Measures the density, forever.
  Task<> follow_density();

 private:
  Task<Result<wire::GetBeaconResponse>> sign_beacon(const wire::GetBeaconRequest& request,
                                                    IncomingRequest& incoming);
  Task<Result<Density>> measure_density();

  const Context& context_;
  Density density_;
  TimePoint density_expiry_;
};

}  // namespace larkspur::ledger
