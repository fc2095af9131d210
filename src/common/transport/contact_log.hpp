#pragma once

#include <map>
#include <optional>

#include "common/core/endpoint.hpp"
#include "common/core/time.hpp"

namespace larkspur::transport {

// Remembers when each address was last contacted, for 10 minutes. Under a flood of addresses it
// keeps only the most recent ones.
class ContactLog {
 public:
  void record_contact(const IpAddress& address, TimePoint time) {
    if (time - generation_start_time_ > kRetention || current_.size() >= kMaxGenerationSize) {
      previous_ = std::exchange(current_, {});
      generation_start_time_ = time;
    }
    current_[address] = time;
  }

  std::optional<TimePoint> find_contact(const IpAddress& address, TimePoint time) const {
    for (const Generation* generation : {&current_, &previous_}) {
      const auto entry = generation->find(address);
      if (entry != generation->end() && time - entry->second <= kRetention) return entry->second;
    }
    return std::nullopt;
  }

 private:
  using Generation = std::map<IpAddress, TimePoint>;
  static constexpr Duration kRetention = 10min;
  static constexpr size_t kMaxGenerationSize = 16384;

  Generation current_;
  Generation previous_;
  TimePoint generation_start_time_;
};

}  // namespace larkspur::transport
