#pragma once

#include <list>
#include <unordered_map>

#include "core/condition.hpp"
#include "core/moving_average.hpp"
#include "core/task.hpp"
#include "rpc/network_context.hpp"

namespace larkspur::client {

// Assigns requests of one kind to the nodes that are expected to finish them first. It limits the
// concurrent requests per node, and respects the delay that a busy node asks for.
class PeerSelector {
  struct Peer;

 public:
  // One request to one node. The selector must outlive it.
  class Lease {
   public:
    Lease(PeerSelector& selector, Peer& peer, RecordPtr record);
    Lease(Lease&& other) noexcept;
    ~Lease();

    const RecordPtr& get_record() const { return record_; }
    Duration get_elapsed_time() const;
    void restart_timer() { start_time_ = selector_.loop_.get_time(); }
    void record_success();
    void record_error(const Error& error);

   private:
    PeerSelector& selector_;
    Peer* peer_;  // Null after a move.
    RecordPtr record_;
    TimePoint start_time_;
    bool has_outcome_ = false;
  };

  PeerSelector(const NetworkContext& context, size_t max_request_count_per_peer);

  // Sets the estimate for a node that this selector has not measured recently.
  void set_claimed_duration(const NodeId& id, Duration duration) {
    get_peer(id).claimed_duration = duration;
  }

  // Returns the mean duration of the recent successful requests to all nodes.
  Duration get_typical_duration() const { return duration_.get_value(); }

  // Waits until one of `candidates`, which must not be empty, can take a request.
  Task<Lease> acquire_peer(std::vector<RecordPtr> candidates);

 private:
  struct Peer {
    double request_limit = 0;
    size_t request_count = 0;
    std::optional<MovingAverage> duration;
    TimePoint sample_time;
    std::optional<Duration> claimed_duration;
    int consecutive_busy_count = 0;
    TimePoint busy_end_time;
  };
  struct Candidate {
    RecordPtr record;
    Peer* peer;
    bool is_connected;
  };
  struct Waiter {
    std::vector<Candidate> candidates;
    Condition assigned;
    std::optional<Lease> lease;
  };

  Peer& get_peer(const NodeId& id);
  Duration estimate_duration(const Peer& peer) const;
  bool has_recent_sample(const Peer& peer) const;
  void add_sample(Peer& peer, Duration duration);
  double estimate_cost(const Candidate& candidate) const;
  void assign_peer(Waiter& waiter);
  void assign_waiters();

  EventLoop& loop_;
  Transport& transport_;
  double max_request_limit_;
  MovingAverage duration_;  // Over all peers: the estimate for an unknown one.
  std::unordered_map<NodeId, Peer> peers_;
  std::list<Waiter*> waiters_;
  Timer busy_timer_;
};

}  // namespace larkspur::client
