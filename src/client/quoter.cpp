#include "client/quoter.hpp"

#include "core/async.hpp"
#include "dht/staggered.hpp"

namespace larkspur::client {
namespace {

// Each agreement raises this limit, so it only bounds the burst at the start of an upload.
constexpr size_t kInitialRoundLimit = 128;
constexpr size_t kMaxRoundLimit = 512;
constexpr size_t kMaxCoordinatorCount = 3;
constexpr Duration kMinHedgeDelay = 800ms;
constexpr size_t kMaxRequestCountPerCoordinator = 128;
constexpr Duration kCoordinatorTimeout = 4s;
constexpr Duration kMemberTimeout = 3s;
constexpr int kMaxSampleRetryCount = 2;

}  // namespace

Quoter::Quoter(ClientContext context, GroupLocator& locator, GroupCaller& caller,
               BeaconSource& beacons)
    : context_(context),
      locator_(locator),
      caller_(caller),
      beacons_(beacons),
      coordinators_(context, kMaxRequestCountPerCoordinator),
      round_slots_(context.loop, kInitialRoundLimit),
      history_(context.loop) {}

Task<Result<Agreement>> Quoter::request_agreement(GroupView& view, const RetryBudget& retry) {
  const Semaphore::Permit slot = co_await round_slots_.acquire();
  if (retry.get_retry_count() == 0) view.set_candidates(locator_.guess_holders(view.get_address()));
  const bool is_guess = retry.get_retry_count() == 0 && !view.list_members().empty();
  if (!is_guess) CO_RETURN_IF_ERROR(co_await caller_.look_up_group(view, retry));
  co_await ask_coordinators(view, retry.scale_timeout(kCoordinatorTimeout));
  // The signed views of a majority say more than the one query of a lookup from the cache would.
  if (is_guess && view.is_confirmed()) {
    locator_.record_prediction(true);
  } else if (is_guess) {
    CO_RETURN_IF_ERROR(co_await caller_.look_up_group(view, retry));
  }
  history_.record_attestations(view);
  if (Result<Agreement> agreement = view.compute_agreement();
      agreement || view.get_payment() || is_outcome_final(view)) {
    round_slots_.set_capacity(std::min(round_slots_.get_capacity() + 1, kMaxRoundLimit));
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
  co_return agreement;
}

Task<> Quoter::ask_coordinators(GroupView& view, Duration timeout) {
  std::vector<RecordPtr> unasked_members = view.list_members();
  std::vector<Task<bool>> attempts(std::min(unasked_members.size(), kMaxCoordinatorCount));
  for (Task<bool>& attempt : attempts) attempt = ask_coordinator(view, unasked_members, timeout);
  const Duration hedge_delay = std::max(kMinHedgeDelay, 2 * coordinators_.get_typical_duration());
  co_await dht::run_staggered(context_.loop, hedge_delay, std::move(attempts));
}

Task<bool> Quoter::ask_coordinator(GroupView& view, std::vector<RecordPtr>& unasked_members,
                                   Duration timeout) {
  PeerSelector::Lease lease = co_await coordinators_.acquire_peer(unasked_members);
  std::erase(unasked_members, lease.get_record());
  const Result<> result = co_await caller_.collect_attestations(view, lease.get_record(), timeout);
  if (!result) {
    lease.record_error(result.error());
  } else if (!view.get_payment() && !view.has_majority_of_quotes()) {
    lease.record_error({ErrorCode::kNoAgreement, "the coordinator relayed too few quotes"});
  } else {
    lease.record_success();
  }
  co_return result || result.error().is_answer;
}

Task<Result<std::vector<Amount>>> Quoter::sample_prices(size_t count, PricePredicate is_enough) {
  std::vector<std::optional<Result<Amount>>> results(count);
  Condition finished(context_.loop);
  TaskScope samples(context_.loop);
  for (auto& result : results) samples.spawn(store_result(sample_price(), result, finished));
  std::vector<Amount> prices;
  while (!std::ranges::all_of(results, &std::optional<Result<Amount>>::has_value) &&
         !(is_enough && is_enough(prices))) {
    co_await finished.wait();
    prices.clear();
    for (const auto& result : results) {
      if (result && *result) prices.push_back(**result);
    }
  }
  if (prices.empty()) co_return std::unexpected(results.front()->error());
  co_return prices;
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
      co_return std::unexpected(to_client_error(agreement.error()));
    }
    CO_RETURN_IF_ERROR(co_await wait_before_retry(context_, retry, agreement.error()));
  }
}

}  // namespace larkspur::client
