#include "client/source_upload/unreported_edits.hpp"

namespace larkspur {

using sqlite::Database;

Task<Result<std::map<std::string, std::string>>> list_unreported_edits(StateDatabase& state) {
  return state.run_query([](Database& database) -> Result<std::map<std::string, std::string>> {
    std::map<std::string, std::string> commands;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT operation_id, command FROM unreported_edits", {},
        [&](const sqlite::Row& row) { commands.emplace(row.get_bytes(0), row.get_bytes(1)); }));
    return commands;
  });
}

Task<Result<>> add_unreported_edit(StateDatabase& state, std::string link, std::string command) {
  auto insert = [link = std::move(link), command = std::move(command)](Database& database) {
    return database.execute("INSERT OR REPLACE INTO unreported_edits VALUES (?, ?)",
                            {link, sqlite::Blob{command}});
  };
  return state.submit_mutation(std::move(insert)).wait_for_result();
}

Task<Result<>> remove_unreported_edits(StateDatabase& state, std::vector<std::string> links) {
  auto remove = [links = std::move(links)](Database& database) -> Result<> {
    for (const std::string& link : links)
      RETURN_IF_ERROR(
          database.execute("DELETE FROM unreported_edits WHERE operation_id = ?", {link}));
    return {};
  };
  return state.submit_mutation(std::move(remove)).wait_for_result();
}

}  // namespace larkspur
