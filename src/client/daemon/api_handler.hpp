#pragma once

#include "client/daemon/api.hpp"
#include "client/daemon/daemon_address.hpp"

namespace larkspur::user_daemon {

// Serves the pages' files, and POST /api/METHOD to requests that have the token.
class ApiHandler final : public http::Handler {
 public:
  ApiHandler(ApiContext& context, const DaemonAddress& address);

  Task<Result<>> handle_request(http::Connection& connection, http::Request request) override;
  Task<Result<>> send_refusal(http::Connection& connection, Error error) override;

 private:
  Task<Result<Json>> call_method(const http::Request& request);

  ApiContext& context_;
  const DaemonAddress& address_;
  ApiMethods methods_;
};

}  // namespace larkspur::user_daemon
