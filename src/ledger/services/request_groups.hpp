#pragma once

#include <functional>
#include <mutex>
#include <span>

#include "common/core/async.hpp"

namespace larkspur::ledger {

// Requests that arrive within this time share a read. It adds half of that to their latency.
inline constexpr Duration kSharedReadInterval = 5ms;

// Lets concurrent requests share one operation, such as a transaction (group commit). A group takes
// new members until its operation asks for their inputs, so groups grow as operations queue, and an
// operation reads nothing that is older than one of its requests.
template <typename Input, typename Output>
class RequestGroups {
 public:
  // Closes the group, and returns the inputs of the members that are not cancelled. Any thread may
  // call it. The span is valid as long as the function.
  using InputSource = std::function<std::span<Input>()>;
  // Returns one output for each input. Its error is that of all members.
  using Runner = std::function<Task<Result<std::vector<Output>>>(InputSource)>;

  // Operations start at least `min_interval` apart, and may overlap. A group takes no member once
  // their weights have reached `max_weight`.
  RequestGroups(EventLoop& loop, Duration min_interval, Runner run, size_t max_weight = SIZE_MAX)
      : loop_(loop),
        min_interval_(min_interval),
        run_(std::move(run)),
        max_weight_(max_weight),
        operations_(loop) {}

  Task<Result<Output>> submit(Input input, size_t weight = 1) {
    const auto member = std::make_shared<Member>(std::move(input));
    std::shared_ptr<Group> group = newest_;
    if (!group || group->weight >= max_weight_ || !group->members->try_add(member)) {
      group = newest_ = std::make_shared<Group>(Condition(loop_));
      group->members->try_add(member);
      operations_.spawn(run_group(group));
    }
    group->weight += weight;
    while (!group->outputs) co_await group->done.wait();
    if (!*group->outputs) co_return std::unexpected(group->outputs->error());
    co_return Result<Output>(std::in_place, std::move((*group->outputs)->at(member->index)));
  }

 private:
  struct Member {
    Input input;
    size_t index = 0;  // Among the inputs of its operation.
  };

  // The part of a group that other threads use.
  class MemberList {
   public:
    bool try_add(const std::shared_ptr<Member>& member) {
      const std::scoped_lock lock(mutex_);
      if (!is_closed_) waiting_.push_back(member);
      return !is_closed_;
    }

    std::span<Input> take_inputs() {
      const std::scoped_lock lock(mutex_);
      is_closed_ = true;
      for (const std::weak_ptr<Member>& reference : std::exchange(waiting_, {})) {
        const std::shared_ptr<Member> member = reference.lock();
        if (!member) continue;
        member->index = inputs_.size();
        inputs_.push_back(std::move(member->input));
      }
      return inputs_;
    }

   private:
    std::mutex mutex_;
    bool is_closed_ = false;
    std::vector<std::weak_ptr<Member>> waiting_;  // One expires when its Task is cancelled.
    std::vector<Input> inputs_;
  };

  struct Group {
    Condition done;
    size_t weight = 0;
    std::shared_ptr<MemberList> members = std::make_shared<MemberList>();
    std::optional<Result<std::vector<Output>>> outputs{};
  };

  Task<> run_group(std::shared_ptr<Group> group) {
    // Even without a delay, the other members of an operation that has just ended can join.
    co_await sleep_for(loop_, std::max<Duration>(next_start_time_ - loop_.get_time(), 0s));
    next_start_time_ = loop_.get_time() + min_interval_;
    group->outputs = co_await run_(std::bind_front(&MemberList::take_inputs, group->members));
    if (newest_ == group) newest_ = nullptr;
    group->done.notify_all();
  }

  EventLoop& loop_;
  Duration min_interval_;
  Runner run_;
  size_t max_weight_;
  TimePoint next_start_time_ = loop_.get_time();
  std::shared_ptr<Group> newest_;
  TaskScope operations_;
};

}  // namespace larkspur::ledger
