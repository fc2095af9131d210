#pragma once

#include <list>
#include <memory>

#include "common/core/shared_result.hpp"
#include "common/core/task_scope.hpp"
#include "common/http/connection.hpp"

namespace larkspur::http {

// After an error of either method the Server closes the connection, from which the peer learns that
// the response is incomplete.
class Handler {
 public:
  virtual ~Handler() = default;
  virtual Task<Result<>> handle_request(Connection& connection, Request request) = 0;
  // Answers a request that the Server refuses, with the status of get_error_status.
  virtual Task<Result<>> send_refusal(Connection& connection, Error error) = 0;
};

unsigned get_error_status(ErrorCode code);

struct ServerOptions {
  HostPort endpoint;
  // The names, besides localhost and that of `endpoint`, by which a request may address the server.
  std::vector<std::string> allowed_hosts;
  // The user's setting for `allowed_hosts`, which a refusal names.
  std::string allowed_hosts_setting;
  // At this bound a new connection replaces the one that has waited longest for its peer.
  size_t max_connection_count = 128;
  // See Connection::wait_for_abandonment.
  Duration abandonment_timeout = 60s;
  // See Connection::read_request.
  bool buffers_bodies = true;
};

// An HTTP/1.1 server on an event loop, with bounded memory.
class Server {
 public:
  // `handler` must outlive the result.
  static Result<std::unique_ptr<Server>> create(AsioLoop& loop, Handler& handler,
                                                ServerOptions options);
  Server(EventLoop& loop, Handler& handler, ServerOptions options,
         std::unique_ptr<Listener> listener);

  HostPort get_endpoint() const { return listener_->get_endpoint(); }
  // Accepts connections until the Task is cancelled.
  Task<> run_accept_loop();

 private:
  struct Slot {
    Connection connection;
    SharedResult<void> done;
  };

  Task<> wait_for_free_slot();
  Task<> serve_connection(std::list<Slot>::iterator slot);
  Task<> serve_requests(Connection& connection);
  Task<Result<>> dispatch_request(Connection& connection, Request request);

  EventLoop& loop_;
  Handler& handler_;
  ServerOptions options_;
  std::unique_ptr<Listener> listener_;
  std::list<Slot> slots_;
  Condition slot_freed_;
  TaskScope tasks_;
};

}  // namespace larkspur::http
