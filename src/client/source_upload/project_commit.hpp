#pragma once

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

struct ProjectCommit {
  // Any version of the project. Without a link, it is a new one of that name.
  wire::CatalogEntry project;
  // Gets the project's latest version, and runs again whenever another computer replaces that
  // first. It returns nullopt if it has changed nothing.
  std::function<Task<Result<std::optional<TreeChange>>>(const wire::CatalogEntry&, TreeEditor&)>
      change_tree;
  StreamSink::Observer on_saved{};
  // Identifies a user's edit. If its previous run in this home has taken effect without reporting
  // that, and no other edit of the project has succeeded there since, this run only completes it.
  std::string command{};
};

// In a team, an addition needs a writer, and any other change an owner.
Result<> check_change_role(const Session& session, bool is_edit);

// Gives a project its next link, and returns once the nodes have its chunks and its catalog record.
// `catalog` must be synchronized.
Task<Result<EditOutcome>> commit_project(Job& job, Catalog& catalog, ArchiveReader& reader,
                                         ProjectCommit commit);

}  // namespace larkspur
