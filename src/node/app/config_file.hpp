#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "node/app/settings.hpp"

namespace larkspur::node_app {

inline constexpr std::string_view kSystemConfigFile = "/etc/larkspur/node.toml";

// The command line.
struct SettingSources {
  std::string config_file;
  SettingValues flags;
};

// Parses the TOML `text` of the file `path`, to whose directory its paths are relative.
Result<SettingValues> parse_config_file(std::string_view text, const std::filesystem::path& path);

// Returns a TOML file that documents every setting, and has those of `values` set.
std::string format_config_file(const SettingValues& values);

// Returns the values of the configuration file, overridden by the flags.
Result<SettingValues> merge_settings(const SettingSources& sources);

Result<NodeConfig> load_config(const SettingSources& sources);

}  // namespace larkspur::node_app
