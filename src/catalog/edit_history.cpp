#include "catalog/edit_history.hpp"

#include <ranges>

#include "archive/tree_edits.hpp"
#include "core/unicode.hpp"

namespace larkspur {
namespace {

bool have_overlap(std::string_view left, std::string_view right) {
  return is_within_path(left, right) || is_within_path(right, left);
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

Result<std::string> find_present_path(const CatalogIndex& index, const LinkPath& location,
                                      std::optional<wire::CatalogEntry> project) {
  const std::string link = location.link.to_text();
  if (!project) project = index.find_link(link);
  if (!project) return location.path;
  // All of the content stays at or below this path.
  std::string path = normalize_unicode(join_path(split_path(location.path)));
  const std::vector<wire::CatalogEntry> entries = list_edits(index, project->link(), link);
  for (const wire::CatalogEntry& entry : entries | std::views::reverse) {
    wire::CatalogEdit edit = entry.edit();
    edit.set_path(normalize_unicode(edit.path()));
    edit.set_new_path(normalize_unicode(edit.new_path()));
    if (edit.kind() == wire::CatalogEdit::KIND_RESTORATION || !have_overlap(path, edit.path()))
      continue;
    if (edit.kind() != wire::CatalogEdit::KIND_MOVE) {
      return make_error(ErrorCode::kNotFound,
                        "files in '{}/{}' have been removed since this link; `larkspur undo` or "
                        "`larkspur put` of the source lists them again",
                        project->name(), edit.path());
    }
    path = is_within_path(path, edit.path())
               ? edit.new_path() + path.substr(find_common_path(path, edit.path()).size())
               : find_common_path(path, edit.new_path());
  }
  return path;
}

Result<> check_not_removed(const CatalogIndex& index, const LinkPath& location) {
  RETURN_IF_ERROR(find_present_path(index, location));
  return {};
}

Task<Result<>> check_still_listed(ArchiveReader& reader, const CatalogIndex& index,
                                  LinkPath location, std::optional<wire::CatalogEntry> project) {
  if (!project) project = index.find_link(location.link.to_text());
  const Result<std::string> path = find_present_path(index, location, project);
  if (path) co_return {};
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(project.value().link()));
  CO_ASSIGN_OR_RETURN(const Entry earlier, co_await reader.open_entry(location));
  const Result<Entry> present = co_await reader.open_entry({link, location.path});
  if (present && is_same_entry(earlier, *present)) co_return {};
  co_return std::unexpected(path.error());
}

void clear_outdated_verdict(wire::CatalogEntry& project, std::string_view path) {
  if (project.verdict().result() != "damaged" &&
      have_overlap(normalize_unicode(path), normalize_unicode(project.verdict().path())))
    project.clear_verdict();
}

}  // namespace larkspur
