#pragma once

#include <memory>
#include <string>

#include "common/http/server.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

struct Page {
  std::string content_type;
  std::string body;
  unsigned status = 200;
};

class PageSource {
 public:
  virtual ~PageSource() = default;
  virtual Task<Result<Page>> get_page(http::Request request) = 0;
};

// Serves the pages of a PageSource over HTTP, read-only.
class StatusServer final : http::Handler {
 public:
  StatusServer(AsioLoop& loop, PageSource& pages) : loop_(loop), pages_(pages), tasks_(loop) {}

  // Without status_listen it listens on kDefaultStatusListen, or on a free port if that is taken.
  Result<> start_listening(const NodeConfig& config);
  // Returns the base URL, without a final slash. The server must be listening.
  std::string get_url() const;

 private:
  Task<Result<>> handle_request(http::Connection& connection, http::Request request) override;
  Task<Result<>> send_refusal(http::Connection& connection, Error error) override;

  AsioLoop& loop_;
  PageSource& pages_;
  std::unique_ptr<http::Server> server_;
  TaskScope tasks_;
};

// Returns the base URL at which a program on this machine reaches a server on `endpoint`.
std::string make_local_url(HostPort endpoint);

}  // namespace larkspur::node_app
