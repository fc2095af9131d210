#pragma once

#include <map>

#include "node/membership/failure_detector.hpp"
#include "node/membership/gossip.hpp"

namespace larkspur::membership {

// Probes a fixed number of siblings, the subjects: this node's successor on each of kSubjectCount
// pseudo-random rings, as in Rapid (USENIX ATC 2018). It also probes the peers in its buckets, more
// rarely, and any peer that is under suspicion.
class Monitor {
 public:
  static constexpr size_t kSubjectCount = 4;

  Monitor(LocalView& view, Pinger& pinger, Gossip& gossip);

  // Is called when a subject has become a suspect, or has left the table.
  std::function<void()> on_lost_subject;
  // Is called before a probe of a peer that perhaps only this node cannot dial.
  std::function<void(const RecordPtr&)> on_undialable_peer;
  // Returns a peer's record with a route that this node has yet to dial, or null.
  std::function<RecordPtr(uint64_t id_prefix)> find_new_route;

  // Returns the subjects. A suspect is passed over, so that its own subjects stay monitored.
  std::vector<RecordPtr> list_subjects();
  // Checks a peer soon after `delay`.
  void raise_suspicion(uint64_t id_prefix, Duration delay = 0s);
  // Checks a peer if the reports about it require that.
  void handle_report(uint64_t id_prefix);
  void handle_admission(const RecordPtr& peer);
  // Sends `peer` the reports about those of its `listed` nodes that this node has evicted.
  void resend_missed_reports(const RecordPtr& peer, const std::vector<RecordPtr>& listed);
  void record_message(uint64_t id_prefix);

 private:
  Task<> run_checks();
  Task<> ping_monitors_while_overloaded();
  void select_peers();
  void check_further_successors(size_t ring_index);
  void schedule_bucket_checks();
  // Returns when the next probe is due.
  TimePoint start_due_probes();
  PingOptions choose_ping_options(const NodeRecord& record, bool is_routine) const;
  Task<> run_probe(RecordPtr record, FailureDetector::Probe probe);
  void record_answer(const PingOptions& options, TimePoint start_time);
  // Returns whether other siblings should dial the peer, before this node reports or evicts it.
  bool needs_indirect_probe(const NodeRecord& record, const FailureDetector::Probe& probe) const;
  ProbeOutcome classify_probe(const NodeRecord& record, const Result<>& result) const;
  void use_open_connection(const RecordPtr& record, const FailureDetector::Probe& probe);
  void record_probe_duration(const NodeRecord& record, const PingOptions& options,
                             Duration duration);
  // With `requests_probe`, a relayed peer also tests its relays.
  Task<> ping_open_connection(RecordPtr record, bool requests_probe = false);
  void schedule_next_check(const NodeRecord& record, FailureDetector& detector,
                           TimePoint last_time);
  FailureDetector::Evidence get_evidence(const RecordPtr& peer) const;
  // Returns the peer's record or, if that is newer, one whose route awaits its dial.
  RecordPtr find_newest_record(const RecordPtr& peer) const;
  FailureDetector::Reports classify_reports(const RecordPtr& peer) const;
  FailureDetector::Load classify_load(const NodeRecord& peer) const;
  // Returns whether the peer's last message is recent and announced no overload, and this
  // node has none either. The saturation of other machines then does not explain its silence.
  bool was_prompt(uint64_t id_prefix) const;
  // Returns how long saturation explains the peer's silence.
  Duration get_grace_period(const NodeRecord& peer) const;
  // Returns whether this node is a monitor or a relay of the peer, and so keeps a connection to it.
  bool is_observer_of(const NodeRecord& peer) const;
  bool is_suspect(uint64_t id_prefix) const;
  // Only a direct dial that succeeds ends a detour, so such a peer is dialled routinely.
  bool has_detour(const NodeRecord& peer) const {
    return !peer.is_relayed() && pinger_.has_detour(peer.key);
  }
  // Returns the ring on which the peer is the subject, or the number of subjects.
  size_t find_ring_index(uint64_t id_prefix) const {
    return std::ranges::find(subjects_, id_prefix) - subjects_.begin();
  }
  bool is_subject(uint64_t id_prefix) const {
    return find_ring_index(id_prefix) < subjects_.size();
  }

  LocalView& view_;
  Pinger& pinger_;
  Gossip& gossip_;
  std::map<uint64_t, FailureDetector> detectors_;  // By id prefix; most siblings have none.
  std::vector<uint64_t> subjects_;
  // Of the table from which the subjects were selected. A new or cleared suspect resets it.
  std::optional<uint64_t> selected_table_version_ = 0;
  size_t probe_count_ = 0;
  TimePoint handshake_time_;      // Of the last probe that was answered on a new connection.
  TimePoint prompt_answer_time_;  // Of the last one that was answered within kProbeHedgeDelay.
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
