#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/replication.pb.h"

namespace larkspur {

inline constexpr size_t kMaxListCount = 4096;
inline constexpr size_t kMaxListedAddressCount = 2048;
inline constexpr size_t kMaxProvedAddressCount = 16;
inline constexpr size_t kMaxOfferedAddressCount = 256;

LARKSPUR_DEFINE_RPC(GetRepairStatus, 40);
LARKSPUR_DEFINE_RPC(CompareLists, 41);
LARKSPUR_DEFINE_RPC(ListChunks, 42);
LARKSPUR_DEFINE_RPC(OfferChunks, 43);
LARKSPUR_DEFINE_RPC(PushChunk, 44);
LARKSPUR_DEFINE_RPC(ProveHoldings, 45);

}  // namespace larkspur
