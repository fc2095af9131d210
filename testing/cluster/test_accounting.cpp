#include "testing/cluster/test_accounting.hpp"

#include <fmt/format.h>

#include "ledger/accounting/check.hpp"
#include "ledger/accounting/deposits.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::sim {

Result<std::string> create_invitation(Database& database, Random& random, int64_t unix_time_s,
                                      int64_t use_count) {
  std::string token = accounting::generate_invitation_token(random);
  wire::CreateInvitationsRequest request;
  request.add_ids(accounting::compute_invitation_id(token));
  request.set_use_count(use_count);
  request.set_lifetime_s(accounting::kDefaultInvitationLifetime / 1s);
  const auto create = [&](sql::Connection& connection) -> Result<> {
    RETURN_IF_ERROR(accounting::create_invitations(connection, request, unix_time_s));
    return {};
  };
  RETURN_IF_ERROR(database.run_transaction(sql::Access::kWrite, create));
  return token;
}

Result<> fund_account(Database& database, int64_t unix_time_s, const AccountId& account,
                      Amount amount) {
  wire::DepositRequest request;
  request.set_account(account.to_text());
  request.set_amount(amount.value);
  request.set_reference(account.to_text());
  return database.run_transaction(
      sql::Access::kWrite, [&](sql::Connection& connection) -> Result<> {
        RETURN_IF_ERROR(accounting::record_deposit(connection, request, unix_time_s));
        return {};
      });
}

Result<> revoke_node(Database& database, const NodeId& id) {
  wire::RevokeNodeRequest request;
  request.set_node_id(id.to_bytes());
  return database.run_transaction(sql::Access::kWrite,
                                  [&](sql::Connection& connection) -> Result<> {
                                    RETURN_IF_ERROR(accounting::revoke_node(connection, request));
                                    return {};
                                  });
}

Result<> suspend_node(Database& database, const NodeId& id) {
  const auto suspend = [&](sql::Connection& connection) -> Result<> {
    RETURN_IF_ERROR(accounting::append_sanction(connection, id, wire::SANCTION_KIND_SUSPENDED));
    return {};
  };
  return database.run_transaction(sql::Access::kWrite, suspend);
}

Result<> check_accounts(Database& database) {
  const auto check = [](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const auto response, accounting::check_accounts(connection));
    if (response.problems().empty()) return {};
    return make_error(ErrorCode::kCorruptData, "{}", fmt::join(response.problems(), "; "));
  };
  return database.run_transaction(sql::Access::kRead, check, sql::kScanTimeout);
}

}  // namespace larkspur::sim
