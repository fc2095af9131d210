#pragma once

#include "ledger/accounting/change_log.hpp"

namespace larkspur::accounting {

// Applies those of `changes` that the log lacks, whatever the balances, since they were confirmed.
// One that the administrator has repeated or superseded meanwhile has no effect.
Result<> replay_changes(Connection& connection, std::span<const wire::Change> changes);

}  // namespace larkspur::accounting
