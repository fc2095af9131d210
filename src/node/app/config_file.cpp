#include "node/app/config_file.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "common/core/file.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kMaxFileSize = 64 * kKiB;
constexpr size_t kCommentWidth = 80;

std::optional<std::string> convert_to_text(const toml::node& value) {
  if (value.is_integer()) return std::to_string(value.as_integer()->get());
  if (value.is_boolean()) return value.as_boolean()->get() ? "on" : "off";
  return value.value<std::string>();
}

Result<toml::table> parse_toml(std::string_view text, const std::filesystem::path& path) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is encoded as UTF-16; save it as UTF-8",
                      path.string());
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}', line {}: {}; a setting looks like: capacity = \"2T\"", path.string(),
                      error.source().begin.line, error.description());
  }
}

std::string format_comment(const std::string& text) {
  std::istringstream words(text);
  std::string lines;
  std::string line = "#";
  for (std::string word; words >> word; line += " " + word) {
    if (line.size() + word.size() >= kCommentWidth) lines += std::exchange(line, "#") + "\n";
  }
  return lines + line + "\n";
}

std::string format_assignment(const std::string& key, const std::string& value) {
  std::ostringstream line;
  line << key << " = "
       << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings);
  return line.str() + "\n";
}

}  // namespace

Result<SettingValues> parse_config_file(std::string_view text, const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml(text, path));
  SettingValues values;
  for (const auto& [written_key, node] : table) {
    std::string key(written_key);
    std::ranges::replace(key, '-', '_');
    const auto setting = std::ranges::find(list_settings(), key, &Setting::key);
    const auto value = convert_to_text(node);
    const auto make_key_error = [&](std::string_view problem) {
      return make_error(ErrorCode::kInvalidArgument, "'{}', line {}: '{}' {}", path.string(),
                        node.source().begin.line, written_key.str(), problem);
    };
    if (setting == list_settings().end()) {
      return make_key_error("is not a setting; 'larkspur-node --help' lists them");
    }
    if (!value) return make_key_error("must be a quoted string or an integer");
    if (values.contains(key)) return make_key_error("is set twice");
    if (value->empty()) continue;
    values[key] = setting->is_path() ? (path.parent_path() / *value).string() : *value;
  }
  return values;
}

std::string format_config_file(const SettingValues& values) {
  std::string text = format_comment(
      "The configuration of larkspur-node. Restart the node after a change. Sizes and rates take "
      "the binary suffixes K, M, G and T. Paths are relative to this file.");
  for (const Setting& setting : list_settings()) {
    const auto value = values.find(setting.key);
    text += "\n" + format_comment(setting.description + ".");
    text += value == values.end() ? "#" + format_assignment(setting.key, setting.example)
                                  : format_assignment(setting.key, value->second);
  }
  return text;
}

Result<SettingValues> merge_settings(const SettingSources& sources) {
  const bool is_explicit = !sources.config_file.empty();
  if (!is_explicit && sources.flags.contains("data_dir")) return sources.flags;
  const std::filesystem::path path = is_explicit ? sources.config_file : kSystemConfigFile;
  const auto text = read_file(path, kMaxFileSize);
  if (!text && !is_explicit && text.error().code == ErrorCode::kNotFound) return sources.flags;
  if (!text) return make_error(ErrorCode::kInvalidArgument, "{}", text.error().message);
  ASSIGN_OR_RETURN(SettingValues file_values, parse_config_file(*text, path));
  SettingValues values = sources.flags;
  values.merge(file_values);
  return values;
}

Result<NodeConfig> load_config(const SettingSources& sources) {
  ASSIGN_OR_RETURN(const SettingValues values, merge_settings(sources));
  ASSIGN_OR_RETURN(NodeConfig config, parse_config(values));
  config.config_file = sources.config_file;
  return config;
}

}  // namespace larkspur::node_app
