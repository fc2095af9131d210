#include "ledger/accounting/commit_number.hpp"

#include <spdlog/spdlog.h>

#include "ledger/accounting/restore.hpp"

namespace larkspur::accounting {

Result<int64_t> assign_commit_number(Connection& connection, int64_t confirmed_commit_number) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("UPDATE books SET commit_count = commit_count + 1 "
                                         "RETURNING commit_count, format_version"));
  // A newer process on another host may have converted the books. Callers then turn to that one.
  if (const auto version = check_format_version(rows.at(0)[1].get_integer()); !version) {
    return make_error(ErrorCode::kUnavailable, "{}", version.error().message);
  }
  const int64_t number = rows[0][0].get_integer();
  if (number > confirmed_commit_number) return number;
  spdlog::error(
      "the database ends at commit {}, but had confirmed commit {}; payouts are frozen until "
      "`larkspur-ledger reconcile`",
      number - 1, confirmed_commit_number);
  RETURN_IF_ERROR(mark_restored(connection));
  return number;
}

}  // namespace larkspur::accounting
