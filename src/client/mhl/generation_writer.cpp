#include "client/mhl/generation_writer.hpp"

#include <boost/asio/ip/host_name.hpp>
#include <pugixml.hpp>
#include <ranges>
#include <sstream>

#include "client/archive/path_patterns.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/file.hpp"
#include "common/core/units.hpp"
#include "common/core/utf8.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;

// The standard's default.
constexpr std::array kIgnoredNames = {".DS_Store", kHistoryDirectoryName};

struct IgnoreRule {
  PathPatterns pattern;
  bool is_negated = false;
};

// What the new generation of one history lists, with paths relative to the root of the tree.
struct Draft {
  History history;
  std::vector<IgnoreRule> ignore_rules;  // Relative to the root of `history`.
  std::vector<std::string> file_paths{};
  std::vector<Generation> references{};
};

std::vector<IgnoreRule> convert_ignore_patterns(std::vector<std::string> patterns) {
  // No negation may bring in the history itself, whose chain file is about to change.
  patterns.emplace_back(kHistoryDirectoryName);
  std::vector<IgnoreRule> rules;
  for (const std::string& pattern : patterns) {
    if (pattern.starts_with('#')) continue;
    const bool is_negated = pattern.starts_with('!');
    rules.push_back({PathPatterns({pattern.substr(is_negated ? 1 : 0)}, PatternSyntax::kGitignore),
                     is_negated});
  }
  return rules;
}

// As in gitignore, the last matching rule decides, and none brings back a path below an ignored
// directory.
bool is_ignored(const std::vector<IgnoreRule>& rules, std::string_view path,
                bool is_directory = false) {
  const size_t separator = path.rfind('/');
  if (separator != path.npos && is_ignored(rules, path.substr(0, separator), true)) return true;
  for (const IgnoreRule& rule : rules | std::views::reverse) {
    if (rule.pattern.matches(path, is_directory)) return !rule.is_negated;
  }
  return false;
}

// A symbolic link of the upload could lead to the history of any other directory.
Result<> check_history_directory(const fs::path& path) {
  if (is_absent(path)) return {};
  ASSIGN_OR_RETURN(
      const auto status,
      describe_failure(platform::get_status(path, platform::FollowLink::kNo), "examine", path));
  if (status.type == platform::FileType::kDirectory && is_absent(path / kChainFileName)) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "no ASC MHL was written, because '{}' is a symbolic link or a file, or has "
                    "another letter case",
                    path.string());
}

// Other programs read the ignore patterns of the latest generation only, so each repeats them.
Draft start_draft(const History& history) {
  std::vector<std::string> patterns = history.ignore_patterns;
  for (const char* name : kIgnoredNames) {
    if (std::ranges::count(patterns, name) == 0) patterns.emplace_back(name);
  }
  return {{.root = history.root, .generations = history.generations, .ignore_patterns = patterns},
          convert_ignore_patterns(patterns)};
}

// Returns the prefix of the nearest history above `path`.
std::string find_prefix(const std::map<std::string, Draft>& drafts, std::string path) {
  do {
    path.pop_back();
    path.erase(path.rfind('/') + 1);
  } while (!drafts.contains(path));
  return path;
}

// XML has neither U+FFFE nor U+FFFF, and a parser drops text that is only white space.
bool is_xml_text(std::string_view text) {
  return text.find_first_not_of(' ') != text.npos && !text.contains("\xef\xbf\xbe") &&
         !text.contains("\xef\xbf\xbf");
}

pugi::xml_node append_text(pugi::xml_node parent, const char* name, const std::string& text) {
  const pugi::xml_node element = parent.append_child(name);
  element.text() = text.c_str();
  return element;
}

void append_header(pugi::xml_node list, const History& history, const std::string& date) {
  list.append_attribute("version") = "2.0";
  list.append_attribute("xmlns") = "urn:ASC:MHL:v2.0";
  const pugi::xml_node creator = list.append_child("creatorinfo");
  append_text(creator, "creationdate", date);
  boost::system::error_code ignored;
  append_text(creator, "hostname", escape_text(boost::asio::ip::host_name(ignored)));
  append_text(creator, "tool", "larkspur").append_attribute("version") = LARKSPUR_VERSION;
  pugi::xml_node process = list.append_child("processinfo");
  append_text(process, "process", "transfer");
  const pugi::xml_node patterns = process.append_child("ignore");
  for (const std::string& pattern : history.ignore_patterns)
    append_text(patterns, "pattern", pattern);
}

const char* choose_action(const TreeRecords& records, const std::string& path,
                          const HashedFile& file) {
  if (records.check_file(path, file) == CheckResult::kFailed) return "failed";
  return records.is_in_history(path) ? "verified" : "original";
}

void append_file(pugi::xml_node element, const std::string& path, const HashedFile& file,
                 const char* action, const std::string& date) {
  pugi::xml_node path_element = append_text(element, "path", path);
  path_element.append_attribute("size") = std::to_string(file.size).c_str();
  path_element.append_attribute("lastmodificationdate") =
      format_utc_time(file.modification_time_s).c_str();
  for (const auto& [format, hash] : file.hashes) {
    if (!is_in_asc_schema(format)) continue;
    pugi::xml_node hash_element = append_text(element, get_format_name(format), hash);
    hash_element.append_attribute("action") = action;
    hash_element.append_attribute("hashdate") = date.c_str();
  }
}

