#include "ledger/services/bootstrap_files.hpp"

#include "common/core/async.hpp"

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

Task<Result<>> exchange_with_random_group(const Context& context, NetworkFileExchange& files) {
  CO_ASSIGN_OR_RETURN(const auto nodes,
                      co_await context.finder.find_nearest(
                          context.random(), context.get_parameters().get_copy_count()));
  std::vector<Task<Result<>>> exchanges;
  exchanges.reserve(nodes.size());
  for (const RecordPtr& node : nodes)
    exchanges.push_back(files.exchange_with_node(get_destination(*node)));
  for (const Result<>& result : co_await gather(context.loop, std::move(exchanges))) {
    if (result) co_return {};
  }
  co_return make_error(ErrorCode::kNetworkUnreachable, "no node has answered");
}

}  // namespace larkspur::ledger
