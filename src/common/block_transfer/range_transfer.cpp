#include "common/block_transfer/range_transfer.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "common/core/async.hpp"

namespace larkspur::block_transfer {
namespace {

// About the time that a new connection needs for its dial and first block.
constexpr Duration kFlowStartDuration = 700ms;
constexpr Duration kMinFlowInterval = 300ms;
// Four blocks are a round trip of 70 ms at 30 Mbit/s.
constexpr size_t kUrgentQueueLength = 4;

}  // namespace

void RangeTransfer::add_flow(BlockRequest request) {
  progress_time_ = loop_.get_time();
  if (!start_time_) start_time_ = progress_time_;
  flows_.emplace_back(std::move(request), progress_time_, progress_time_);
}

void RangeTransfer::duplicate_block(size_t block_index) {
  if (count_requests(block_index) > 0) start_request(flows_.back(), block_index);
}

void RangeTransfer::schedule_blocks(bool is_urgent) {
  // A request can end before it suspends, which notifies nobody.
  do {
    while (take_result()) {
    }
    if (flows_.empty()) return;
    while (!unassigned_blocks_.empty()) {
      Flow& flow = *std::ranges::min_element(
          flows_, {}, [](const Flow& other) { return other.requests.size(); });
      if (flow.requests.size() >= max_queue_length_) break;
      start_request(flow, unassigned_blocks_.front());
      unassigned_blocks_.erase(unassigned_blocks_.begin());
    }
    for (Flow& flow : flows_) {
      find_work(flow);
      if (is_urgent && may_duplicate_) queue_duplicates(flow);
    }
  } while (take_result());
}

bool RangeTransfer::needs_another_flow() const {
  const TimePoint now = loop_.get_time();
  if (flows_.empty() || now - flows_.back().start_time < kMinFlowInterval) return false;
  size_t request_count = unassigned_blocks_.size();
  for (const Flow& flow : flows_) {
    if (flow.requests.empty()) return false;
    request_count += flow.requests.size();
  }
  const Duration block_interval = (now - *start_time_) / static_cast<int64_t>(finished_count_ + 1);
  if (request_count == flows_.size())
    return now - progress_time_ > kFlowStartDuration + 2 * block_interval;
  return block_interval * static_cast<int64_t>(request_count) > kFlowStartDuration;
}

Duration RangeTransfer::estimate_remaining_duration() const {
  Duration flow_duration{};
  int64_t finished_count = 0;
  int64_t request_count = std::ssize(unassigned_blocks_);
  for (const Flow& flow : flows_) {
    request_count += std::ssize(flow.requests);
    // The first block's time is mostly that of the dial.
    if (flow.finished_count > 0) flow_duration += loop_.get_time() - flow.first_block_time;
    finished_count += static_cast<int64_t>(flow.finished_count);
  }
  if (finished_count == 0) return loop_.get_time() - progress_time_;
  return flow_duration * request_count / (finished_count * std::ssize(flows_));
}

bool RangeTransfer::take_result() {
  for (auto flow = flows_.begin(); flow != flows_.end(); ++flow) {
    const auto ended = std::ranges::find_if(
        flow->requests, [](const Request& request) { return request.result.has_value(); });
    if (ended == flow->requests.end()) continue;
    if (*ended->result) {
      ++finished_count_;
      if (flow->finished_count++ == 0) flow->first_block_time = loop_.get_time();
      progress_time_ = flow->progress_time = loop_.get_time();
      min_latency_ =
          std::min(progress_time_ - ended->start_time, min_latency_.value_or(Duration::max()));
      const auto has_block = [block_index = ended->block_index](const Request& request) {
        return request.block_index == block_index;
      };
      for (Flow& other : flows_) other.requests.remove_if(has_block);
    } else {
      last_error_ = ended->result->error();
      // A flow that has taken over a duplicate can hold a block twice.
      std::set<size_t> block_indices;
      for (const Request& request : flow->requests) block_indices.insert(request.block_index);
      flows_.erase(flow);
      for (const size_t block_index : block_indices) {
        if (count_requests(block_index) == 0) add_block(block_index);
      }
    }
    return true;
  }
  return false;
}

void RangeTransfer::start_request(Flow& flow, size_t block_index) {
  if (flow.requests.empty()) flow.progress_time = loop_.get_time();
  Request& request = flow.requests.emplace_back(block_index, loop_.get_time());
  request.task = store_result(flow.send_request(block_index), request.result, changed_);
  request.task.start();
}

// Payloads are sent in order, so the last request of a flow has most likely moved no bytes yet.
void RangeTransfer::move_last_request(Flow& source, Flow& target) {
  const size_t block_index = source.requests.back().block_index;
  source.requests.pop_back();
  source.has_lost_block = true;
  start_request(target, block_index);
}

void RangeTransfer::find_work(Flow& flow) {
  // A silent flow must not take back the blocks that a working one has taken over.
  if (flow.has_lost_block && flow.finished_count == 0 && finished_count_ > 0 &&
      loop_.get_time() - progress_time_ < kFlowStartDuration)
    return;
  if (flow.requests.size() > (flow.finished_count > 0 ? 1 : 0)) return;
  Flow& busiest = *std::ranges::max_element(
      flows_, {}, [](const Flow& other) { return other.requests.size(); });
  // A request may only be in transit, until it is older than the fastest one so far. Once its flow
  // is connected, half of that time counts.
  const Duration min_age = min_latency_.value_or(0s) * (busiest.finished_count > 0 ? 2 : 5) / 4;
  // The flows share the blocks in the ratio of those that they have finished. A new one takes half.
  const size_t own_weight = flow.finished_count > 0 ? 2 * flow.finished_count + 1 : 1;
  const size_t busiest_weight =
      flow.finished_count > 0 ? std::min(2 * busiest.finished_count + 1, own_weight) : 1;
  const size_t started_count =
      may_duplicate_ ? std::min<size_t>(busiest.finished_count, 1) : kInFlightRequestCount;
  while (busiest.requests.size() > started_count &&
         (flow.requests.size() + 1) * busiest_weight < busiest.requests.size() * own_weight &&
         loop_.get_time() -
                 std::max(busiest.requests.back().start_time, busiest.first_block_time) >=
             min_age) {
    move_last_request(busiest, flow);
  }
  if (!flow.requests.empty() || !may_duplicate_) return;

  // A block is overdue if this flow would have transferred it by now. A new flow was added because
  // the transfer is late.
  const Duration block_duration =
      flow.finished_count == 0
          ? 0s
          : std::max(kMinFlowInterval, (flow.progress_time - flow.start_time) * 3 /
                                           static_cast<int64_t>(2 * flow.finished_count));
  const Request* overdue = nullptr;
  for (const Flow& other : flows_) {
    if (other.requests.empty() || loop_.get_time() - other.progress_time < block_duration) continue;
    const Request& request = other.requests.front();
    if (overdue == nullptr ||
        count_requests(request.block_index) < count_requests(overdue->block_index)) {
      overdue = &request;
    }
  }
  if (overdue != nullptr) start_request(flow, overdue->block_index);
}

void RangeTransfer::queue_duplicates(Flow& flow) {
  if (flow.finished_count == 0 ||
      loop_.get_time() - flow.start_time >
          kMinFlowInterval * static_cast<int64_t>(flow.finished_count + 1))
    return;
  while (flow.requests.size() < kUrgentQueueLength) {
    // The latest block is behind the most requests of the flow that has finished the fewest.
    std::map<size_t, double> delays;
    for (const Flow& other : flows_) {
      for (double position = 0; const Request& request : other.requests) {
        const double delay =
            &other == &flow ? 0 : ++position / static_cast<double>(2 * other.finished_count + 1);
        double& min_delay = delays.try_emplace(request.block_index, delay).first->second;
        min_delay = std::min(min_delay, delay);
      }
    }
    std::erase_if(delays, [&](const auto& entry) {
      return entry.second == 0 || count_requests(entry.first) > 1;
    });
    if (delays.empty()) return;
    start_request(
        flow,
        std::ranges::max_element(delays, {}, &std::pair<const size_t, double>::second)->first);
  }
}

size_t RangeTransfer::count_requests(size_t block_index) const {
  size_t count = 0;
  for (const Flow& flow : flows_)
    count += std::ranges::count(flow.requests, block_index, &Request::block_index);
  return count;
}

}  // namespace larkspur::block_transfer
