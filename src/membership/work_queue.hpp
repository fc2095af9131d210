#pragma once

#include <functional>
#include <list>

#include "core/task_scope.hpp"

namespace larkspur::membership {

// Processes items in first-in first-out order, at most `worker_limit` at a time. A waiting item
// has no coroutine frame. The caller bounds the number of items.
template <typename Item>
class WorkQueue {
 public:
  WorkQueue(EventLoop& loop, size_t worker_limit, std::function<Task<>(Item)> process)
      : worker_limit_(worker_limit), process_(std::move(process)), workers_(loop) {}

  void push_item(Item item) {
    items_.push_back(std::move(item));
    if (worker_count_ == worker_limit_) return;
    ++worker_count_;
    workers_.spawn(run_worker());
  }

 private:
  Task<> run_worker() {
    while (!items_.empty()) {
      Item item = std::move(items_.front());
      items_.pop_front();
      co_await process_(std::move(item));
    }
    --worker_count_;
  }

  size_t worker_limit_;
  size_t worker_count_ = 0;
  std::function<Task<>(Item)> process_;
  std::list<Item> items_;
  TaskScope workers_;
};

}  // namespace larkspur::membership
