#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "node/placement/section_view.hpp"

namespace larkspur::placement {

// Why a node should hold a chunk.
enum class Reason : uint8_t {
  kShare,   // It would be a holder even if all remembered nodes were active.
  kMember,  // It stands in for absent or syncing nodes in the close group.
  kRefill,  // It stands in as a standby. Unless it is the next member, surplus copies count.
  // It would be one of the extra standbys. Those copies are owed, but are fetched like a refill.
  kExtraStandby,
  kPrefetch,  // It has no other reason than Duty::is_night_member.
};

struct Duty {
  const SectionNode* node = nullptr;
  Reason reason = Reason::kShare;
  bool is_member = false;       // Now, or once its bands are active.
  bool is_next_member = false;  // The next departure of a member makes it one.
  // It is a member while the other part-time nodes are off. Not set for the own share.
  bool is_night_member = false;
};

// The nodes that should hold one address.
struct Assignment {
  boost::container::small_vector<Duty, 16> duties;
  // The range outside of which no position has an effect on `duties`.
  AddressRange reach;

  // Returns null if the node has no duty.
  const Duty* find_duty(uint64_t id_prefix) const;
};

// The one answer to which nodes should hold an address. It sorts the positions of one slot at a
// time, so ask in address order. `view` outlives this object and its results.
class SlotRanking {
 public:
  struct Holder {
    Position position = 0;
    const SectionNode* node = nullptr;
  };
  using Holders = boost::container::small_vector<Holder, 16>;

  explicit SlotRanking(const SectionView& view) : view_(view) {}

  // Returns what rank_nodes does for the bands of `scope`.
  Holders rank_holders(Position target, Scope scope, size_t count);
  // An address outside the known range has no duties. The result is valid until the next call.
  const Assignment& assign_address(Position target);
  // Returns whether a node is near enough to `target` to be its night member in some view.
  bool is_night_candidate(Position target, uint64_t id_prefix);

 private:
  size_t get_max_night_rank() const { return 2 * view_.parameters.get_copy_count(); }
  void add_night_members(Position target, Assignment& assignment);
  bool is_splitting();
  Assignment compute_assignment(Position target);
  std::span<const Holder> list_candidates(Position target, Scope scope);

  const SectionView& view_;
  uint32_t slot_ = 0;
  // For each scope, the ascending positions that are their node's nearest to an address of slot_.
  std::array<std::optional<std::vector<Holder>>, kScopeCount> candidates_;
  std::optional<bool> is_splitting_;
  std::vector<const SectionNode*> skipped_nodes_;  // The suspended ones that would have ranked.
  // The last result holds for every address that has the deciding_bits_ of its target.
  std::optional<Position> assigned_target_;
  Assignment assignment_;
  uint64_t deciding_bits_ = 0;
};

}  // namespace larkspur::placement
