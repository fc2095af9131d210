#include "client/app/gateway_command.hpp"

#include <spdlog/spdlog.h>

#include "client/catalog/location.hpp"
#include "client/gateway/name_access.hpp"
#include "client/gateway/request_handler.hpp"
#include "client/home/pasted_text.hpp"
#include "client/network_session/connectivity_monitor.hpp"

namespace larkspur::client_app {
namespace {

Task<Result<LinkPath>> resolve_path(cache::Workspace& workspace, bool allows_anyone,
                                    const http::Request& request, std::string text) {
  if (!workspace.is_name(text)) co_return LinkPath::from_text(text);
  if (const Result<> access = allows_anyone ? Result<>() : gateway::check_own_request(request);
      !access) {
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
  gateway::RequestHandler::NameResolver resolve_name;
  if (context.job.get_session().has_secret())
    resolve_name =
        std::bind_front(resolve_path, std::ref(workspace), options.serves_names.has_value());
  gateway::RequestHandler handler(workspace.get_reader(), parse_untrimmed_link, resolve_name);
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(context.loop, handler,
                                           {.endpoint = options.listen_address,
                                            .allowed_hosts = options.allowed_hosts,
                                            .allowed_hosts_setting = "--allow-host"}));
  const std::string url = fmt::format("http://{}/", server->get_endpoint().to_text());
  context.report.get_output().json = {{"url", url}};
  spdlog::info("serving {}LINK[/PATH]{}", url, resolve_name ? " and /NAME[/PATH]" : "");
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  co_await server->run_accept_loop();
  co_return {};
}

}  // namespace larkspur::client_app
