#include "client/archive/tree_edits.hpp"

#include "client/archive/same_content.hpp"
#include "client/archive/tree_update.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

// Names that differ only in letter case could not both be restored to a card's file system.
Task<Result<>> check_free_path(ArchiveReader& reader, Link root, PathNames path,
                               PathNames moved_path) {
  CO_ASSIGN_OR_RETURN(Entry directory, co_await reader.open_entry({root, ""}));
  std::vector<std::string> names;
  for (const std::string& name : path) {
    names.push_back(name);
    CO_ASSIGN_OR_RETURN(auto child, co_await find_exact_child(reader, directory, name));
    if (child) {
      directory = *std::move(child);
      continue;
    }
    if (directory.metadata.type != EntryType::kDirectory) break;
    const std::string folded_name = fold_case(name);
    DirectoryCursor cursor(reader, directory);
    do {
      CO_ASSIGN_OR_RETURN(child, co_await cursor.read_next());
      if (!child) co_return {};
      names.back() = child->metadata.name;
    } while (fold_case(names.back()) != folded_name || std::ranges::equal(names, moved_path));
    break;
  }
  co_return make_error(ErrorCode::kAlreadyExists,
                       "'{}' already exists, and a move replaces nothing", join_path(names));
}

// It skips each directory that has too few entries to exceed the limit.
Task<Result<>> check_depth(ArchiveReader& reader, Entry entry, size_t depth) {
  TreeCursor cursor(reader, std::move(entry));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) co_return {};
    if (depth + item->depth > kMaxTreeDepth) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the project would exceed the limit of {} levels", kMaxTreeDepth);
    }
    if (item->entry.metadata.type == EntryType::kDirectory &&
        depth + item->depth + item->entry.get_totals().entry_count <= kMaxTreeDepth)
      cursor.skip_directory();
  }
}

// Shortens a name that has no room for the number.
std::string fit_numbered_name(Metadata metadata, int number) {
  while (format_numbered_name(metadata, number).size() > kMaxNameSize) {
    size_t end = find_extension(metadata);
    if (end == 0) end = metadata.name.size();
    size_t start = end - 1;
    while (start > 0 && (static_cast<uint8_t>(metadata.name[start]) & 0xC0) == 0x80) --start;
    metadata.name.erase(start, end - start);
  }
  return format_numbered_name(metadata, number);
}

// Adds all of `entry` at the first free one of its numbered names. `after` has replaced it.
Task<Result<>> restore_whole_entry(TreeEditor& editor, const Entry& entry,
                                   const std::optional<Entry>& after,
                                   std::vector<std::string>& path, std::string& numbered_path) {
  for (int number = 1;; ++number) {
    path.back() = fit_numbered_name(entry.metadata, number);
    if (number > 1) numbered_path = join_path(path);
    CO_ASSIGN_OR_RETURN(const EditedEntry* const present, co_await editor.find_entry(path));
    if (present != nullptr) {
      if (present->is_directory() ||
          present->entry.metadata.link_target != entry.metadata.link_target)
        continue;
      CO_ASSIGN_OR_RETURN(const bool is_same,
                          co_await has_same_content(editor.get_reader(), present->entry, entry));
      if (!is_same) continue;
      // Otherwise the edit has changed only the metadata.
      if (!after || !is_same_entry(present->entry, *after)) co_return {};
    }
    co_return co_await editor.set_entry(path, EditedEntry::from_stored(entry));
  }
}

// Gives a number to each directory above `path` whose name a file has now.
Task<Result<>> number_parent_directories(TreeEditor& editor, std::vector<std::string>& path,
                                         std::string& numbered_path) {
  for (size_t depth = 1; depth < path.size(); ++depth) {
    const Metadata metadata{.name = path[depth - 1], .type = EntryType::kDirectory};
    const PathNames parent = PathNames(path).first(depth);
    for (int number = 2;; ++number) {
      CO_ASSIGN_OR_RETURN(const EditedEntry* const present, co_await editor.find_entry(parent));
      if (present == nullptr || present->is_directory()) break;
      path[depth - 1] = fit_numbered_name(metadata, number);
      numbered_path = join_path(parent);
    }
  }
  co_return {};
}

// Returns whether `put` has read the directory from a source. One that `--into` or `mv` has created
// has no time, and one of S3 has attributes.
bool is_saved_directory(const Metadata& metadata) {
  return metadata.type == EntryType::kDirectory && metadata.modification_time &&
         metadata.attributes.empty();
}

Task<Result<bool>> has_card(ArchiveReader& reader, Link directory, Entry card) {
  CO_ASSIGN_OR_RETURN(Entry stored, co_await reader.open_entry({directory, ""}));
  co_return co_await has_same_content(reader, std::move(stored), std::move(card));
}

// Adds `card` beside the stored directory `present`, unless that has the same content.
Task<Result<>> restore_card(TreeEditor& editor, const Entry& card, Link present,
                            std::vector<std::string>& path, std::string& numbered_path) {
  const Result<bool> is_same = co_await has_card(editor.get_reader(), present, card);
  if (!is_same && !is_unreadable_entry(is_same.error().code)) CO_RETURN_IF_ERROR(is_same);
  if (is_same.value_or(false)) co_return {};
  co_return co_await restore_whole_entry(editor, card, std::nullopt, path, numbered_path);
}

