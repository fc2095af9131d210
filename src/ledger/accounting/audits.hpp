#pragma once

#include <vector>

#include "ledger/accounting/schema.hpp"

// The results of audits. A holder that does not prove a chunk gets an open challenge, which is
// repeated until it proves the chunk or no longer owes it. Only overdue challenges suspend a node.
namespace larkspur::accounting {

enum class ChunkHealth { kHealthy, kUnderReplicated, kMissing };

// The audit of one chunk. No node is listed twice.
struct AuditReport {
  ChunkAddress address{};
  Amount price{};
  ChunkHealth health = ChunkHealth::kHealthy;
  std::vector<NodeId> passed_nodes{};
  std::vector<NodeId> failed_nodes{};
  // The busy holders and the standbys without a copy. They fail only if a repetition does.
  std::vector<NodeId> deferred_nodes{};
  int64_t unix_time_s = 0;
  int64_t repeat_unix_time_s = 0;  // When the challenges that it opens are due.
};

// Adds `report` to the current epoch. A pass weighs as much as the chunk's price.
Result<> record_audit(Connection& connection, const AuditReport& report);

struct OpenChallenge {
  NodeId node_id;
  ChunkAddress address;
  int64_t start_unix_time_s = 0;
  int64_t due_unix_time_s = 0;
  // The sum of the intervals at whose end the node was present, owed the chunk and had no proof.
  int64_t owed_duration_s = 0;
  bool is_failed = false;  // Whether it has been counted as a failed audit.
  bool is_overdue = false;
};

// Includes those that are due in more than `max_delay`, which date from a clock that was ahead.
Result<std::vector<OpenChallenge>> list_due_challenges(Connection& connection, int64_t unix_time_s,
                                                       Duration max_delay, size_t limit);

// Replaces `listed` by `updated`, unless another process has changed it. With `may_suspend`, it
// suspends a node that has several overdue challenges.
Result<> update_challenge(Connection& connection, const OpenChallenge& listed,
                          const OpenChallenge& updated, bool may_suspend);
Result<> close_challenge(Connection& connection, const OpenChallenge& challenge);

// Reinstates a suspended node that has no overdue challenge and has passed its recent audits.
Result<> review_suspension(Connection& connection, const NodeId& id);

// Returns the text for the node's operator, which is empty unless the node is suspended.
Result<std::string> describe_suspension(Connection& connection, const NodeId& id);

}  // namespace larkspur::accounting
