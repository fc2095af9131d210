#pragma once

#include <algorithm>

#include "core/async.hpp"
#include "core/semaphore.hpp"

namespace larkspur::membership {

// An urgent dial decides on a co-holder, which must be out within a minute however small the
// window.
enum class DialPriority { kNormal, kUrgent };

// Bounds the concurrent dials of routing by how long they take. Without it, handshakes that queue
// for a CPU or a link exceed their timeouts, and the evictions that follow cause more dials
// (journal/scale.md).
class DialWindow {
 public:
  explicit DialWindow(EventLoop& loop)
      : loop_(loop),
        dial_slots_(loop, 0),
        reserved_slots_(loop, kReservedSlotCount),
        discovery_slots_(loop, 0) {
    set_size(kInitialSize);
  }

  Task<Semaphore::Permit> acquire_dial_slot(DialPriority priority) {
    if (priority == DialPriority::kNormal) return dial_slots_.acquire();
    return race(loop_, dial_slots_.acquire(), reserved_slots_.acquire());
  }
  // For the lookups or the refresh of one position, whose queries need dials of their own.
  Task<Semaphore::Permit> acquire_discovery_slot() { return discovery_slots_.acquire(); }

  // `duration` is the time from the start of a dial to the first answer.
  void record_dial(Duration duration) {
    set_size(duration <= kMaxPromptDuration ? size_ + 1 : size_ * kDecreaseFactor);
  }

 private:
  // Three round trips on a long path, with slack.
  static constexpr Duration kMaxPromptDuration = 1s;
  static constexpr double kDecreaseFactor = 0.8;
  static constexpr double kMinSize = 2;
  static constexpr double kInitialSize = 8;
  // Below the transport's limit, so that a timeout is never spent waiting for a dial slot.
  static constexpr double kMaxSize = 56;
  static constexpr uint64_t kReservedSlotCount = 6;
  static constexpr uint64_t kDialsPerPosition = 2;

  void set_size(double size) {
    size_ = std::clamp(size, kMinSize, kMaxSize);
    dial_slots_.set_capacity(static_cast<uint64_t>(size_));
    discovery_slots_.set_capacity(dial_slots_.get_capacity() / kDialsPerPosition);
  }

  EventLoop& loop_;
  double size_ = 0;
  Semaphore dial_slots_;
  Semaphore reserved_slots_;
  Semaphore discovery_slots_;
};

}  // namespace larkspur::membership
