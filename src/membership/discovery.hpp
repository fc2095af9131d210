#pragma once

#include <map>
#include <vector>

#include "dht/lookup.hpp"
#include "membership/admission.hpp"
#include "membership/seed_list.hpp"

namespace larkspur::membership {

// Finds the nodes that belong in the table: by lookups when a position is new, and afterwards by
// comparing each neighborhood with a near and a far neighbor, less often the longer it is stable.
class Discovery {
 public:
  Discovery(LocalView& view, Admission& admission, dht::LookupRunner& lookups, SeedList& contacts);

  void set_own_positions(std::span<const Position> positions);
  bool has_complete_view() const;
  // Repeats the lookups for all positions.
  void invalidate_view();

  // Looks up `query`, starting from the table and the contacts.
  Task<Result<dht::LookupState>> run_lookup(dht::Query query);
  // Looks up one own position from `seeds` alone, or without seeds from a bootstrap node. That
  // finds neighbors which no peer knows, as after a partition.
  Task<> merge_with(std::vector<RecordPtr> seeds);

 private:
  struct Progress {
    bool is_converged = false;
    Duration refresh_interval{};
    TimePoint refresh_time;
    uint64_t radius = 0;  // As last seen, to notice evictions.
  };

  Task<> run_maintenance();
  // Returns false unless the lookup found other nodes and most of them could be admitted.
  Task<bool> look_up_neighbors(dht::Query query);
  Task<bool> converge_position(Position position);
  Task<bool> refresh_and_reschedule(Position position, bool asks_edge);
  // Returns the candidates that the neighbors named.
  Task<std::vector<RecordPtr>> refresh_neighborhood(Position position, bool asks_edge);
  // Returns one of the first of `peers`, with an open connection if possible.
  RecordPtr select_near_peer(std::vector<RecordPtr> peers);
  Task<> fill_buckets(Position position);
  Task<std::vector<RecordPtr>> ask_peer(RecordPtr peer, dht::Query query);
  std::vector<RecordPtr> nominate_candidates(std::vector<RecordPtr> records);
  std::optional<dht::Neighborhood> find_neighborhood(Position position) const;
  dht::Query make_active_query(Position position) const;
  void handle_table_change();
  void schedule_refresh(Progress& progress, Duration delay);
  void update_completeness();

  LocalView& view_;
  Admission& admission_;
  dht::LookupRunner& lookups_;
  SeedList& contacts_;
  std::map<Position, Progress> progress_by_position_;
  bool is_converged_ = false;
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
