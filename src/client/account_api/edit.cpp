#include "client/account_api/account.hpp"
#include "client/account_api/path_trace.hpp"
#include "client/archive/tree_edits.hpp"
#include "client/catalog/edit_history.hpp"
#include "client/catalog/location.hpp"
#include "client/home/pasted_text.hpp"
#include "client/source_upload/project_commit.hpp"

namespace larkspur {
namespace {

using OptionalChange = Result<std::optional<TreeChange>>;

// Of both paths together, which are part of a catalog record. An undo may add numbers to them.
constexpr size_t kMaxMovePathSize = 600;

struct ProjectPath {
  ProjectId project_id;
  std::string project_name;
  std::string path;
};

Task<Result<ProjectPath>> resolve_project_path(Job& job, Catalog& catalog, std::string text) {
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_in_catalog(job, catalog, text));
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                      co_await load_decided_snapshot(job, catalog, location.link));
  const auto project = snapshot.get_index().find_link(location.link.to_text());
  if (!project)
    co_return make_error(ErrorCode::kNotFound, "the link is not in this account's catalog");
  co_return ProjectPath{snapshot.get_index().get_project_id(*project), project->name(),
                        location.path};
}

Task<OptionalChange> apply_move(TreeEditor& editor, Link root, std::vector<std::string> path,
                                std::vector<std::string> new_path) {
  wire::CatalogEdit edit;
  edit.set_kind(wire::CatalogEdit::KIND_MOVE);
  edit.set_path(join_path(path));
  edit.set_new_path(join_path(new_path));
  CO_RETURN_IF_ERROR(co_await move_tree_entry(editor, root, path, new_path));
  co_return TreeChange{find_common_path(edit.path(), edit.new_path()), edit};
}

Task<OptionalChange> compute_move(std::string source, std::string destination, CommitBase base) {
  TreeEditor& editor = base.editor;
  CO_ASSIGN_OR_RETURN(const Link root, Link::from_text(base.project.link()));
  CO_ASSIGN_OR_RETURN(auto path, co_await resolve_stored_names(editor.get_reader(), root, source));
  CO_ASSIGN_OR_RETURN(auto new_path,
                      co_await resolve_stored_names(editor.get_reader(), root, destination));
  CO_ASSIGN_OR_RETURN(const EditedEntry* const target, co_await editor.find_entry(new_path));
  if (destination.ends_with('/') || (target != nullptr && target->is_directory()))
    new_path.push_back(path.back());
  if (const size_t size = join_path(path).size() + join_path(new_path).size();
      size > kMaxMovePathSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the two paths have {} bytes together, but the limit of a move is {}",
                         size, kMaxMovePathSize);
  }
  co_return co_await apply_move(editor, root, std::move(path), std::move(new_path));
}

// A removal through an earlier link must take nothing that the user could not see there.
Task<Result<>> check_same_entry(ArchiveReader& reader, Link seen_root, Link root,
                                std::string path) {
  const Result<Entry> seen = co_await reader.open_entry({seen_root, path});
  if (!seen && seen.error().code != ErrorCode::kNotFound) co_return std::unexpected(seen.error());
  CO_ASSIGN_OR_RETURN(const Entry present, co_await reader.open_entry({root, path}));
  if (seen && is_same_entry(*seen, present)) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "nothing was removed, because '{}' has changed since that link", path);
}

Task<OptionalChange> compute_removal(std::string typed_path, std::optional<Link> seen_root,
                                     CommitBase base) {
  TreeEditor& editor = base.editor;
  CO_ASSIGN_OR_RETURN(const Link root, Link::from_text(base.project.link()));
  CO_ASSIGN_OR_RETURN(const auto path,
                      co_await resolve_stored_names(editor.get_reader(), root, typed_path));
  if (seen_root && *seen_root != root)
    CO_RETURN_IF_ERROR(
        co_await check_same_entry(editor.get_reader(), *seen_root, root, join_path(path)));
  CO_RETURN_IF_ERROR(co_await editor.take_entry(path));
  co_return TreeChange{join_path(path), describe_removal(join_path(path))};
}

