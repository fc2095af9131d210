#include "ledger/services/payment_admission.hpp"

namespace larkspur::ledger {
namespace {

// About a second of work, so that an admitted batch is answered long before its timeout.
constexpr size_t kMaxFundedCount = 16384;
constexpr size_t kMaxUnfundedCount = 4096;
// Enough for 10 Gbit/s while a payment takes 1.5 s.
constexpr size_t kMaxPayerCount = 2048;
static_assert(kMaxPayerCount < kMaxUnfundedCount && kMaxUnfundedCount < kMaxFundedCount);

// A small batch still takes a slot of the transaction queue, which the pools must not fill.
size_t count_permits(const PaymentAdmission::Claim& claim) {
  constexpr size_t kMinPermitCount = 8;
  return std::max(claim.chunk_count, kMinPermitCount);
}

}  // namespace

Result<> PaymentAdmission::acquire_permits(const Claim& claim) {
  const size_t payer_count = payer_counts_[claim.payer] += count_permits(claim);
  const size_t pool_count = get_pool_count(claim) += count_permits(claim);
  if (payer_count <= kMaxPayerCount &&
      pool_count <= (claim.has_funds ? kMaxFundedCount : kMaxUnfundedCount)) {
    return {};
  }
  release_permits(claim);
  return make_busy_error("the ledger has too many payments in progress");
}

void PaymentAdmission::release_permits(const Claim& claim) {
  get_pool_count(claim) -= count_permits(claim);
  const size_t payer_count = payer_counts_[claim.payer] -= count_permits(claim);
  if (payer_count == 0) payer_counts_.erase(claim.payer);
}

}  // namespace larkspur::ledger
