#include "client/s3/spool_space.hpp"

#include "common/core/bytes.hpp"
#include "common/core/units.hpp"

namespace larkspur::s3 {
namespace {

constexpr Duration kSpaceTimeout = 1min;
constexpr Duration kOutageCheckInterval = 1s;

}  // namespace

uint64_t SpoolSpace::get_max_part_size() const { return std::min(capacity_ / 4, 5 * kGiB); }

Task<Outcome<SpoolSpace::Reservation>> SpoolSpace::reserve_bytes(
    uint64_t size, std::function<uint64_t()> compute_headroom) {
  const TimePoint start_time = loop_.get_time();
  while (used_size_ + size + compute_headroom() > capacity_) {
    on_shortage_();
    const TimePoint deadline = loop_.get_time() + kSpaceTimeout;
    while (true) {
      CO_RETURN_IF_ERROR(outages_.check_wait(start_time));
      if (co_await changed_.wait_for(kOutageCheckInterval)) break;
      if (loop_.get_time() < deadline) continue;
      co_return make_failure(kSlowDown,
                             "unfinished multipart uploads take {} of the spool's {}; send their "
                             "missing parts, abort them, or raise --spool-size",
                             format_size(used_size_), format_size(capacity_));
    }
  }
  co_return count_bytes(size);
}

SpoolSpace::Reservation SpoolSpace::count_bytes(uint64_t size) {
  used_size_ += size;
  return {this, [size](SpoolSpace* space) {
            space->used_size_ -= size;
            space->changed_.notify_all();
          }};
}

}  // namespace larkspur::s3
