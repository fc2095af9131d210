#include "client/daemon/api_handler.hpp"

#include "client/daemon/assets.hpp"
#include "client/daemon/daemon.hpp"
#include "common/core/hash.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr std::string_view kApiPrefix = "/api/";

Task<Result<>> send_content(http::Connection& connection, unsigned status,
                            std::string_view media_type, std::string content) {
  http::Response response{
      .status = status,
      .headers = {{"Content-Type", fmt::format("{}; charset=utf-8", media_type)},
                  {"Content-Security-Policy",
                   "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
                   "frame-ancestors 'none'"},
                  {"Cross-Origin-Opener-Policy", "same-origin"},
                  {"Cross-Origin-Resource-Policy", "same-origin"},
                  {"Referrer-Policy", "same-origin"},
                  {"X-Content-Type-Options", "nosniff"},
                  {"Cache-Control", "no-store"}}};
  return connection.write_response(std::move(response), std::move(content));
}

// The port is free, because a tunnel may have another.
Result<> check_origin(const http::Request& request) {
  if (!parse_listen_address(request.host) && !parse_listen_address(request.host + ":80")) {
    return make_error(ErrorCode::kPermissionDenied, "the Host '{}' is not a loopback address",
                      request.host);
  }
  const std::string origin = request.get_header("origin");
  if (origin.empty() || origin == "http://" + request.host) return {};
  return make_error(ErrorCode::kPermissionDenied, "the Origin '{}' is not this server", origin);
}

}  // namespace

ApiHandler::ApiHandler(ApiContext& context, const DaemonAddress& address)
    : context_(context), address_(address), methods_(list_account_methods()) {
  methods_.merge(list_catalog_methods());
  methods_.merge(list_local_file_methods());
  methods_.merge(list_queue_methods());
  methods_.merge(list_team_methods());
}

Task<Result<>> ApiHandler::handle_request(http::Connection& connection, http::Request request) {
  if (const Result<> checked = check_origin(request); !checked)
    co_return co_await send_refusal(connection, checked.error());
  if (request.path == "/instance") {
    co_return co_await send_content(connection, 200, "text/plain",
                                    address_.compute_proof(request.query));
  }
  if (const auto item = get_assets().find(request.path); item != get_assets().end()) {
    const Asset& asset = item->second;
    co_return co_await send_content(connection, 200, asset.media_type, std::string(asset.content));
  }
  // The time of a comparison of digests reveals nothing about the token.
  if (compute_sha256({request.get_header("authorization")}) !=
      compute_sha256({"Bearer ", address_.token})) {
    const Error error{ErrorCode::kPermissionDenied, "the token is wrong; run `larkspur ui`"};
    co_return co_await send_content(connection, 401, "application/json",
                                    format_json({{"error", format_error(error)}}));
  }
  const Result<Json> result = co_await call_method(request);
  if (!result) co_return co_await send_refusal(connection, result.error());
  co_return co_await send_content(connection, 200, "application/json", format_json(*result));
}

Task<Result<Json>> ApiHandler::call_method(const http::Request& request) {
  const auto method = request.method == "POST" && request.path.starts_with(kApiPrefix)
                          ? methods_.find(request.path.substr(kApiPrefix.size()))
                          : methods_.end();
  if (method == methods_.end())
    co_return make_error(ErrorCode::kNotFound, "there is no {} {}", request.method, request.path);
  // The system would end a path at a null character.
  if (!request.body || request.body->contains("%00") || request.body->contains('\0')) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the request is too large, or has a null character");
  }
  co_return co_await method->second(context_, ApiArguments(*request.body));
}

Task<Result<>> ApiHandler::send_refusal(http::Connection& connection, Error error) {
  return send_content(connection, http::get_error_status(error.code), "application/json",
                      format_json({{"error", format_error(error)}}));
}

}  // namespace larkspur::user_daemon
