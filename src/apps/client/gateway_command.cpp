#include "apps/client/gateway_command.hpp"

#include <spdlog/spdlog.h>

#include "catalog/location.hpp"
#include "gateway/name_access.hpp"
#include "gateway/request_handler.hpp"
#include "home/pasted_text.hpp"
#include "session/connectivity_monitor.hpp"

namespace larkspur::client_app {
namespace {

// The user of a tunnel that the gateway's owner runs looks like a local player.
Result<> check_name_access(const GatewayOptions& options, const http::Request& request) {
  if (options.serves_names) return {};
  RETURN_IF_ERROR(gateway::check_own_request(request));
  if (options.serves_local_names) return {};
  return make_error(ErrorCode::kPermissionDenied, "names need `larkspur gateway --local-names`");
}

Task<Result<LinkPath>> resolve_path(cache::Workspace& workspace, const GatewayOptions& options,
                                    const http::Request& request, std::string text) {
  if (!workspace.is_name(text)) co_return LinkPath::from_text(text);
  if (const Result<> access = check_name_access(options, request); !access) {
    co_return resembles_link(text) ? LinkPath::from_text(text) : std::unexpected(access.error());
  }
  co_return co_await workspace.resolve_text(std::move(text));
}

}  // namespace

Access choose_gateway_access(const AccountOptions& account, const GatewayOptions& options) {
  if (options.serves_names) return *options.serves_names ? Access::kAccount : Access::kReader;
  const bool is_personal = gateway::is_loopback_host(options.listen_address.host) &&
                           options.allowed_hosts.empty() && account.network_file.empty();
  return is_personal ? choose_access(account, "") : Access::kReader;
}

Task<Result<>> run_gateway(GatewayOptions options, CommandContext& context,
                           cache::Workspace& workspace) {
  context.progress.stop();
  if (options.serves_local_names && !context.job.get_session().has_secret()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--local-names needs a home with an account and a loopback address, and "
                         "excludes --allow-host, --network and --no-names");
  }
  gateway::RequestHandler::NameResolver resolve_name;
  if (context.job.get_session().has_secret())
    resolve_name = std::bind_front(resolve_path, std::ref(workspace), std::cref(options));
  gateway::RequestHandler handler(workspace.get_reader(), parse_untrimmed_link, resolve_name);
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(context.loop, handler,
                                           {.endpoint = options.listen_address,
                                            .allowed_hosts = options.allowed_hosts,
                                            .allowed_hosts_setting = "--allow-host"}));
  const std::string url = fmt::format("http://{}/", server->get_endpoint().to_text());
  context.report.get_output().json = {{"url", url}};
  spdlog::info(
      "serving {}LINK[/PATH]{}", url,
      options.serves_names.value_or(options.serves_local_names) ? " and /NAME[/PATH]" : "");
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  co_await server->run_accept_loop();
  co_return {};
}

}  // namespace larkspur::client_app
