#pragma once

#include "client/home/recovery_kit.hpp"
#include "common/sqlite/database.hpp"

namespace larkspur {

// Records the account of `kit` as the owner of a home's `database`. Returns kCorruptData if it has
// the state of another account, whose records would otherwise enter this account's catalog.
Result<> claim_state(const RecoveryKit& kit, sqlite::Database& database);

}  // namespace larkspur
