#include "client/devnet/devnet.hpp"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "common/core/random.hpp"
#include "common/http/client.hpp"
#include "common/protocol/network_config.hpp"

namespace larkspur::devnet {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::string_view kSettingsFileName = "devnet.json";
constexpr std::string_view kIdentityFileName = "identity.json";
constexpr std::string_view kShortEpoch = "epoch_s=30";
constexpr size_t kBootstrapCount = 3;
constexpr size_t kLogReplicaCount = 5;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kStopTimeout = 15s;

// Tests `predicate` until it holds or `timeout` has elapsed.
template <typename Predicate>
bool wait_until(Duration timeout, Predicate predicate) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

Json format_pid(std::optional<pid_t> pid) { return pid ? Json(*pid) : Json(); }

std::filesystem::path get_id_path(const std::filesystem::path& node_directory) {
  return node_directory.native() + ".id";
}

std::filesystem::path get_identity_backup_path(const std::filesystem::path& node_directory) {
  return node_directory.native() + ".identity";
}

Result<> back_up_identity(const std::filesystem::path& node_directory, std::string_view node_id) {
  ASSIGN_OR_RETURN(const std::string identity, read_file(node_directory / kIdentityFileName, kMiB));
  RETURN_IF_ERROR(write_file(get_identity_backup_path(node_directory), identity, Overwrite::kYes));
  return write_file(get_id_path(node_directory), node_id, Overwrite::kYes);
}

// A node whose directory was wiped returns as itself, as a volunteer's does from a backup.
Result<> restore_identity(const std::filesystem::path& node_directory) {
  const std::filesystem::path path = node_directory / kIdentityFileName;
  if (std::filesystem::exists(path)) return {};
  const std::filesystem::path backup_path = get_identity_backup_path(node_directory);
  ASSIGN_OR_RETURN(const std::string identity, read_file(backup_path, kMiB));
  spdlog::warn("restoring the missing '{}' from '{}'", path.string(), backup_path.string());
  RETURN_IF_ERROR(ensure_directory(node_directory));
  return write_file(path, identity, Overwrite::kNo);
}

}  // namespace

Result<Devnet> Devnet::open_or_create(const std::filesystem::path& directory,
                                      const std::vector<std::string>& assignments,
                                      size_t standby_count) {
  auto parameters = NetworkParameters::make_for_new_network();
  for (const std::string& assignment : assignments)
    RETURN_IF_ERROR(parameters.apply_assignment(assignment));
  RETURN_IF_ERROR(ensure_directory(directory));
  if (!std::filesystem::exists(directory / kSettingsFileName)) {
    if (!std::filesystem::is_empty(directory)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "'{}' is neither empty nor a development network", directory.string());
    }
    SystemRandom random;
    Devnet created(directory);
    created.subnet_ = 2 + random.generate_below(250);
    created.port_ = 20000 + random.generate_below(10000);  // Below the ephemeral ports.
    RETURN_IF_ERROR(created.save_settings());
  }
  ASSIGN_OR_RETURN(Devnet devnet, open(directory));
  devnet.standby_count_ = std::max(devnet.standby_count_, standby_count);
  const bool is_initialized = std::filesystem::exists(devnet.get_network_file());
  RETURN_IF_ERROR(is_initialized ? devnet.check_parameters(assignments)
                                 : devnet.initialize_ledger(assignments));
  return devnet;
}

Result<Devnet> Devnet::open(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kSettingsFileName;
  const auto text = read_file(path, kMiB);
  if (!text) {
    return make_error(ErrorCode::kNotInitialized,
                      "no development network; create one with 'devnet up': {}",
                      text.error().message);
  }
  Devnet devnet(std::filesystem::absolute(directory));
  try {
    const Json settings = Json::parse(*text);
    if (settings.at("format_version") != kFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "'{}' has format version {}, but this program reads version {}",
                        path.string(), settings["format_version"].dump(), kFormatVersion);
    }
    settings.at("subnet").get_to(devnet.subnet_);
    settings.at("port").get_to(devnet.port_);
    devnet.standby_count_ = settings.value("standby_ledger_count", 0U);
    settings.at("node_capacities").get_to(devnet.node_capacities_);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kCorruptData, "'{}': {}", path.string(), exception.what());
  }
  return devnet;
}

