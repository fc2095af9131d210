#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/inspection.pb.h"

namespace larkspur {

inline constexpr size_t kMaxInspectionBatchSize = 1024;

LARKSPUR_DEFINE_RPC(GetUsage, 38);
LARKSPUR_DEFINE_RPC(ListProofs, 39);
LARKSPUR_DEFINE_RPC(FindStoredChunks, 76);
LARKSPUR_DEFINE_RPC(ListStoredChunks, 33);

}  // namespace larkspur