Task<Result<>> restore_entry(TreeEditor& editor, Entry before, std::optional<Entry> after,
                             std::vector<std::string> path, std::string& numbered_path) {
  if (after && is_same_entry(before, *after)) co_return {};
  CO_ASSIGN_OR_RETURN(EditedEntry* const present, co_await editor.find_entry(path));
  if (before.metadata.type != EntryType::kDirectory || present == nullptr ||
      !present->is_directory())
    co_return co_await restore_whole_entry(editor, before, after, path, numbered_path);
  if (!after && is_saved_directory(present->entry.metadata))
    co_return co_await restore_card(editor, before, {present->entry.record}, path, numbered_path);
  // They are the directory's marker in S3. Those of the root make its link unique.
  if (std::string& attributes = present->entry.metadata.attributes;
      !path.empty() && attributes == (after ? after->metadata.attributes : ""))
    attributes = before.metadata.attributes;
  path.emplace_back();
  DirectoryCursor cursor(editor.get_reader(), before);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto child, co_await cursor.read_next());
    if (!child) co_return {};
    path.back() = child->metadata.name;
    std::optional<Entry> child_after;
    if (after) {
      CO_ASSIGN_OR_RETURN(child_after,
                          co_await find_exact_child(editor.get_reader(), *after, path.back()));
    }
    CO_RETURN_IF_ERROR(co_await restore_entry(editor, *child, child_after, path, numbered_path));
  }
}

Task<Result<std::string>> restore_below_parents(TreeEditor& editor, Entry before,
                                                std::optional<Entry> after, PathNames path) {
  std::vector names(path.begin(), path.end());
  std::string numbered_path;
  CO_RETURN_IF_ERROR(co_await number_parent_directories(editor, names, numbered_path));
  CO_RETURN_IF_ERROR(co_await restore_entry(editor, std::move(before), std::move(after),
                                            std::move(names), numbered_path));
  co_return numbered_path;
}

}  // namespace

bool is_same_entry(const Entry& left, const Entry& right) {
  return left.metadata == right.metadata &&
         std::ranges::equal(left.spans, right.spans, {}, &Span::slice, &Span::slice);
}

Task<Result<std::optional<Entry>>> find_exact_entry(ArchiveReader& reader, Link root,
                                                    PathNames path) {
  CO_ASSIGN_OR_RETURN(std::optional<Entry> entry, co_await reader.open_entry({root, ""}));
  for (; entry && !path.empty(); path = path.subspan(1)) {
    CO_ASSIGN_OR_RETURN(entry, co_await find_exact_child(reader, *entry, path.front()));
  }
  co_return entry;
}

Task<Result<std::vector<std::string>>> resolve_stored_names(ArchiveReader& reader, Link root,
                                                            std::string path) {
  std::vector<std::string> names = split_path(path);
  CO_ASSIGN_OR_RETURN(std::optional<Entry> entry, co_await reader.open_entry({root, ""}));
  for (std::string& name : names) {
    CO_ASSIGN_OR_RETURN(entry, co_await reader.find_child(*entry, name));
    if (!entry) break;
    name = entry->metadata.name;
  }
  co_return names;
}

Task<Result<>> move_tree_entry(TreeEditor& editor, Link root, PathNames path, PathNames new_path) {
  ArchiveReader& reader = editor.get_reader();
  for (const std::string& name : new_path) {
    if (!is_valid_name(name, kMaxNameSize))
      co_return make_error(ErrorCode::kInvalidArgument, "'{}' is not a file name", name);
  }
  CO_ASSIGN_OR_RETURN(EditedEntry entry, co_await editor.take_entry(path));
  CO_RETURN_IF_ERROR(co_await check_free_path(reader, root, new_path, path));
  if (is_within_path(join_path(new_path), join_path(path))) {
    co_return make_error(ErrorCode::kInvalidArgument, "'{}' cannot move into itself",
                         join_path(path));
  }
  if (new_path.size() > path.size()) {
    CO_ASSIGN_OR_RETURN(Entry stored, co_await reader.open_entry({root, join_path(path)}));
    CO_RETURN_IF_ERROR(co_await check_depth(reader, std::move(stored), new_path.size()));
  }
  co_return co_await editor.set_entry(new_path, std::move(entry));
}

Task<Result<std::string>> restore_removed_entries(TreeEditor& editor, Link before, Link after,
                                                  PathNames path, PathNames new_path) {
  CO_ASSIGN_OR_RETURN(auto removed, co_await find_exact_entry(editor.get_reader(), before, path));
  CO_ASSIGN_OR_RETURN(auto kept, co_await find_exact_entry(editor.get_reader(), after, path));
  if (!removed) co_return std::string();
  co_return co_await restore_below_parents(editor, *std::move(removed), std::move(kept), new_path);
}

Task<Result<std::string>> merge_moved_entry(TreeEditor& editor, Entry entry, PathNames path) {
  entry.metadata.name = path.back();
  co_return co_await restore_below_parents(editor, std::move(entry), std::nullopt, path);
}

Task<Result<std::string>> find_restored_name(ArchiveReader& reader, Link before, Link after,
                                             Entry entry, std::vector<std::string> path) {
  entry.metadata.name = path.back();
  const Metadata metadata = entry.metadata;
  std::optional<std::string> equal_name;
  for (int number = 1;; ++number) {
    entry.metadata.name = path.back() = fit_numbered_name(metadata, number);
    CO_ASSIGN_OR_RETURN(const auto restored, co_await find_exact_entry(reader, after, path));
    if (!restored) co_return equal_name.value_or(metadata.name);
    if (!is_same_entry(*restored, entry)) continue;
    // Two cards whose files are all removed can be equal.
    CO_ASSIGN_OR_RETURN(const auto earlier, co_await find_exact_entry(reader, before, path));
    if (!earlier) co_return path.back();
    if (!equal_name) equal_name = path.back();
  }
}

}  // namespace larkspur
