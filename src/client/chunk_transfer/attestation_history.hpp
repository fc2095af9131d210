#pragma once

#include "client/chunk_transfer/group_view.hpp"
#include "common/rpc/peer_health.hpp"

namespace larkspur::chunk_transfer {

// Remembers the members that give no attestation although the client asks them itself, so that the
// chunks of one upload do not each wait for the same node.
class AttestationHistory {
 public:
  // A group gets this long to complete its attestations before its chunk moves to another group.
  static constexpr Duration kAttestationDeadline = 3s;

  explicit AttestationHistory(EventLoop& loop) : loop_(loop) {}

  // Forgets the failures of the members that have attested.
  void record_attestations(const GroupView& view);
  // Records that the other members were asked directly from `start_time` until now.
  void record_failures(const GroupView& view, TimePoint start_time);
  // Returns whether a majority has quoted, and the other members, at least one, have all given no
  // attestation on any chunk for kAttestationDeadline.
  bool lacks_only_failing_members(const GroupView& view) const;
  bool is_failing(const NodeId& id) const { return count_failures(id) > 0; }

 private:
  static constexpr size_t kMaxMemberCount = 4096;

  // Returns the recent failures that are kAttestationDeadline apart.
  int count_failures(const NodeId& id) const;

  EventLoop& loop_;
  PeerHealthTable<NodeId> health_{kMaxMemberCount,
                                  PeerHealth({kAttestationDeadline, kAttestationDeadline})};
};

}  // namespace larkspur::chunk_transfer
