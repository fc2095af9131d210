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

Task<Result<LinkPath>> refuse_name(const http::Request& /*request*/, std::string text) {
  Result<LinkPath> location = LinkPath::from_text(text);
  if (!location && !resembles_link(text))
    location.error().message += "; a project's name needs the gateway's option --local-names";
  co_return location;
}

}  // namespace

Access choose_gateway_access(const GatewayOptions& options) {
  return options.serves_names || options.serves_local_names ? Access::kAccount : Access::kReader;
}

Task<Result<>> run_gateway(GatewayOptions options, CommandContext& context,
                           cache::Workspace& workspace) {
  context.progress.stop();
  const bool has_names = context.job.get_session().has_secret();
  gateway::RequestHandler::NameResolver resolve_name = refuse_name;
  if (has_names)
    resolve_name = std::bind_front(resolve_path, std::ref(workspace), options.serves_names);
  gateway::RequestHandler handler(workspace.get_reader(), parse_untrimmed_link, resolve_name);
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(context.loop, handler,
                                           {.endpoint = options.listen_address,
                                            .allowed_hosts = options.allowed_hosts,
                                            .allowed_hosts_setting = "--allow-host"}));
  const std::string url = fmt::format("http://{}/", server->get_endpoint().to_text());
  context.report.get_output().json = {{"url", url}};
  spdlog::info("serving {}LINK[/PATH]{}", url, has_names ? " and /NAME[/PATH]" : "");
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  co_await server->run_accept_loop();
  co_return {};
}

}  // namespace larkspur::client_app
