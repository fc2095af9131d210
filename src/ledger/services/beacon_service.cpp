#include "ledger/services/beacon_service.hpp"

#include "common/core/async.hpp"
#include "ledger/accounting/nodes.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kSampleCount = 16;
constexpr Duration kMeasurementInterval = 30s;
// A ledger that cannot measure does not know whether the network has shrunk.
constexpr Duration kDensityLifetime = 90s;

}  // namespace

BeaconService::BeaconService(const Context& context, RpcServer& server) : context_(context) {
  server.add_method(this, &BeaconService::sign_beacon);
}

wire::Beacon BeaconService::get_beacon() const {
  wire::Beacon beacon;
  beacon.set_unix_time_s(context_.get_unix_seconds());
  if (context_.loop.get_time() < density_expiry_) {
    beacon.set_node_count(density_.node_count);
    beacon.set_position_count(density_.position_count);
  }
  return beacon;
}

Task<> BeaconService::follow_density() {
  while (true) {
    if (const auto density = co_await measure_density()) {
      density_ = *density;
      density_expiry_ = context_.loop.get_time() + kDensityLifetime;
    }
    co_await sleep_for(context_.loop, context_.random.add_jitter(kMeasurementInterval));
  }
}

Task<Result<wire::GetBeaconResponse>> BeaconService::sign_beacon(
    const wire::GetBeaconRequest& /*request*/, IncomingRequest& /*incoming*/) {
  wire::GetBeaconResponse response;
  *response.mutable_beacon() = context_.get_codec().sign(context_.key_pair, get_beacon());
  response.set_price_floor(context_.get_parameters().price_floor.value);
  response.set_price_ceiling(context_.get_parameters().price_ceiling.value);
  co_return response;
}

Task<Result<Density>> BeaconService::measure_density() {
  CO_ASSIGN_OR_RETURN(const uint64_t registered_count,
                      co_await context_.read_database(accounting::count_nodes));
  if (registered_count < kMinPlausibilityNodeCount) co_return Density();

  const size_t group_size = context_.get_parameters().group_size;
  std::vector<GroupSample> samples(kSampleCount);
  std::vector<Task<Result<std::vector<RecordPtr>>>> lookups;
  for (GroupSample& sample : samples) {
    sample.target = context_.random();
    lookups.push_back(context_.finder.find_nearest(sample.target, group_size));
  }
  const auto groups = co_await gather(context_.loop, std::move(lookups));
  // Lookups in sparse regions fail first, so the successful ones alone would overestimate.
  for (size_t index = 0; index < kSampleCount; ++index) {
    CO_ASSIGN_OR_RETURN(samples[index].group, groups[index]);
  }
  co_return estimate_density(samples, group_size);
}

}  // namespace larkspur::ledger
