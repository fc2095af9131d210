#pragma once

#include <map>
#include <set>

#include "node/membership/admission.hpp"

namespace larkspur::membership {

// Floods new records and failure reports through the section: each node passes on to its subjects
// what is new to it. Both are signed. A record admits no peer, and only relays' reports evict one.
class Gossip {
 public:
  Gossip(LocalView& view, Admission& admission, RpcServer& server);

  std::function<std::vector<RecordPtr>()> list_receivers;
  // Is called with the subject of each new report.
  std::function<void(uint64_t id_prefix)> on_report;

  void spread_record(RecordPtr record);

  // See Router::announce_shutdown.
  Task<> announce_shutdown();
  // `is_conclusive` says that overload cannot explain the failure.
  void report_failure(const NodeRecord& subject, bool is_conclusive);
  // Counts the recent reports about records of the node with at least `min_subject_sequence`.
  int64_t count_reports(uint64_t id_prefix, uint64_t min_subject_sequence) const;
  // Returns whether there are two.
  bool is_confirmed(uint64_t id_prefix, uint64_t min_subject_sequence = 0) const;
  // Returns whether one of them is conclusive.
  bool has_conclusive_report(uint64_t id_prefix, uint64_t min_subject_sequence) const;
  // Returns whether the relays of the node, at least two and all that this node has not evicted,
  // have recently reported this very record. A node that hears any report refutes it with a new
  // record, as in SWIM (DSN 2002).
  bool is_confirmed_by_relays(const NodeRecord& subject) const;
  void record_eviction(RecordPtr record);
  void refute_reports(uint64_t id_prefix);
  // Refutes the reports about `peer`, and those that its return discredits.
  void handle_admission(const NodeRecord& peer);
  // Sends the recent reports and withdrawals to a node that may have had no working monitor or
  // route meanwhile. With `subjects`, it sends only those about the nodes with these id prefixes.
  void resend_reports(const RecordPtr& receiver, const std::set<uint64_t>* subjects = nullptr);

 private:
  struct Report {
    uint64_t reporter_id_prefix;
    PublicKey reporter_key;
    uint64_t subject_id_prefix;
    uint64_t sequence;
    uint64_t subject_sequence;
    TimePoint expiry_time;
    bool is_from_relay;
    bool is_conclusive;
    bool is_refuted = false;
    wire::Signed envelope{};

    bool accuses(uint64_t id_prefix, TimePoint now) const {
      return subject_id_prefix == id_prefix && !is_refuted && now < expiry_time;
    }
  };

  Task<Result<wire::GossipResponse>> receive_gossip(const wire::GossipRequest& request,
                                                    IncomingRequest& incoming);
  // Like spread_record, at half of the cost and twice the delay.
  void spread_positions(RecordPtr record);
  // `sibling` is the sender, or null if that is not in the table.
  void receive_record(RecordPtr record, const PublicKey& sender_key, const RecordPtr& sibling);
  void receive_report(const wire::Signed& envelope, const NodeRecord& sender);
  // Repeats the report about a peer that `sender` has only now found to have failed.
  void confirm_late_report(const wire::FailureReport& report, const NodeRecord& sender);
  void dispute_reports(const wire::GossipRequest& request, const RecordPtr& sender);
  Report decode_report(const wire::FailureReport& message, const PublicKey& reporter_key) const;
  // Returns whether `report` is new, and within the limits for its subject and its reporter.
  bool is_needed(const Report& report);
  void add_report(const Report& report, wire::Signed envelope);
  void resend_withdrawals(const RecordPtr& receiver, const std::set<uint64_t>* subjects);
  void remove_expired_reports();
  Task<> send_news();
  Task<> send_request(RecordPtr receiver, std::string body);

  LocalView& view_;
  Admission& admission_;
  std::vector<Report> reports_;
  // The highest sequence among each reporter's expired reports, so that none counts twice.
  boost::unordered_flat_map<uint64_t, uint64_t> expired_sequences_;
  uint64_t own_sequence_ = 0;
  TimePoint next_dispute_time_;  // An unverified report causes no new record before it.
  // The oldest first. In a mass failure, a live reporter can be evicted because its relays have
  // died.
  std::vector<RecordPtr> evicted_records_;
  std::map<uint64_t, RecordPtr> unsent_records_;
  std::vector<wire::Signed> unsent_reports_;
  bool has_urgent_record_ = false;
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
