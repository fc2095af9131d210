#pragma once

#include "client/group_caller.hpp"
#include "client/peer_selector.hpp"
#include "client/retry_budget.hpp"
#include "client/vote_history.hpp"

namespace larkspur::client {

// Obtains the price of a group.
class Quoter {
 public:
  Quoter(ClientContext context, GroupLocator& locator, GroupCaller& caller, BeaconSource& beacons);

  // Runs one round: a coordinator collects the votes, and the client asks the members whose
  // missing votes matter. Votes of earlier rounds are kept. If a member has the chunk, the view
  // has a payment afterwards and the result is irrelevant.
  Task<Result<Agreement>> request_agreement(GroupView& view, const RetryBudget& retry);
  // Returns whether another round for `view` would most likely end as the last one did.
  bool is_outcome_final(const GroupView& view) const {
    return history_.lacks_only_failing_members(view);
  }

  // Returns the prices of the groups of `count` random addresses, omitting those without one.
  // Fails if none has a price.
  Task<Result<std::vector<Amount>>> sample_prices(size_t count);

 private:
  Task<> ask_coordinator(GroupView& view, Duration timeout);
  Task<Result<Amount>> sample_price();

  ClientContext context_;
  GroupLocator& locator_;
  GroupCaller& caller_;
  BeaconSource& beacons_;
  PeerSelector coordinators_;
  Semaphore round_slots_;
  VoteHistory history_;
};

}  // namespace larkspur::client
