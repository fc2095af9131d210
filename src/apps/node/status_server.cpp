#include "apps/node/status_server.hpp"

#include <httplib.h>

#include <atomic>
#include <future>
#include <thread>

#include "apps/cli/command_output.hpp"
#include "apps/node/settings.hpp"
#include "core/async.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kWorkerCount = 3;
constexpr Duration kPageTimeout = 10s;
constexpr std::chrono::seconds kSocketTimeout = 2s;
constexpr Duration kStopPollInterval = 20ms;

using PagePromise = std::promise<Result<Page>>;

int get_http_status(ErrorCode code) {
  if (code == ErrorCode::kNotFound) return 404;
  return code == ErrorCode::kInvalidArgument ? 400 : 503;
}

// The library's default, SO_REUSEPORT, would let two nodes share a port without an error.
void allow_address_reuse(socket_t socket) {
  const int is_enabled = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
}

class HttpStatusServer final : public StatusServer {
 public:
  HttpStatusServer(AsioLoop& loop, PageSource& pages)
      : loop_(loop), pages_(pages), tasks_(std::make_shared<TaskScope>(loop)) {
    server_.new_task_queue = [] { return new httplib::ThreadPool(kWorkerCount); };
    server_.set_socket_options(allow_address_reuse)
        .set_tcp_nodelay(true)
        // An idle connection would occupy one of the few workers.
        .set_keep_alive_max_count(1)
        .set_keep_alive_timeout(kSocketTimeout.count())
        .set_read_timeout(kSocketTimeout)
        .set_write_timeout(kSocketTimeout)
        .set_default_headers({{"Cache-Control", "no-store"},
                              {"Content-Security-Policy", "default-src 'self'; img-src data:"},
                              {"X-Content-Type-Options", "nosniff"}})
        .set_pre_routing_handler([this](const auto& request, auto& response) {
          handle_request(request, response);
          return httplib::Server::HandlerResponse::Handled;
        });
  }

  ~HttpStatusServer() override {
    is_stopping_ = true;
    // stop() has no effect until the thread has entered its accept loop.
    while (listener_.valid() &&
           listener_.wait_for(kStopPollInterval) != std::future_status::ready) {
      server_.stop();
    }
  }

  bool start_listening(HostPort endpoint) {
    const int port = endpoint.port == 0 ? server_.bind_to_any_port(endpoint.host)
                     : server_.bind_to_port(endpoint.host, endpoint.port) ? endpoint.port
                                                                          : -1;
    if (port < 0) return false;
    url_ = make_local_url({endpoint.host, static_cast<uint16_t>(port)});
    listener_ = std::async(std::launch::async, [this] { server_.listen_after_bind(); });
    return true;
  }

  std::string get_url() const override { return url_; }

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    if (request.method != "GET" && request.method != "HEAD") {
      response.status = 405;
      response.set_header("Allow", "GET, HEAD");
      return;
    }
    const Result<Page> page = wait_for_page({request.path, request.get_param_value("after")});
    if (page) {
      response.set_content(page->body, page->content_type);
      return;
    }
    const Error& error = page.error();
    response.status = get_http_status(error.code);
    response.set_content(format_json({{"error", format_error(error)}}), "application/json");
  }

  // Runs on a worker. The loop's thread may be in the destructor, waiting for this one.
  Result<Page> wait_for_page(PageRequest request) {
    const auto promise = std::make_shared<PagePromise>();
    auto page = promise->get_future();
    loop_.post([this, tasks = std::weak_ptr(tasks_), request = std::move(request), promise] {
      if (const auto scope = tasks.lock()) scope->spawn(produce_page(request, promise));
    });
    while (page.wait_for(kStopPollInterval) != std::future_status::ready) {
      if (is_stopping_) return make_error(ErrorCode::kUnavailable, "the node is stopping");
    }
    return page.get();
  }

  Task<> produce_page(PageRequest request, std::shared_ptr<PagePromise> promise) {
    promise->set_value(
        co_await run_with_timeout(loop_, kPageTimeout, pages_.get_page(std::move(request))));
  }

  AsioLoop& loop_;
  PageSource& pages_;
  const std::shared_ptr<TaskScope> tasks_;
  std::atomic<bool> is_stopping_ = false;
  std::string url_;
  httplib::Server server_;
  std::future<void> listener_;
};

}  // namespace

Result<std::unique_ptr<StatusServer>> StatusServer::start(AsioLoop& loop,
                                                          const std::optional<HostPort>& endpoint,
                                                          PageSource& pages) {
  auto server = std::make_unique<HttpStatusServer>(loop, pages);
  const HostPort preferred = endpoint.value_or(kDefaultStatusListen);
  if (server->start_listening(preferred) ||
      (!endpoint && server->start_listening({preferred.host, 0}))) {
    return server;
  }
  return make_error(ErrorCode::kIoError,
                    "cannot listen on status_listen {}: the port is in use or the address is not "
                    "local",
                    preferred.to_text());
}

std::string make_local_url(HostPort endpoint) {
  const auto address = IpAddress::from_text(endpoint.host);
  if (address && address->is_unspecified()) endpoint.host = address->is_v4() ? "127.0.0.1" : "::1";
  return "http://" + endpoint.to_text();
}

}  // namespace larkspur::node_app