// Removes the directories above `path` that a move to `original_path` has created and that are
// empty again.
Task<Result<>> remove_new_directories(TreeEditor& editor, Link before,
                                      std::vector<std::string> original_path,
                                      std::vector<std::string> path) {
  while (path.size() > 1 && original_path.size() > 1) {
    path.pop_back();
    original_path.pop_back();
    CO_ASSIGN_OR_RETURN(const EditedEntry* const directory, co_await editor.find_entry(path));
    const Result<Entry> earlier =
        co_await editor.get_reader().open_entry({before, join_path(original_path)});
    if (!directory->is_empty_directory() || earlier || earlier.error().code != ErrorCode::kNotFound)
      break;
    CO_RETURN_IF_ERROR(co_await editor.take_entry(path));
  }
  co_return {};
}

// Returns whether the entry at `path` is still the one that a move has put at `destination`.
Task<Result<bool>> has_moved_entry(TreeEditor& editor, LinkPath destination,
                                   std::vector<std::string> path) {
  CO_ASSIGN_OR_RETURN(const EditedEntry* const present, co_await editor.find_entry(path));
  if (present == nullptr) co_return false;
  CO_ASSIGN_OR_RETURN(Entry moved, co_await editor.get_reader().open_entry(destination));
  moved.metadata.name = path.back();
  co_return present->is_directory() ? moved.metadata.type == EntryType::kDirectory
                                    : is_same_entry(present->entry, moved);
}

// Returns the path in the present version to which an undo of `entry` returns what it has taken.
Task<Result<std::vector<std::string>>> find_undo_destination(CommitBase base,
                                                             const wire::CatalogEntry& entry) {
  ArchiveReader& reader = base.editor.get_reader();
  std::vector<std::string> path = split_path(entry.edit().path());
  CO_ASSIGN_OR_RETURN(const Link after, Link::from_text(entry.link()));
  // A removal may have taken only some entries below its path.
  CO_ASSIGN_OR_RETURN(const auto kept, co_await find_exact_entry(reader, after, path));
  if (kept) co_return co_await trace_path(reader, base.index, entry, base.project.link(), path);
  const std::string name = path.back();
  path.pop_back();
  CO_ASSIGN_OR_RETURN(path,
                      co_await trace_path(reader, base.index, entry, base.project.link(), path));
  path.push_back(name);
  co_return path;
}

// Moves an entry back, and merges it with a later one at `old_path`.
Task<OptionalChange> revert_move(TreeEditor& editor, Link root, std::vector<std::string> path,
                                 std::vector<std::string> old_path) {
  OptionalChange change = co_await apply_move(editor, root, path, old_path);
  if (change || change.error().code != ErrorCode::kAlreadyExists) co_return change;
  // The refused move has taken the entry.
  CO_ASSIGN_OR_RETURN(Entry entry,
                      co_await editor.get_reader().open_entry({root, join_path(path)}));
  CO_ASSIGN_OR_RETURN(const std::string numbered_path,
                      co_await merge_moved_entry(editor, std::move(entry), old_path));
  // No pair of paths describes a merge with new names, so earlier links must assume a removal.
  wire::CatalogEdit edit;
  edit.set_kind(numbered_path.empty() ? wire::CatalogEdit::KIND_MOVE
                                      : wire::CatalogEdit::KIND_REMOVAL);
  edit.set_path(join_path(path));
  edit.set_new_path(numbered_path.empty() ? join_path(old_path)
                                          : numbered_path.substr(0, kMaxNumberedPathSize));
  co_return TreeChange{find_common_path(edit.path(), join_path(old_path)), edit};
}

