#include "node/app/settings.hpp"

#include <algorithm>
#include <iterator>
#include <sstream>

#include "common/cli/options.hpp"
#include "common/core/unicode.hpp"
#include "common/protocol/network_config.hpp"
#include "common/protocol/node_contact.hpp"

namespace larkspur::node_app {
namespace {

Result<std::string> parse_token(std::string_view text) {
  return fold_case(clean_pasted_token(text));
}

Result<std::vector<std::string>> parse_names(std::string_view text) {
  std::string list = clean_pasted_text(text);
  std::ranges::replace(list, ',', ' ');
  std::istringstream names(list);
  return std::vector(std::istream_iterator<std::string>(names), {});
}

Result<std::filesystem::path> parse_path(std::string_view text) { return text; }

Result<uint64_t> parse_capacity(std::string_view text) {
  ASSIGN_OR_RETURN(const uint64_t size, parse_size(text));
  if (size >= kMaxChunkSize) return size;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} bytes is less than one chunk of 1M; add a suffix, as in 500G", size);
}

template <int64_t kMaximum>
Result<unsigned> parse_ordinal(std::string_view text) {
  ASSIGN_OR_RETURN(const int64_t value, parse_decimal(text));
  if (value >= 1 && value <= kMaximum) return value;
  return make_error(ErrorCode::kInvalidArgument, "{} is not from 1 to {}", value, kMaximum);
}

Result<std::optional<uint64_t>> parse_traffic_limit(std::string_view text) {
  // A lower limit would pace a transfer below the transport's minimum rate.
  constexpr uint64_t kMinLimit = 100 * kGiB;
  if (fold_case(text) == "off") return std::nullopt;
  ASSIGN_OR_RETURN(const uint64_t limit, parse_size(text));
  if (limit >= kMinLimit) return limit;
  return make_error(ErrorCode::kInvalidArgument, "{} is below the minimum of {} per month",
                    format_size(limit), format_size(kMinLimit));
}

Result<size_t> parse_nat_entry_count(std::string_view text) {
  ASSIGN_OR_RETURN(const int64_t count, parse_decimal(text));
  if (count >= kMinNatEntryCount && count <= kMaxNatEntryCount) return count;
  return make_error(ErrorCode::kInvalidArgument, "{} is not from {} to {}", count,
                    kMinNatEntryCount, kMaxNatEntryCount);
}

Result<PortMappingMode> parse_port_mapping(std::string_view text) {
  if (text == "auto") return PortMappingMode::kAuto;
  if (text == "on") return PortMappingMode::kOn;
  if (text == "off") return PortMappingMode::kOff;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not auto, on or off", text);
}

Result<NodeId> parse_node_id(std::string_view text) {
  if (const auto id = NodeId::from_hex(clean_pasted_token(text))) return *id;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not 64 hexadecimal digits", text);
}

template <auto kMember, auto kParse>
Result<> assign_member(NodeConfig& config, std::string_view text) {
  ASSIGN_OR_RETURN(config.*kMember, kParse(text));
  return {};
}

}  // namespace

std::string Setting::get_flag() const {
  std::string flag = "--" + key;
  std::ranges::replace(flag, '_', '-');
  return flag;
}

