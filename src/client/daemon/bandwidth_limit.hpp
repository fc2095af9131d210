#pragma once

#include <mutex>

#include "client/network_session/rate_timetable.hpp"

namespace larkspur::user_daemon {

// The timetable that all jobs share. Thread-safe.
class BandwidthLimit {
 public:
  static constexpr const char* kSettingName = "bwlimit";  // In the QueueStore.

  // An empty `text` is no limit.
  Result<> set_text(const std::string& text) {
    ASSIGN_OR_RETURN(RateTimetable timetable,
                     RateTimetable::from_text(text.empty() ? "off" : text));
    const std::scoped_lock lock(mutex_);
    text_ = text;
    timetable_ = std::move(timetable);
    return {};
  }
  std::string get_text() const {
    const std::scoped_lock lock(mutex_);
    return text_;
  }
  RateLimits get_limits(UnixTime time) const {
    const std::scoped_lock lock(mutex_);
    return timetable_.get_limits(time);
  }

 private:
  mutable std::mutex mutex_;
  std::string text_;
  RateTimetable timetable_;
};

}  // namespace larkspur::user_daemon
