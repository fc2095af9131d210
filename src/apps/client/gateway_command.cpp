#include "apps/client/gateway_command.hpp"

#include <spdlog/spdlog.h>

#include "gateway/request_handler.hpp"
#include "home/pasted_text.hpp"
#include "session/connectivity_monitor.hpp"

namespace larkspur::client_app {

Task<Result<>> run_gateway(CommandContext& context, GatewayOptions options) {
  context.progress.stop();
  gateway::RequestHandler handler(context.job.get_reader(), parse_untrimmed_link);
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(context.loop, handler,
                                           {.endpoint = options.listen_address,
                                            .allowed_hosts = options.allowed_hosts,
                                            .allowed_hosts_setting = "--allow-host"}));
  const std::string url = fmt::format("http://{}/", server->get_endpoint().to_text());
  context.report.get_output().json = {{"url", url}};
  spdlog::info("serving {}LINK[/PATH]", url);
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  co_await server->run_accept_loop();
  co_return {};
}

}  // namespace larkspur::client_app
