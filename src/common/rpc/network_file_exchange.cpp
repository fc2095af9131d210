#include "common/rpc/network_file_exchange.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/core/hedge.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {
namespace {

constexpr Duration kTimeout = 5s;
constexpr Duration kHedgeDelay = 1s;

}  // namespace

uint64_t get_forced_log_term(const NetworkConfig& network) {
  const auto term = nlohmann::json::parse(network.to_json())["ledger"]["forced_log"]["term"];
  return term.is_number_unsigned() ? term.get<uint64_t>() : 0;
}

Result<> NetworkFileExchange::adopt_file(std::string_view text) {
  ASSIGN_OR_RETURN(const NetworkConfig update,
                   context_.network.verify_update(text, context_.signatures));
  if (!on_update_) return {};
  spdlog::info("adopting network file number {}", update.sequence);
  NetworkConfig previous = context_.network;
  on_update_(update);
  if (displaced_file_ && get_forced_log_term(*displaced_file_) <= get_forced_log_term(update))
    displaced_file_.reset();
  retain_if_displaced(std::move(previous));
  return {};
}

Task<Result<>> NetworkFileExchange::exchange_with_node(Destination destination) {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_rpc(context_.transport, destination,
                                                          make_request(), {.timeout = kTimeout}));
  if (reply.body.sequence() >= context_.network.sequence) co_return process_response(reply.body);
  auto request = make_request();
  request.set_file(context_.network.signed_json);
  // The node may have got another file between the two requests.
  CO_ASSIGN_OR_RETURN(const auto second_reply, co_await call_rpc(context_.transport, destination,
                                                                 request, {.timeout = kTimeout}));
  co_return process_response(second_reply.body);
}

Task<> NetworkFileExchange::fetch_update(LedgerClient& ledger) {
  // With an old file no lookup may succeed, so the callers' budgets leave no time for timeouts.
  Condition ledger_failed(context_.loop);
  TaskScope fallback(context_.loop);
  fallback.spawn(ask_bootstrap_nodes(ledger_failed));
  const auto response = co_await ledger.call(make_request(), kTimeout);
  if (response && adopt_if_newer(response->sequence(), response->file())) co_return;
  ledger_failed.notify_all();
  co_await fallback.wait_for_all();
}

Task<> NetworkFileExchange::ask_bootstrap_nodes(Condition& ledger_failed) {
  co_await ledger_failed.wait_for(2 * kHedgeDelay);
  std::vector<HostPort> hosts = context_.network.bootstrap_endpoints;
  if (hosts.empty()) co_return;
  std::ranges::shuffle(hosts, context_.random);
  std::vector<Task<Result<>>> attempts;
  attempts.reserve(hosts.size());
  for (HostPort& host : hosts) attempts.push_back(exchange_with_host(std::move(host)));
  std::ignore = co_await run_hedged(context_.loop, kHedgeDelay, std::move(attempts));
}

Task<Result<>> NetworkFileExchange::exchange_with_host(HostPort host) {
  CO_ASSIGN_OR_RETURN(const auto endpoints, co_await context_.transport.resolve_host(host));
  for (const Endpoint& endpoint : endpoints) {
    if (co_await exchange_with_node({endpoint, std::nullopt})) co_return {};
  }
  co_return make_error(ErrorCode::kNetworkUnreachable, "{} did not answer", host.to_text());
}

Task<Result<wire::ExchangeNetworkFileResponse>> NetworkFileExchange::answer_exchange(
    const wire::ExchangeNetworkFileRequest& request, IncomingRequest& /*incoming*/) {
  if (!request.file().empty())
    CO_RETURN_IF_ERROR(adopt_if_newer(request.sequence(), request.file()));
  wire::ExchangeNetworkFileResponse response;
  response.set_sequence(context_.network.sequence);
  if (request.sequence() < response.sequence()) response.set_file(context_.network.signed_json);
  if (displaced_file_) response.set_displaced_file(displaced_file_->signed_json);
  co_return response;
}

wire::ExchangeNetworkFileRequest NetworkFileExchange::make_request() const {
  wire::ExchangeNetworkFileRequest request;
  request.set_sequence(context_.network.sequence);
  return request;
}

Result<> NetworkFileExchange::adopt_if_newer(uint64_t sequence, std::string_view text) {
  has_answer_ = true;
  return sequence > context_.network.sequence ? adopt_file(text) : Result<>();
}

Result<> NetworkFileExchange::process_response(const wire::ExchangeNetworkFileResponse& response) {
  RETURN_IF_ERROR(adopt_if_newer(response.sequence(), response.file()));
  if (response.displaced_file().empty()) return {};
  ASSIGN_OR_RETURN(NetworkConfig file,
                   context_.network.verify_file(response.displaced_file(), context_.signatures));
  retain_if_displaced(std::move(file));
  return {};
}

void NetworkFileExchange::retain_if_displaced(NetworkConfig file) {
  if (get_forced_log_term(file) > get_forced_log_term(displaced_file_.value_or(context_.network)))
    displaced_file_ = std::move(file);
}

}  // namespace larkspur
