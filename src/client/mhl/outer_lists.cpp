#include "client/mhl/outer_lists.hpp"

#include <algorithm>
#include <charconv>
#include <set>

#include "client/archive/link.hpp"
#include "client/mhl/file_index.hpp"
#include "client/mhl/history.hpp"
#include "common/core/file.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;

// `known_ids` has the C4 ids of the generations below `root`, and gets those of its own. The result
// omits the references to them.
Result<HashList> read_history_content(const fs::path& root, std::set<std::string>& known_ids) {
  ASSIGN_OR_RETURN(History history, read_history(root));
  for (const Generation& generation : history.generations) known_ids.insert(generation.c4);
  std::erase_if(history.references, [&](const ListReference& reference) {
    const auto id = reference.record.hashes.find(HashFormat::kC4);
    return id != reference.record.hashes.end() && known_ids.contains(id->second);
  });
  HashList list{.references = std::move(history.references)};
  for (auto& [path, record] : history.files)
    list.files.push_back({.path = path, .record = std::move(record)});
  return list;
}

Result<HashList> read_list_content(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  return parse_hash_list(path, text);
}

// Returns false only if the list is readable 8-bit text that lacks `name`.
bool may_contain_name(const fs::path& path, const std::string& name) {
  const Result<std::string> text = read_document(path);
  return !text || text->contains(name) || text->contains('\0');
}

// Removes `prefix_names` from each path, and omits the items whose paths do not start with them.
template <typename Item>
void keep_inner_items(std::vector<Item>& items, const std::vector<std::string>& prefix_names) {
  for (Item& item : std::exchange(items, {})) {
    std::vector<std::string> names = split_path(normalize_listed_path(item.path));
    const auto [prefix_rest, rest] =
        std::ranges::mismatch(prefix_names, names, {}, fold_case, fold_case);
    if (prefix_rest != prefix_names.end()) continue;
    names.erase(names.begin(), rest);
    items.emplace_back(std::move(item)).path = join_path(names);
  }
}

// Returns those of `references`, from the history of `root`, that lead to the history of a
// directory above the tree at `prefix_names` and are not met there. Their paths become relative to
// the tree.
std::vector<ListReference> list_enclosing_references(std::vector<ListReference> references,
                                                     const fs::path& root,
                                                     const std::vector<std::string>& prefix_names) {
  std::vector<ListReference> enclosing;
  for (ListReference& reference : references) {
    const std::vector<std::string> names = split_path(normalize_listed_path(reference.path));
    // The last two are kHistoryDirectoryName and the generation.
    if (names.size() < 3 || names.size() - 2 >= prefix_names.size()) continue;
    const auto directory_names = std::span(prefix_names).first(names.size() - 2);
    if (!std::ranges::equal(std::span(names).first(directory_names.size()), directory_names, {},
                            fold_case, fold_case)) {
      continue;
    }
    const std::string generation_path = join_path({names.end() - 2, names.end()});
    const Result<std::string> text = read_document(
        root / join_path({directory_names.begin(), directory_names.end()}) / generation_path);
    if (text && std::ranges::all_of(reference.record.hashes, [&](const auto& hash) {
          return matches_hash(hash.first, hash.second, compute_hash(hash.first, *text));
        })) {
      continue;
    }
    reference.path = generation_path;
    for (size_t depth = directory_names.size(); depth < prefix_names.size(); ++depth)
      reference.path.insert(0, "../");
    enclosing.push_back(std::move(reference));
  }
  return enclosing;
}

// Returns false only if the unusable history `directory` merely lacks its chain file: its
// generations are numbered from 1 without a gap, and each is well-formed and names nothing in the
// tree at `prefix_names`, nor an unmet history above that tree.
bool may_name_tree(const fs::path& directory, const std::vector<std::string>& prefix_names) {
  if (!is_absent(directory / kChainFileName)) return true;
  std::set<uint64_t> sequences;
  std::error_code error;
  for (fs::directory_iterator item(directory, error); !error && item != end(item);
       item.increment(error)) {
    const std::string name = item->path().filename().string();
    if (!has_list_name(name)) continue;
    uint64_t sequence = 0;
    std::from_chars(name.data(), name.data() + name.size(), sequence);
    sequences.insert(sequence);
    Result<HashList> list = read_list_content(item->path());
    if (sequence == 0 || !list || may_contain_name(item->path(), prefix_names.back()) ||
        !list_enclosing_references(list->references, directory.parent_path(), prefix_names)
             .empty()) {
      return true;
    }
    keep_inner_items(list->files, prefix_names);
    keep_inner_items(list->references, prefix_names);
    if (!list->files.empty() || !list->references.empty()) return true;
  }
  return error || (!sequences.empty() && *sequences.rbegin() != sequences.size());
}

// Returns nullopt for a list that does not concern the tree at `prefix_names` below its directory.
// The lost part of a malformed list may have named any tree.
std::optional<Result<HashList>> read_inner_content(const fs::path& path,
                                                   const std::vector<std::string>& prefix_names,
                                                   std::set<std::string>& known_ids) {
  const bool is_history = path.filename() == kHistoryDirectoryName;
  Result<HashList> list =
      is_history ? read_history_content(path.parent_path(), known_ids) : read_list_content(path);
  if (!list) {
    if (is_history && !may_name_tree(path, prefix_names)) return std::nullopt;
    return list;
  }
  auto enclosing = list_enclosing_references(list->references, path.parent_path(), prefix_names);
  keep_inner_items(list->files, prefix_names);
  keep_inner_items(list->references, prefix_names);
  if (is_history) std::ranges::move(enclosing, std::back_inserter(list->references));
  if (list->files.empty() && list->references.empty()) return std::nullopt;
  return list;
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
Result<std::vector<std::string>> list_sorted_names(const fs::path& path) {
  const auto directory = platform::open_file(path, FileAccess::kDirectory);
  auto names = directory ? platform::list_names(*directory) : std::unexpected(directory.error());
  if (!names && (names.error() == std::errc::permission_denied ||
                 names.error() == std::errc::operation_not_permitted)) {
    return {};
  }
  if (!names) return make_file_error(names.error(), "list", path);
  std::ranges::sort(*names);
  return *std::move(names);
}

}  // namespace

std::vector<OuterList> read_outer_lists(const fs::path& resolved_root,
                                        const PathPatterns& excluded) {
  const std::vector<fs::path> mount_points = platform::list_mount_points();
  std::vector<OuterList> lists;
  std::vector<std::string> prefix_names;
  std::string parent_prefix;
  std::set<std::string> known_ids;
  for (fs::path path = resolved_root;
       path.has_relative_path() && std::ranges::count(mount_points, path) == 0;) {
    prefix_names.insert(prefix_names.begin(), path.filename().string());
    parent_prefix += "../";
    path = path.parent_path();
    const Result<std::vector<std::string>> names = list_sorted_names(path);
    if (!names) {
      lists.push_back({parent_prefix, std::unexpected(names.error())});
      continue;
    }
    for (const std::string& name : *names) {
      if (!is_list(path / name, excluded)) continue;
      if (auto content = read_inner_content(path / name, prefix_names, known_ids))
        lists.push_back({parent_prefix + name, *std::move(content)});
    }
  }
  return lists;
}

}  // namespace larkspur::mhl