Result<> Devnet::initialize_ledger(const std::vector<std::string>& assignments) {
  CommandLine arguments = {"init", "--test-network", "--param", std::string(kShortEpoch)};
  std::ranges::copy(list_endpoint_arguments(), std::back_inserter(arguments));
  for (size_t index = 0; index < kBootstrapCount; ++index) {
    arguments.insert(arguments.end(), {"--bootstrap", get_node_endpoint(index).to_text()});
  }
  for (const std::string& assignment : assignments)
    arguments.insert(arguments.end(), {"--param", assignment});
  RETURN_IF_ERROR(run_ledger_command(arguments));
  ASSIGN_OR_RETURN(const auto network,
                   NetworkConfig::from_file(get_ledger_directory() / "network.json"));
  return write_file(get_network_file(), network.to_json(), Overwrite::kNo, 0644);
}

Result<> Devnet::check_parameters(const std::vector<std::string>& assignments) const {
  ASSIGN_OR_RETURN(const auto network, NetworkConfig::from_file(get_network_file()));
  for (const std::string& assignment : assignments) {
    NetworkParameters parameters = network.parameters;
    RETURN_IF_ERROR(parameters.apply_assignment(assignment));
    if (parameters != network.parameters) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--param {} differs from the existing network '{}'", assignment,
                        get_network_file().string());
    }
  }
  return {};
}

Result<> Devnet::save_settings() const {
  const Json settings = {{"format_version", kFormatVersion},
                         {"subnet", subnet_},
                         {"port", port_},
                         {"standby_ledger_count", standby_count_},
                         {"node_capacities", node_capacities_}};
  return write_file(directory_ / kSettingsFileName, format_json(settings) + "\n", Overwrite::kYes);
}

Result<Json> Devnet::run_ledger_command(CommandLine arguments) const {
  arguments.insert(arguments.begin(), "larkspur-ledger");
  arguments.insert(arguments.end(), {"--dir", get_ledger_directory()});
  return run_command(std::move(arguments));
}

Result<> Devnet::start_processes(size_t node_count, uint64_t capacity_bytes, Duration timeout) {
  node_count = std::max(node_count, get_node_count());
  for (size_t index = 0; index <= standby_count_; ++index) {
    if (index == 0 || std::filesystem::exists(get_ledger_directory(index)))
      RETURN_IF_ERROR(start_ledger(index, node_count));
  }
  RETURN_IF_ERROR(start_nodes(0, node_count, capacity_bytes, timeout));
  // A deposit needs the log replicas, which are nodes.
  RETURN_IF_ERROR(create_client(get_client_home(), kDefaultBalance));
  return standby_count_ > 0 ? add_standbys(timeout) : Result<>();
}

Result<> Devnet::start_ledger(size_t index, size_t node_count) const {
  const std::filesystem::path directory = get_ledger_directory(index);
  CommandLine arguments = {"larkspur-ledger", "serve",    "--dir",
                           directory,         "--listen", get_ledger_endpoint(index).to_text()};
  if (index > 0) arguments.emplace_back("--standby");
  for (size_t node_index = 0; node_index < std::min(node_count, kLogReplicaCount); ++node_index)
    arguments.insert(arguments.end(), {"--replica", get_node_endpoint(node_index).to_text()});
  return Daemon(directory).start(arguments);
}

// Gives each new standby a backup of the first ledger, and returns once all standbys answer.
Result<> Devnet::add_standbys(Duration timeout) const {
  ASSIGN_OR_RETURN(const auto network,
                   NetworkConfig::from_file(get_ledger_directory() / "network.json"));
  if (network.ledger_endpoints.size() <= standby_count_) {
    CommandLine arguments = list_endpoint_arguments();
    arguments.insert(arguments.begin(), "publish");
    RETURN_IF_ERROR(run_ledger_command(arguments));
  }
  for (size_t index = 1; index <= standby_count_; ++index) {
    const std::filesystem::path directory = get_ledger_directory(index);
    if (!std::filesystem::exists(directory)) {
      RETURN_IF_ERROR(run_ledger_command({"backup", directory}));
      RETURN_IF_ERROR(start_ledger(index, get_node_count()));
    }
    RETURN_IF_ERROR(
        run_ledger_command({"replica", "list", "--connect", get_ledger_endpoint(index).to_text(),
                            "--timeout", fmt::format("{}s", to_seconds(timeout))}));
  }
  return {};
}

CommandLine Devnet::list_endpoint_arguments() const {
  CommandLine arguments;
  for (size_t index = 0; index <= standby_count_; ++index)
    arguments.insert(arguments.end(), {"--endpoint", get_ledger_endpoint(index).to_text()});
  return arguments;
}

Result<> Devnet::add_nodes(size_t added_count, uint64_t capacity_bytes, Duration timeout) {
  return start_nodes(get_node_count(), get_node_count() + added_count, capacity_bytes, timeout);
}

