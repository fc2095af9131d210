#pragma once

#include "rpc/rpc.hpp"
#include "wire/replication.pb.h"

namespace larkspur {

inline constexpr size_t kMaxPatternCount = 1024;
inline constexpr size_t kMaxListedAddressCount = 512;
inline constexpr size_t kMaxOfferedAddressCount = 256;

LARKSPUR_DEFINE_RPC(GetRepairStatus, 40);
LARKSPUR_DEFINE_RPC(SummarizePatterns, 41);
LARKSPUR_DEFINE_RPC(ListPattern, 42);
LARKSPUR_DEFINE_RPC(OfferChunks, 43);
LARKSPUR_DEFINE_RPC(PushChunk, 44);

}  // namespace larkspur
