#include "testing/world/scheduler.hpp"

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <latch>

#include "common/core/check.hpp"

namespace larkspur::sim {
namespace {

constexpr UnixTime kStartTime(1'800'000'000s);
// More shards than threads balance the load.
constexpr size_t kShardsPerThread = 8;
// Waking a thread costs more than a window with a few events.
constexpr size_t kMinShardsPerHelper = 4;

thread_local ExecutionPoint execution_point;

}  // namespace

ExecutionPoint get_execution_point() { return execution_point; }

TimePoint HostLoop::get_time() const { return std::max(time_, scheduler_.get_time()); }

UnixTime HostLoop::get_unix_time() const {
  return kStartTime + get_time().time_since_epoch() + clock_offset_;
}

TimerId HostLoop::schedule_timer(Duration delay, Callback callback) {
  const TimePoint deadline = get_time() + std::max(delay, Duration::zero());
  scheduler_.lower_deadline(*this, deadline);
  return timers_.add_timer(deadline, std::move(callback));
}

void HostLoop::offload_work(WorkKind /*kind*/, Callback work, Callback completion) {
  schedule_timer(0s, [work = std::move(work), completion = std::move(completion)]() mutable {
    work();
    completion();
  });
}

void HostLoop::send_event(HostLoop& target, Duration delay, Callback callback) {
  check_invariant(delay >= kLookahead, "an event between hosts takes at least kLookahead");
  const TimePoint deadline = get_time() + delay;
  Scheduler::Shard& shard = scheduler_.get_shard(target);
  const std::scoped_lock lock(shard.inbox_mutex);
  shard.inbox.push_back({{index_, shard.inbox.size()}, &target, deadline, std::move(callback)});
  shard.inbox_deadline = std::min(shard.inbox_deadline, deadline);
}

void HostLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  scheduler_.lower_deadline(*this, get_next_deadline());
}

void HostLoop::charge_cpu(Duration CpuCosts::* operation, double count) {
  if (processor_ == nullptr) return;
  const auto cost =
      std::chrono::duration_cast<Duration>(processor_->get_costs().*operation * count);
  cpu_free_time_ = processor_->add_work(std::max(get_time(), cpu_free_time_), cost);
}

void HostLoop::run_before(TimePoint end_time) {
  for (TimePoint deadline = get_next_deadline(); deadline < end_time;
       deadline = get_next_deadline()) {
    time_ = std::max(time_, deadline);
    execution_point = {time_, index_};
    trace_digest_ = trace_digest_ * 31 + deadline.time_since_epoch().count();
    timers_.pop_callback()();
  }
}

TimePoint HostLoop::get_next_deadline() const {
  if (is_paused_) return TimePoint::max();
  return std::max(cpu_free_time_, timers_.get_next_deadline().value_or(TimePoint::max()));
}

class Scheduler::ThreadPool {
 public:
  explicit ThreadPool(size_t thread_count)
      : helper_count_(thread_count - 1), helpers_(helper_count_) {}

  // Calls `function` for each index below `count`. The calling thread takes part, and waits only
  // for calls that have begun, so on a loaded machine a helper that gets no CPU delays nothing.
  void run_parallel(size_t count, std::function<void(size_t)> function) {
    struct Job {
      std::function<void(size_t)> function;
      std::latch done;
      std::atomic<size_t> next_index = 0;
    };
    const auto job = std::shared_ptr<Job>(
        new Job{std::move(function), std::latch(static_cast<ptrdiff_t>(count))});
    const auto work = [job, count] {
      for (size_t index = job->next_index++; index < count; index = job->next_index++) {
        job->function(index);
        job->done.count_down();
      }
    };
    for (size_t index = 0; index < std::min(helper_count_, count / kMinShardsPerHelper); ++index) {
      boost::asio::post(helpers_, work);
    }
    work();
    job->done.wait();
  }

 private:
  size_t helper_count_;
  boost::asio::thread_pool helpers_;
};

Scheduler::Scheduler(size_t thread_count)
    : shards_(thread_count > 1 ? thread_count * kShardsPerThread : 1),
      pool_(thread_count > 1 ? std::make_unique<ThreadPool>(thread_count) : nullptr) {}

Scheduler::~Scheduler() = default;

HostLoop& Scheduler::add_loop() {
  auto loop = std::make_unique<HostLoop>(*this, loop_count_++);
  Shard& shard = get_shard(*loop);
  shard.deadlines.push_back(TimePoint::max());
  return *shard.loops.emplace_back(std::move(loop));
}

void Scheduler::run_window(TimePoint end_time) {
  // Every event that was sent in an earlier window enters its queue in this one. So the order of
  // equal deadlines, and with it the whole run, is the same for any number of shards.
  TimePoint start_time = end_time;
  for (Shard& shard : shards_) {
    std::swap(shard.inbox, shard.due_events);
    start_time = std::min(
        {start_time, shard.next_deadline, std::exchange(shard.inbox_deadline, TimePoint::max())});
  }
  time_ = std::max(time_, start_time);
  end_time = std::min(end_time, time_ + kLookahead);

  std::vector<Shard*> ready_shards;
  for (Shard& shard : shards_) {
    if (shard.next_deadline < end_time || !shard.due_events.empty()) ready_shards.push_back(&shard);
  }
  if (pool_) {
    pool_->run_parallel(ready_shards.size(),
                        [&](size_t index) { run_shard(*ready_shards[index], end_time); });
  } else {
    for (Shard* shard : ready_shards) run_shard(*shard, end_time);
  }
  for (Processor& processor : processors_) processor.finish_window(time_);
  time_ = end_time;
  execution_point = {time_, std::nullopt};
}

uint64_t Scheduler::get_trace_digest() const {
  uint64_t digest = 0;
  for (const Shard& shard : shards_) {
    for (const auto& loop : shard.loops) digest += loop->trace_digest_ * (2 * loop->index_ + 1);
  }
  return digest;
}

void Scheduler::lower_deadline(const HostLoop& loop, TimePoint deadline) {
  Shard& shard = get_shard(loop);
  TimePoint& bound = shard.deadlines[loop.index_ / shards_.size()];
  bound = std::min(bound, deadline);
  shard.next_deadline = std::min(shard.next_deadline, deadline);
}

void Scheduler::run_shard(Shard& shard, TimePoint end_time) {
  std::ranges::sort(shard.due_events, {}, &Event::order);
  for (Event& event : shard.due_events) {
    event.target->timers_.add_timer(event.deadline, std::move(event.callback));
    lower_deadline(*event.target, event.deadline);
  }
  shard.due_events.clear();

  TimePoint next_deadline = TimePoint::max();
  for (size_t index = 0; index < shard.deadlines.size(); ++index) {
    if (shard.deadlines[index] < end_time) {
      shard.loops[index]->run_before(end_time);
      shard.deadlines[index] = shard.loops[index]->get_next_deadline();
    }
    next_deadline = std::min(next_deadline, shard.deadlines[index]);
  }
  shard.next_deadline = next_deadline;
}

}  // namespace larkspur::sim
