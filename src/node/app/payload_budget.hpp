#pragma once

#include <optional>

#include "common/core/event_loop.hpp"

namespace larkspur::node_app {

// Tells how much memory the payloads may take, so that the whole process stays within 64 MiB. The
// rest grows with the number of connections, and with the size of the store.
class PayloadBudget {
 public:
  // Also limits the memory that the payload arena keeps without using it.
  explicit PayloadBudget(EventLoop& loop);

  uint64_t get_byte_count();

 private:
  EventLoop& loop_;
  std::optional<TimePoint> update_time_;
  uint64_t byte_count_ = 0;
};

}  // namespace larkspur::node_app
