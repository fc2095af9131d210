#pragma once

#include <variant>

#include "client/archive/tree_editor.hpp"
#include "client/catalog/catalog.hpp"
#include "client/source_upload/edit_outcome.hpp"
#include "client/source_upload/stream_sink.hpp"

namespace larkspur {

struct TreeChange {
  std::string path;                         // All changes are at or below it.
  std::optional<wire::CatalogEdit> edit{};  // Absent if they only add entries.
  // Those that have saved the added files. The commit counts their cost, and finishes them.
  std::vector<std::shared_ptr<StreamSink>> uploads{};
};

// What a change is about to be applied to. No other change of the catalog can intervene.
struct CommitBase {
  const CatalogIndex& index;
  const wire::CatalogEntry& project;  // A new one has no link.
  TreeEditor& editor;
};

struct ProjectCommit {
  // An id, or the name of a project that is created unless it exists.
  std::variant<ProjectId, std::string> project;
  // Runs again whenever another computer replaces the project's version first. It returns nullopt
  // if it has changed nothing.
  std::function<Task<Result<std::optional<TreeChange>>>(CommitBase)> change_tree;
  StreamSink::Observer on_saved{};
  // Describes a user's edit of a project with an id. The same command in this home repeats that
  // operation, until an edit of the project has succeeded there.
  std::string command{};
  // If not empty, the operation's id derives from it and `command`, and not from the home's state.
  std::string operation_key{};
};

// In a team, an addition needs a writer, and any other change an owner.
Result<> check_change_role(const Session& session, bool is_edit);

// Gives a project its next link, and returns once the nodes have its chunks and its catalog record.
// `catalog` must be synchronized.
Task<Result<EditOutcome>> commit_project(Job& job, Catalog& catalog, ArchiveReader& reader,
                                         ProjectCommit commit);

}  // namespace larkspur
