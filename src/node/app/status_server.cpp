#include "node/app/status_server.hpp"

#include "common/cli/command_output.hpp"
#include "common/core/async.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kMaxConnectionCount = 32;
constexpr Duration kPageTimeout = 10s;

Task<Result<>> send_page(http::Connection& connection, Page page) {
  return connection.write_response(
      {.status = page.status,
       .headers = {{"Content-Type", page.content_type},
                   {"Allow", "GET, HEAD"},
                   {"Cache-Control", "no-store"},
                   {"Content-Security-Policy", "default-src 'self'; img-src data:"},
                   {"X-Content-Type-Options", "nosniff"}}},
      std::move(page.body));
}

Page make_error_page(const Error& error, unsigned status) {
  return {"application/json", format_json({{"error", format_error(error)}}), status};
}

}  // namespace

Result<> StatusServer::start_listening(const NodeConfig& config) {
  http::ServerOptions options{.endpoint = config.status_listen.value_or(kDefaultStatusListen),
                              .allowed_hosts = config.status_hosts,
                              .allowed_hosts_setting = "the node's setting status_hosts",
                              .max_connection_count = kMaxConnectionCount};
  auto server = http::Server::create(loop_, *this, options);
  if (!server && !config.status_listen) {
    options.endpoint.port = 0;
    server = http::Server::create(loop_, *this, options);
  }
  if (!server) return make_error(ErrorCode::kIoError, "status_listen: {}", server.error().message);
  server_ = std::move(*server);
  tasks_.spawn(server_->run_accept_loop());
  return {};
}

std::string StatusServer::get_url() const { return make_local_url(server_->get_endpoint()); }

Task<Result<>> StatusServer::handle_request(http::Connection& connection, http::Request request) {
  if (request.method != "GET" && request.method != "HEAD") {
    co_return co_await send_page(
        connection,
        make_error_page({ErrorCode::kPermissionDenied, "the server is read-only"}, 405));
  }
  auto page = co_await run_with_timeout(loop_, kPageTimeout, pages_.get_page(std::move(request)));
  if (!page) co_return co_await send_refusal(connection, page.error());
  co_return co_await send_page(connection, std::move(*page));
}

Task<Result<>> StatusServer::send_refusal(http::Connection& connection, Error error) {
  return send_page(connection, make_error_page(error, http::get_error_status(error.code)));
}

std::string make_local_url(HostPort endpoint) {
  const auto address = IpAddress::from_text(endpoint.host);
  if (address && address->is_unspecified()) endpoint.host = address->is_v4() ? "127.0.0.1" : "::1";
  return "http://" + endpoint.to_text();
}

}  // namespace larkspur::node_app
