#pragma once

#include <functional>
#include <string>

#include "node/app/reported_status.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

// Reads /status of the node that `config` describes.
class StatusClient {
 public:
  explicit StatusClient(const NodeConfig& config);

  const std::string& get_url() const { return url_; }

  // Returns kUnavailable if that node is not running, or kPermissionDenied if this user cannot
  // tell. Another node's answer is never returned if `config` has a node id or a data directory.
  Result<ReportedStatus> fetch_status() const;
  // Polls until `predicate` holds or `timeout` has elapsed, and returns the last status.
  Result<ReportedStatus> wait_for_status(
      Duration timeout, const std::function<bool(const ReportedStatus&)>& predicate) const;

 private:
  std::filesystem::path data_directory_;
  std::string url_;
  std::optional<NodeId> node_id_;
};

}  // namespace larkspur::node_app
