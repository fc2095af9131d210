#pragma once

#include <string>

#include "common/cli/command_output.hpp"
#include "common/protocol/currency.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger_app {

// Returns, for example, "2027-01-07T12:00:00Z".
std::string format_unix_time(int64_t unix_time_s);

// Prints `object` as one aligned line per member. In the text of both functions, the members
// that are amounts of money are in `currency`.
CommandOutput make_record_output(const Json& object, const Currency& currency = {});

// Prints `rows`, an array of objects with the same members, as a table or as the member `name`.
CommandOutput make_table_output(const std::string& name, const Json& rows,
                                const Currency& currency = {});

// Returns `rows` as CSV whose columns are the members of `sample_row`. No cell is a formula.
std::string format_csv(const Json& sample_row, const Json& rows);

Json describe_totals(const wire::BookTotals& totals);

}  // namespace larkspur::ledger_app
