#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/team.pb.h"

namespace larkspur {

// The sequence of a record follows the ledger's clock at this rate.
inline constexpr int64_t kSequencesPerSecond = 1 << 16;
inline constexpr int kMaxAbsentChunkCount = 16;
inline constexpr uint32_t kRosterCopyVariantCount = 8;

LARKSPUR_DEFINE_RPC(AttestAbsence, 50);
LARKSPUR_DEFINE_RPC(GetTeam, 51);
LARKSPUR_DEFINE_RPC(UpdateTeam, 52);
LARKSPUR_DEFINE_RPC(ListTeams, 53);

}  // namespace larkspur
