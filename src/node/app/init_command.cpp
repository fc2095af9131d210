#include "node/app/init_command.hpp"

#include <spdlog/spdlog.h>

#include "common/core/scope_exit.hpp"
#include "common/core/utf8.hpp"
#include "common/platform/server_file.hpp"
#include "common/platform/server_process.hpp"
#include "node/app/node_host.hpp"

namespace larkspur::node_app {
namespace {

namespace fs = std::filesystem;

// Neither file holds a secret, and `larkspur-node status` reads them as any user.
constexpr mode_t kPublicFileMode = 0644;
constexpr mode_t kPublicDirectoryMode = 0755;

// The original is often in a download directory, which the service cannot read.
Result<fs::path> copy_network_file(const NetworkConfig& network, const fs::path& config_file) {
  const fs::path path = fs::path(config_file).replace_extension(".network.json");
  RETURN_IF_ERROR(write_file(path, network.to_json(), Overwrite::kYes, kPublicFileMode));
  return path.filename();
}

// The node's user could not read what root has written, in this run or an earlier one.
void give_files_to_owner(const fs::path& directory, std::span<const std::string> names) {
  const auto file = File::open(directory, FileAccess::kDirectory);
  if (!file) return;
  for (const std::string& name : names) {
    const auto given = platform::give_to_directory_owner(file->get_handle(), name);
    if (!given && given.error() != std::errc::no_such_file_or_directory)
      spdlog::warn("cannot change the owner of '{}': {}", (directory / name).string(),
                   given.error().message());
  }
}

void return_data_directory(const fs::path& directory) {
  if (!platform::is_superuser()) return;
  give_files_to_owner(
      directory, std::array<std::string, 4>{std::string(kIdentityFileName), "uplink", "downlink",
                                            std::string(kStateDirectoryName)});
  if (std::error_code ignored; !fs::is_symlink(directory / kStateDirectoryName, ignored))
    give_files_to_owner(directory / kStateDirectoryName, std::array<std::string, 1>{"network"});
}

}  // namespace

Result<CommandOutput> initialize_node(const SettingSources& sources) {
  if (sources.config_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "init requires --config, the file to write");
  }
  const fs::path config_file = fs::absolute(sources.config_file);
  ASSIGN_OR_RETURN(SettingValues values,
                   is_absent(config_file) ? sources.flags : merge_settings(sources));
  ASSIGN_OR_RETURN(NodeConfig config, parse_config(values));
  config.config_file = config_file;
  for (const fs::path& path : {fs::absolute(config.data_directory / "."), config_file.filename()}) {
    if (is_utf8(path.native())) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the path '{}' is not UTF-8, so a TOML file cannot name it; rename it",
                      escape_text(path.native()));
  }

  AsioLoop loop;
  ASSIGN_OR_RETURN(const auto host, NodeHost::open(loop, config));
  const ScopeExit return_files([&] { return_data_directory(config.data_directory); });
  RETURN_IF_ERROR(loop.run_task(host->load_state()));
  const bool was_registered = read_node_id(config.data_directory).has_value();
  if (was_registered) loop.run_task(host->fetch_network_update());
  ASSIGN_OR_RETURN(const NodeIdentity identity,
                   loop.run_task(host->ensure_registered(/*is_implicit=*/false)));
  RETURN_IF_ERROR(loop.run_task(host->check_registration()));
  loop.run_task(host->ensure_links_known());
  RETURN_IF_ERROR(host->find_link_rate(LinkDirection::kUp));
  RETURN_IF_ERROR(host->find_link_rate(LinkDirection::kDown));

  RETURN_IF_ERROR(ensure_directory(config_file.parent_path(), kPublicDirectoryMode));
  ASSIGN_OR_RETURN(values["network"], copy_network_file(host->get_network(), config_file));
  values["data_dir"] = fs::absolute(config.data_directory);
  values["node_id"] = identity.id.to_hex();
  values.erase("invite");
  values.erase("payout_account");
  RETURN_IF_ERROR(
      write_file(config_file, format_config_file(values), Overwrite::kYes, kPublicFileMode));
  std::string text = fmt::format("{} node {}.\nIts configuration is in {}.",
                                 was_registered ? "Kept the registered" : "Registered",
                                 values["node_id"], config_file.string());
  if (was_registered && !config.invitation_token.empty())
    text += "\nThe invitation was not needed, and has no effect.";
  if (config.position_count > count_allowed_bands(identity.position_limit)) {
    text += fmt::format("\nIts registration allows only {} positions.", identity.position_limit);
  }
  return CommandOutput{{{"node_id", values["node_id"]},
                        {"config_file", config_file},
                        {"data_dir", values["data_dir"]}},
                       text};
}

}  // namespace larkspur::node_app
