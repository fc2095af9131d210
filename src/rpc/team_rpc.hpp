#pragma once

#include "rpc/rpc.hpp"
#include "wire/team.pb.h"

namespace larkspur {

inline constexpr int kMaxAbsentChunkCount = 16;
inline constexpr uint32_t kRosterCopyVariantCount = 8;

LARKSPUR_DEFINE_RPC(AttestAbsence, 50);
LARKSPUR_DEFINE_RPC(GetTeam, 51);
LARKSPUR_DEFINE_RPC(UpdateTeam, 52);
LARKSPUR_DEFINE_RPC(ListTeams, 53);

}  // namespace larkspur
