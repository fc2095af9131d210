#include "client/archive/output_name.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "client/archive/link.hpp"
#include "client/archive/path_patterns.hpp"
#include "common/core/hash.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/unicode.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {
namespace {

constexpr size_t kMaxNameLength = 255;
constexpr size_t kMaxExtensionSize = 16;

// Windows ignores an extension, and spaces before it, when it looks for a device.
bool is_device_name(std::string_view name) {
  constexpr std::array kPatterns = {"aux",     "com[0-9¹²³]", "con", "conin$",
                                    "conout$", "lpt[0-9¹²³]", "nul", "prn"};
  const std::string_view stem = name.substr(0, name.find('.'));
  const std::string folded = fold_case(stem.substr(0, stem.find_last_not_of(' ') + 1));
  return std::ranges::any_of(kPatterns,
                             [&](const char* pattern) { return matches_glob(pattern, folded); });
}

bool is_forbidden_byte(std::string_view name, size_t index, platform::NameRules rules) {
  if (rules == platform::NameRules::kUnicode) return false;
  const char byte = name[index];
  if (static_cast<unsigned char>(byte) < ' ' || std::string_view(R"("*:<>?\|)").contains(byte))
    return true;
  return rules == platform::NameRules::kWindows &&
         ((index + 1 == name.size() && (byte == '.' || byte == ' ')) ||
          (index == 0 && is_device_name(name)));
}

bool is_continuation_byte(char byte) { return (byte & 0xc0) == 0x80; }

size_t measure_name(std::string_view name, NameUnit unit) {
  if (unit == NameUnit::kByte || !is_utf8(name)) return name.size();
  const auto starts_surrogate_pair = [](char byte) { return (byte & 0xf0) == 0xf0; };
  return name.size() - std::ranges::count_if(name, is_continuation_byte) +
         std::ranges::count_if(name, starts_surrogate_pair);
}

// Drivers refuse a name with many different errors, so any but those of the disk is a refusal.
Result<bool> accepts_name(const File& directory, std::string_view suffix) {
  const std::string name = fmt::format("{}probe{}", kPartialPrefix, suffix);
  const std::filesystem::path path = directory.get_path() / name;
  const auto result = platform::create_child_directory(directory.get_handle(), name, 0700);
  if (result || result.error() == std::errc::file_exists) {
    RETURN_IF_ERROR(describe_failure(platform::remove_tree(path), "remove", path));
    return true;
  }
  if (!suffix.empty() && result.error() != std::errc::io_error &&
      !platform::is_disk_full(result.error())) {
    return false;
  }
  return make_file_error(result.error(), "create an entry in", directory.get_path());
}

// Returns whether a final dot, a final space and a device name are stored unchanged. A driver may
// alter them without an error, which only a listing shows.
Result<bool> preserves_reserved_names(const File& directory) {
  const std::filesystem::path path = directory.get_path() / fmt::format("{}probe", kPartialPrefix);
  RETURN_IF_ERROR(ensure_directory(path, 0700));
  const ScopeExit remove_probe([&] { std::ignore = platform::remove_tree(path); });
  ASSIGN_OR_RETURN(const File probe, File::open(path, FileAccess::kDirectory));
  const std::array<std::string, 3> expected_names = {"AUX", "dot.", "space "};
  for (const std::string& name : expected_names) {
    if (!platform::create_child_directory(probe.get_handle(), name, 0700)) return false;
  }
  ASSIGN_OR_RETURN(auto names,
                   describe_failure(platform::list_names(probe.get_handle()), "list", path));
  std::ranges::sort(names);
  return std::ranges::includes(names, expected_names);
}

}  // namespace

std::string get_output_name(std::string_view name, platform::NameRules rules) {
  if (name == kStagingDirectoryName) return fmt::format("%2E{}", name.substr(1));
  if (rules == platform::NameRules::kAnyBytes) return std::string(name);
  const bool is_text = is_utf8(name);
  std::string output_name;
  for (size_t index = 0; index < name.size(); ++index) {
    const auto byte = static_cast<unsigned char>(name[index]);
    const bool is_escaped = (!is_text && byte >= 0x80) || is_forbidden_byte(name, index, rules);
    output_name += is_escaped ? fmt::format("%{:02X}", byte) : std::string(1, name[index]);
  }
  return output_name;
}

std::string get_output_name(std::string_view name, const NameLimits& limits) {
  std::string output_name = get_output_name(name, limits.rules);
  if (measure_name(output_name, limits.unit) <= kMaxNameLength) return output_name;
  std::string suffix = "~" + compute_sha256({name}).to_hex().substr(0, 16);
  if (const size_t dot = output_name.rfind('.');
      dot != std::string::npos && output_name.size() - dot <= kMaxExtensionSize) {
    suffix += output_name.substr(dot);
  }
  size_t size = kMaxNameLength - suffix.size();
  while (size > 0 && is_continuation_byte(output_name[size])) --size;
  return output_name.substr(0, size) + suffix;
}

std::vector<std::string> list_output_paths(const std::string& path) {
  using enum platform::NameRules;
  std::vector<std::string> paths;
  for (const auto rules : {kAnyBytes, kWindowsCharacters, kWindows}) {
    for (const NameUnit unit : {NameUnit::kUtf16, NameUnit::kByte}) {
      std::string output_path;
      for (const std::string& name : split_path(path)) {
        output_path +=
            (output_path.empty() ? "" : "/") + get_output_name(name, NameLimits{rules, unit});
      }
      paths.push_back(output_path);
    }
  }
  return paths;
}

Result<NameLimits> probe_name_limits(const File& directory) {
  using platform::NameRules;
  NameLimits limits{platform::get_file_system_traits(directory.get_handle()).name_rules};
  RETURN_IF_ERROR(accepts_name(directory, ""));
  if (limits.rules != NameRules::kWindows) {
    ASSIGN_OR_RETURN(const bool is_accepted, accepts_name(directory, "?"));
    if (!is_accepted) {
      ASSIGN_OR_RETURN(const bool is_preserved, preserves_reserved_names(directory));
      limits.rules = is_preserved ? NameRules::kWindowsCharacters : NameRules::kWindows;
    }
  }
  if (limits.rules == NameRules::kAnyBytes) {
    ASSIGN_OR_RETURN(const bool is_accepted, accepts_name(directory, "\xe9-"));
    if (!is_accepted) limits.rules = NameRules::kUnicode;
  }
  std::string long_suffix;
  while (long_suffix.size() <= 2 * kMaxNameLength) long_suffix += "東";
  ASSIGN_OR_RETURN(const bool is_accepted, accepts_name(directory, long_suffix));
  if (is_accepted) limits.unit = NameUnit::kUtf16;
  return limits;
}

}  // namespace larkspur
