#pragma once

#include <map>

#include "common/core/rtt_estimator.hpp"
#include "common/core/task_scope.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::chunk_transfer {

// Measures the queueing delay of the client's link by echo requests to a few reference nodes. Only
// that link is common to their paths, so the estimate is the least delay above a path's own
// minimum. A transfer's connection cannot measure it: its minimum includes the standing queue.
class QueueProbe {
 public:
  explicit QueueProbe(const NetworkContext& context);

  // Makes `node` a reference if one is missing.
  void offer_node(const RecordPtr& node);
  // Keeps the probes running for the next seconds, with a pause of `interval` after each answer.
  void request_samples(Duration interval);

  // Returns nothing unless two references have answered.
  std::optional<Duration> estimate_queueing_delay() const;
  // Returns the median of the references' least round trips, or zero.
  Duration estimate_path_rtt() const;
  // The same for the nearest one, which bounds the part that is due to the client's link.
  Duration estimate_link_rtt() const;

 private:
  struct Reference {
    RttEstimator rtt;
    Duration latest_rtt{};
    std::optional<TimePoint> request_time;  // Of the unanswered request.
  };

  std::vector<Duration> list_sorted_rtts() const;
  Task<> probe_reference(RecordPtr node, Reference& reference);

  EventLoop& loop_;
  Transport& transport_;
  std::map<NodeId, Reference> references_;
  Duration interval_{};
  TimePoint end_time_;
  Condition resumed_;
  TaskScope probes_;
};

}  // namespace larkspur::chunk_transfer
