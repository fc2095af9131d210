#include "mhl/outer_lists.hpp"

#include <algorithm>

#include "archive/link.hpp"
#include "core/file.hpp"
#include "core/unicode.hpp"
#include "mhl/file_index.hpp"
#include "mhl/history.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;

using ListedFiles = std::vector<ListedFile>;

Result<ListedFiles> read_history_files(const fs::path& root) {
  ASSIGN_OR_RETURN(History history, read_history(root));
  ListedFiles files;
  for (auto& [path, record] : history.files)
    files.push_back({.path = path, .record = std::move(record)});
  return files;
}

// A malformed list is an error only if its text contains `root_name`, or is not in an 8-bit
// encoding. Otherwise it would deny the verdict of each directory beside it.
Result<ListedFiles> read_list_files(const fs::path& path, const std::string& root_name) {
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  Result<HashList> list = parse_hash_list(path, text);
  if (list) return std::move(list->files);
  if (text.contains(root_name) || text.contains('\0')) return std::unexpected(list.error());
  return {};
}

// Removes `prefix_names` from each path, and omits the files whose paths do not start with them.
ListedFiles select_inner_files(ListedFiles files, const std::vector<std::string>& prefix_names) {
  ListedFiles selected;
  for (ListedFile& file : files) {
    std::vector<std::string> names = split_path(normalize_listed_path(file.path));
    const auto [prefix_rest, rest] =
        std::ranges::mismatch(prefix_names, names, {}, fold_case, fold_case);
    if (prefix_rest != prefix_names.end()) continue;
    names.erase(names.begin(), rest);
    selected.emplace_back(std::move(file)).path = join_path(names);
  }
  return selected;
}

bool is_list(const fs::path& path, const PathPatterns& excluded) {
  const std::string name = path.filename().string();
  const bool is_history = name == kHistoryDirectoryName;
  if ((!is_history && !has_list_name(name)) || excluded.matches(name, is_history)) return false;
  const auto status = platform::get_status(path, platform::FollowLink::kNo);
  return !status || status->type == (is_history ? platform::FileType::kDirectory
                                                : platform::FileType::kRegular);
}

// A directory that this user may only traverse has no known lists.
std::vector<std::string> list_sorted_names(const fs::path& path) {
  const auto directory = platform::open_file(path, FileAccess::kDirectory);
  if (!directory) return {};
  auto names = platform::list_names(*directory).value_or(std::vector<std::string>());
  std::ranges::sort(names);
  return names;
}

}  // namespace

std::vector<OuterList> read_outer_lists(const fs::path& resolved_root,
                                        const PathPatterns& excluded) {
  const std::vector<fs::path> mount_points = platform::list_mount_points();
  std::vector<OuterList> lists;
  std::vector<std::string> prefix_names;
  std::string parent_prefix;
  for (fs::path path = resolved_root;
       path.has_relative_path() && std::ranges::count(mount_points, path) == 0;) {
    prefix_names.insert(prefix_names.begin(), path.filename().string());
    parent_prefix += "../";
    path = path.parent_path();
    for (const std::string& name : list_sorted_names(path)) {
      if (!is_list(path / name, excluded)) continue;
      Result<ListedFiles> files = name == kHistoryDirectoryName
                                      ? read_history_files(path)
                                      : read_list_files(path / name, prefix_names.back());
      if (files) files = select_inner_files(*std::move(files), prefix_names);
      if (!files || !files->empty()) lists.push_back({parent_prefix + name, std::move(files)});
    }
  }
  return lists;
}

}  // namespace larkspur::mhl
