#pragma once

#include <memory>

#include "core/endpoint.hpp"
#include "gateway/request_handler.hpp"

namespace larkspur::gateway {

// Serves links over HTTP.
class Server {
 public:
  // `allowed_hosts` are the names, besides localhost, by which a request may address the server.
  static Result<std::unique_ptr<Server>> create(AsioLoop& loop, ArchiveReader& reader,
                                                const Endpoint& endpoint,
                                                std::vector<std::string> allowed_hosts);
  Server(AsioLoop& loop, RequestHandler handler, int descriptor);

  Endpoint get_endpoint() const;
  // Accepts connections until the Task is cancelled.
  Task<> run_accept_loop();

 private:
  Task<> serve_connection(std::unique_ptr<HttpConnection> connection);
  Task<> serve_requests(HttpConnection& connection);

  AsioLoop& loop_;
  RequestHandler handler_;
  Condition has_connection_;
  WatchedSocket listener_;
  TaskScope connections_;
};

}  // namespace larkspur::gateway
