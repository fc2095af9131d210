#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/catalog.pb.h"

namespace larkspur {

inline constexpr Duration kCatalogLeaseDuration = 15s;
inline constexpr size_t kMaxCatalogValueSize = 2 * kKiB;
inline constexpr int kMaxCatalogBatchSize = 200;
static_assert(kMaxCatalogBatchSize * kMaxCatalogValueSize < kMaxBodySize);

LARKSPUR_DEFINE_RPC(SyncCatalog, 70);
LARKSPUR_DEFINE_RPC(RotateKey, 71);

}  // namespace larkspur
