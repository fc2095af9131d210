#include "node/app/advertised_endpoint.hpp"

#include <spdlog/spdlog.h>

#include "common/transport/host_lookup.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kNameRefreshInterval = 5min;
constexpr Duration kNameRetryInterval = 5s;

bool is_undialable(Node& node) {
  const Membership& membership = node.get_membership();
  return membership.get_reachability() == Reachability::kUnreachable ||
         membership.get_own_record()->is_relayed();
}

void advertise_endpoint(Node& node, const Endpoint& endpoint) {
  node.set_advertised_endpoint(endpoint);
  if (is_undialable(node)) node.recheck_reachability();
}

// The minimum address is stable under round-robin DNS, and prefers IPv4.
Task<std::optional<Endpoint>> find_endpoint(transport::HostResolver& resolver, HostPort name) {
  const auto endpoints = co_await resolver.resolve_host(std::move(name));
  if (endpoints) co_return std::ranges::min(*endpoints);
  spdlog::warn("{}; retrying", endpoints.error().message);
  co_return std::nullopt;
}

}  // namespace

Task<std::optional<Endpoint>> resolve_name(EventLoop& loop, HostPort name) {
  transport::HostResolver resolver(loop, nullptr);
  co_return co_await find_endpoint(resolver, std::move(name));
}

Task<Endpoint> wait_for_name(EventLoop& loop, HostPort name) {
  // With one resolver, an attempt that times out does not queue another lookup.
  transport::HostResolver resolver(loop, nullptr);
  while (true) {
    if (const auto endpoint = co_await find_endpoint(resolver, name)) co_return *endpoint;
    co_await sleep_for(loop, kNameRetryInterval);
  }
}

Task<> follow_advertised_name(EventLoop& loop, Node& node, HostPort name,
                              std::optional<Endpoint> advertised_endpoint) {
  while (true) {
    if (advertised_endpoint) co_await sleep_for(loop, kNameRefreshInterval);
    const Endpoint endpoint = co_await wait_for_name(loop, name);
    if (std::exchange(advertised_endpoint, endpoint) != endpoint)
      advertise_endpoint(node, endpoint);
  }
}

PortMapperHooks make_port_mapper_hooks(Node& node) {
  return {.is_unreachable = [&node] { return is_undialable(node); },
          .advertise_port =
              [&node](uint16_t port) { advertise_endpoint(node, {IpAddress::from_v4(0), port}); }};
}

}  // namespace larkspur::node_app
