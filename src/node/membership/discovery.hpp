#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "common/dht/lookup.hpp"
#include "node/membership/monitor.hpp"
#include "node/membership/seed_list.hpp"

namespace larkspur::membership {

// Finds the nodes that belong in the table: by listing the section when the node joins, and
// afterwards by anti-entropy with its subjects. It also fills the buckets and sets the table's
// depth.
class Discovery {
 public:
  Discovery(LocalView& view, Admission& admission, Monitor& monitor, dht::LookupRunner& lookups,
            SeedList& seeds);

  // Empties the table and dials every sibling, which thereby learns of this node.
  void join_section();
  // Lists the section again before the view counts as complete.
  void invalidate_view();
  // Nominates the siblings that only `peer` has, and checks those that only this node has.
  void compare_tables(RecordPtr peer);
  // Does so at once if many siblings were evicted, because a partition may have healed.
  void handle_readmission(const RecordPtr& peer);
  void record_dense_depth(const NodeRecord& peer, const wire::NodeCondition& condition);
  void record_subject_depth(int depth);
  // Nominates the siblings that a lookup from `seeds` alone finds, or without seeds one from a
  // bootstrap node. No peer may know those, as after a partition.
  Task<> merge_with(std::vector<RecordPtr> seeds);

  // All three start from the table and the seeds, and work in every state.
  Task<Result<dht::LookupState>> run_lookup(dht::Query query);
  // Finds a few nodes of the section of `target`, whose ranking need not be exact.
  Task<Result<dht::LookupState>> find_members(Position target);
  Task<Result<dht::SectionListing>> list_section(Position target,
                                                 std::vector<RecordPtr> known_records);

 private:
  dht::LookupStart make_start(const dht::Query& query);
  dht::LookupStart make_member_start(Position target);
  Task<> run_maintenance();
  // Returns false unless other nodes were found, and most of them could be admitted.
  Task<bool> converge_view();
  // Lists the sibling range once, and returns the number of new candidates that it dialled.
  Task<Result<size_t>> admit_siblings();
  Task<> relist_siblings();
  Task<> fill_buckets();
  Task<bool> fill_bucket(int index);
  Task<> run_comparison(RecordPtr peer);
  Task<> merge_table_of(RecordPtr peer);
  // Returns the records for which a dial is pending.
  std::vector<RecordPtr> nominate_candidates(std::vector<RecordPtr> records,
                                             Admission::Source source);
  // With `candidates`, the table can only become narrower, because more nodes may follow.
  void update_depth(const std::vector<RecordPtr>& candidates = {});
  bool is_sparse_bucket(int index) const;
  bool needs_listing() const;
  void handle_table_change();

  LocalView& view_;
  Admission& admission_;
  Monitor& monitor_;
  dht::LookupRunner& lookups_;
  SeedList& seeds_;
  uint64_t generation_ = 0;               // Changes when a running listing becomes insufficient.
  std::map<uint64_t, int> dense_depths_;  // Of the peers in buckets, by id prefix.
  std::bitset<kMaxSectionDepth> empty_buckets_;            // As the latest lookups found them.
  std::bitset<Monitor::kSubjectCount> narrower_subjects_;  // By their latest answers.
  dht::ExpiringSet checked_omissions_;
  TimePoint next_merge_time_;
  bool is_comparing_ = false;
  bool is_widening_deferred_ = false;
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
