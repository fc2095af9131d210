#pragma once

#include "ledger/accounting/team_access.hpp"
#include "wire/wallet.pb.h"

// What an account's owner does with its money besides paying for chunks: transfers and statements.
namespace larkspur::accounting {

Result<wire::TransferFundsResponse> transfer_funds(Connection& connection,
                                                   const Credential& credential,
                                                   const wire::TransferFundsRequest& request,
                                                   int64_t unix_time_s, Amount price_floor);

// The labels of the payments of one transaction, each with its member.
class PaymentLabels {
 public:
  // Returns the suffix by which the reference of a payment's journal entry names both, which is
  // empty if there is nothing to name.
  std::string add_label(const Actor& actor, const std::string& label);
  Result<> store_labels(Connection& connection) const;

 private:
  std::vector<sql::Row> rows_;
};

Result<wire::ListStatementResponse> list_statement(Connection& connection,
                                                   const Credential& credential,
                                                   const wire::ListStatementRequest& request);

}  // namespace larkspur::accounting
