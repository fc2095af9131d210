#include "common/core/task_scope.hpp"

namespace larkspur {

void TaskScope::spawn(Task<> task) {
  const auto child = children_.emplace(children_.end(), loop_);
  child->task = run_child(std::move(task), child);
  child->timer.schedule(0s, [child] { child->task.start(); });
}

void TaskScope::cancel_all() {
  // The destructors of a cancelled task may spawn another one.
  while (!children_.empty()) std::exchange(children_, {}).clear();
  task_finished_.notify_all();
}

Task<> TaskScope::wait_until_fewer_than(size_t task_count) {
  while (children_.size() >= task_count) co_await task_finished_.wait();
}

Task<> TaskScope::run_child(Task<> task, std::list<Child>::iterator child) {
  co_await task;
  // A running coroutine cannot be destroyed, so the loop removes it.
  child->timer.schedule(0s, [this, child] {
    const Task<> finished_task = std::move(child->task);
    children_.erase(child);
    task_finished_.notify_all();
  });
}

}  // namespace larkspur
