#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>

#include "common/core/condition.hpp"
#include "common/core/task.hpp"

namespace larkspur::node {

enum class CopyClass : uint8_t {
  kCritical,  // The client waits for its receipt.
  kRegular,   // The chunk has its majority, or another node coordinates it.
  kEarly,     // It would share the uplink with its chunk's critical copies.
};

struct CopyPriority {
  auto operator<=>(const CopyPriority&) const = default;

  CopyClass copy_class = CopyClass::kRegular;
  TimePoint due_time{};
};

// Bounds the bytes of a node's running forwards, and starts the waiting ones in the order of their
// CopyPriority. It must outlive its permits and waiters.
class ForwardWindow {
 public:
  // By CopyClass, in descending order. A copy starts if it and all running ones fit its class.
  using Capacity = std::array<uint64_t, 3>;
  // Returns its bytes when destroyed.
  using Permit = std::shared_ptr<const void>;

  // `on_change` is called when the used bytes have changed.
  ForwardWindow(
      EventLoop& loop, Capacity capacity, std::function<void()> on_change = [] {})
      : loop_(loop), capacity_(capacity), on_change_(std::move(on_change)) {}

  // `get_priority` is called whenever a waiter could start.
  Task<Permit> acquire_bytes(uint64_t byte_count, std::function<CopyPriority()> get_priority);
  // Starts the waiters that fit. Call it when a priority has risen.
  void serve_waiters();

  void set_capacity(Capacity capacity);
  uint64_t get_capacity(CopyClass copy_class) const {
    return capacity_.at(std::to_underlying(copy_class));
  }
  uint64_t get_used_bytes() const { return used_bytes_; }
  size_t get_waiter_count() const { return waiters_.size(); }
  // Returns whether a copy waits that is not early.
  bool is_full() const;

 private:
  struct Waiter {
    uint64_t byte_count;
    std::function<CopyPriority()> get_priority;
    Condition granted;
    Permit permit{};
  };

  EventLoop& loop_;
  Capacity capacity_;
  std::function<void()> on_change_;
  uint64_t used_bytes_ = 0;
  std::list<Waiter*> waiters_;
};

}  // namespace larkspur::node