// Returns the C4 id of the file.
Result<std::string> write_document(const fs::path& path, const pugi::xml_document& document,
                                   Overwrite overwrite) {
  std::ostringstream text;
  text << "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  document.save(text, "  ", pugi::format_indent | pugi::format_no_declaration);
  RETURN_IF_ERROR(write_file(path, text.view(), overwrite, 0644));
  return compute_hash(HashFormat::kC4, text.view());
}

Result<> write_chain(const History& history) {
  pugi::xml_document document;
  pugi::xml_node chain = document.append_child("ascmhldirectory");
  chain.append_attribute("xmlns") = "urn:ASC:MHL:DIRECTORY:v2.0";
  for (const Generation& generation : history.generations) {
    pugi::xml_node element = chain.append_child("hashlist");
    element.append_attribute("sequencenr") = std::to_string(generation.sequence).c_str();
    append_text(element, "path", generation.path);
    append_text(element, "c4", generation.c4);
  }
  RETURN_IF_ERROR(write_document(history.root / kHistoryDirectoryName / kChainFileName, document,
                                 Overwrite::kYes));
  return {};
}

// Returns, for example, "0002_A001_2027-01-08_093000Z.mhl".
std::string format_generation_name(uint64_t sequence, const fs::path& root, std::string date) {
  constexpr size_t kMaxRootNameSize = 200;
  std::error_code ignored;
  const std::string name = fs::canonical(root, ignored).filename().string();
  const bool is_usable = escape_text(name) == name && name.size() <= kMaxRootNameSize;
  std::erase(date, ':');
  std::ranges::replace(date, 'T', '_');
  return fmt::format("{:04}_{}_{}.mhl", sequence, is_usable ? name : "root", date);
}

Result<Generation> write_generation(const TreeRecords& records, const HashedFiles& files,
                                    size_t prefix_size, Draft& draft, const std::string& date) {
  pugi::xml_document document;
  pugi::xml_node list = document.append_child("hashlist");
  append_header(list, draft.history, date);
  if (!draft.file_paths.empty()) list.append_child("hashes");
  for (const std::string& path : draft.file_paths) {
    const HashedFile& file = files.at(path);
    append_file(list.last_child().append_child("hash"), path.substr(prefix_size), file,
                choose_action(records, path, file), date);
  }
  if (!draft.references.empty()) list.append_child("references");
  for (const Generation& reference : draft.references) {
    const pugi::xml_node element = list.last_child().append_child("hashlistreference");
    append_text(element, "path", reference.path.substr(prefix_size));
    append_text(element, "c4", reference.c4);
  }

  History& history = draft.history;
  Generation generation{
      .sequence = history.generations.empty() ? 1 : history.generations.back().sequence + 1};
  generation.path = format_generation_name(generation.sequence, history.root, date);
  const fs::path directory = history.root / kHistoryDirectoryName;
  RETURN_IF_ERROR(ensure_directory(directory, 0777));
  // A crash must not leave a generation without a chain file, which is a damaged history.
  if (history.generations.empty()) RETURN_IF_ERROR(write_chain(history));
  ASSIGN_OR_RETURN(generation.c4,
                   write_document(directory / generation.path, document, Overwrite::kNo));
  history.generations.push_back(generation);
  RETURN_IF_ERROR(write_chain(history));
  return generation;
}

}  // namespace

std::string WrittenGenerations::describe_omissions() const {
  return fmt::format("the ASC MHL omits {} that XML cannot name, such as '{}'",
                     format_count(omitted_paths.size(), "file"), omitted_paths.front());
}

Result<WrittenGenerations> write_generations(const TreeRecords& records, const HashedFiles& files,
                                             const fs::path& root, int64_t unix_time_s) {
  if (!records.get_histories().contains(""))
    RETURN_IF_ERROR(check_history_directory(root / kHistoryDirectoryName));
  std::map<std::string, Draft> drafts = {{"", start_draft({root})}};
  for (const auto& [prefix, history] : records.get_histories())
    drafts[prefix] = start_draft(history);

  WrittenGenerations written;
  for (const auto& [path, file] : files) {
    const std::string prefix = find_prefix(drafts, path);
    Draft& draft = drafts.at(prefix);
    if (is_ignored(draft.ignore_rules, path.substr(prefix.size()))) continue;
    // The operating system keeps changing these, which would later count as damage.
    if (is_drive_metadata(path) && !records.is_in_history(path)) continue;
    // A new hash of this file would make the next check pass.
    if (records.check_file(path, file) == CheckResult::kNotChecked) continue;
    (is_xml_text(path.substr(prefix.size())) && escape_text(path) == path ? draft.file_paths
                                                                          : written.omitted_paths)
        .push_back(path);
  }
  // In reverse order, each history precedes those above it.
  for (auto& [prefix, draft] : drafts | std::views::reverse) {
    ASSIGN_OR_RETURN(Generation generation, write_generation(records, files, prefix.size(), draft,
                                                             format_utc_time(unix_time_s)));
    generation.path = fmt::format("{}{}/{}", prefix, kHistoryDirectoryName, generation.path);
    written.paths.push_back(root / generation.path);
    if (!prefix.empty() && escape_text(prefix) == prefix)
      drafts.at(find_prefix(drafts, prefix)).references.push_back(generation);
  }
  return written;
}

}  // namespace larkspur::mhl