const std::vector<Setting>& list_settings() {
  static const std::vector<Setting> settings = {
      {"data_dir", "DIR", "/var/lib/larkspur", "The directory for the node's identity and chunks",
       assign_member<&NodeConfig::data_directory, parse_path>},
      {"network", "FILE", "network.json", "The network file that came with the invitation",
       assign_member<&NodeConfig::network_file, parse_path>},
      {"capacity", "SIZE", "2T",
       "The most chunk bytes to store; if it is lowered, the node hands chunks off before it "
       "deletes them",
       assign_member<&NodeConfig::capacity_bytes, parse_capacity>},
      {"min_free_space", "SIZE", "20G",
       "The space that stays free on the file system (default: 1G, or 5% of a smaller disk)",
       assign_member<&NodeConfig::min_free_bytes, parse_size>},
      {"listen", "HOST:PORT", "0.0.0.0:7400",
       "The TCP endpoint for nodes and clients; the node also dials from a specific address "
       "(default: 0.0.0.0:7400)",
       assign_member<&NodeConfig::listen, HostPort::from_text>},
      {"advertise", "HOST:PORT", "node.example.org:7400",
       "The public endpoint, if a router forwards another port (default: the address that peers "
       "observe, with the listening port)",
       assign_member<&NodeConfig::advertise, HostPort::from_text>},
      {"status_listen", "HOST:PORT", "127.0.0.1:7380",
       "The endpoint of the read-only dashboard and metrics, which have no password (default: "
       "127.0.0.1:7380, or a free port if that is taken)",
       assign_member<&NodeConfig::status_listen, HostPort::from_text>},
      {"status_hosts", "NAMES", "nas.local, nas",
       "The host names, besides localhost and IP addresses, by which a browser or Prometheus may "
       "address the dashboard",
       assign_member<&NodeConfig::status_hosts, parse_names>},
      {"port_mapping", "auto|on|off", "auto",
       "Whether an undialable node asks its router for a port by NAT-PMP and UPnP; auto does not "
       "on a test network, a loopback address or with an advertised endpoint (default: auto)",
       assign_member<&NodeConfig::port_mapping, parse_port_mapping>},
      {"upload_limit", "RATE", "2M",
       "The most bytes per second to send; a low rate also limits the positions (default: off)",
       assign_member<&NodeConfig::upload_limit, parse_rate_limit>},
      {"download_limit", "RATE", "10M", "The most bytes per second to receive (default: off)",
       assign_member<&NodeConfig::download_limit, parse_rate_limit>},
      {"nat_entries", "COUNT", "250",
       "The most connections to open in any 2 minutes; a quarter as many stay open in each "
       "direction. Lower it for a router with a small NAT table (default: 4000)",
       assign_member<&NodeConfig::nat_entry_count, parse_nat_entry_count>},
      {"monthly_traffic_limit", "SIZE", "1T",
       "The most bytes to send and receive in a month; the node takes fewer positions and paces "
       "itself, so that it serves until the month ends (default: off)",
       assign_member<&NodeConfig::monthly_traffic_limit, parse_traffic_limit>},
      {"traffic_reset_day", "DAY", "1",
       "The day, from 1 to 28, on which that month starts, at midnight UTC (default: 1)",
       assign_member<&NodeConfig::traffic_reset_day, parse_ordinal<28>>},
      {"uplink", "RATE", "20Mbit",
       "The upload rate of the internet connection, which limits the positions but no transfer "
       "(default: measured at the registration)",
       assign_member<&NodeConfig::uplink, parse_rate_limit>},
      {"downlink", "RATE", "100Mbit",
       "The same for its download rate (default: measured at the registration)",
       assign_member<&NodeConfig::downlink, parse_rate_limit>},
      {"positions", "COUNT", "16",
       "The node's share of the address space, from 1 to 256 (default: derived from the capacity, "
       "the links and the limits)",
       assign_member<&NodeConfig::position_count, parse_ordinal<kMaxPositionCount>>},
      {"contact", "TEXT", "you@example.org",
       "Where the administrator tells you that the node is absent, fails its audits or is "
       "outdated; only the ledger learns it",
       assign_member<&NodeConfig::contact, parse_node_contact>},
      {"node_id", "ID", "", "Refuse to start unless the data directory holds this identity",
       assign_member<&NodeConfig::node_id, parse_node_id>},
      {"invite", "TOKEN", "", "The invitation token, for the first start only",
       assign_member<&NodeConfig::invitation_token, parse_token>},
      {"payout_account", "ACCOUNT", "",
       "The account for the earnings, as 'larkspur init' prints it, for the first start only",
       assign_member<&NodeConfig::payout_account, AccountId::from_text>},
  };
  return settings;
}

Result<NodeConfig> parse_config(const SettingValues& values) {
  NodeConfig config;
  for (const Setting& setting : list_settings()) {
    const auto value = values.find(setting.key);
    if (value == values.end()) continue;
    const std::string text = setting.is_path() ? value->second : clean_pasted_text(value->second);
    if (const auto assigned = setting.assign(config, text); !assigned) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", setting.key,
                        assigned.error().message);
    }
  }
  if (config.advertise && config.port_mapping == PortMappingMode::kOn) {
    return make_error(ErrorCode::kInvalidArgument,
                      "port_mapping = on excludes advertise: the mapping selects the public port");
  }
  return config;
}

Result<> check_required_settings(const NodeConfig& config) {
  for (const auto& [flag, is_set] : {std::pair{"--data-dir", !config.data_directory.empty()},
                                     {"--network", !config.network_file.empty()},
                                     {"--capacity", config.capacity_bytes.has_value()}}) {
    if (!is_set) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is required, as a flag or in the --config file; see --help", flag);
    }
  }
  return {};
}

}  // namespace larkspur::node_app