Task<OptionalChange> compute_undo(CommitBase base) {
  const auto& [index, project, editor] = base;
  const std::vector<wire::CatalogEntry> entries = list_edits(index, project.link());
  if (entries.empty()) {
    co_return make_error(ErrorCode::kNotFound, "'{}' has no move or removal to undo",
                         project.name());
  }
  const wire::CatalogEdit& edit = entries.front().edit();
  CO_ASSIGN_OR_RETURN(const Link root, Link::from_text(project.link()));
  CO_ASSIGN_OR_RETURN(const Link before, Link::from_text(entries.front().replaced_link()));
  CO_ASSIGN_OR_RETURN(const Link after, Link::from_text(entries.front().link()));
  const std::vector<std::string> old_names = split_path(edit.path());
  const std::vector<std::string> moved_names = split_path(edit.new_path());
  CO_ASSIGN_OR_RETURN(const auto destination,
                      co_await find_undo_destination(base, entries.front()));
  std::optional change = TreeChange{join_path(destination), edit};
  std::vector<std::string> source;
  bool moves_entry = false;
  if (edit.kind() == wire::CatalogEdit::KIND_MOVE && !old_names.empty() && !moved_names.empty()) {
    CO_ASSIGN_OR_RETURN(source, co_await trace_path(editor.get_reader(), index, entries.front(),
                                                    project.link(), moved_names));
    CO_ASSIGN_OR_RETURN(moves_entry,
                        co_await has_moved_entry(editor, {after, edit.new_path()}, source));
  }
  if (moves_entry) {
    CO_ASSIGN_OR_RETURN(change, co_await revert_move(editor, root, source, destination));
    CO_RETURN_IF_ERROR(co_await remove_new_directories(editor, before, moved_names, source));
  } else {
    CO_ASSIGN_OR_RETURN(
        const std::string numbered_path,
        co_await restore_removed_entries(editor, before, after, old_names, destination));
    change->edit->set_path(change->path);
    change->edit->set_new_path(numbered_path.substr(0, kMaxNumberedPathSize));
    change->edit->set_kind(wire::CatalogEdit::KIND_RESTORATION);
  }
  change->edit->set_is_undo(true);
  co_return change;
}

Task<Result<ProjectCommit>> prepare_move(Job& job, Catalog& catalog, ProjectPath from,
                                         std::string destination) {
  if (split_path(from.path).empty()) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "expected NAME/PATH; `larkspur rename` changes the name of a whole upload");
  }
  CO_ASSIGN_OR_RETURN(const auto to, co_await resolve_project_path(job, catalog, destination));
  if (!catalog.get_snapshot().get_index().is_same_project(from.project_id, to.project_id)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a move stays within one project, but the paths are in '{}' and '{}'",
                         from.project_name, to.project_name);
  }
  co_return ProjectCommit{
      .project = to.project_id,
      .change_tree = std::bind_front(compute_move, from.path, to.path),
      .command = fmt::format("mv {} {}{}", from.path.size(), from.path, to.path)};
}

Result<ProjectCommit> prepare_removal(const ProjectPath& target, const std::string& location) {
  if (split_path(target.path).empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected NAME/PATH; `larkspur forget` removes a whole upload from the catalog");
  }
  std::optional<Link> seen_root;
  if (const auto given = parse_pasted_link(location)) seen_root = given->link;
  return ProjectCommit{.project = target.project_id,
                       .change_tree = std::bind_front(compute_removal, target.path, seen_root),
                       .command = "rm " + target.path};
}

Result<ProjectCommit> prepare_undo(const ProjectPath& target) {
  if (!split_path(target.path).empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an undo reverts the project's latest edit, so it takes no path '{}'",
                      target.path);
  }
  return ProjectCommit{
      .project = target.project_id, .change_tree = compute_undo, .command = "undo"};
}

Task<Result<ProjectCommit>> prepare_edit(Job& job, Catalog& catalog, const ProjectEdit& edit) {
  CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job));
  CO_ASSIGN_OR_RETURN(const auto target,
                      co_await resolve_project_path(job, catalog, edit.location));
  if (edit.kind == ProjectEdit::Kind::kMove)
    co_return co_await prepare_move(job, catalog, target, edit.destination);
  co_return edit.kind == ProjectEdit::Kind::kRemoval ? prepare_removal(target, edit.location)
                                                     : prepare_undo(target);
}

}  // namespace

Task<Result<EditOutcome>> Account::edit_project(Job& job, ProjectEdit edit) {
  CO_ASSIGN_OR_RETURN(ProjectCommit commit, co_await prepare_edit(job, get_catalog(), edit));
  commit.operation_key = edit.operation_key;
  co_return co_await commit_project(job, get_catalog(), job.get_reader(), std::move(commit));
}

Task<Result<EditOutcome>> Account::move_entry(Job& job, std::string source,
                                              std::string destination) {
  return edit_project(job, {ProjectEdit::Kind::kMove, std::move(source), std::move(destination)});
}

Task<Result<EditOutcome>> Account::remove_entry(Job& job, std::string location) {
  return edit_project(job, {ProjectEdit::Kind::kRemoval, std::move(location)});
}

Task<Result<EditOutcome>> Account::undo_edit(Job& job, std::string upload) {
  return edit_project(job, {ProjectEdit::Kind::kUndo, std::move(upload)});
}

}  // namespace larkspur
