#pragma once

#include <functional>
#include <vector>

#include "common/core/event_loop.hpp"
#include "node/membership/timers.hpp"

namespace larkspur::membership {

// Calls listeners once per burst of changes. A listener may rank many ranges, so the delay grows
// while the table keeps changing.
class ChangeNotifier {
 public:
  explicit ChangeNotifier(EventLoop& loop) : loop_(loop), timer_(loop) {}

  void add_listener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

  void report_own_change() { schedule_call(0s); }
  void report_table_change() {
    if (is_scheduled_) return;
    if (loop_.get_time() >= burst_end_time_) backoff_.reset();
    const Duration delay = backoff_.take_delay();
    burst_end_time_ = loop_.get_time() + 2 * delay;
    schedule_call(delay);
  }

 private:
  void schedule_call(Duration delay) {
    is_scheduled_ = true;
    timer_.schedule(delay, [this] {
      is_scheduled_ = false;
      for (const auto& listener : listeners_) listener();
    });
  }

  EventLoop& loop_;
  std::vector<std::function<void()>> listeners_;
  Backoff backoff_ = kNotificationBackoff;
  bool is_scheduled_ = false;
  TimePoint burst_end_time_;
  Timer timer_;
};

}  // namespace larkspur::membership
