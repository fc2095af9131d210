#pragma once

#include <map>
#include <string>

#include "client/network_session/job.hpp"

// The collections of an account. Each entry is kept at the ledger and in the home, so that it
// survives the loss of either one.
namespace larkspur {

using AccountEntries = std::map<std::string, std::string>;

Task<Result<AccountEntries>> read_local_entries(Job& job, wire::Collection collection);

// Copies to the home and to the ledger the entries that each lacks, and returns all of them.
Task<Result<AccountEntries>> synchronize_entries(Job& job, wire::Collection collection);

}  // namespace larkspur
