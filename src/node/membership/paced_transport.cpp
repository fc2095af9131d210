#include "node/membership/paced_transport.hpp"

#include "common/core/coverage_probe.hpp"
#include "common/rpc/error_class.hpp"

namespace larkspur::membership {
namespace {

constexpr int kSuccessCountPerTimeout = 4;
constexpr size_t kMaxStalledPeerCount = 256;

}  // namespace

PacedTransport::PacedTransport(EventLoop& loop, Transport& inner, const LocalHealth& health)
    : ForwardingTransport(inner),
      loop_(loop),
      health_(health),
      pacer_(kSuccessCountPerTimeout),
      stalled_peers_(loop, kEvictionDelay, kMaxStalledPeerCount) {}

Task<Result<CallResult>> PacedTransport::call(Destination destination, MethodId method,
                                              Message request, CallOptions options) {
  const auto is_relay_connected = [this](const RelayAddress& relay) {
    return is_connected(relay.key);
  };
  if (!health_.is_near_overload()) {
    pacer_.reset();
  } else if (destination.key && !is_connected(*destination.key) &&
             std::ranges::none_of(destination.route.relays, is_relay_connected)) {
    return call_with_dial(std::move(destination), method, std::move(request), options);
  }
  return ForwardingTransport::call(std::move(destination), method, std::move(request), options);
}

Task<Result<CallResult>> PacedTransport::call_with_dial(Destination destination, MethodId method,
                                                        Message request, CallOptions options) {
  const TimePoint now = loop_.get_time();
  const Duration delay = pacer_.get_delay(now);
  if (delay > options.timeout / 4) {
    record_coverage<"paced_transport.call_shed">();
    co_return std::unexpected(
        Error{ErrorCode::kBusy, "overload limits the dials of this node", delay});
  }
  pacer_.record_dial(now + delay);
  if (delay > 0s) co_await sleep_for(loop_, delay);
  options.timeout -= delay;
  // A slow link can explain the timeout of a transfer.
  const bool is_transfer = request.payload.get_size() + options.max_response_payload_size > 0;
  const uint64_t key_prefix = destination.key->get_prefix();
  auto result = co_await ForwardingTransport::call(std::move(destination), method,
                                                   std::move(request), options);
  if (result) {
    pacer_.record_success();
  } else if (!is_transfer && classify_error(result.error()) == ErrorClass::kSlow &&
             indicates_congestion(result.error(), loop_.get_time() - now - delay) &&
             !stalled_peers_.contains(key_prefix)) {
    // Each peer counts once, so that one stopped process does not slow the dials to all others.
    stalled_peers_.insert_key(key_prefix);
    pacer_.record_congestion(now + delay, loop_.get_time());
  }
  co_return result;
}

}  // namespace larkspur::membership
