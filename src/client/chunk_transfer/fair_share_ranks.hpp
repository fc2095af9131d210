#pragma once

#include <cmath>
#include <set>

#include "common/core/time.hpp"
#include "common/protocol/types.hpp"

namespace larkspur::chunk_transfer {

// Labels a client's offers with its recent use of all nodes, as in core-stateless fair queueing.
// See wire::StoreChunkRequest::fair_share_rank. It does no I/O.
class FairShareRanks {
 public:
  // Returns the lowest index that no other running offer has.
  uint32_t acquire_index() {
    return free_indexes_.empty() ? index_count_++
                                 : free_indexes_.extract(free_indexes_.begin()).value();
  }
  void release_index(uint32_t index) { free_indexes_.insert(index); }

  uint32_t compute_rank(uint32_t index, TimePoint now) const {
    return index + static_cast<uint32_t>(std::lround(get_recent_bytes(now) / kMiB));
  }
  void record_handover(uint64_t byte_count, TimePoint now) {
    recent_bytes_ = get_recent_bytes(now) + static_cast<double>(byte_count);
    handover_time_ = now;
  }

 private:
  static constexpr Duration kTimeConstant = 30s;

  double get_recent_bytes(TimePoint now) const {
    return recent_bytes_ * std::exp(to_seconds(handover_time_ - now) / to_seconds(kTimeConstant));
  }

  std::set<uint32_t> free_indexes_;
  uint32_t index_count_ = 0;
  double recent_bytes_ = 0;
  TimePoint handover_time_;
};

}  // namespace larkspur::chunk_transfer
