#include "client/chunk_transfer/quoter.hpp"

#include "common/core/async.hpp"
#include "common/core/hedge.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kMaxCoordinatorCount = 3;
constexpr Duration kMinHedgeDelay = 800ms;
constexpr size_t kMaxRequestCountPerCoordinator = 128;
constexpr Duration kCoordinatorTimeout = 4s;
constexpr Duration kMemberTimeout = 3s;
constexpr double kOutsiderCostFactor = 1.2;
constexpr double kUnresponsiveCostFactor = 16;
constexpr int kMaxSampleRetryCount = 2;

}  // namespace

Quoter::Quoter(ClientContext context, GroupLocator& locator, GroupCaller& caller,
               BeaconSource& beacons, CoordinatorTable& table)
    : context_(context),
      locator_(locator),
      caller_(caller),
      beacons_(beacons),
      table_(table),
      coordinators_(context, kMaxRequestCountPerCoordinator),
      history_(context.loop) {}

Task<Result<Agreement>> Quoter::request_agreement(GroupView& view, const RetryBudget& retry) {
  if (retry.get_retry_count() == 0) view.set_candidates(locator_.guess_holders(view.get_address()));
  const bool is_guess = retry.get_retry_count() == 0 && !view.list_members().empty();
  if (!is_guess) CO_RETURN_IF_ERROR(co_await caller_.look_up_group(view, retry));
  co_await ask_coordinators(view, retry.scale_timeout(kCoordinatorTimeout));
  // The signed views of a majority say more than the one query of a lookup from the cache would.
  if (is_guess && !view.is_confirmed())
    CO_RETURN_IF_ERROR(co_await caller_.look_up_group(view, retry));
  history_.record_attestations(view);
  if (Result<Agreement> agreement = view.compute_agreement(is_outcome_final(view));
      agreement || view.get_payment() || is_outcome_final(view)) {
    co_return agreement;
  }

  // The members with a quote are asked too: the coordinator may have relayed outdated views. If a
  // majority has answered in time, the client's own link is no reason to wait longer.
  const Duration timeout =
      view.has_majority_of_quotes() ? kMemberTimeout : retry.scale_timeout(kMemberTimeout);
  const TimePoint start_time = context_.loop.get_time();
  co_await caller_.request_attestations(view, view.list_ranked_nodes(), timeout, [&] {
    return view.get_payment() || view.compute_agreement();
  });
  Result<Agreement> agreement = view.compute_agreement();
  history_.record_attestations(view);
  if (!agreement && !view.get_payment()) history_.record_failures(view, start_time);
  if (!agreement && agreement.error().code == ErrorCode::kSyncing)
    locator_.start_omission_check(view.get_address());
  co_return agreement ? agreement : view.compute_agreement(is_outcome_final(view));
}

Task<> Quoter::check_silent_members(GroupView& view) {
  std::vector<RecordPtr> members = view.list_silent_members();
  std::erase_if(members, [&](const RecordPtr& member) { return history_.is_failing(member->id); });
  if (members.empty()) co_return;
  co_await caller_.request_attestations(view, std::move(members), kMemberTimeout,
                                        [] { return false; });
  history_.record_attestations(view);
  history_.record_failures(view, context_.loop.get_time());
}

size_t Quoter::count_failing_members(const GroupView& view) const {
  return std::ranges::count_if(view.list_ranked_nodes(), [&](const RecordPtr& member) {
    return history_.is_failing(member->id);
  });
}

Task<Result<>> Quoter::check_group(ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await beacons_.get_beacon_for_quotes());
  GroupView view(address, context_.get_parameters(), std::move(beacon));
  const RetryBudget retry = context_.make_retry_budget(context_.options.read_retry_budget);
  CO_RETURN_IF_ERROR(co_await caller_.look_up_group(view, retry));
  const auto has_majority = [&] {
    return view.list_members().size() - view.list_silent_members().size() >=
           context_.get_parameters().get_majority();
  };
  co_await caller_.request_attestations(view, view.list_ranked_nodes(), kMemberTimeout,
                                        has_majority);
  if (has_majority()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "no majority of the group of chunk {} attests",
                       address.to_hex());
}

