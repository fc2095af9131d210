#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/core/task_scope.hpp"
#include "common/protocol/network_config.hpp"
#include "node/app/port_mapping.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

bool is_port_mapping_enabled(const NodeConfig& config, const NetworkParameters& parameters,
                             const Endpoint& listen_endpoint);

// Tries NAT-PMP, then UPnP. The error tells the operator what to do.
Result<PortMapping> map_port(const MappingRequest& request);

struct PortMapperHooks {
  // Returns whether the node's last self-check failed.
  std::function<bool()> is_unreachable;
  // Makes the node advertise the external port, and repeat a failed self-check.
  std::function<void(uint16_t)> advertise_port;
  // Runs on a worker thread.
  std::function<Result<PortMapping>(const MappingRequest&)> map_port = node_app::map_port;
};

// After a failed self-check, maps the listening port at the router, advertises the mapped port and
// renews the mapping. A mapping proves nothing: only the next self-check admits the node.
class PortMapper {
 public:
  // Unless `is_enabled`, it sends nothing.
  PortMapper(EventLoop& loop, Endpoint listen_endpoint, bool is_enabled, PortMapperHooks hooks);
  // Releases the mapping, because the next process would pass its self-check through it and never
  // renew it. Blocks for a few seconds if the router does not answer.
  ~PortMapper();

  // Returns the outcome of the last attempt, for the operator.
  const std::string& get_description() const { return description_; }

 private:
  Task<> maintain_mapping();
  Task<> wait_until_unreachable(Duration timeout);
  void apply_result(Result<PortMapping> result);

  EventLoop& loop_;
  Endpoint listen_endpoint_;
  PortMapperHooks hooks_;
  std::optional<PortMapping> mapping_;
  std::string description_;
  bool has_other_port_ = false;  // The node advertises another port than it listens on.
  TaskScope tasks_;
};

// Returns whether a PortMapper with this description offers no mapping to wait for.
bool is_off_or_failed(std::string_view description);

}  // namespace larkspur::node_app
