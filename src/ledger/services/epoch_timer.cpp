#include "ledger/services/epoch_timer.hpp"

#include "ledger/accounting/epochs.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kRetryDelay = 5s;
// The wall clock and epoch_s can change while the monotonic clock sleeps.
constexpr Duration kMaxSleepDuration = 1min;

// Leaves the write lock, and a ledger's only core, to payments for most of the time.
constexpr Duration kSettlementPageInterval = 50ms;

// Returns the time until the next call.
Task<Result<Duration>> advance_epoch(const Context& context, NetworkPublisher& publisher,
                                     CheckpointImport& checkpoint_import,
                                     std::optional<TimePoint>& close_time) {
  CO_RETURN_IF_ERROR(co_await publisher.wait_until_current());
  const Duration duration = context.get_parameters().epoch_duration;
  CO_ASSIGN_OR_RETURN(const int64_t start_time,
                      co_await context.read_database(accounting::get_epoch_start_time));
  const bool has_just_closed = close_time && context.loop.get_time() < *close_time + duration - 1s;
  if (start_time > context.get_unix_seconds() && !has_just_closed) {
    CO_RETURN_IF_ERROR(co_await context.write_database(accounting::clamp_epoch_starts,
                                                       context.get_unix_seconds()));
    co_return 1s;
  }
  Duration remaining = UnixTime(start_time * 1s + duration) - context.loop.get_unix_time();
  // A process whose clock is ahead of another one's would otherwise find every epoch due at once.
  if (close_time)
    remaining = std::max(remaining, *close_time + duration - 1s - context.loop.get_time());
  CO_ASSIGN_OR_RETURN(bool is_settling,
                      co_await context.read_database(accounting::is_settling_epoch));
  if (remaining > 0s && !is_settling) co_return std::min(remaining, kMaxSleepDuration);
  // Old ledger tables must be recognized before they get new earnings, which no earlier payout
  // covers.
  CO_RETURN_IF_ERROR(co_await checkpoint_import.wait_until_imported(kRetryDelay));
  CO_RETURN_IF_ERROR(co_await context.write_database(accounting::close_epoch_if_due, duration,
                                                     context.get_unix_seconds()));
  const bool has_closed = !is_settling;
  CO_ASSIGN_OR_RETURN(is_settling, co_await context.read_database(accounting::is_settling_epoch));
  if (has_closed && !is_settling) close_time = context.loop.get_time();
  co_return kSettlementPageInterval;
}

}  // namespace

Task<> run_epochs(const Context& context, NetworkPublisher& publisher,
                  CheckpointImport& checkpoint_import) {
  for (std::optional<TimePoint> close_time;;) {
    const auto delay = co_await advance_epoch(context, publisher, checkpoint_import, close_time);
    co_await sleep_for(context.loop, delay.value_or(kRetryDelay));
  }
}

}  // namespace larkspur::ledger
