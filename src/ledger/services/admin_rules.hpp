#pragma once

#include <functional>

#include "common/rpc/transport.hpp"
#include "wire/access.pb.h"

namespace larkspur::ledger {

// Who may send one kind of administrative request, and how the audit log shows it.
struct AdminRule {
  std::string action;  // The command that sends the request.
  wire::AdminRole min_role = wire::ADMIN_ROLE_ADMINISTRATOR;
  // Returns a JSON object of bounded size, or nothing if the request can change nothing.
  std::function<std::optional<std::string>(const std::string& body)> describe_change;
  // Returns whether the response says that an earlier request has made the change.
  std::function<bool(const std::string& body)> is_unchanged;
};

// A method without a rule of its own is for the administrator alone, and is recorded.
AdminRule get_admin_rule(MethodId method);

std::string_view get_role_name(wire::AdminRole role);

}  // namespace larkspur::ledger
