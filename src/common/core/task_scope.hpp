#pragma once

#include <list>

#include "common/core/condition.hpp"
#include "common/core/task.hpp"

namespace larkspur {

// Owns concurrent tasks, and cancels those that remain when it is destroyed. Declare it after the
// data that its tasks use. A task must not cancel or destroy the scope that owns it.
class TaskScope {
 public:
  explicit TaskScope(EventLoop& loop) : loop_(loop), task_finished_(loop) {}
  ~TaskScope() { cancel_all(); }

  // Starts `task` from the loop, never before returning.
  void spawn(Task<> task);
  void cancel_all();

  size_t get_task_count() const { return children_.size(); }
  Task<> wait_until_fewer_than(size_t task_count);
  Task<> wait_for_all() { return wait_until_fewer_than(1); }

 private:
  struct Child {
    explicit Child(EventLoop& loop) : timer(loop) {}
    Timer timer;
    Task<> task;
  };

  Task<> run_child(Task<> task, std::list<Child>::iterator child);

  EventLoop& loop_;
  Condition task_finished_;
  std::list<Child> children_;
};

}  // namespace larkspur
