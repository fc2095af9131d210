#include "client/mhl/file_index.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "client/archive/link.hpp"
#include "client/archive/output_name.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::mhl {
namespace {

// Bounds the work for a list whose names are on every card of the tree.
constexpr size_t kMaxSampleCount = 32;

std::string fold_last_name(std::string_view path) {
  return fold_case(path.substr(path.rfind('/') + 1));
}

std::string join_as_prefix(const std::vector<std::string>& names) {
  return names.empty() ? "" : fmt::format("{}/", fmt::join(names, "/"));
}

PathMapping remove_common_suffix(std::string_view listed_path, std::string_view tree_path) {
  std::vector<std::string> listed_names = split_path(listed_path);
  std::vector<std::string> tree_names = split_path(tree_path);
  while (!listed_names.empty() && !tree_names.empty() &&
         fold_case(listed_names.back()) == fold_case(tree_names.back())) {
    listed_names.pop_back();
    tree_names.pop_back();
  }
  return {join_as_prefix(listed_names), join_as_prefix(tree_names)};
}

auto list_values(const auto& multimap, const std::string& key) {
  const auto [begin, end] = multimap.equal_range(key);
  return std::ranges::subrange(begin, end) | std::views::values;
}

}  // namespace

std::string normalize_listed_path(std::string_view path, std::string_view prefix) {
  std::string text(trim_text(path));
  std::ranges::replace(text, '\\', '/');
  std::vector<std::string> names = split_path(prefix);
  for (std::string& name : split_path(text)) {
    if (name == ".." && !names.empty() && names.back() != "..") {
      names.pop_back();
    } else {
      names.push_back(std::move(name));
    }
  }
  return fmt::to_string(fmt::join(names, "/"));
}

void FileIndex::add_path(const std::string& path, const File& file) {
  const FileMap::value_type* item = &*files_.emplace(path, file).first;
  folded_paths_.emplace(fold_case(path), item);
  folded_names_.emplace(fold_last_name(path), item);
}

// Two names may differ only in their Unicode form, so an exact path has precedence.
const FileIndex::File* FileIndex::find_normalized(const std::string& path) const {
  if (const auto item = files_.find(path); item != files_.end()) return &item->second;
  for (const auto* item : list_values(folded_paths_, fold_case(path))) {
    if (normalize_unicode(item->first) == normalize_unicode(path)) return &item->second;
  }
  return nullptr;
}

const FileIndex::File* FileIndex::find_file(const std::string& path) const {
  if (const File* file = find_normalized(path)) return file;
  for (const std::string& output_path : list_output_paths(path)) {
    if (const File* file = find_normalized(output_path)) return file;
  }
  const auto items = list_values(folded_paths_, fold_case(path));
  return items.empty() ? nullptr : &items.front()->second;
}

std::optional<PathMapping> FileIndex::infer_mapping(std::span<const ListedFile> files,
                                                    std::string_view directory_prefix) const {
  // Cameras repeat their names on every card, so equal sizes count first.
  struct Score {
    size_t size_match_count = 0;
    size_t name_match_count = 0;
    // Prefers the copy that is nearest to the list.
    ptrdiff_t common_prefix_size = 0;

    auto operator<=>(const Score&) const = default;
  };
  std::map<PathMapping, Score> scores;
  for (size_t index = 0; index < files.size(); index += files.size() / kMaxSampleCount + 1) {
    const std::string path = normalize_listed_path(files[index].path);
    for (const auto* item : list_values(folded_names_, fold_last_name(path))) {
      Score& score = scores[remove_common_suffix(path, item->first)];
      score.size_match_count += files[index].record.size == item->second.size ? 1 : 0;
      ++score.name_match_count;
      score.common_prefix_size =
          std::ranges::mismatch(directory_prefix, item->first).in1 - directory_prefix.begin();
    }
  }
  if (scores.empty()) return std::nullopt;
  return std::ranges::max_element(scores, {}, [](const auto& item) { return item.second; })->first;
}

}  // namespace larkspur::mhl
