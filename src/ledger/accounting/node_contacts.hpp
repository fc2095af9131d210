#pragma once

#include <map>

#include "ledger/accounting/schema.hpp"

// How the administrator reaches each node's volunteer.
namespace larkspur::accounting {

using ContactMap = std::map<NodeId, std::string>;

// Returns those of `reported` that differ from the stored ones, at most kPageSize. So that no node
// fills the log, each may change its contact 8 times at once, and then once a day.
Result<ContactMap> select_changed_contacts(Connection& connection, const ContactMap& reported,
                                           int64_t unix_time_s);
Result<> store_contacts(Connection& connection, const ContactMap& contacts, int64_t unix_time_s);

}  // namespace larkspur::accounting
