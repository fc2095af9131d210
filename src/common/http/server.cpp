#include "common/http/server.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/http/syntax.hpp"

namespace larkspur::http {
namespace {

constexpr Duration kAcceptRetryDelay = 1s;
// A peer that is transferring makes progress sooner than this.
constexpr Duration kMinEvictionStall = 1s;
constexpr Duration kEvictionInterval = 200ms;

Task<> notify_after(Task<> task, SharedResult<void> done) {
  co_await task;
  done.set_result({});
}

}  // namespace

unsigned get_error_status(ErrorCode code) {
  if (code == ErrorCode::kInvalidArgument || code == ErrorCode::kInvalidLink) return 400;
  if (code == ErrorCode::kPermissionDenied) return 403;
  if (code == ErrorCode::kNotFound) return 404;
  return is_temporary(code) ? 503 : 502;
}

Result<std::unique_ptr<Server>> Server::create(AsioLoop& loop, Handler& handler,
                                               ServerOptions options) {
  ASSIGN_OR_RETURN(auto listener, Listener::open(loop, options.endpoint));
  options.allowed_hosts.push_back(options.endpoint.host);
  return std::make_unique<Server>(loop, handler, std::move(options), std::move(listener));
}

Server::Server(EventLoop& loop, Handler& handler, ServerOptions options,
               std::unique_ptr<Listener> listener)
    : loop_(loop),
      handler_(handler),
      options_(std::move(options)),
      listener_(std::move(listener)),
      slot_freed_(loop),
      tasks_(loop) {}

Task<> Server::run_accept_loop() {
  while (true) {
    auto socket = co_await listener_->accept_socket();
    if (!socket) {
      spdlog::warn("cannot accept a connection: {}", socket.error().message);
      co_await sleep_for(loop_, kAcceptRetryDelay);
      continue;
    }
    co_await wait_for_free_slot();
    slots_.push_back({Connection(loop_, std::move(*socket)), SharedResult<void>(loop_)});
    tasks_.spawn(serve_connection(std::prev(slots_.end())));
  }
}

Task<> Server::wait_for_free_slot() {
  const auto get_stall_time = [](const Slot& slot) {
    return slot.connection.get_stall_time().value_or(TimePoint::max());
  };
  while (slots_.size() >= options_.max_connection_count) {
    const Slot& slot = *std::ranges::min_element(slots_, {}, get_stall_time);
    if (get_stall_time(slot) <= loop_.get_time() - kMinEvictionStall) slot.done.set_result({});
    co_await slot_freed_.wait_for(kEvictionInterval);
  }
}

// A player seeks by dropping its connection, which must also cancel the read-ahead.
Task<> Server::serve_connection(std::list<Slot>::iterator slot) {
  TaskScope tasks(loop_);
  tasks.spawn(notify_after(serve_requests(slot->connection), slot->done));
  tasks.spawn(notify_after(slot->connection.wait_for_reset(), slot->done));
  tasks.spawn(notify_after(slot->connection.wait_for_abandonment(options_.abandonment_timeout),
                           slot->done));
  co_await slot->done.wait_for_result();
  tasks.cancel_all();
  slots_.erase(slot);
  slot_freed_.notify_all();
}

Task<> Server::serve_requests(Connection& connection) {
  do {
    auto request = co_await connection.read_request(options_.buffers_bodies);
    if (!request) {
      if (request.error().code != ErrorCode::kInvalidArgument) co_return;
      co_await handler_.send_refusal(connection, request.error());
      break;
    }
    if (!co_await dispatch_request(connection, std::move(*request))) co_return;
    // Pipelined requests must not occupy the loop.
    co_await sleep_for(loop_, 0s);
  } while (connection.is_keep_alive());
  co_await connection.close_gracefully();
}

Task<Result<>> Server::dispatch_request(Connection& connection, Request request) {
  if (is_allowed_host(request.host, options_.allowed_hosts)) {
    return handler_.handle_request(connection, std::move(request));
  }
  return handler_.send_refusal(
      connection, {ErrorCode::kPermissionDenied,
                   fmt::format("this server does not answer to the host name '{}'; see {}",
                               request.host, options_.allowed_hosts_setting)});
}

}  // namespace larkspur::http
