#include "node/earnings_cache.hpp"

namespace larkspur::node {
namespace {

constexpr Duration kRequestTimeout = 5s;

}  // namespace

std::optional<Earnings> EarningsCache::get_earnings() {
  if (scope_.get_task_count() == 0) scope_.spawn(refresh_earnings());
  return earnings_;
}

Task<> EarningsCache::refresh_earnings() {
  if (const auto response = co_await ledger_.call(wire::GetEarningsRequest(), kRequestTimeout)) {
    earnings_ = {{response->earned_amount()},
                 response->passed_audit_count(),
                 response->failed_audit_count()};
  }
  co_await sleep_for(loop_, refresh_interval_);
}

}  // namespace larkspur::node
