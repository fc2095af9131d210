#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"
#include "wire/signed.pb.h"

// The one sequence of revocations, suspensions and reinstatements.
namespace larkspur::accounting {

// Selects the node_id and kind of each node that is revoked or suspended now.
inline constexpr std::string_view kSanctionedNodesQuery = R"(
  SELECT node_id, kind FROM sanctions WHERE kind <> 2
  AND sequence IN (SELECT MAX(sequence) FROM sanctions GROUP BY node_id))";
static_assert(wire::SANCTION_KIND_REINSTATED == 2);

// Returns SANCTION_KIND_REINSTATED for a node without any entry.
Result<wire::SanctionKind> get_last_sanction(Connection& connection, const NodeId& id);

// Appends an entry, unless the node is revoked or its last entry has `kind`. Returns the sequence
// number of the node's last entry. After a restore it fails with kPermissionDenied until the nodes
// are scanned, since they may know later entries.
Result<int64_t> append_sanction(Connection& connection, const NodeId& id, wire::SanctionKind kind);

Result<wire::RevokeNodeResponse> revoke_node(Connection& connection,
                                             const wire::RevokeNodeRequest& request);
Result<int64_t> count_revocations(Connection& connection);

// Ends the suspensions of the offline nodes that were last seen before `unix_time_s`. A section
// honors only its oldest few, so those of departed nodes would disable all later ones.
Result<> reinstate_absent_nodes(Connection& connection, int64_t unix_time_s);
// Records signed entries that a restore forgot, as far as they continue the sequence.
Result<> recover_sanctions(Connection& connection, std::span<const wire::Revocation> entries);
Result<std::vector<wire::Revocation>> list_sanctions(Connection& connection,
                                                     uint64_t after_sequence);

}  // namespace larkspur::accounting
