#pragma once

#include "rpc/rpc.hpp"
#include "wire/inspection.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(GetUsage, 38);
LARKSPUR_DEFINE_RPC(ListProofs, 39);

}  // namespace larkspur
