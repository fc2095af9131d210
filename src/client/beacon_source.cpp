#include "client/beacon_source.hpp"

#include "pricing/agreement.hpp"

namespace larkspur::client {

BeaconSource::BeaconSource(ClientContext context)
    : context_(context), beacon_(context.loop, kQuoteLifetime / 4) {}

Task<Result<VerifiedBeacon>> BeaconSource::fetch_beacon() {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_ledger(context_, wire::GetBeaconRequest()));
  CO_ASSIGN_OR_RETURN(auto body,
                      context_.get_codec().verify_from_ledger<wire::Beacon>(response.beacon()));
  co_return VerifiedBeacon{std::move(body), response.beacon()};
}

}  // namespace larkspur::client
