#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/access.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(AddAdminKey, 105);
LARKSPUR_DEFINE_RPC(RemoveAdminKey, 106);
LARKSPUR_DEFINE_RPC(ListAdminKeys, 107);
LARKSPUR_DEFINE_RPC(ListAuditLog, 108);

}  // namespace larkspur
