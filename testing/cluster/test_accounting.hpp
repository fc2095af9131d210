#pragma once

#include <string>

#include "ledger/services/ledger.hpp"

// Reads and changes a ledger's accounts without a request, whether or not the ledger runs. Takes no
// simulated time.
namespace larkspur::sim {

// Returns a token that registers `use_count` nodes.
Result<std::string> create_invitation(Database& database, Random& random, int64_t unix_time_s,
                                      int64_t use_count);
// Credits `account`, which its owner has opened, once.
Result<> fund_account(Database& database, int64_t unix_time_s, const AccountId& account,
                      Amount amount);
Result<> revoke_node(Database& database, const NodeId& id);
Result<> suspend_node(Database& database, const NodeId& id);
// Returns kCorruptData with the differences unless the accounts balance.
Result<> check_accounts(Database& database);

}  // namespace larkspur::sim
