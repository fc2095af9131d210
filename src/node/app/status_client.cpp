#include "node/app/status_client.hpp"

#include <thread>

#include "common/http/client.hpp"
#include "common/platform/server_file.hpp"
#include "node/app/data_directory.hpp"
#include "node/app/status_server.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kPollInterval = 250ms;

std::string find_status_url(const NodeConfig& config) {
  if (!config.data_directory.empty()) {
    const auto url = read_file(config.data_directory / kStatusUrlFileName, kKiB);
    if (url) return *url;
  }
  return make_local_url(config.status_listen.value_or(kDefaultStatusListen));
}

}  // namespace

StatusClient::StatusClient(const NodeConfig& config)
    : data_directory_(config.data_directory),
      url_(find_status_url(config)),
      node_id_(config.node_id ? config.node_id : read_node_id(config.data_directory)) {}

Result<ReportedStatus> StatusClient::fetch_status() const {
  const bool is_denied = platform::is_entry_denied(data_directory_);
  // Any node of this machine may answer at `url_`.
  if (!node_id_ && !data_directory_.empty()) {
    return make_error(
        is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
        "cannot read a registered node's identity in '{}'; {}", data_directory_.string(),
        is_denied ? "repeat the command with sudo"
                  : "check the path, that its disk is mounted, and that this user can read it");
  }
  const auto body = http::fetch_url(url_ + "/status?max_age=1", kRequestTimeout);
  auto status = ReportedStatus::from_json(Json::parse(body.value_or(""), nullptr, false));
  if (status && (!node_id_ || status->node_id == node_id_->to_hex())) return std::move(*status);
  if (is_denied) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the node does not answer at {}, and this user cannot read its actual "
                      "address in '{}'; repeat the command with sudo",
                      url_, data_directory_.string());
  }
  if (!status) return make_error(ErrorCode::kUnavailable, "no node answers at {}", url_);
  return make_error(ErrorCode::kUnavailable, "node {} is not running: another node answers at {}",
                    node_id_->to_hex(), url_);
}

Result<ReportedStatus> StatusClient::wait_for_status(
    Duration timeout, const std::function<bool(const ReportedStatus&)>& predicate) const {
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    ASSIGN_OR_RETURN(ReportedStatus status, fetch_status());
    const auto elapsed = std::chrono::steady_clock::now() - start_time;
    if (predicate(status) || std::chrono::floor<Duration>(elapsed) >= timeout) return status;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace larkspur::node_app
