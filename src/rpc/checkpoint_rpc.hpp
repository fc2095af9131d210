#pragma once

#include "rpc/rpc.hpp"
#include "wire/checkpoint.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(ExchangeCheckpoint, 79);

}  // namespace larkspur
