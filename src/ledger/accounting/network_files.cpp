#include "ledger/accounting/network_files.hpp"

namespace larkspur::accounting {

Result<std::optional<std::string>> find_network_file(Connection& connection,
                                                     uint64_t min_sequence) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(
          "SELECT content FROM network_files WHERE sequence >= $1 ORDER BY sequence DESC LIMIT 1",
          {min_sequence}));
  return row ? std::optional(row->front().get_text()) : std::nullopt;
}

Result<> store_network_file(Connection& connection, uint64_t sequence, const std::string& content) {
  ASSIGN_OR_RETURN(const auto stored, find_network_file(connection, sequence));
  if (stored == content) return {};
  if (stored) return make_busy_error("another ledger process has just published a network file");
  return connection.execute("INSERT INTO network_files VALUES ($1, $2)", {sequence, content});
}

}  // namespace larkspur::accounting
