#pragma once

#include <list>
#include <unordered_map>

#include "common/core/condition.hpp"
#include "common/core/task.hpp"
#include "common/rpc/network_context.hpp"
#include "common/rpc/peer_health.hpp"

namespace larkspur::chunk_transfer {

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
    // `share` is the part of a request that the node has served in the elapsed time.
    void record_success(double share = 1);
    void record_error(const Error& error);

   private:
    PeerSelector& selector_;
    Peer* peer_;  // Null after a move.
    RecordPtr record_;
    TimePoint start_time_;
    bool has_outcome_ = false;
  };

  struct Choice {
    RecordPtr record;
    double cost_factor = 1;
    // How long the node's link needs for one request. Without it, each running request is taken to
    // slow the next one by half.
    std::optional<Duration> service_duration{};
  };

  PeerSelector(const NetworkContext& context, size_t max_request_count_per_peer);

  Duration estimate_duration(const NodeId& id) { return estimate_duration(get_peer(id)); }

  // Returns the mean duration of the recent successful requests to all nodes.
  Duration get_typical_duration() const { return durations_.get_smoothed_rtt(); }

  // Waits until one of `candidates`, which must not be empty, can take a request.
  Task<Lease> acquire_peer(std::vector<RecordPtr> candidates);
  Task<Lease> acquire_weighted_peer(std::vector<Choice> choices);
  // Returns nothing if the request would have to wait.
  std::optional<Lease> try_acquire_peer(const std::vector<RecordPtr>& candidates);

 private:
  struct Peer {
    double request_limit = 0;
    size_t request_count = 0;
    PeerHealth health{};  // Only for its backoff.
    RttEstimator durations{};
    TimePoint sample_time;
  };
  struct Candidate {
    RecordPtr record;
    Peer* peer;
    double cost_factor;
    std::optional<Duration> service_duration;
  };
  struct Waiter {
    std::vector<Candidate> candidates;
    Condition assigned;
    std::optional<Lease> lease;
  };

  Waiter make_waiter(std::vector<Choice> choices);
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
  RttEstimator durations_;  // Over all peers.
  std::unordered_map<NodeId, Peer> peers_;
  std::list<Waiter*> waiters_;
  Timer busy_timer_;
};

}  // namespace larkspur::chunk_transfer
