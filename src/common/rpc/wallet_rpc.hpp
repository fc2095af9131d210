#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/wallet.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(TransferFunds, 54);
LARKSPUR_DEFINE_RPC(ListStatement, 55);

}  // namespace larkspur