Result<> Devnet::start_nodes(size_t first_index, size_t node_count, uint64_t capacity_bytes,
                             Duration timeout) {
  if (node_count > kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} nodes exceed the limit of {}", node_count,
                      kMaxNodeCount);
  }
  ASSIGN_OR_RETURN(const File lock, File::open(directory_, FileAccess::kDirectory));
  RETURN_IF_ERROR(lock.lock());
  // The ledger serves the requests below only while its log replicas run.
  for (size_t index = first_index; index < get_node_count(); ++index) {
    if (std::filesystem::exists(get_id_path(get_node_directory(index))) ||
        std::filesystem::exists(get_node_directory(index) / kIdentityFileName)) {
      RETURN_IF_ERROR(start_node(index, "", ""));
    }
  }
  // Earnings go to an account of their own, so that the client's balance shows only its spending.
  ASSIGN_OR_RETURN(const std::string payout_account, create_client(directory_ / "operator", 0));
  ASSIGN_OR_RETURN(const Json invitation,
                   run_ledger_command({"invite", "--uses", std::to_string(node_count)}));
  node_capacities_.resize(node_count, capacity_bytes);
  RETURN_IF_ERROR(save_settings());
  for (size_t index = first_index; index < node_count; ++index) {
    RETURN_IF_ERROR(start_node(index, invitation.at("tokens").at(0), payout_account));
  }
  return wait_until_active(first_index, timeout);
}

Result<> Devnet::start_node(size_t index, const std::string& invitation_token,
                            const std::string& payout_account) const {
  const std::filesystem::path directory = get_node_directory(index);
  CommandLine arguments = {"larkspur-node",
                           "--data-dir",
                           directory,
                           "--network",
                           get_network_file(),
                           "--listen",
                           get_node_endpoint(index).to_text(),
                           "--status-listen",
                           get_status_endpoint(index).to_text(),
                           "--capacity",
                           std::to_string(node_capacities_[index])};
  if (const auto node_id = read_file(get_id_path(directory), kKiB)) {
    RETURN_IF_ERROR(restore_identity(directory));
    arguments.insert(arguments.end(), {"--node-id", *node_id});
  } else if (!invitation_token.empty()) {
    arguments.insert(arguments.end(),
                     {"--invite", invitation_token, "--payout-account", payout_account});
  }
  return Daemon(directory).start(arguments);
}

Result<> Devnet::wait_until_active(size_t first_index, Duration timeout) const {
  // Nodes that start together become active a moment before the last of them are admitted. A
  // table holds at least the 32 nearest nodes, if that many run.
  constexpr size_t kNeighborCount = 32;
  size_t min_peer_count = std::min(get_node_count() - first_index - 1, kNeighborCount);
  size_t index = first_index;
  Json status;
  wait_until(timeout, [&] {
    // The other nodes lack a node that has exited, so it is reported first.
    for (size_t other_index = first_index; other_index < get_node_count(); ++other_index) {
      if (Daemon(get_node_directory(other_index)).find_pid()) continue;
      index = other_index;
      status = get_node_status(index);
      return true;
    }
    for (; index < get_node_count(); ++index) {
      status = get_node_status(index);
      if (status["state"] == "leaving") continue;
      if (status["state"] != "active") return false;
      if (status["peer_count"] >= min_peer_count) continue;
      // Nodes that have left are in no table.
      min_peer_count = count_staying_nodes(first_index, min_peer_count + 1) - 1;
      return false;
    }
    return true;
  });
  if (index == get_node_count()) return {};
  const Daemon daemon(get_node_directory(index));
  return make_error(status["pid"].is_null() ? ErrorCode::kInternal : ErrorCode::kTimeout,
                    "node {} is {} with {} peers, expected active with {}; '{}' ends with: {}",
                    index, status["state"].get<std::string>(), status["peer_count"].dump(),
                    min_peer_count, daemon.get_log_path(), daemon.read_last_log_line());
}

size_t Devnet::count_staying_nodes(size_t first_index, size_t max_count) const {
  size_t count = 0;
  for (size_t index = first_index; index < get_node_count() && count < max_count; ++index) {
    if (get_node_status(index)["state"] != "leaving") ++count;
  }
  return count;
}

