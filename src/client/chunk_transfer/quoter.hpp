#pragma once

#include "client/chunk_transfer/attestation_history.hpp"
#include "client/chunk_transfer/group_caller.hpp"
#include "client/chunk_transfer/peer_selector.hpp"
#include "client/chunk_transfer/retry_budget.hpp"

namespace larkspur::chunk_transfer {

// Obtains the price of a group.
class Quoter {
 public:
  // An error is kNoAgreement if a majority of the group has quoted.
  using PriceSample = std::vector<Result<Amount>>;
  using PricePredicate = std::function<bool(const PriceSample&)>;

  Quoter(ClientContext context, GroupLocator& locator, GroupCaller& caller, BeaconSource& beacons,
         CoordinatorTable& table);

  // Runs one round: a coordinator collects the attestations, and the client asks the members whose
  // missing attestations matter. Attestations of earlier rounds are kept. If a member has the
  // chunk, the view has a payment afterwards and the result is irrelevant.
  Task<Result<Agreement>> request_agreement(GroupView& view, const RetryBudget& retry);
  // Returns whether another round for `view` would most likely end as the last one did.
  bool is_outcome_final(const GroupView& view) const {
    return history_.lacks_only_failing_members(view);
  }

  // Asks the members without a quote, unless they are known to fail.
  Task<> check_silent_members(GroupView& view);
  // Returns how many members have not attested to the latest request, on any chunk.
  size_t count_failing_members(const GroupView& view) const;

  // See Client::check_group.
  Task<Result<>> check_group(ChunkAddress address);

  // Returns the prices of the groups of `count` random addresses. Ends early if `is_enough` accepts
  // the results so far.
  Task<PriceSample> sample_prices(size_t count, PricePredicate is_enough = {});

 private:
  // Returns the members and, to save a dial, connected nodes of their section.
  std::vector<PeerSelector::Choice> list_coordinators(const GroupView& view);
  // Asks one member to collect the attestations, and a further one whenever no answer comes in
  // time.
  Task<> ask_coordinators(GroupView& view, Duration timeout);
  // Removes the coordinator from `choices`, and succeeds if asking another one would not help.
  Task<Result<>> ask_coordinator(GroupView& view, std::vector<PeerSelector::Choice>& choices,
                                 Duration timeout);
  Task<Result<Amount>> sample_price();

  ClientContext context_;
  GroupLocator& locator_;
  GroupCaller& caller_;
  BeaconSource& beacons_;
  CoordinatorTable& table_;
  PeerSelector coordinators_;
  AttestationHistory history_;
};

}  // namespace larkspur::chunk_transfer
