#include "ledger/services/payment_admission.hpp"

namespace larkspur::ledger {
namespace {

// Twice the round trip to far replicas.
constexpr Duration kTargetDelay = 600ms;
constexpr Duration kRateWindow = 2s;
// For a burst after an idle time. One payer gets half, which carries 10 Gbit/s.
constexpr size_t kMinLimit = 2048;
// This leaves a third of RequestAdmission's slots to other methods.
constexpr size_t kMaxRequestCount = 2048;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kMaxPause = 1s;

// A request costs about as much as one of its chunks.
size_t count_permits(const PaymentAdmission::Claim& claim) { return claim.chunk_count + 1; }

std::unexpected<Error> make_refusal() {
  return make_busy_error("the ledger has too many payments in progress", kRetryDelay);
}

}  // namespace

Result<> PaymentAdmission::check_backlog() {
  if (funded_pool_.permit_count < compute_limit() && funded_pool_.request_count < kMaxRequestCount)
    return {};
  return make_refusal();
}

Result<> PaymentAdmission::acquire_permits(const Claim& claim) {
  RETURN_IF_ERROR(check_backlog());
  Pool& pool = get_pool(claim);
  // A payer's own permits count twice, so that those with few are refused last.
  const size_t limit = claim.has_funds ? compute_limit() : kMinLimit;
  if (pool.permit_count + get_payer_count(claim.payer) >= limit) return make_refusal();
  pool.permit_count += count_permits(claim);
  ++pool.request_count;
  payer_counts_[claim.payer] += count_permits(claim);
  return {};
}

void PaymentAdmission::release_permits(const Claim& claim) {
  Pool& pool = get_pool(claim);
  pool.permit_count -= count_permits(claim);
  --pool.request_count;
  const size_t payer_count = payer_counts_[claim.payer] -= count_permits(claim);
  if (payer_count == 0) payer_counts_.erase(claim.payer);
}

void PaymentAdmission::record_completion(const Claim& claim) {
  if (!claim.has_funds) return;
  completions_.push_back({loop_.get_time(), count_permits(claim)});
  completed_count_ += count_permits(claim);
}

Duration PaymentAdmission::compute_pause(const AccountId& payer) {
  const size_t other_count =
      funded_pool_.permit_count - std::min(funded_pool_.permit_count, get_payer_count(payer));
  const double load =
      std::min(static_cast<double>(other_count) / static_cast<double>(compute_limit()), 1.0);
  return std::chrono::duration_cast<Duration>(load * load * kMaxPause);
}

size_t PaymentAdmission::compute_limit() {
  while (!completions_.empty() && completions_.front().time + kRateWindow <= loop_.get_time()) {
    completed_count_ -= completions_.front().permit_count;
    completions_.pop_front();
  }
  return std::max<size_t>(kMinLimit, completed_count_ * kTargetDelay / kRateWindow);
}

size_t PaymentAdmission::get_payer_count(const AccountId& payer) const {
  const auto found = payer_counts_.find(payer);
  return found == payer_counts_.end() ? 0 : found->second;
}

}  // namespace larkspur::ledger
