#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/endpoint.hpp"
#include "transport/asio_loop.hpp"

namespace larkspur::node_app {

struct PageRequest {
  std::string path;
  std::string after;  // The query parameter, or empty.
};

struct Page {
  std::string content_type;
  std::string body;
};

class PageSource {
 public:
  virtual ~PageSource() = default;
  // Runs on the loop. kNotFound is status 404, kInvalidArgument 400 and any other error 503.
  virtual Task<Result<Page>> get_page(PageRequest request) = 0;
};

// A read-only HTTP server. Its own threads handle the sockets, so a slow browser cannot delay the
// loop. Create and destroy it on the loop's thread.
class StatusServer {
 public:
  // Without `endpoint` it listens on kDefaultStatusListen, or on a free port if that is taken.
  static Result<std::unique_ptr<StatusServer>> start(AsioLoop& loop,
                                                     const std::optional<HostPort>& endpoint,
                                                     PageSource& pages);
  virtual ~StatusServer() = default;

  // Returns the base URL, without a final slash.
  virtual std::string get_url() const = 0;
};

// Returns the base URL at which a program on this machine reaches a server on `endpoint`.
std::string make_local_url(HostPort endpoint);

}  // namespace larkspur::node_app
