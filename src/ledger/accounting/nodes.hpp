#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/protocol/network_config.hpp"
#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

struct Registration {
  NodeId id;
  PublicKey key;
  AccountId payout_account;
  uint32_t position_limit = kNoPositionLimit;
  std::string installation_id{};  // Empty if unknown. find_registrations does not read it.
  int64_t certificate_sequence = 0;
  uint64_t invitation_prefix = 0;  // The first 8 bytes of its invitation's id, or 0 if unknown.
  bool is_implicit = false;        // See RegisterNodeRequest.
};

Result<std::vector<Registration>> find_registrations(Connection& connection,
                                                     std::span<const NodeId> ids);

// Records the node, opens its payout account and returns what is stored. Only a new node
// consumes its invitation. Fails with kInvalidInvitation, kAlreadyExists for another payout
// account, kPermissionDenied if the node is revoked or exceeds a limit of its account or section,
// or kInvalidDataDirectory if the invitation has another node at that installation.
Result<Registration> register_node(Connection& connection, const Registration& registration,
                                   std::string_view invitation_id,
                                   const NetworkParameters& parameters, int64_t unix_time_s);

// Records nodes that hold a valid certificate, unless they are known, and consumes their
// invitations.
Result<> recover_registrations(Connection& connection, std::span<const Registration> registrations,
                               int64_t unix_time_s);

// Returns the id in `id_bytes`, or an error unless it is that of a registered node.
Result<NodeId> resolve_node(Connection& connection, std::string_view id_bytes);

// Also raises the node's certificate sequence.
Result<wire::SetPayoutAccountResponse> set_payout_account(
    Connection& connection, const wire::SetPayoutAccountRequest& request, int64_t unix_time_s);
// Sets the payout account of a known node, unless the ledger tables have an equal or higher
// sequence.
Result<> recover_payout_account(Connection& connection, const Registration& registration);
// Returns, in order, the nodes whose certificate sequence is not 0.
Result<std::vector<NodeId>> list_recertified_nodes(Connection& connection);

// What a census has learned about a node.
struct NodeObservation {
  NodeId id;
  std::string state;
  std::string version;
  bool is_syncing = false;
};

// Records `observations`, and every other node as offline. Those have also failed, unless
// `observations` is empty: the ledger itself may then be disconnected.
// A new outage begins no earlier than `start_unix_time_s`, the start of the process.
Result<> record_observations(Connection& connection, std::span<const NodeObservation> observations,
                             int64_t unix_time_s, int64_t start_unix_time_s);
// Clears the node's failure time if it `has_answered`, and otherwise sets it unless it has one.
Result<> record_probe(Connection& connection, const NodeId& id, bool has_answered,
                      int64_t unix_time_s);
// Returns, for each node that has failed since its last answer, the Unix time of its first failure.
Result<std::map<NodeId, int64_t>> list_failure_times(Connection& connection);

// Returns the nodes of release 0.1.0 that no census has seen with their whole new share.
Result<std::vector<NodeId>> list_upgrading_nodes(Connection& connection);

// A node has departed from the end of its `leave` until it has positions again. Other nodes then
// have all its proofs, so restored ledger tables do not wait for it.
Result<> set_departed(Connection& connection, const NodeId& id, bool has_departed);
// The same, but ignores departures beyond a limit per node, and fails for an unregistered one.
Result<> record_departure(Connection& connection, const NodeId& id, bool has_departed);
Result<std::vector<NodeId>> list_departed_nodes(Connection& connection);
Result<bool> has_seen_node(Connection& connection);
// Returns the keys of the nodes that may have run since that time, unless they have departed or are
// revoked.
Result<std::vector<PublicKey>> list_recent_nodes(Connection& connection, int64_t min_unix_time_s);

// Returns the Unix time of the last census, or 0 if that has reached no node.
Result<int64_t> get_last_census_time(Connection& connection);

// An absent node may have run while this database had no census. Unless its `absent` event is
// open, its summary then dates the absence from `unix_time_s`.
Result<> restart_observation(Connection& connection, int64_t unix_time_s);
// For a database that has missed censuses, which may have ended an outage.
Result<> discard_outages(Connection& connection);

Result<int64_t> count_nodes(Connection& connection);
Result<wire::NodeSummary> get_node_summary(Connection& connection, const NodeId& id);
Result<wire::ListNodesResponse> list_nodes(Connection& connection,
                                           const wire::ListNodesRequest& request);

}  // namespace larkspur::accounting
