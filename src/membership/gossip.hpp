#pragma once

#include <map>

#include "membership/admission.hpp"

namespace larkspur::membership {

// Floods new records and failure reports through the section: each node passes on to its subjects
// what is new to it. Both are signed, and neither admits or evicts a peer by itself.
class Gossip {
 public:
  Gossip(LocalView& view, Admission& admission, RpcServer& server);

  std::function<std::vector<RecordPtr>()> list_receivers;
  // Is called with the subject of each new report.
  std::function<void(uint64_t id_prefix)> on_report;

  void spread_record(RecordPtr record);
  void report_failure(uint64_t subject_id_prefix);
  // Returns whether two nodes have recently reported the node.
  bool is_confirmed(uint64_t id_prefix) const;
  void clear_reports(uint64_t id_prefix);

 private:
  struct Report {
    uint64_t reporter_id_prefix;
    uint64_t subject_id_prefix;
    TimePoint time;
  };

  Task<Result<wire::GossipResponse>> receive_gossip(const wire::GossipRequest& request,
                                                    IncomingRequest& incoming);
  void receive_report(const wire::Signed& envelope);
  // Returns whether `report` is new, and within the limits for its subject and its reporter.
  bool is_needed(const wire::FailureReport& report);
  void add_report(const wire::FailureReport& report, wire::Signed envelope);
  Task<> send_news();
  Task<> send_request(RecordPtr receiver, std::string body);

  LocalView& view_;
  Admission& admission_;
  std::vector<Report> reports_;
  dht::ExpiringSet seen_reports_;
  std::map<uint64_t, RecordPtr> unsent_records_;
  std::vector<wire::Signed> unsent_reports_;
  Condition woken_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
