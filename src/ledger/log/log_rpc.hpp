#pragma once

#include "common/rpc/rpc.hpp"
#include "ledger/log/entry.hpp"
#include "wire/ledger_log.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(PromiseLogTerm, 56);
LARKSPUR_DEFINE_RPC(AppendLog, 57);
LARKSPUR_DEFINE_RPC(ReadLog, 58);
LARKSPUR_DEFINE_RPC(GetLogPrefix, 59);

}  // namespace larkspur

namespace larkspur::ledger_log {

// Of the entries in one message, unless it has only one.
inline constexpr size_t kMaxBatchSize = 256 * kKiB;
static_assert(2 * std::max(kMaxBatchSize, kMaxPlaintextSize) <= kMaxBodySize);

// Each copy of the log reads one batch per interval to find damage, and pauses after each pass.
inline constexpr Duration kScrubInterval = 1s;
inline constexpr Duration kScrubPause = 1h;

// How long kExpiring entries stay: 30 days, and a margin for wrong clocks.
inline constexpr std::chrono::seconds kRetentionPeriod = 32 * 24h;

}  // namespace larkspur::ledger_log
