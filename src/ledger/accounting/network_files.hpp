#pragma once

#include "ledger/accounting/schema.hpp"

namespace larkspur::accounting {

// Returns the published file with the highest sequence number, if that is at least `min_sequence`.
Result<std::optional<std::string>> find_network_file(Connection& connection, uint64_t min_sequence);

// Fails with kBusy if another process has published another file under `sequence`, or a later one.
Result<> store_network_file(Connection& connection, uint64_t sequence, const std::string& content);

}  // namespace larkspur::accounting
