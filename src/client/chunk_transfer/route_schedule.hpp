#pragma once

#include "common/core/time.hpp"

namespace larkspur::chunk_transfer {

// Decides when a paid chunk takes a further route to its group. A late route is never cancelled, so
// whichever is faster completes the majority. It does no I/O.
struct RouteSchedule {
  enum class Step {
    kWait,
    kStartCoordinator,  // Have one more node forward the chunk.
    kSendCopy,          // Send one member the blocks that it lacks.
    kFail,
  };

  struct Conditions {
    TimePoint now;
    bool has_spare_capacity = false;  // The upload is ending, and the client's link has room.
    bool is_small = false;            // A copy costs less than the round trips of a forward.
    bool are_copies_cheap = false;    // All members that lack the chunk may get one at once.
    bool may_hedge = true;            // A late transfer may get a further coordinator.
    size_t missing_receipt_count = 0;
    size_t unused_member_count = 0;  // The members without a receipt and without a route.
    Duration transfer_timeout{};     // After this long without progress, a transfer is late.
    Duration path_rtt{};
  };

  static constexpr size_t kMaxCoordinatorCount = 4;
  // A coordinator that forwards while it receives needs this long after the last byte.
  static constexpr Duration kCopyDelay = 400ms;
  static constexpr Duration kSurplusCopyDelay = 800ms;

  Step choose_step(const Conditions& conditions) const {
    if (started_coordinator_count == 0) return Step::kStartCoordinator;
    if (has_ended_route && coordinator_count == (is_waiting ? 1 : 0)) return Step::kFail;
    if (conditions.is_small && !is_waiting && conditions.unused_member_count > 0)
      return Step::kSendCopy;
    const Duration elapsed = conditions.now - progress_time;
    if (is_handed_over && conditions.has_spare_capacity && conditions.unused_member_count > 0 &&
        elapsed >= kCopyDelay + conditions.path_rtt &&
        (conditions.are_copies_cheap || copy_count < conditions.missing_receipt_count ||
         conditions.now - copy_time >= kSurplusCopyDelay + conditions.path_rtt)) {
      return Step::kSendCopy;
    }
    const bool is_late = !is_handed_over && elapsed >= conditions.transfer_timeout;
    return is_late && conditions.may_hedge && !is_waiting &&
                   started_coordinator_count < kMaxCoordinatorCount
               ? Step::kStartCoordinator
               : Step::kWait;
  }

  size_t started_coordinator_count = 0;
  bool is_handed_over = false;  // A coordinator has the whole chunk.
  // The running routes.
  size_t coordinator_count = 0;
  size_t copy_count = 0;
  bool is_waiting = false;  // The latest coordinator route waits for the client's own limits.
  bool has_ended_route = false;
  TimePoint progress_time;
  TimePoint copy_time;
};

}  // namespace larkspur::chunk_transfer
