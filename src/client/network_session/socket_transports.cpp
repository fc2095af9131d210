#include "client/network_session/socket_transports.hpp"

#include "client/network_session/proxy_option.hpp"
#include "common/core/random.hpp"
#include "common/platform/memory.hpp"
#include "common/transport/descriptor_budget.hpp"
#include "common/transport/threaded_transport.hpp"
#include "common/transport/tls_transport.hpp"

namespace larkspur {

Result<std::unique_ptr<SocketTransports>> SocketTransports::open(AsioLoop& loop,
                                                                 SocketOptions options) {
  ASSIGN_OR_RETURN(auto proxy, open_proxy(options.proxy_url));
  return std::unique_ptr<SocketTransports>(
      new SocketTransports(loop, std::move(options), std::move(proxy)));
}

SocketTransports::SocketTransports(AsioLoop& loop, SocketOptions options,
                                   std::shared_ptr<Proxy> proxy)
    : loop_(loop), options_(std::move(options)), proxy_(std::move(proxy)), proxy_follower_(loop) {
  if (proxy_) proxy_follower_.spawn(follow_proxy_address(loop_, *proxy_, options_.bind_address));
}

Result<std::unique_ptr<Transport>> SocketTransports::create_transport(
    Target target, const KeyPair& key_pair, const NetworkConfig& network) {
  TransportOptions options = make_transport_options(key_pair, network);
  if (target == Target::kLedger) return TlsTransport::create(loop_, std::move(options));
  options.rate_schedule = options_.rate_schedule;
  return create_threaded_transport(loop_, std::move(options));
}

ClientOptions SocketTransports::make_client_options() const {
  TransportLimits limits = make_limits();
  transport::fit_to_descriptor_limit(limits);
  return {.max_memory_bytes = platform::get_usable_memory_bytes() / 8,
          .max_transfer_count = limits.max_outbound_connection_count * 7 / 8,
          .has_proxy = proxy_ != nullptr,
          .get_rate_limit = [this](Direction direction) -> std::optional<uint64_t> {
            if (!options_.rate_schedule) return std::nullopt;
            const RateLimits rates = options_.rate_schedule(loop_.get_unix_time());
            return direction == Direction::kUpload ? rates.upload : rates.download;
          }};
}

Task<Connectivity> SocketTransports::check_connectivity(const NetworkConfig& network) const {
  const KeyPair key_pair =
      get_ed25519_scheme().derive_key_pair(SystemRandom().generate_id<KeySeed>());
  return larkspur::check_connectivity(loop_, network, make_transport_options(key_pair, network));
}

TransportLimits SocketTransports::make_limits() const {
  // A proxy hides whether dials stall, and has few tunnels.
  constexpr size_t kProxyTunnelCount = 512;
  if (!proxy_ || options_.nat_entry_count)
    return TransportLimits::make_for_client(
        options_.nat_entry_count.value_or(kAssumedNatEntryCount));
  TransportLimits limits = TransportLimits::make_for_client(kDefaultNatEntryCount);
  limits.max_outbound_connection_count = limits.reserved_nat_entry_count = kProxyTunnelCount;
  limits.max_concurrent_dial_count = kProxyTunnelCount / 2;
  return limits;
}

TransportOptions SocketTransports::make_transport_options(const KeyPair& key_pair,
                                                          const NetworkConfig& network) const {
  return {.key_pair = key_pair,
          .network_id = network.id,
          .network_parameters = network.parameters,
          .source_address = options_.bind_address,
          .proxy = proxy_,
          .limits = make_limits()};
}

}  // namespace larkspur
