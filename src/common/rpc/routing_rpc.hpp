#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/routing.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(FindNodes, 1);
LARKSPUR_DEFINE_RPC(Ping, 2);
LARKSPUR_DEFINE_RPC(ListContacts, 3);
LARKSPUR_DEFINE_RPC(CheckReachability, 4);
LARKSPUR_DEFINE_RPC(DialNode, 5);
LARKSPUR_DEFINE_RPC(DeliverNonce, 6);
LARKSPUR_DEFINE_RPC(ListSection, 7);
LARKSPUR_DEFINE_RPC(Gossip, 8);
LARKSPUR_DEFINE_RPC(AnnounceSource, 9);
LARKSPUR_DEFINE_RPC(ListLostPeers, 19);

inline constexpr size_t kMaxLostPeerCount = 32;

}  // namespace larkspur
