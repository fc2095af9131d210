#pragma once

#include <optional>
#include <vector>

#include "common/core/time.hpp"
#include "common/protocol/placement.hpp"

namespace larkspur::membership {

// Of each kind of participant in a round.
inline constexpr size_t kMaxWitnessCount = 6;

// The nodes that take part in one round of the self-check.
struct RoundPlan {
  // This node calls only these. Each dials it, or has one of the others do so.
  std::vector<RecordPtr> servers;
  // At addresses that this process has not contacted within a NAT's timeout.
  std::vector<RecordPtr> uncontacted_witnesses;
  // Their earlier dials have failed.
  std::vector<RecordPtr> failed_witnesses;
  // The own subnet, if enough nodes are outside it. Those inside may share a perimeter firewall.
  std::optional<IpAddress> neighbor_subnet;
};

struct RoundCandidate {
  RecordPtr record;
  std::optional<TimePoint> contact_time;
  // Lower ranks are used first.
  uint64_t witness_rank = 0;
  uint64_t server_rank = 0;
  bool lacks_proof = false;  // It needs its contacts to expire.
};

// Fills all of the plan but `failed_witnesses`. Without candidates, it has no servers. A contact
// up to `max_contact_time` does not disqualify a witness, but the oldest are preferred. With
// `spares_silent_nodes`, the servers do not take turns, so that some contacts expire.
RoundPlan plan_round(std::vector<RoundCandidate> candidates, const IpAddress& own_address,
                     bool prefers_v4, std::optional<TimePoint> max_contact_time,
                     bool spares_silent_nodes);

}  // namespace larkspur::membership