std::vector<PeerSelector::Choice> Quoter::list_coordinators(const GroupView& view) {
  const std::vector<RecordPtr> members = view.list_members();
  std::vector<PeerSelector::Choice> choices;
  bool needs_dial = !members.empty();
  for (const RecordPtr& member : members) {
    const bool is_responsive = view.is_responsive(member->id) || !view.has_majority_of_quotes();
    choices.emplace_back(member, is_responsive ? 1 : kUnresponsiveCostFactor);
    if (!member->is_relayed() && context_.transport.is_connected(member->key)) needs_dial = false;
  }
  if (!needs_dial) return choices;
  for (RecordPtr& node : table_.sample_connected_nodes(view.get_address().get_prefix())) {
    if (!view.has_failed(node->id)) choices.emplace_back(std::move(node), kOutsiderCostFactor);
  }
  return choices;
}

Task<> Quoter::ask_coordinators(GroupView& view, Duration timeout) {
  std::vector<PeerSelector::Choice> choices = list_coordinators(view);
  std::vector<Task<Result<>>> attempts(std::min(choices.size(), kMaxCoordinatorCount));
  for (Task<Result<>>& attempt : attempts) attempt = ask_coordinator(view, choices, timeout);
  const Duration hedge_delay = std::max(kMinHedgeDelay, 2 * coordinators_.get_typical_duration());
  // The view has the outcome.
  std::ignore = co_await run_hedged(context_.loop, hedge_delay, std::move(attempts));
}

Task<Result<>> Quoter::ask_coordinator(GroupView& view, std::vector<PeerSelector::Choice>& choices,
                                       Duration timeout) {
  PeerSelector::Lease lease = co_await coordinators_.acquire_weighted_peer(choices);
  std::erase_if(choices, [&](const auto& choice) { return choice.record == lease.get_record(); });
  const Result<> result = co_await caller_.collect_attestations(view, lease.get_record(), timeout);
  if (!result) {
    lease.record_error(result.error());
  } else if (!view.get_payment() && !view.has_majority_of_quotes()) {
    lease.record_error({ErrorCode::kNoAgreement, "the coordinator relayed too few quotes"});
  } else {
    lease.record_success();
    table_.add_coordinator(lease.get_record());
  }
  // After a member's refusal, the client asks the other members directly.
  const bool is_member =
      std::ranges::count(view.list_members(), lease.get_record()->id, &NodeRecord::id) > 0;
  co_return !result && result.error().is_answer && is_member ? Result<>() : result;
}

Task<Quoter::PriceSample> Quoter::sample_prices(size_t count, PricePredicate is_enough) {
  std::vector<std::optional<Result<Amount>>> results(count);
  Condition finished(context_.loop);
  TaskScope samples(context_.loop);
  for (auto& result : results) samples.spawn(store_result(sample_price(), result, finished));
  while (true) {
    PriceSample prices;
    for (const auto& result : results) {
      if (result) prices.push_back(*result);
    }
    if (prices.size() == count || (is_enough && is_enough(prices))) co_return prices;
    co_await finished.wait();
  }
}

Task<Result<Amount>> Quoter::sample_price() {
  CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await beacons_.get_beacon_for_quotes());
  GroupView view(context_.random.generate_id<ChunkAddress>(), context_.get_parameters(),
                 std::move(beacon));
  RetryBudget retry = context_.make_retry_budget(context_.options.read_retry_budget);
  while (true) {
    const Result<Agreement> agreement = co_await request_agreement(view, retry);
    if (agreement) co_return agreement->price;
    if (retry.get_retry_count() == kMaxSampleRetryCount) {
      if (view.has_majority_of_quotes())
        co_return make_error(ErrorCode::kNoAgreement, "{}", agreement.error().message);
      co_return std::unexpected(to_client_error(agreement.error()));
    }
    CO_RETURN_IF_ERROR(co_await wait_before_retry(context_, retry, agreement.error()));
  }
}

}  // namespace larkspur::chunk_transfer
