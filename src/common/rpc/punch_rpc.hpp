#pragma once

#include "common/rpc/relay_rpc.hpp"
#include "wire/punch.pb.h"

namespace larkspur {

// Covers two retransmissions of a SYN, and the handshake.
inline constexpr Duration kPunchTimeout = 5s;
inline constexpr Duration kMaxPunchDelay = 1s;
// Neither end punches with a lower Transport::get_dial_budget.
inline constexpr double kMinPunchDialBudget = 0.5;

LARKSPUR_DEFINE_RPC(RequestPunch, 17);
LARKSPUR_DEFINE_RPC(Punch, 18);

// Returns whether a punched connection carries `method`: one for chunks or replication, but none
// for membership, relaying or the ledger.
constexpr bool is_punchable_method(MethodId method) {
  return method >= 20 && method <= 55 && method != Rpc<wire::RelayRequest>::kMethod &&
         method != Rpc<wire::DeliverRequest>::kMethod;
}

}  // namespace larkspur
