#pragma once

#include "common/core/random.hpp"
#include "common/rpc/rpc.hpp"
#include "wire/command.pb.h"

// The requests that change the ledger, whose answer can be lost after their commit.
namespace larkspur {

LARKSPUR_DEFINE_RPC(WaiveNodePoll, 109);
LARKSPUR_DEFINE_RPC(ConfirmPayoutExport, 110);

template <typename... Requests>
bool is_any_of(MethodId method) {
  return ((method == Rpc<Requests>::kMethod) || ...);
}

// Returns whether this is an operator's change or a wallet's transfer.
bool is_ledger_command(MethodId method, const std::string& body);
// Returns whether this is a command, or changes a catalog, a team or a key. A payment is neither,
// since the payer tracks its unanswered batches.
bool is_ledger_change(MethodId method, const std::string& body);

// Returns a serialized wire::CommandSuffix with a new id.
std::string make_command_suffix(Random& random);

// Returns what a temporary failure of such a change must add to its message.
std::string describe_unknown_outcome(MethodId method, const std::string& body);

}  // namespace larkspur
