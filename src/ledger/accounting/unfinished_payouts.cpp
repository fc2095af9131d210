#include "ledger/accounting/unfinished_payouts.hpp"

namespace larkspur::accounting {
namespace {

Result<> finish_step(Connection& connection, std::string_view column, int64_t number) {
  RETURN_IF_ERROR(connection.execute(
      fmt::format("UPDATE unfinished_payouts SET {} = 0 WHERE number = $1", column), {number}));
  return connection.execute(
      "DELETE FROM unfinished_payouts WHERE needs_announcement = 0 AND needs_export = 0");
}

}  // namespace

Result<> add_unfinished_payout(Connection& connection, int64_t number) {
  return connection.execute("INSERT INTO unfinished_payouts VALUES ($1, 1, 1)", {number});
}

Result<bool> needs_announcement(Connection& connection, int64_t number) {
  ASSIGN_OR_RETURN(
      const int64_t value,
      connection.query_integer(
          "SELECT needs_announcement FROM unfinished_payouts WHERE number = $1", {number}));
  return value != 0;
}

Result<> mark_payout_announced(Connection& connection, int64_t number) {
  return finish_step(connection, "needs_announcement", number);
}

Result<> mark_payout_exported(Connection& connection, int64_t number) {
  return finish_step(connection, "needs_export", number);
}

Result<> check_payouts_exported(Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row("SELECT reference FROM payouts WHERE number IN (SELECT number "
                          "FROM unfinished_payouts WHERE needs_export = 1)"));
  if (!row) return {};
  return make_error(
      ErrorCode::kPermissionDenied,
      "payout '{0}' has debited the accounts, but its command ended before the export; "
      "first run `larkspur-ledger payout --reference {0}`, and send that file to the "
      "bank unless you have done so",
      row->front().get_text());
}

}  // namespace larkspur::accounting
