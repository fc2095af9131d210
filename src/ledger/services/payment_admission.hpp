#pragma once

#include <deque>
#include <map>

#include "common/core/event_loop.hpp"
#include "common/protocol/types.hpp"

namespace larkspur::ledger {

// Admits payments by their expected delay, which is the work in progress divided by the measured
// rate of completion (Little's law). An admitted batch thus ends long before its timeout, on a slow
// machine too. Anyone can create keys, so all accounts without funds share a separate, small pool.
class PaymentAdmission {
 public:
  struct Claim {
    AccountId payer;
    bool has_funds = false;
    size_t chunk_count = 0;
  };

  explicit PaymentAdmission(const EventLoop& loop) : loop_(loop) {}

  // Both fail with kBusy. The first is for a request whose payer is not known yet.
  Result<> check_backlog();
  Result<> acquire_permits(const Claim& claim);
  void release_permits(const Claim& claim);
  // Counts a batch that has been answered with its proofs.
  void record_completion(const Claim& claim);

  // Returns how long a payer should wait between batches, and background work between steps. It
  // grows from 0 to 1 s with the work in progress, of which that of `payer` does not count.
  Duration compute_pause(const AccountId& payer = {});

 private:
  struct Pool {
    size_t permit_count = 0;
    size_t request_count = 0;
  };
  struct Completion {
    TimePoint time;
    size_t permit_count = 0;
  };

  // Returns the number of permits of the accounts with funds.
  size_t compute_limit();
  size_t get_payer_count(const AccountId& payer) const;
  Pool& get_pool(const Claim& claim) { return claim.has_funds ? funded_pool_ : unfunded_pool_; }

  const EventLoop& loop_;
  Pool funded_pool_;
  Pool unfunded_pool_;
  std::map<AccountId, size_t> payer_counts_;
  std::deque<Completion> completions_;
  size_t completed_count_ = 0;  // The permits of `completions_`.
};

}  // namespace larkspur::ledger
