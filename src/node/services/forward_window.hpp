#pragma once

#include <functional>
#include <list>
#include <memory>

#include "common/core/condition.hpp"
#include "common/core/task.hpp"

namespace larkspur::node {

// Bounds the bytes of a node's running forwards. A critical copy is one that a client waits for: it
// passes the others, and has a larger capacity. The window must outlive its permits and waiters.
class ForwardWindow {
 public:
  struct Capacity {
    uint64_t byte_count;
    uint64_t critical_byte_count = byte_count;
  };
  // Returns its bytes when destroyed.
  using Permit = std::shared_ptr<const void>;

  ForwardWindow(EventLoop& loop, Capacity capacity) : loop_(loop), capacity_(capacity) {}

  // `is_critical` is called whenever bytes become free.
  Task<Permit> acquire_bytes(uint64_t byte_count, std::function<bool()> is_critical);

  void set_capacity(Capacity capacity);
  const Capacity& get_capacity() const { return capacity_; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  size_t get_waiter_count() const { return waiters_.size(); }
  bool has_critical_waiter() const;

 private:
  struct Waiter {
    uint64_t byte_count;
    std::function<bool()> is_critical;
    Condition granted;
    Permit permit{};
  };

  void serve_waiters();

  EventLoop& loop_;
  Capacity capacity_;
  uint64_t used_bytes_ = 0;
  std::list<Waiter*> waiters_;
};

}  // namespace larkspur::node
