#include "ledger/bootstrap_files.hpp"

#include "core/async.hpp"

namespace larkspur::ledger {
namespace {

Task<bool> exchange_with_host(Transport& transport, NetworkFileExchange& files, HostPort host) {
  const auto endpoints = co_await transport.resolve_host(std::move(host));
  for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>())) {
    if (co_await files.exchange_with_node({endpoint, std::nullopt})) co_return true;
  }
  co_return false;
}

}  // namespace

Task<bool> exchange_with_hosts(NetworkContext context, NetworkFileExchange& files,
                               std::vector<HostPort> hosts) {
  std::vector<Task<bool>> exchanges;
  exchanges.reserve(hosts.size());
  for (HostPort& host : hosts)
    exchanges.push_back(exchange_with_host(context.transport, files, std::move(host)));
  const auto results = co_await gather(context.loop, std::move(exchanges));
  co_return std::ranges::count(results, true) > 0;
}

}  // namespace larkspur::ledger
