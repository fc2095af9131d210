#include "client/catalog/edit_history.hpp"

#include <ranges>

#include "client/archive/tree_editor.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

bool have_overlap(std::string_view left, std::string_view right) {
  return is_within_path(left, right) || is_within_path(right, left);
}

// Returns the path at or below which all content of `stored_path` is after `entries`, which are a
// result of list_edits. A directory can have two names that differ only in their Unicode form, so
// a move concerns only the stored name. A removal may have a typed one.
Result<std::string> apply_edits(const std::string& stored_path,
                                const std::vector<wire::CatalogEntry>& entries,
                                const std::string& project_name) {
  std::string path = join_path(split_path(stored_path));
  for (const wire::CatalogEntry& entry : entries | std::views::reverse) {
    const wire::CatalogEdit& edit = entry.edit();
    if (edit.kind() == wire::CatalogEdit::KIND_RESTORATION) continue;
    if (edit.kind() != wire::CatalogEdit::KIND_MOVE) {
      if (!have_overlap(normalize_unicode(path), normalize_unicode(edit.path()))) continue;
      return make_error(ErrorCode::kNotFound,
                        "files in '{}/{}' have been removed since this link; `larkspur undo` or "
                        "`larkspur put` of the source lists them again",
                        project_name, edit.path());
    }
    if (!have_overlap(path, edit.path())) continue;
    path = is_within_path(path, edit.path())
               ? edit.new_path() + path.substr(find_common_path(path, edit.path()).size())
               : find_common_path(path, edit.new_path());
  }
  return path;
}

}  // namespace

bool has_numbered_entry(const wire::CatalogEdit& edit) {
  return edit.kind() != wire::CatalogEdit::KIND_MOVE && !edit.new_path().empty();
}

wire::CatalogEdit describe_removal(std::string path) {
  constexpr size_t kMaxPathSize = 256;
  if (path.size() > kMaxPathSize) path.resize(path.rfind('/', kMaxPathSize) + 1);
  wire::CatalogEdit edit;
  edit.set_kind(wire::CatalogEdit::KIND_REMOVAL);
  edit.set_path(join_path(split_path(path)));
  return edit;
}

std::vector<wire::CatalogEntry> list_edits(const CatalogIndex& index, std::string link,
                                           const std::string& earliest_link) {
  std::vector<wire::CatalogEntry> edits;
  // The revisions must fall, so that no set of records makes a cycle.
  for (uint64_t revision = std::numeric_limits<uint64_t>::max(); link != earliest_link;) {
    const wire::CatalogEntry* const found = index.find_replacement(link, revision);
    if (found == nullptr) break;
    const wire::CatalogEntry& entry = *found;
    revision = entry.revision();
    link = entry.replaced_link();
    if (find_edit(entry) == nullptr) continue;
    if (!entry.edit().is_undo() && !edits.empty() && edits.back().edit().is_undo() &&
        (earliest_link.empty() || !has_numbered_entry(edits.back().edit()))) {
      edits.pop_back();
    } else {
      edits.push_back(entry);
    }
  }
  return edits;
}

Result<> check_not_removed(const CatalogIndex& index, const LinkPath& location) {
  const std::string link = location.link.to_text();
  const auto project = index.find_link(link);
  if (!project) return {};
  RETURN_IF_ERROR(
      apply_edits(location.path, list_edits(index, project->link(), link), project->name()));
  return {};
}

void clear_outdated_verdict(wire::CatalogEntry& project, std::string_view path) {
  if (project.verdict().result() != "damaged" &&
      have_overlap(normalize_unicode(path), normalize_unicode(project.verdict().path())))
    project.clear_verdict();
}

}  // namespace larkspur
