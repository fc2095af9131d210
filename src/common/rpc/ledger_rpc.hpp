#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/ledger.pb.h"

namespace larkspur {

inline constexpr size_t kMaxPaymentBatchSize = 128;
inline constexpr size_t kMaxPaymentLabelSize = 640;

LARKSPUR_DEFINE_RPC(GetBeacon, 60);
LARKSPUR_DEFINE_RPC(RegisterNode, 61);
LARKSPUR_DEFINE_RPC(GetEarnings, 62);
LARKSPUR_DEFINE_RPC(ListRevocations, 63);
LARKSPUR_DEFINE_RPC(OpenAccount, 64);
LARKSPUR_DEFINE_RPC(ListHistory, 65);
LARKSPUR_DEFINE_RPC(Pay, 66);
LARKSPUR_DEFINE_RPC(PutEntry, 67);
LARKSPUR_DEFINE_RPC(ListEntries, 68);
LARKSPUR_DEFINE_RPC(ExchangeNetworkFile, 69);
LARKSPUR_DEFINE_RPC(CountLiveNodes, 74);
LARKSPUR_DEFINE_RPC(ReportDeparture, 75);

}  // namespace larkspur
