#pragma once

#include <functional>
#include <vector>

#include "common/core/task_scope.hpp"
#include "common/protocol/state_store.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

inline constexpr std::string_view kTrafficExhaustedMessage =
    "monthly_traffic_limit is exhausted, so the node is offline until traffic_reset_day; to end "
    "that sooner, raise the limit and restart the node";

// In bytes per second. Both are 0 while monthly_traffic_limit is exhausted.
struct TrafficRates {
  uint64_t upload = 0;
  uint64_t download = 0;
};

// Counts the node's traffic per billing month, across restarts. With monthly_traffic_limit it paces
// the transport, so that the rest of the limit always lasts for the rest of the month: downloads
// leave half of the limit's share of the remaining time, and uploads, which serve readers, a
// quarter.
class TrafficMeter {
 public:
  struct Hooks {
    // Returns the bytes that this process has sent and received.
    std::function<uint64_t()> count_bytes;
    std::function<void(TrafficRates)> set_rates;
  };

  // The references outlive this object.
  TrafficMeter(EventLoop& loop, const NodeConfig& config, StateStore& state, Hooks hooks)
      : loop_(loop), config_(config), state_(state), hooks_(std::move(hooks)), tasks_(loop) {}

  // Returns once the saved count applies. With a monthly limit, fails if that is unreadable.
  Task<Result<>> start_metering();
  Task<Result<>> save_count();

  // Includes an allowance for packet headers.
  uint64_t get_used_bytes() const { return used_bytes_; }
  // Returns whether the monthly limit is delaying downloads.
  bool is_pacing() const;

 private:
  struct Count {
    UnixTime time;
    uint64_t byte_count = 0;
  };

  Task<Result<std::vector<Count>>> load_counts(std::string name);
  Task<Result<>> save_counts(std::string name, const std::vector<Count>& counts);
  void update_count();
  void change_month(UnixTime now);
  void apply_rates();
  // Returns the bytes above `reserve_share` of the limit's share of the remaining time.
  double get_surplus(double reserve_share) const;
  Task<> run_updates();
  Task<> run_saves();

  EventLoop& loop_;
  const NodeConfig& config_;
  StateStore& state_;
  Hooks hooks_;
  // The latest time at which `used_bytes_` was updated.
  UnixTime count_time_;
  uint64_t used_bytes_ = 0;
  // The months that the wall clock has left, with the time of that. A wrong clock returns to one,
  // so their counts continue to rise.
  std::vector<Count> left_months_;
  uint64_t process_bytes_ = 0;
  uint64_t unsaved_bytes_ = 0;
  bool is_exhausted_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::node_app
