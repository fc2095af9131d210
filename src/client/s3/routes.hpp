#pragma once

#include "client/s3/exchange.hpp"

namespace larkspur::s3 {

using Operation = Task<Outcome<>> (*)(Exchange&);

// Fails with kNotImplemented if `request` asks for anything that its operation would ignore.
Outcome<Operation> find_operation(const Request& request);

}  // namespace larkspur::s3
