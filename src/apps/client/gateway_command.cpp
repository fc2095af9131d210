#include "apps/client/gateway_command.hpp"

#include <spdlog/spdlog.h>

#include "gateway/request_handler.hpp"
#include "home/pasted_text.hpp"
#include "session/connectivity_monitor.hpp"

namespace larkspur::client_app {

Task<Result<>> run_gateway(Session& session, GatewayOptions options) {
  session.get_progress().stop();
  gateway::RequestHandler handler(session.get_reader(), parse_untrimmed_link);
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(session.get_loop(), handler,
                                           {.endpoint = options.listen_address,
                                            .allowed_hosts = options.allowed_hosts,
                                            .allowed_hosts_setting = "--allow-host"}));
  const std::string url = fmt::format("http://{}/", server->get_endpoint().to_text());
  session.get_report().get_output().json = {{"url", url}};
  spdlog::info("serving {}LINK[/PATH]", url);
  TaskScope monitor(session.get_loop());
  monitor.spawn(log_delay_causes(session));
  co_await server->run_accept_loop();
  co_return {};
}

}  // namespace larkspur::client_app
