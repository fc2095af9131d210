#include "node/app/port_mapper.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "common/core/async.hpp"
#include "common/core/housekeeping.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kRequestedLifetime = 40min;
constexpr Duration kMinAttemptInterval = 30s;
constexpr Duration kPollInterval = 1s;
constexpr int kPromptPollCount = 120;
constexpr std::string_view kOffDescription = "off";
constexpr std::string_view kFailurePrefix = "failed";

struct V4Prefix {
  uint32_t first;
  int length;

  bool contains(const IpAddress& address) const {
    return address.is_v4() &&
           (decode_big_endian<uint32_t>(&address.bytes[12]) ^ first) >> (32 - length) == 0;
  }
};

constexpr V4Prefix kLoopbackPrefix{0x7f000000, 8};
// RFC 1918, and the shared address space of carrier-grade NAT.
constexpr std::array<V4Prefix, 4> kPrivatePrefixes = {
    {{0x0a000000, 8}, {0xac100000, 12}, {0xc0a80000, 16}, {0x64400000, 10}}};

std::string describe_mapping(const PortMapping& mapping) {
  std::string text =
      fmt::format("{} mapped external port {}", mapping.protocol_name, mapping.external_port);
  const auto contains_address = [&](V4Prefix prefix) {
    return prefix.contains(*mapping.external_address);
  };
  if (mapping.external_address && std::ranges::any_of(kPrivatePrefixes, contains_address)) {
    text += fmt::format(
        ", but the router's own address {} is private: forward the port on the outer router too, "
        "or ask the internet provider for a public IPv4 address",
        mapping.external_address->to_text());
  }
  return text;
}

}  // namespace

bool is_port_mapping_enabled(const NodeConfig& config, const NetworkParameters& parameters,
                             const Endpoint& listen_endpoint) {
  if (config.port_mapping != PortMappingMode::kAuto) {
    return config.port_mapping == PortMappingMode::kOn;
  }
  const IpAddress& address = listen_endpoint.address;
  const bool is_mappable =
      address.is_unspecified() || (address.is_v4() && !kLoopbackPrefix.contains(address));
  return is_mappable && !config.advertise && parameters.failure_domain != FailureDomain::kNode;
}

Result<PortMapping> map_port(const MappingRequest& request) {
  auto by_nat_pmp = map_port_by_nat_pmp(request);
  if (by_nat_pmp) return by_nat_pmp;
  auto by_upnp = map_port_by_upnp(request);
  if (by_upnp) return by_upnp;
  return make_error(ErrorCode::kUnavailable,
                    "{} (NAT-PMP: {}; UPnP: {}); enable one of them in the router, or forward "
                    "TCP port {} to this machine",
                    kFailurePrefix, by_nat_pmp.error().message, by_upnp.error().message,
                    request.listen_endpoint.port);
}

bool is_off_or_failed(std::string_view description) {
  return description == kOffDescription || description.starts_with(kFailurePrefix);
}

PortMapper::PortMapper(EventLoop& loop, Endpoint listen_endpoint, bool is_enabled,
                       PortMapperHooks hooks)
    : loop_(loop),
      listen_endpoint_(listen_endpoint),
      hooks_(std::move(hooks)),
      description_(is_enabled ? "not needed so far" : kOffDescription),
      tasks_(loop) {
  if (is_enabled) tasks_.spawn(maintain_mapping());
}

PortMapper::~PortMapper() {
  if (mapping_) mapping_->release();
}

Task<> PortMapper::maintain_mapping() {
  // A node that is still dialable after its first self-checks rarely ceases to be.
  for (int poll_count = 0; !hooks_.is_unreachable();
       poll_count = std::min(poll_count + 1, kPromptPollCount))
    co_await sleep_for(loop_, get_housekeeping_delay(
                                  loop_, (poll_count < kPromptPollCount ? 1 : 10) * kPollInterval));
  description_ = "in progress";
  Duration retry_interval = kMinAttemptInterval;
  while (true) {
    const MappingRequest request{listen_endpoint_,
                                 mapping_ ? mapping_->external_port : listen_endpoint_.port,
                                 kRequestedLifetime};
    auto result = co_await run_offloaded(loop_, WorkKind::kPortMapping,
                                         [request, map = hooks_.map_port] { return map(request); });
    const Duration lifetime = result ? std::min(result->lifetime, kRequestedLifetime) : 0s;
    // NAT-PMP names a mapping by its internal port, so its release would end the new one.
    if (result && mapping_ && mapping_->external_port != result->external_port &&
        mapping_->protocol_name != "NAT-PMP") {
      co_await run_offloaded(loop_, WorkKind::kPortMapping, [release = mapping_->release] {
        release();
        return true;
      });
    }
    apply_result(std::move(result));
    if (lifetime == 0s) {
      const TimePoint retry_time = loop_.get_time() + retry_interval;
      // The message of the failure asks for a forward of the listening port.
      if (has_other_port_) co_await wait_until_unreachable(retry_interval);
      if (has_other_port_ && hooks_.is_unreachable()) {
        has_other_port_ = false;
        hooks_.advertise_port(listen_endpoint_.port);
      }
      co_await sleep_for(loop_, retry_time - loop_.get_time());
      retry_interval = std::min(2 * retry_interval, kRequestedLifetime / 4);
      continue;
    }
    retry_interval = kMinAttemptInterval;
    const Duration renewal_delay = std::max(lifetime / 2, kPollInterval);
    co_await sleep_for(loop_, std::min(renewal_delay, kMinAttemptInterval));
    // A router that restarts forgets its mappings.
    co_await wait_until_unreachable(renewal_delay - kMinAttemptInterval);
  }
}

Task<> PortMapper::wait_until_unreachable(Duration timeout) {
  const TimePoint deadline = loop_.get_time() + timeout;
  while (!hooks_.is_unreachable() && loop_.get_time() < deadline)
    co_await sleep_for(loop_, kPollInterval);
}

void PortMapper::apply_result(Result<PortMapping> result) {
  const std::string description = result ? describe_mapping(*result) : result.error().message;
  if (std::exchange(description_, description) != description) {
    spdlog::info("port mapping: {}", description);
  }
  // After a failed renewal the old mapping may still work, so it stays advertised until a
  // self-check fails.
  if (!result) return;
  mapping_ = std::move(*result);
  has_other_port_ = mapping_->external_port != listen_endpoint_.port;
  hooks_.advertise_port(mapping_->external_port);
}

}  // namespace larkspur::node_app
