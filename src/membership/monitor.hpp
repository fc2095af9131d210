#pragma once

#include <map>

#include "membership/failure_detector.hpp"
#include "membership/gossip.hpp"

namespace larkspur::membership {

// Probes a fixed number of siblings, the subjects: this node's successor on each of kSubjectCount
// pseudo-random rings, as in Rapid (USENIX ATC 2018). It also probes the peers in its buckets, more
// rarely, and any peer that is under suspicion.
class Monitor {
 public:
  static constexpr size_t kSubjectCount = 4;

  Monitor(LocalView& view, Pinger& pinger, Gossip& gossip);

  // Returns the subjects. A suspect is passed over, so that its own subjects stay monitored.
  std::vector<RecordPtr> list_subjects();
  // Checks a peer soon.
  void raise_suspicion(uint64_t id_prefix);
  // Checks a peer if the reports about it require that.
  void handle_report(uint64_t id_prefix);
  void record_message(uint64_t id_prefix, bool is_overloaded);

 private:
  Task<> run_checks();
  void select_peers();
  void schedule_bucket_checks();
  // Returns when the next probe is due.
  TimePoint start_due_probes();
  Task<> run_probe(RecordPtr record, FailureDetector::Probe probe);
  Task<> ping_open_connection(RecordPtr record);
  void schedule_next_check(const NodeRecord& record, FailureDetector& detector);
  FailureDetector::Evidence get_evidence(uint64_t id_prefix) const;
  bool is_suspect(uint64_t id_prefix) const;
  bool is_subject(uint64_t id_prefix) const { return std::ranges::count(subjects_, id_prefix) > 0; }

  LocalView& view_;
  Pinger& pinger_;
  Gossip& gossip_;
  std::map<uint64_t, FailureDetector> detectors_;  // By id prefix; most siblings have none.
  std::vector<uint64_t> subjects_;
  uint64_t selected_table_version_ = 0;
  bool has_new_suspects_ = false;
  size_t probe_count_ = 0;
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
