#pragma once

#include <memory>
#include <string>

#include "ledger/sql/connection.hpp"

namespace larkspur::sql {

Result<std::unique_ptr<Connection>> connect_to_sqlite(const std::string& path,
                                                      bool is_immutable = false);

// `url` may list several hosts, of which the primary is used.
Result<std::unique_ptr<Connection>> connect_to_postgresql(const std::string& url);

}  // namespace larkspur::sql
