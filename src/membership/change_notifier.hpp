#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "core/event_loop.hpp"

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
    const bool is_sustained = loop_.get_time() - last_call_time_ < delay_;
    delay_ = is_sustained ? std::min(2 * delay_, kMaxDelay) : kMinDelay;
    schedule_call(delay_);
  }

 private:
  static constexpr Duration kMinDelay = 100ms;
  static constexpr Duration kMaxDelay = 3200ms;

  void schedule_call(Duration delay) {
    is_scheduled_ = true;
    timer_.schedule(delay, [this] {
      is_scheduled_ = false;
      last_call_time_ = loop_.get_time();
      for (const auto& listener : listeners_) listener();
    });
  }

  EventLoop& loop_;
  std::vector<std::function<void()>> listeners_;
  Duration delay_ = kMinDelay;
  bool is_scheduled_ = false;
  TimePoint last_call_time_;
  Timer timer_;
};

}  // namespace larkspur::membership
