#pragma once

#include <map>

#include "common/core/event_loop.hpp"
#include "common/dht/peer_table.hpp"

namespace larkspur::membership {

// The members that this node has failed to dial. One that keeps sending requests is alive, so the
// path works in one direction only. If that holds for most members, the fault is this node's.
class UndialablePeers {
 public:
  UndialablePeers(EventLoop& loop, const dht::PeerTable& table) : loop_(loop), table_(table) {}

  void record_failure(RecordPtr record);
  void record_success(const NodeRecord& record);
  // Applies a newer record. One without positions, or with another route, ends the entry.
  void apply_record(const RecordPtr& record);
  // Records a request or an answer of the node with `key`. Returns its record if it has an entry.
  RecordPtr record_message(const PublicKey& key, bool is_bootstrap = false);
  // The same for a ping. A node with a stale self-check may itself be at fault.
  void record_ping(const NodeRecord& sender, std::optional<bool> has_stale_self_check);

  // Returns whether a dial of this very record has recently failed, while other dials succeeded.
  bool has_failed(const NodeRecord& record) const;
  // Returns whether dials of this route began to fail over kMaxFailureDetectionTime ago, and one
  // has failed recently.
  bool has_lasting_failure(const NodeRecord& record) const;
  // Returns the members that have kept sending messages since their dials began to fail.
  std::vector<RecordPtr> list_live_peers() const;
  // Returns whether these outnumber the table's dialable peers, within one address family. With
  // `was_blocked`, each live one counts, so that only successful dials end the verdict.
  bool is_outbound_blocked(bool is_v4, bool was_blocked) const;

 private:
  struct Entry {
    RecordPtr record;
    TimePoint first_failure_time;
    TimePoint failure_time{};
    uint64_t failed_sequence = 0;
    std::optional<TimePoint> message_time{};
    TimePoint first_message_time{};                    // Since the last long silence.
    std::optional<bool> has_stale_self_check = false;  // Release 0.2.0 does not report it.
    bool is_bootstrap = false;
  };

  bool is_live(const Entry& entry) const;

  EventLoop& loop_;
  const dht::PeerTable& table_;
  std::map<PublicKey, Entry> entries_;
  std::optional<TimePoint> success_time_;
  std::optional<TimePoint> v4_success_time_;
};

}  // namespace larkspur::membership
