#include "ledger/services/alert_service.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/services/alert_detection.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr size_t kMaxDeliveryCount = 4;
constexpr Duration kMaxRetryDelay = 24h;

// It is also the lease of the attempt, so it exceeds `delivery_timeout`.
Duration compute_retry_delay(Duration delivery_timeout, int64_t attempt_count) {
  Duration delay = 2 * delivery_timeout + 10s;
  for (; attempt_count > 0 && 2 * delay <= kMaxRetryDelay; --attempt_count) delay *= 2;
  return delay;
}

}  // namespace

AlertService::AlertService(const Context& context, const Census& census, AlertOptions options)
    : context_(context), census_(census), options_(std::move(options)) {
  if (!options_.deliver_alert) return;
  detector_.spawn(follow_census());
  dispatcher_.spawn(dispatch_alerts());
}

Task<Result<>> AlertService::finish_deliveries() {
  is_stopping_ = true;
  wakeup_.notify_all();
  co_await dispatcher_.wait_for_all();
  co_await deliveries_.wait_for_all();
  co_return {};
}

Task<> AlertService::follow_census() {
  for (std::weak_ptr<const NodeSnapshot> examined;;
       co_await sleep_for(context_.loop, kPollInterval)) {
    const SnapshotPtr snapshot = census_.get_snapshot();
    if (!snapshot || snapshot == examined.lock() || !co_await update_events()) continue;
    examined = snapshot;
    wakeup_.notify_all();
  }
}

Task<Result<>> AlertService::update_events() {
  CO_RETURN_IF_ERROR(co_await context_.log.wait_until_recovered());
  AlertChanges page;
  do {
    CO_ASSIGN_OR_RETURN(
        page, co_await context_.read_database(detect_alert_changes, page.last_node_id,
                                              options_.min_absence, options_.min_release));
    if (page.states.empty()) continue;
    CO_RETURN_IF_ERROR(
        co_await context_.write_expiring(accounting::store_alert_states, page.states));
  } while (!page.last_node_id.empty());
  co_return {};
}

Task<> AlertService::dispatch_alerts() {
  while (!is_stopping_) {
    const bool was_due = (co_await start_delivery()).value_or(false);
    if (!was_due && !is_stopping_) co_await wakeup_.wait_for(kPollInterval);
    co_await deliveries_.wait_until_fewer_than(kMaxDeliveryCount);
  }
}

Task<Result<bool>> AlertService::start_delivery() {
  CO_ASSIGN_OR_RETURN(const auto due, co_await context_.read_database(accounting::find_due_alert,
                                                                      context_.get_unix_seconds()));
  if (!due) co_return false;
  NodeAlert alert{.kind = static_cast<AlertKind>(due->key.kind)};
  alert.id = fmt::format("{}-{}-{}", due->key.node_id.to_hex(), get_alert_name(alert.kind),
                         due->change_unix_time_s);
  CO_ASSIGN_OR_RETURN(
      alert.node, co_await context_.read_database(accounting::get_node_summary, due->key.node_id));
  const Duration delay = compute_retry_delay(options_.delivery_timeout, due->attempt_count);
  CO_ASSIGN_OR_RETURN(const bool is_claimed,
                      co_await context_.write_expiring(accounting::claim_alert, *due,
                                                       context_.get_unix_seconds() + delay / 1s));
  if (is_claimed) deliveries_.spawn(deliver_alert(*due, std::move(alert)));
  co_return true;
}

Task<> AlertService::deliver_alert(accounting::DueAlert due, NodeAlert alert) {
  const Result<> result = co_await run_with_timeout(context_.loop, options_.delivery_timeout,
                                                    options_.deliver_alert(alert));
  if (!result) {
    spdlog::warn("attempt {} to deliver alert {} has failed, and will be repeated: {}",
                 due.attempt_count + 1, alert.id, result.error().message);
    co_return;
  }
  while (!co_await context_.write_expiring(accounting::mark_alert_delivered, due))
    co_await sleep_for(context_.loop, kPollInterval);
}

}  // namespace larkspur::ledger
