#include "gateway/server.hpp"

#include <spdlog/spdlog.h>

#include "transport/socket.hpp"

namespace larkspur::gateway {
namespace {

// Further connections wait in the kernel's backlog.
constexpr size_t kMaxConnectionCount = 128;
constexpr Duration kAcceptRetryDelay = 1s;

Task<> notify_after(Task<> task, SharedResult<void> done) {
  co_await task;
  done.set_result({});
}

}  // namespace

Result<std::unique_ptr<Server>> Server::create(AsioLoop& loop, ArchiveReader& reader,
                                               const Endpoint& endpoint,
                                               std::vector<std::string> allowed_hosts) {
  ASSIGN_OR_RETURN(const int descriptor, transport::open_listening_socket(endpoint));
  return std::make_unique<Server>(loop, RequestHandler(reader, std::move(allowed_hosts)),
                                  descriptor);
}

Server::Server(AsioLoop& loop, RequestHandler handler, int descriptor)
    : loop_(loop),
      handler_(std::move(handler)),
      has_connection_(loop),
      listener_(
          loop, descriptor, [this] { has_connection_.notify_all(); }, [] {}),
      connections_(loop) {}

Endpoint Server::get_endpoint() const {
  return transport::get_local_endpoint(listener_.get_descriptor());
}

Task<> Server::run_accept_loop() {
  while (true) {
    co_await connections_.wait_until_fewer_than(kMaxConnectionCount);
    const auto socket = transport::accept_socket(listener_.get_descriptor());
    if (!socket) {
      spdlog::warn("{}", socket.error().message);
      co_await sleep_for(loop_, kAcceptRetryDelay);
    } else if (*socket) {
      connections_.spawn(
          serve_connection(std::make_unique<HttpConnection>(loop_, (*socket)->descriptor)));
    } else {
      listener_.watch_readable();
      co_await has_connection_.wait();
    }
  }
}

// A player seeks by dropping its connection, which must also cancel the read-ahead.
Task<> Server::serve_connection(std::unique_ptr<HttpConnection> connection) {
  const SharedResult<void> done(loop_);
  TaskScope tasks(loop_);
  tasks.spawn(notify_after(serve_requests(*connection), done));
  tasks.spawn(notify_after(connection->wait_for_disconnect(), done));
  co_await done.wait_for_result();
}

Task<> Server::serve_requests(HttpConnection& connection) {
  do {
    auto request = co_await connection.read_request();
    if (!request) {
      if (request.error().code == ErrorCode::kInvalidArgument) {
        co_await send_error(connection, request.error());
      }
      co_return;
    }
    if (!co_await handler_.handle_request(connection, std::move(*request))) co_return;
  } while (connection.is_keep_alive());
}

}  // namespace larkspur::gateway
