#pragma once

#include "core/task_scope.hpp"
#include "replication/offer_sender.hpp"
#include "retention/holding_verifier.hpp"

namespace larkspur::retention {

// Has the other holders prove every chunk of a leaving node, and sends them those that they lack.
// It exists from the withdrawal of the node's positions until the node stays after all.
class Departure {
 public:
  Departure(replication::ReplicationContext context, ChunkStore& store, HoldingVerifier& verifier,
            replication::OfferSender& sender);

  // Call when a write that began before the withdrawal has ended.
  void restart_checks() {
    needs_full_pass_ = true;
    is_complete_ = false;
  }
  bool is_complete() const { return is_complete_; }
  // Describes the progress, for the operator.
  std::string describe_progress() const;

 private:
  // The stored chunks above `after`, up to `last`.
  struct Interval {
    std::optional<ChunkAddress> after;
    std::optional<ChunkAddress> last;
  };

  Task<> run_passes();
  // Returns whether the holders still prove one random batch. The operator may read the verdict
  // days after the last pass, when an outage has made this node's copies the last ones.
  Task<bool> verify_sample();
  // Appends the parts of `interval` that have an unproved chunk to `remaining`.
  Task<> verify_interval(Interval interval, std::vector<Interval>& remaining);
  // Returns how many of `addresses` remain unproved after they were offered to their holders.
  Task<size_t> hand_off_chunks(std::vector<ChunkAddress> addresses);

  replication::ReplicationContext context_;
  ChunkStore& store_;
  HoldingVerifier& verifier_;
  replication::OfferSender& sender_;
  uint64_t checked_count_ = 0;
  uint64_t unproved_count_ = 0;                  // In the running pass.
  std::optional<uint64_t> last_unproved_count_;  // In the last complete pass.
  bool needs_full_pass_ = true;
  bool is_complete_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::retention
