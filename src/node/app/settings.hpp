#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/protocol/types.hpp"
#include "common/transport/transport_options.hpp"

// The node's settings. One table defines the flags, the TOML keys and their documentation.
namespace larkspur::node_app {

enum class PortMappingMode { kAuto, kOn, kOff };

struct NodeConfig {
  std::filesystem::path config_file;
  std::filesystem::path data_directory;
  std::filesystem::path network_file;
  std::optional<uint64_t> capacity_bytes;
  std::optional<uint64_t> min_free_bytes;
  HostPort listen{"0.0.0.0", 7400};
  std::optional<HostPort> advertise;
  std::optional<HostPort> status_listen;
  std::vector<std::string> status_hosts;
  PortMappingMode port_mapping = PortMappingMode::kAuto;
  std::optional<uint64_t> upload_limit;
  std::optional<uint64_t> download_limit;
  size_t nat_entry_count = kDefaultNatEntryCount;
  std::optional<uint64_t> uplink;
  std::optional<uint64_t> downlink;
  std::optional<uint64_t> monthly_traffic_limit;
  unsigned traffic_reset_day = 1;
  std::optional<size_t> position_count;
  std::string contact;
  std::optional<NodeId> node_id;
  std::string invitation_token;
  std::optional<AccountId> payout_account;
};

inline const HostPort kDefaultStatusListen{"127.0.0.1", 7380};

struct Setting {
  std::string key;
  std::string type_name;
  std::string example;
  std::string description;
  std::function<Result<>(NodeConfig&, std::string_view)> assign;

  std::string get_flag() const;
  bool is_path() const { return type_name == "DIR" || type_name == "FILE"; }
};

// Unparsed values by key.
using SettingValues = std::map<std::string, std::string>;

const std::vector<Setting>& list_settings();

// Returns kInvalidArgument, naming the setting, for an invalid value.
Result<NodeConfig> parse_config(const SettingValues& values);

// Fails unless `config` has the settings without which a node cannot run.
Result<> check_required_settings(const NodeConfig& config);

}  // namespace larkspur::node_app