Result<> Devnet::stop_processes() const {
  std::vector<Daemon> daemons;
  for (size_t index = 0; index <= standby_count_; ++index)
    daemons.emplace_back(get_ledger_directory(index));
  for (size_t index = 0; index < get_node_count(); ++index)
    daemons.emplace_back(get_node_directory(index));
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const Daemon& daemon : daemons) {
      daemon.send_signal(signal_number);
      daemon.send_signal(SIGCONT);
    }
    const auto is_running = [](const Daemon& daemon) { return daemon.find_pid().has_value(); };
    if (wait_until(kStopTimeout, [&] { return std::ranges::none_of(daemons, is_running); }))
      return {};
  }
  return make_error(ErrorCode::kTimeout, "processes of '{}' still run after SIGKILL",
                    directory_.string());
}

Result<std::string> Devnet::create_client(const std::filesystem::path& home,
                                          int64_t balance) const {
  // A home that has adopted a published file refuses the initial one.
  const std::filesystem::path ledger_file = get_ledger_directory() / "network.json";
  const bool is_published =
      NetworkConfig::from_file(ledger_file).value_or(NetworkConfig()).sequence > 0;
  ASSIGN_OR_RETURN(const Json client, run_command({"larkspur", "init", "--home", home, "--network",
                                                   is_published ? ledger_file : get_network_file(),
                                                   "--log-level", "error"}));
  std::string account = client.at("account");
  if (balance > 0) {
    RETURN_IF_ERROR(run_ledger_command(
        {"deposit", account, std::to_string(balance), "--reference", "devnet-" + account}));
  }
  return account;
}

Json Devnet::get_status() const {
  Json nodes = Json::array();
  for (size_t index = 0; index < get_node_count(); ++index) nodes.push_back(get_node_status(index));
  Json standbys = Json::array();
  for (size_t index = 1; index <= standby_count_; ++index)
    standbys.push_back(get_ledger_status(index));
  return {{"network_file", get_network_file()},
          {"client_home", get_client_home()},
          {"ledger", get_ledger_status(0)},
          {"standby_ledgers", standbys},
          {"nodes", nodes}};
}

Json Devnet::get_ledger_status(size_t index) const {
  const std::filesystem::path directory = get_ledger_directory(index);
  return {{"pid", format_pid(Daemon(directory).find_pid())},
          {"endpoint", get_ledger_endpoint(index).to_text()},
          {"directory", directory},
          {"database", "sqlite:" + (directory / "ledger.sqlite").string()}};
}

Json Devnet::get_node_status(size_t index) const {
  const auto pid = Daemon(get_node_directory(index)).find_pid();
  const std::string status_url = "http://" + get_status_endpoint(index).to_text();
  Json status = Json::object();
  if (pid) {
    const auto body = http::fetch_url(status_url + "/status?omit=positions", 3s);
    if (body && Json::accept(*body)) status = Json::parse(*body);
  }
  // The id is saved so that a node that is down still has one.
  const std::string saved_id = read_file(get_id_path(get_node_directory(index)), kKiB).value_or("");
  const std::string node_id = status.value("node_id", saved_id);
  if (node_id != saved_id) {
    const Result<> saved = back_up_identity(get_node_directory(index), node_id);
    if (!saved) spdlog::warn("{}", saved.error().message);
  }
  return {{"index", index},
          {"pid", format_pid(pid)},
          {"node_id", node_id.empty() ? Json() : Json(node_id)},
          {"state", status.value("state", pid ? "unresponsive" : "down")},
          {"peer_count", status.value("peer_count", 0U)},
          {"endpoint", get_node_endpoint(index).to_text()},
          {"status_url", status_url},
          {"data_dir", get_node_directory(index)}};
}

Endpoint Devnet::get_endpoint(uint32_t host_number) const {
  return {IpAddress::from_v4(127U << 24 | subnet_ << 16 | host_number), port_};
}

Endpoint Devnet::get_ledger_endpoint(size_t index) const { return get_endpoint(0xff01 + index); }

Endpoint Devnet::get_node_endpoint(size_t index) const {
  constexpr size_t kHostsPerSubnet = 250;
  return get_endpoint(index / kHostsPerSubnet << 8 | (index % kHostsPerSubnet + 1));
}

Endpoint Devnet::get_status_endpoint(size_t index) const {
  return {get_node_endpoint(index).address, static_cast<uint16_t>(port_ + 1)};
}

std::filesystem::path Devnet::get_ledger_directory(size_t index) const {
  return directory_ / (index == 0 ? "ledger" : fmt::format("standby-ledger-{}", index));
}

std::filesystem::path Devnet::get_node_directory(size_t index) const {
  return directory_ / fmt::format("node-{}", index);
}

}  // namespace larkspur::devnet
