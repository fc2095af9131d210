#include "client/app/resume_hint.hpp"

#include "common/core/utf8.hpp"
#include "common/platform/desktop.hpp"

namespace larkspur::client_app {
namespace {

// escape_text leaves the result unchanged, so that a printed pattern matches the same names.
std::string quote_for_posix(std::string_view argument) {
  const bool needs_escapes = escape_text(argument) != argument;
  std::string text = needs_escapes ? "$'" : "'";
  for (const char character : argument) {
    if (character == '\'') {
      text += needs_escapes ? R"(\')" : R"('\'')";
    } else {
      text.append(character == '\\' && needs_escapes ? 2 : 1, character);
    }
  }
  return escape_text(text) + "'";
}

// Returns nullopt if cmd.exe and PowerShell have no common way to quote `argument`.
std::optional<std::string> quote_argument(const std::string& argument) {
  if (platform::has_posix_shell()) return quote_for_posix(argument);
  // PowerShell also ends a string at typographic quotation marks.
  for (const char* special : {"\"", "$", "%", "`", "\u201c", "\u201d", "\u201e"}) {
    if (argument.contains(special)) return std::nullopt;
  }
  if (escape_text(argument) != argument) return std::nullopt;
  // Only the backslashes before a quotation mark are doubled.
  return '"' + argument + argument.substr(argument.find_last_not_of('\\') + 1) + '"';
}

struct Option {
  std::string_view flag;
  std::optional<std::string> value{};
};

std::vector<Option> list_options(const wire::UploadOptions& stored) {
  std::vector<Option> options;
  if (!stored.team().empty()) options.push_back({"--team", stored.team()});
  if (!stored.name().empty()) options.push_back({"--name", stored.name()});
  if (!stored.project_path().empty()) options.push_back({"--into", stored.project_path()});
  for (const std::string& pattern : stored.excluded()) options.push_back({"--exclude", pattern});
  for (const std::string& path : stored.copy_directories()) options.push_back({"--copy-to", path});
  if (stored.is_update()) options.push_back({"--update"});
  if (stored.should_verify()) options.push_back({"--verify"});
  if (stored.trusts_cache()) options.push_back({"--trust-cache"});
  if (stored.has_max_price())
    options.push_back({"--max-price", std::to_string(stored.max_price())});
  if (stored.has_max_total())
    options.push_back({"--max-total", std::to_string(stored.max_total())});
  return options;
}

}  // namespace

std::optional<std::vector<std::string>> list_resume_arguments(const UnfinishedUpload& upload) {
  if (!upload.options || upload.source == "-" || upload.source.starts_with(kRepairSourcePrefix))
    return std::nullopt;
  std::vector<std::string> arguments{"put", upload.source};
  for (const auto& [flag, value] : list_options(*upload.options)) {
    arguments.emplace_back(flag);
    if (value) arguments.push_back(*value);
  }
  return arguments;
}

std::string format_resume_hint(const UnfinishedUpload& upload) {
  if (upload.source.starts_with(kRepairSourcePrefix)) return upload.source;
  if (upload.source == "-") return "repeat the command with the same input";
  if (!upload.options) {
    return fmt::format(
        "repeat the command for {} with the options that it needs; they were not "
        "recorded, or a later run has added an --exclude",
        quote_for_posix(upload.source));
  }
  std::vector<Option> options = list_options(*upload.options);
  options.insert(options.begin(), {"put", upload.source});
  std::string text;
  for (const auto& [flag, value] : options) {
    text += fmt::format("{}{}", text.empty() ? "" : " ", flag);
    if (!value) continue;
    const auto quoted = quote_argument(*value);
    if (!quoted) return "repeat the command; `ls --json` has its resume_arguments";
    text += " " + *quoted;
  }
  return text;
}

}  // namespace larkspur::client_app
