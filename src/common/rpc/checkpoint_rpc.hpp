#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/change_log.pb.h"
#include "wire/checkpoint.pb.h"

namespace larkspur {

// A node keeps this many pages of changes besides the newest one.
inline constexpr uint64_t kFullChangePageCount = 64;

LARKSPUR_DEFINE_RPC(ListChanges, 77);
LARKSPUR_DEFINE_RPC(AppendChanges, 78);
LARKSPUR_DEFINE_RPC(ExchangeCheckpoint, 79);

}  // namespace larkspur
