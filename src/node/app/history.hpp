#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/cli/command_output.hpp"

namespace larkspur::node_app {

// The name of the history in the node's StateStore.
inline constexpr const char* kHistoryName = "history";

struct HistorySample {
  int64_t unix_time_s = 0;
  uint64_t stored_bytes = 0;
  // These are running totals, so dropping a sample loses no traffic, earnings or downtime.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  int64_t earned_amount = 0;
  int64_t downtime_s = 0;  // In which the node was stopped, or its machine was suspended.

  bool operator==(const HistorySample&) const = default;
};

// The time series of the dashboard. The distance between samples grows with their age, so a year
// takes a few hundred of them.
class History {
 public:
  // Returns an empty history if `text` is not one.
  static History from_json(std::string_view text);
  Json to_json() const;

  // Drops the samples that are not older than `sample`, as after a clock correction.
  void add_sample(const HistorySample& sample);
  const std::vector<HistorySample>& get_samples() const { return samples_; }

 private:
  std::vector<HistorySample> samples_;
};

}  // namespace larkspur::node_app
