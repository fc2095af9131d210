#include "testing/simulator/scaled_repair.hpp"

#include <algorithm>

#include "common/core/async.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "common/rpc/relayed_call.hpp"
#include "testing/dishonest/dishonest_transport.hpp"

namespace larkspur::simulator {
namespace {

// A day adds 2,000 chunks to a node.
constexpr double kUploadedChunkWeight = 250;
// All nodes repair at once, so one of the mean weight receives at most what the mean uplink sends.
constexpr double kMeanUplinkBytesPerSecond = 14e6;
constexpr Duration kTimeSlice = 30s;

std::optional<wire::FetchChunkRequest> parse_fetch(MethodId method, const std::string& body) {
  const auto [carried_method, carried_body] = dishonest::unwrap_request(method, body);
  // A relay only passes on a DeliverRequest.
  if (carried_method != Rpc<wire::FetchChunkRequest>::kMethod ||
      method == Rpc<wire::DeliverRequest>::kMethod)
    return std::nullopt;
  return parse_message<wire::FetchChunkRequest>(carried_body).value();
}

// Preemptive priority scheduling: each time slice goes to the waiting fetches in the order of their
// repair_rank. The others are then refused, so that the node chooses again, as it would between two
// of the real chunks.
class ScaledRepairTransport final : public ForwardingTransport {
 public:
  ScaledRepairTransport(NetworkContext context, const NodeMachine& node,
                        std::shared_ptr<const RepairScale> scale)
      : ForwardingTransport(context.transport),
        context_(context),
        node_(node),
        scale_(std::move(scale)) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (options.max_response_payload_size > 0) {
      if (const auto fetch = parse_fetch(method, request.body)) {
        return fetch_when_due(*ChunkAddress::from_bytes(fetch->address()), fetch->repair_rank(),
                              {std::move(destination), method, std::move(request), options});
      }
    }
    return context_.transport.call(std::move(destination), method, std::move(request), options);
  }

 private:
  Task<Result<CallResult>> forward_call(const RelayedCall& call) {
    return context_.transport.call(call.destination, call.method, call.request, call.options);
  }

  Task<Result<>> repeat_call(const RelayedCall& call) {
    while (true) CO_RETURN_IF_ERROR(co_await forward_call(call));
  }

  Task<Result<CallResult>> fetch_when_due(ChunkAddress address, uint32_t rank, RelayedCall call) {
    EventLoop& loop = context_.loop;
    if (scale_->unscaled_addresses.contains(address)) co_return co_await forward_call(call);
    const Duration& remainder =
        remainders_.try_emplace(address, scale_->get_fetch_duration(address, node_)).first->second;
    // A call at the very end of a slice is a refused one that tries its next relay.
    if (remainder > 0s && loop.get_time() != slice_end_time_) {
      if (loop.get_time() > slice_end_time_) slice_end_time_ = loop.get_time() + kTimeSlice;
      // The lower bits of a rank only order the requests of different nodes.
      waiting_fetches_.emplace(rank >> 24, remainder, address);
      if (!scale_->unscaled_addresses.empty()) {
        std::ignore =
            co_await run_with_timeout(loop, slice_end_time_ - loop.get_time(), repeat_call(call));
      }
      co_await sleep_for(loop, slice_end_time_ - loop.get_time());
      distribute_slice();
    }
    if (remainder > 0s) co_return make_error(ErrorCode::kBusy, "the link is occupied");
    co_return co_await forward_call(call);
  }

  void distribute_slice() {
    Duration unused = kTimeSlice;
    for (const auto& fetch : std::exchange(waiting_fetches_, {})) {
      Duration& remainder = remainders_.at(std::get<ChunkAddress>(fetch));
      const Duration used = std::min(unused, remainder);
      remainder -= used;
      unused -= used;
    }
  }

  NetworkContext context_;
  const NodeMachine& node_;
  std::shared_ptr<const RepairScale> scale_;
  std::map<ChunkAddress, Duration> remainders_;  // The link time that each chunk still needs.
  std::set<std::tuple<uint32_t, Duration, ChunkAddress>> waiting_fetches_;
  TimePoint slice_end_time_;
};

}  // namespace

double RepairScale::get_weight(const ChunkAddress& address) const {
  return preloaded_addresses.contains(address) ? preloaded_chunk_weight : kUploadedChunkWeight;
}

Duration RepairScale::get_fetch_duration(const ChunkAddress& address,
                                         const NodeMachine& node) const {
  const double weight =
      static_cast<double>(node.options.replication.position_count) / mean_band_count;
  return from_seconds(
      get_weight(address) * kMaxChunkSize /
      std::min(node.host.link.down_bytes_per_second, weight * kMeanUplinkBytesPerSecond));
}

void scale_repair(NodeMachine& node, std::shared_ptr<const RepairScale> scale) {
  node.wrap_transport(
      [&node, scale = std::move(scale)](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<ScaledRepairTransport>(context, node, scale);
      });
}

}  // namespace larkspur::simulator
