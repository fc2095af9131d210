#pragma once

#include "ledger/accounting/team_access.hpp"
#include "wire/wallet.pb.h"

// What an account's owner does with its money besides paying for chunks: transfers and statements.
namespace larkspur::accounting {

Result<wire::TransferFundsResponse> transfer_funds(Connection& connection,
                                                   const Credential& credential,
                                                   const wire::TransferFundsRequest& request,
                                                   int64_t unix_time_s, Amount price_floor);

// Stores `label` with its member. Returns the suffix by which the reference of a payment's journal
// entry names both, which is empty if there is nothing to name.
Result<std::string> store_payment_label(Connection& connection, const Actor& actor,
                                        const std::string& label);

Result<wire::ListStatementResponse> list_statement(Connection& connection,
                                                   const Credential& credential,
                                                   const wire::ListStatementRequest& request);

}  // namespace larkspur::accounting
