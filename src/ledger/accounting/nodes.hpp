#pragma once

#include <span>
#include <string>
#include <vector>

#include "ledger/accounting/accounts.hpp"
#include "wire/signed.pb.h"

namespace larkspur::accounting {

struct Registration {
  NodeId id;
  PublicKey key;
  AccountId payout_account;
  std::string installation_id{};  // Empty if unknown. find_registrations does not read it.
};

Result<std::vector<Registration>> find_registrations(Connection& connection,
                                                     std::span<const NodeId> ids);

// Records the node and opens its payout account. Only a new node consumes its invitation. Fails
// with kInvalidInvitation, kAlreadyExists for another payout account, kPermissionDenied if the node
// is revoked, or kInvalidDataDirectory if the invitation has another node at that installation.
Result<> register_node(Connection& connection, const Registration& registration,
                       std::string_view invitation_id, int64_t unix_time_s);

// Records nodes that hold a valid certificate, unless they are known. A restore can forget some.
Result<> recover_registrations(Connection& connection, std::span<const Registration> registrations,
                               int64_t unix_time_s);

// After a restore it fails until the nodes are scanned, since they may know later revocations.
Result<wire::RevokeNodeResponse> revoke_node(Connection& connection,
                                             const wire::RevokeNodeRequest& request);
// Records signed revocations that a restore forgot, as far as they continue the sequence.
Result<> recover_revocations(Connection& connection, std::span<const wire::Revocation> revocations);
// Returns the nodes of the revocations `after_sequence` + 1, `after_sequence` + 2 and so on.
Result<std::vector<NodeId>> list_revocations(Connection& connection, uint64_t after_sequence);

Result<int64_t> count_nodes(Connection& connection);
Result<wire::ListNodesResponse> list_nodes(Connection& connection,
                                           const wire::ListNodesRequest& request);

}  // namespace larkspur::accounting
