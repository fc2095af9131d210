#include "client/account_api/path_trace.hpp"

#include "client/archive/tree_edits.hpp"
#include "client/catalog/edit_history.hpp"

namespace larkspur {
namespace {

using Names = std::vector<std::string>;

// An edit that is not undone yet.
struct PendingEdit {
  const wire::CatalogEntry* entry = nullptr;
  std::optional<Names> relative_path;  // Of the traced entry, if it was within the edit's path.
};

std::optional<Names> find_relative_path(const Names& path, const std::string& directory) {
  const Names prefix = split_path(directory);
  const auto [rest, unmatched] = std::ranges::mismatch(path, prefix);
  return unmatched == prefix.end() ? std::optional(Names(rest, path.end())) : std::nullopt;
}

Names append_names(Names directory, const Names& relative_path) {
  directory.insert(directory.end(), relative_path.begin(), relative_path.end());
  return directory;
}

// Returns the later entries with an edit, the earliest first.
std::vector<const wire::CatalogEntry*> list_later_edits(const CatalogIndex& index,
                                                        const std::string& link,
                                                        uint64_t revision) {
  std::vector<const wire::CatalogEntry*> entries;
  for (const wire::CatalogEntry* entry = index.find_replacement(link, UINT64_MAX);
       entry != nullptr && entry->revision() > revision;
       entry = index.find_replacement(entry->replaced_link(), entry->revision())) {
    if (find_edit(*entry) != nullptr) entries.push_back(entry);
  }
  std::ranges::reverse(entries);
  return entries;
}

// Returns the path at which `undo`, which has numbered some entry, has put `relative_path` of
// `source`. It has added `source` at `destination`, but for the numbers.
Task<Result<Names>> find_numbered_path(ArchiveReader& reader, const wire::CatalogEntry& undo,
                                       LinkPath source, Names destination, Names relative_path) {
  CO_ASSIGN_OR_RETURN(const Link before, Link::from_text(undo.replaced_link()));
  CO_ASSIGN_OR_RETURN(const Link after, Link::from_text(undo.link()));
  // The numbered entry has the parents of `destination`, unless the record has shortened its path.
  Names numbered_path = split_path(undo.edit().new_path());
  if (undo.edit().new_path().size() >= kMaxNumberedPathSize && !numbered_path.empty())
    numbered_path.pop_back();
  for (size_t depth = 0; depth + 1 < destination.size() && depth < numbered_path.size(); ++depth)
    destination[depth] = numbered_path[depth];
  Names source_path = split_path(source.path);
  for (size_t depth = 0;; ++depth) {
    CO_ASSIGN_OR_RETURN(const auto entry,
                        co_await find_exact_entry(reader, source.link, source_path));
    if (entry && !destination.empty()) {
      CO_ASSIGN_OR_RETURN(destination.back(),
                          co_await find_restored_name(reader, before, after, *entry, destination));
    }
    if (depth == relative_path.size()) co_return destination;
    source_path.push_back(relative_path[depth]);
    destination.push_back(relative_path[depth]);
  }
}

// Returns the path after `undo` of the entry that had `path` before it.
Task<Result<Names>> trace_undo(ArchiveReader& reader, const wire::CatalogEntry& undo,
                               PendingEdit reverted, Names path) {
  const wire::CatalogEdit& edit = undo.edit();
  const std::string& original_path = reverted.entry->edit().path();
  // Any other kind moves an entry back.
  const bool is_restoration = edit.kind() == wire::CatalogEdit::KIND_RESTORATION;
  const std::optional<Names> relative_path =
      is_restoration ? reverted.relative_path : find_relative_path(path, edit.path());
  if (!relative_path) co_return path;
  if (!has_numbered_entry(edit))
    co_return append_names(split_path(is_restoration ? edit.path() : edit.new_path()),
                           *relative_path);
  CO_ASSIGN_OR_RETURN(const Link source_link,
                      Link::from_text((is_restoration ? *reverted.entry : undo).replaced_link()));
  const LinkPath source{source_link, is_restoration ? original_path : edit.path()};
  co_return co_await find_numbered_path(reader, undo, source,
                                        split_path(is_restoration ? edit.path() : original_path),
                                        *relative_path);
}

}  // namespace

Task<Result<Names>> trace_path(ArchiveReader& reader, const CatalogIndex& index,
                               const wire::CatalogEntry& earlier_entry, std::string link,
                               Names path) {
  std::vector<PendingEdit> pending_edits;
  // While the entry is removed, the number of pending edits up to that removal, and otherwise 0.
  size_t removal_depth = 0;
  for (const wire::CatalogEntry* entry : list_later_edits(index, link, earlier_entry.revision())) {
    const wire::CatalogEdit& edit = entry->edit();
    if (!edit.is_undo()) {
      PendingEdit& pending = pending_edits.emplace_back(entry);
      if (removal_depth == 0) pending.relative_path = find_relative_path(path, edit.path());
      if (!pending.relative_path) continue;
      if (edit.kind() == wire::CatalogEdit::KIND_MOVE) {
        path = append_names(split_path(edit.new_path()), *pending.relative_path);
      } else {
        removal_depth = pending_edits.size();
      }
    } else if (!pending_edits.empty()) {
      if (removal_depth == pending_edits.size()) removal_depth = 0;
      if (removal_depth == 0) {
        CO_ASSIGN_OR_RETURN(path, co_await trace_undo(reader, *entry, pending_edits.back(), path));
      }
      pending_edits.pop_back();
    }
  }
  co_return path;
}

}  // namespace larkspur
