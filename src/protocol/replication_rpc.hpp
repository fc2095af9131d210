#pragma once

#include "protocol/rpc.hpp"
#include "wire/replication.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(GetRepairStatus, 40);

}  // namespace larkspur
