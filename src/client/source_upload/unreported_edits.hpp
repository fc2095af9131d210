#pragma once

#include "client/catalog/catalog_index.hpp"
#include "client/home/state_database.hpp"

// The edits that this home may have appended to the catalog without reporting their success.
namespace larkspur {

struct UnreportedEdit {
  std::string key;  // Of its row.
  OperationId id{};
  std::optional<ProjectId> project_id;  // Absent if the catalog lacks an earlier release's edit.
  std::string command;
};

UnreportedEdit make_unreported_edit(OperationId id, const ProjectId& project_id,
                                    std::string command);
Task<Result<std::vector<UnreportedEdit>>> list_unreported_edits(StateDatabase& state,
                                                                const CatalogIndex& index);
// Both return once the change is durable.
Task<Result<>> add_unreported_edit(StateDatabase& state, UnreportedEdit edit);
Task<Result<>> remove_unreported_edits(StateDatabase& state, std::vector<UnreportedEdit> edits);

}  // namespace larkspur
