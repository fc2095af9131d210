#include "client/chunk_transfer/beacon_source.hpp"

#include "common/protocol/agreement.hpp"

namespace larkspur::chunk_transfer {
namespace {

// The ledger would refuse prices that this client accepts, and each such chunk would use up its
// variants.
Result<> check_price_range(const wire::GetBeaconResponse& ledger, const NetworkParameters& own) {
  if (ledger.price_floor() == own.price_floor.value &&
      ledger.price_ceiling() == own.price_ceiling.value)
    return {};
  return make_error(ErrorCode::kInvalidNetworkFile,
                    "the network file has price_floor {} and price_ceiling {}, but the ledger has "
                    "{} and {}; get the current file from the network's administrator",
                    own.price_floor.value, own.price_ceiling.value, ledger.price_floor(),
                    ledger.price_ceiling());
}

}  // namespace

BeaconSource::BeaconSource(ClientContext context, GroupFinder& finder)
    : context_(context), finder_(finder), beacon_(context.loop, kQuoteLifetime / 4) {}

Task<Result<VerifiedBeacon>> BeaconSource::get_beacon_for_quotes() {
  CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await get_beacon());
  CO_RETURN_IF_ERROR(price_range_check_);
  co_return beacon;
}

Task<Result<VerifiedBeacon>> BeaconSource::fetch_beacon() {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_ledger(context_, wire::GetBeaconRequest()));
  if (context_.options.refresh_network && !check_price_range(response, context_.get_parameters())) {
    co_await context_.options.refresh_network();
  }
  price_range_check_ = check_price_range(response, context_.get_parameters());
  CO_ASSIGN_OR_RETURN(auto body,
                      context_.get_codec().verify_from_ledger<wire::Beacon>(response.beacon()));
  const DelayLog::Entry delay(context_.delays, make_ledger_delay_reason());
  CO_RETURN_IF_ERROR(
      co_await finder_.refresh_revocations(context_.ledger, context_.options.retry_budget));
  co_return VerifiedBeacon{std::move(body), response.beacon()};
}

}  // namespace larkspur::chunk_transfer
