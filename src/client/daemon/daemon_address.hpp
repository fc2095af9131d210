#pragma once

#include "client/home/home.hpp"

namespace larkspur::user_daemon {

// Where the daemon of a home listens, as it announces in daemon.json. Each start has a new token,
// so that another user who takes the port later learns nothing from a page that is still open.
struct DaemonAddress {
  // Blocks. Fails unless the server at the announced address proves that it has the token.
  static Result<DaemonAddress> find_running(const Home& home);
  // The daemon stops once this file is gone.
  static std::filesystem::path get_path(const Home& home);

  Result<> write_announcement(const Home& home) const;
  // Returns the response to GET /instance?CHALLENGE.
  std::string compute_proof(std::string_view challenge) const;
  // A browser sends no fragment, so the token stays out of logs.
  std::string get_page_url() const { return "http://" + authority + "/#token=" + token; }

  std::string authority;  // HOST:PORT.
  std::string token;
};

}  // namespace larkspur::user_daemon
