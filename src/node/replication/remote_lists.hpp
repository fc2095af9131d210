#pragma once

#include <functional>
#include <map>

#include "node/placement/slot_index.hpp"

namespace larkspur::replication {

// The order in which lists are read.
enum class Urgency : uint8_t {
  // The catch-up of bands that the node has held before. It is short, and what the node inherits
  // from absent nodes can take hours.
  kResumption,
  kRepair,
  kCatchUp,  // That of new bands, which can take days.
  kRefill,
};
inline constexpr size_t kUrgencyCount = 4;

struct Backlog {
  uint64_t chunk_count = 0;
  uint64_t byte_count = 0;
};

// The lists of some slots, to be read from all their peers at once.
struct ListingRound {
  uint32_t number = 0;
  std::map<uint64_t, std::vector<placement::ListKey>> keys_by_peer;
  std::map<uint64_t, uint64_t> fingerprints_by_peer;     // The sums over those lists.
  std::map<uint64_t, Position> first_positions_by_peer;  // Earlier rounds have read up to these.
  std::set<uint32_t> catch_up_slots;
  bool has_only_shared_lists = true;
};

// What the peers have said that they store for this node, and which of those lists it still has to
// read. Peers are named by their id prefix. It does no I/O.
class RemoteLists {
 public:
  enum class State : uint8_t {
    kUnread,
    kReading,
    kRead,
    kObsolete,  // It had changed when it was read, so chunks may have moved to another list.
  };
  using PeerFilter = std::function<bool(uint64_t)>;

  explicit RemoteLists(const placement::SlotIndex& index) : index_(index) {}

  // Returns the sum of the fingerprints of the peer's lists, if they are as this node assumes.
  uint64_t compute_known_fingerprint(uint64_t peer) const;
  // Replaces a peer's lists by `summaries`, in key order. Those that have changed must be read,
  // unless the own list for the peer is equal.
  void replace_lists(uint64_t peer, std::span<const placement::ListSummary> summaries);
  // `urgency` is kResumption or kCatchUp.
  void start_catch_up(Urgency urgency) { catch_up_urgency_ = urgency; }
  bool is_resuming() const { return catch_up_urgency_ == Urgency::kResumption; }
  // Makes the unread lists of `peer`, except those of a refill, part of the catch-up.
  void add_to_catch_up(uint64_t peer);
  void end_catch_up();
  void remove_peer(uint64_t peer);
  void remove_all_peers() { lists_by_peer_.clear(); }
  // Forgets the lists that were read and now equal the own ones. A comparison then shows any change
  // of either.
  void remove_equal_lists();
  // Has the lists of the slots that overlap `range` read again.
  void reopen_lists(AddressRange range);

  // Returns the urgency of the most urgent unread list of the peers that pass `is_usable`.
  std::optional<Urgency> find_urgency(const PeerFilter& is_usable) const;
  // Takes the next slots, by own band, in which those peers have an unread list of `urgency`.
  ListingRound start_round(Urgency urgency, const PeerFilter& is_usable);
  // Ends the part of `peer` in a round. Lists that stay kUnread are continued at `last_position`.
  void finish_listing(const ListingRound& round, uint64_t peer, State state,
                      Position last_position = 0);

  // Maps each peer to the own bands for which it has an unread list of the catch-up.
  std::map<uint64_t, BandMask> list_catch_up_masks() const;
  // Estimates what the node lacks of the unread lists, except those of a refill.
  Backlog estimate_backlog() const;

 private:
  struct List {
    placement::ListSummary summary;
    State state = State::kUnread;
    // How many more versions of the list the catch-up waits for. Uploads can change it endlessly.
    uint8_t catch_up_count = 0;
    // Whether the part before next_position was read in an earlier version, and is due again.
    bool has_stale_part = false;
    uint32_t round_number = 0;   // Only the last round that has taken the list finishes it.
    Position next_position = 0;  // Where the reading of a list continues that takes several rounds.

    void reopen() {
      state = State::kUnread;
      has_stale_part = false;
      next_position = 0;
    }

    placement::ListKey get_key() const { return summary.key; }
    uint32_t get_slot() const { return summary.key.get_slot(); }
    bool is_refill() const { return summary.key.get_kind() == placement::ListKind::kRefill; }
    bool is_in_catch_up() const { return catch_up_count > 0 && !is_refill(); }
  };

  Urgency get_urgency(const List& list) const;
  // Returns whether the own list for `peer` of the opposite kind has the chunks of `summary`, as
  // between an extra standby and the other holders.
  bool has_mirrored_list(uint64_t peer, const placement::ListSummary& summary) const;
  // Maps each slot to the least next_position of its unread refill lists.
  std::map<uint32_t, Position> find_refill_positions(const PeerFilter& is_usable) const;
  std::set<uint32_t> select_slots(Urgency urgency, const PeerFilter& is_usable);

  const placement::SlotIndex& index_;
  std::map<uint64_t, std::vector<List>> lists_by_peer_;  // Each in key order.
  // For each Urgency, the own bands and the number of the slot that was taken last.
  std::array<std::pair<BandMask, uint32_t>, kUrgencyCount> cursors_{};
  Urgency catch_up_urgency_ = Urgency::kCatchUp;
  uint32_t round_count_ = 0;
};

}  // namespace larkspur::replication
