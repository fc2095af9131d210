#pragma once

#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "common/core/condition.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"

namespace larkspur::block_transfer {

// How often the owner of a RangeTransfer that may get further flows calls its methods.
inline constexpr Duration kCheckInterval = 100ms;
// So many of a flow's first requests may have sent their bytes, so a moved one is a duplicate.
inline constexpr size_t kInFlightRequestCount = 3;

// Spreads the blocks of one chunk over flows by work stealing, in either direction. A flow requests
// several blocks at once, so that no round trip idles it. A flow that runs out takes the later part
// of another one's blocks, and finally duplicates an overdue block, as in BitTorrent's endgame.
class RangeTransfer {
 public:
  // Transfers one block over one flow. The function is destroyed when its flow ends.
  using BlockRequest = std::function<Task<Result<>>(size_t block_index)>;

  // Notifies `changed` when a request has ended, after which the owner calls schedule_blocks.
  RangeTransfer(EventLoop& loop, Condition& changed) : loop_(loop), changed_(changed) {}

  void add_block(size_t block_index) { unassigned_blocks_.push_back(block_index); }
  // The first error of `request` ends the flow.
  void add_flow(BlockRequest request);
  // Requests a running block over the flow that was just added too.
  void duplicate_block(size_t block_index);
  // Takes the results of the ended requests, and starts new ones. With `is_urgent`, a fast flow
  // queues duplicates behind its own blocks, because stealing would idle it for a round trip.
  void schedule_blocks(bool is_urgent = false);

  // Bounds the requests of one flow, which leaves unsent blocks for a flow that is added later.
  void set_max_queue_length(size_t length) { max_queue_length_ = length; }
  // On a full link, a duplicate would only delay the blocks of other chunks.
  void allow_duplicates(bool is_allowed) { may_duplicate_ = is_allowed; }

  size_t get_flow_count() const { return flows_.size(); }
  size_t get_finished_count() const { return finished_count_; }
  // Returns when a block last finished or a flow was added.
  TimePoint get_progress_time() const { return progress_time_; }
  // Returns the error that ended a flow last.
  const Error& get_last_error() const { return last_error_; }
  // Returns whether a further flow would gain more time than its dial takes.
  bool needs_another_flow() const;
  // Returns how long the running requests take if each flow is as fast as the mean one so far.
  Duration estimate_remaining_duration() const;

 private:
  struct Request {
    size_t block_index;
    TimePoint start_time;
    std::optional<Result<>> result{};
    Task<> task{};
  };
  struct Flow {
    BlockRequest send_request;
    TimePoint start_time;
    TimePoint progress_time;
    TimePoint first_block_time{};
    size_t finished_count = 0;
    bool has_lost_block = false;
    std::list<Request> requests{};
  };

  // Returns false if no request has ended.
  bool take_result();
  void start_request(Flow& flow, size_t block_index);
  void move_last_request(Flow& source, Flow& target);
  void find_work(Flow& flow);
  void queue_duplicates(Flow& flow);
  size_t count_requests(size_t block_index) const;

  EventLoop& loop_;
  Condition& changed_;
  size_t max_queue_length_ = SIZE_MAX;
  std::vector<size_t> unassigned_blocks_;
  size_t finished_count_ = 0;
  std::optional<TimePoint> start_time_;
  TimePoint progress_time_;
  std::optional<Duration> min_latency_;
  bool may_duplicate_ = true;
  Error last_error_;
  std::list<Flow> flows_;
};

}  // namespace larkspur::block_transfer
