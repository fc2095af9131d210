#include "client/source_upload/unreported_edits.hpp"

#include <fmt/format.h>

namespace larkspur {
namespace {

using sqlite::Database;

// A key is the two ids in hex, or in a row of an earlier release the link that the edit produces.
void decode_key(const CatalogIndex& index, UnreportedEdit& edit) {
  const std::string bytes = decode_hex(edit.key).value_or("");
  if (bytes.size() == sizeof(uint64_t) + ProjectId::kSize) {
    edit.id = static_cast<OperationId>(decode_big_endian<uint64_t>(bytes.data()));
    edit.project_id = ProjectId::from_bytes(bytes.substr(sizeof(uint64_t)));
  } else {
    edit.id = derive_edit_id(edit.key);
    if (const auto operation = index.find_operation(edit.id))
      edit.project_id = operation->version.compute_id();
  }
}

Result<std::vector<UnreportedEdit>> read_edits(Database& database) {
  std::vector<UnreportedEdit> edits;
  RETURN_IF_ERROR(database.for_each_row("SELECT operation_id, command FROM unreported_edits", {},
                                        [&](const sqlite::Row& row) {
                                          UnreportedEdit& edit = edits.emplace_back();
                                          edit.key = row.get_bytes(0);
                                          edit.command = row.get_bytes(1);
                                        }));
  return edits;
}

}  // namespace

UnreportedEdit make_unreported_edit(OperationId id, const ProjectId& project_id,
                                    std::string command) {
  return {fmt::format("{:016x}{}", static_cast<uint64_t>(id), project_id.to_hex()), id, project_id,
          std::move(command)};
}

Task<Result<std::vector<UnreportedEdit>>> list_unreported_edits(StateDatabase& state,
                                                                const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(
      std::vector<UnreportedEdit> edits,
      co_await state.run_query([](Database& database) { return read_edits(database); }));
  for (UnreportedEdit& edit : edits) decode_key(index, edit);
  co_return edits;
}

Task<Result<>> add_unreported_edit(StateDatabase& state, UnreportedEdit edit) {
  auto insert = [edit = std::move(edit)](Database& database) {
    return database.execute("INSERT OR REPLACE INTO unreported_edits VALUES (?, ?)",
                            {edit.key, sqlite::Blob{edit.command}});
  };
  return state.submit_mutation(std::move(insert)).wait_for_result();
}

Task<Result<>> remove_unreported_edits(StateDatabase& state, std::vector<UnreportedEdit> edits) {
  auto remove = [edits = std::move(edits)](Database& database) -> Result<> {
    for (const UnreportedEdit& edit : edits)
      RETURN_IF_ERROR(
          database.execute("DELETE FROM unreported_edits WHERE operation_id = ?", {edit.key}));
    return {};
  };
  return state.submit_mutation(std::move(remove)).wait_for_result();
}

}  // namespace larkspur
