#pragma once

#include <vector>

#include "core/semaphore.hpp"
#include "routing/pinger.hpp"
#include "routing/work_queue.hpp"

namespace larkspur::routing {

// Keeps the table truthful and the peers informed: heartbeats with monitored peers, slow
// revalidation of all peers, confirmation of suspicions, and pushes of the own record.
class Liveness {
 public:
  Liveness(LocalView& view, Pinger& pinger);

  void set_co_holders(std::vector<NodeId> ids);
  void report_failure(const NodeId& id);
  // Assumes that no peer has the own record, as after this node was cut off.
  void reset_acknowledgements();

 private:
  struct Check {
    NodeId id;
    bool is_revalidation = false;
  };

  struct PendingPing {
    explicit PendingPing(EventLoop& loop) : finished(loop) {}
    Condition finished;
    std::optional<Result<>> result;
  };

  // What one check has found out about its peer.
  struct Evidence {
    NodeId id;
    TimePoint start_time;
    PeerStatus old_status;
    // The peer's kernel accepted a fresh connection, but the handshake timed out.
    bool has_stalled_handshake = false;
    size_t answered_probe_count = 0;
    size_t failed_probe_count = 0;
    std::optional<PendingPing> heartbeat{};
    TaskScope tasks;

    DialPriority get_priority() const {
      return old_status.is_monitored ? DialPriority::kUrgent : DialPriority::kNormal;
    }
  };

  Task<> run_ticks();
  void update_monitored_peers();
  void start_due_checks();
  bool is_push_due(size_t slot) const;
  void start_revalidation(Duration min_age);
  void start_check(size_t slot, bool is_revalidation);
  Task<> run_check(Check check);
  // Returns false if the peer has become a suspect.
  Task<bool> send_heartbeat(RecordPtr record, Evidence& evidence);
  // Pings over the open connection, and waits for a late answer until the check ends.
  void start_heartbeat(RecordPtr record, Evidence& evidence);
  Task<> run_heartbeat(RecordPtr record, PendingPing& heartbeat);
  Task<Result<>> wait_for_late_answer(PendingPing& heartbeat);
  // Sends the heartbeats that fall due during a check, which may wait long for its dial slots.
  Task<> continue_heartbeats(NodeId id);
  Task<> check_with_dials(Evidence& evidence);
  Task<> confirm_failure(Evidence& evidence);
  bool has_had_contact(const Evidence& evidence) const;
  // Returns whether the peer is overloaded and not dead, and if so ends the suspicion.
  bool clear_overloaded_peer(const Evidence& evidence);
  // Returns until when a peer whose handshakes stall may stay silent.
  TimePoint get_stall_deadline(const Evidence& evidence) const;
  Task<> evict_unless_overloaded(const Evidence& evidence, Error error);
  // Both return an error only if the peer is still in the table and has failed a fresh dial.
  Task<Result<>> dial_peer(Evidence& evidence, Duration timeout, DialPriority priority);
  Task<Result<>> dial_with_hedges(Evidence& evidence);
  Task<> run_dial_attempt(Evidence& evidence, PendingPing& dial,
                          std::optional<Semaphore::Permit> hedge_slot);
  Task<> probe_indirectly(RecordPtr helper, RecordPtr target, Evidence& evidence);
  std::vector<RecordPtr> select_helpers(const NodeId& target_id);

  LocalView& view_;
  Pinger& pinger_;
  std::vector<uint64_t> co_holder_id_prefixes_;
  bool is_monitored_set_stale_ = false;
  Condition woken_;
  Semaphore hedge_slots_;
  WorkQueue<Check> urgent_checks_;
  WorkQueue<Check> background_checks_;
  TaskScope scope_;
};

}  // namespace larkspur::routing
