#pragma once

#include <map>

#include "common/protocol/types.hpp"

namespace larkspur::ledger {

// Bounds the chunks in payment, in all and per account. Anyone can create keys, so all accounts
// without funds share a separate, small pool.
class PaymentAdmission {
 public:
  struct Claim {
    AccountId payer;
    bool has_funds = false;
    size_t chunk_count = 0;
  };

  // Fails with kBusy.
  Result<> acquire_permits(const Claim& claim);
  void release_permits(const Claim& claim);

 private:
  size_t& get_pool_count(const Claim& claim) {
    return claim.has_funds ? funded_count_ : unfunded_count_;
  }

  size_t funded_count_ = 0;
  size_t unfunded_count_ = 0;
  std::map<AccountId, size_t> payer_counts_;
};

}  // namespace larkspur::ledger
