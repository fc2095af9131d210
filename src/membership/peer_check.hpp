#pragma once

#include <optional>
#include <vector>

#include "core/semaphore.hpp"
#include "membership/pinger.hpp"

namespace larkspur::membership {

// One check of one peer. It escalates from a heartbeat to a fresh dial, and then to the dials that
// decide on the peer's eviction.
class PeerCheck {
 public:
  // `hedge_slots` bounds the hedged dials of all checks.
  PeerCheck(LocalView& view, Pinger& pinger, Semaphore& hedge_slots, const NodeId& id,
            const dht::PeerStatus& status);

  // Both return false if the check must continue with the next step. send_heartbeat requires that
  // the peer is in the table.
  Task<bool> send_heartbeat();
  Task<bool> try_first_dial();
  // Evicts the peer unless it answers.
  Task<> confirm_failure();

  // Returns whether the load of either node can explain the failures so far.
  bool may_be_overload() const;

 private:
  struct PendingPing {
    explicit PendingPing(EventLoop& loop) : finished(loop) {}
    Condition finished;
    std::optional<Result<>> result;
  };

  // Pings over the open connection, and waits for a late answer until the check ends.
  void start_heartbeat(RecordPtr record);
  Task<> run_heartbeat(RecordPtr record, PendingPing& heartbeat);
  Task<Result<>> wait_for_late_answer(PendingPing& heartbeat);
  // Sends the heartbeats that fall due during the check, which may wait long for its dial slots.
  Task<> continue_heartbeats();
  // Returns nothing if no further dial would end before the stall deadline.
  std::optional<Duration> draw_redial_delay(int dial_count);
  // Returns whether the peer may be alive, or the outage this node's own. `was_connected` tells
  // whether this node had just heard from another when the last dial began.
  bool is_failure_unconfirmed(bool was_connected) const;
  bool has_timed_out() const { return last_error_.code == ErrorCode::kTimeout; }
  bool has_had_contact() const;
  // Returns whether the peer is overloaded and not dead, and if so ends the suspicion.
  bool clear_overloaded_peer();
  // Returns until when a peer whose handshakes stall may stay silent.
  TimePoint get_stall_deadline() const;
  Task<> evict_unless_overloaded();
  std::optional<Duration> get_gossip_delay() const;
  // Returns whether repeated dials would add much to the load of a peer that may be alive.
  bool must_limit_dials() const;
  Duration scale_timeout(Duration timeout) const;
  // Both return an error only if the peer is still in the table and has failed a fresh dial.
  Task<Result<>> dial_peer(Duration timeout, DialPriority priority);
  Task<Result<>> dial_with_hedges();
  Task<> run_dial_attempt(PendingPing& dial, std::optional<Semaphore::Permit> hedge_slot);
  Task<> probe_indirectly(RecordPtr helper, RecordPtr target);
  std::vector<RecordPtr> select_helpers();
  DialPriority get_priority() const;

  LocalView& view_;
  Pinger& pinger_;
  Semaphore& hedge_slots_;
  NodeId id_;
  TimePoint start_time_;
  dht::PeerStatus old_status_;
  // The peer's kernel accepted a fresh connection, but the handshake timed out.
  bool has_stalled_handshake_ = false;
  bool has_failed_heartbeat_dial_ = false;  // It counts as the first dial.
  Error last_error_{};                      // Of the last failed dial.
  size_t answered_probe_count_ = 0;
  size_t failed_probe_count_ = 0;
  std::optional<PendingPing> heartbeat_;
  TaskScope tasks_;
};

}  // namespace larkspur::membership
