#include "node/membership/activation_announcer.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/hedge.hpp"
#include "common/dht/lookup.hpp"
#include "common/dht/section_listing.hpp"

namespace larkspur::membership {

BandMask ActivationAnnouncer::announce_activation(BandMask mask) {
  const BandMask syncing_mask = mask & view_.get_own_record()->syncing_mask;
  if (syncing_mask == 0) return mask;
  if (std::exchange(is_acknowledged_, false)) {
    scope_.cancel_all();
    const BandMask acknowledged_mask = std::exchange(view_.activating_mask, 0) & mask;
    if (acknowledged_mask != 0) return acknowledged_mask | (mask & ~syncing_mask);
  }
  if (view_.activating_mask == 0) {
    view_.activating_mask = syncing_mask;
    scope_.spawn(run_announcement());
  }
  return 0;
}

Task<> ActivationAnnouncer::run_announcement() {
  EventLoop& loop = view_.context.loop;
  // Under overload a stopped sibling can stay in the table, and must not block all repair.
  if (!co_await run_with_timeout(loop, kMaxGracePeriod, collect_acknowledgements()))
    spdlog::warn("some siblings have not acknowledged the activation of this node's positions");
  is_acknowledged_ = true;
  view_.changes.report_own_change();
  co_await sleep_for(loop, kMaxFailureDetectionTime);
  is_acknowledged_ = false;
  view_.activating_mask = 0;
}

// Of two nodes that announce at the same time, the one that finishes later finds the other in the
// list of any sibling.
Task<Result<>> ActivationAnnouncer::collect_acknowledgements() {
  std::set<NodeId> asked_ids;
  const auto remove_asked = [&](std::vector<RecordPtr> records) {
    std::erase_if(records,
                  [&](const RecordPtr& record) { return !asked_ids.insert(record->id).second; });
    return records;
  };
  const auto request = std::bind_front(&ActivationAnnouncer::request_acknowledgement, this);
  co_await call_siblings(view_, remove_asked(list_receivers()), request);
  std::vector<RecordPtr> receivers = co_await find_concurrent_joiners();
  std::ranges::move(list_receivers(), std::back_inserter(receivers));
  co_await call_siblings(view_, remove_asked(std::move(receivers)), request);
  co_return {};
}

std::vector<RecordPtr> ActivationAnnouncer::list_receivers() const {
  std::vector<RecordPtr> receivers = dht::copy_records(view_.table.get_siblings());
  std::ranges::move(view_.list_pending_siblings(), std::back_inserter(receivers));
  std::ranges::move(view_.evicted_peers.list_returning_peers(view_.get_time()),
                    std::back_inserter(receivers));
  for (const RecordPtr& sibling : view_.list_activating_siblings()) {
    if (auto signed_record = view_.verify_unrevoked_record(sibling->encoded))
      receivers.push_back(*std::move(signed_record));
  }
  return receivers;
}

Task<> ActivationAnnouncer::request_acknowledgement(RecordPtr sibling) {
  // A process that pauses for this long lists its section again before it signs, and without
  // overload gossip reaches a running one. Only a late sibling needs more time.
  const TimePoint deadline = view_.get_time() + kEvictionDelay;
  const auto may_be_overloaded = [&] {
    return view_.health.is_overload_corroborated() ||
           view_.overloaded_peers.contains(sibling->id.get_prefix());
  };
  for (int attempt = 0; view_.get_time() < deadline || may_be_overloaded(); ++attempt) {
    // Only a dial tells a host that is gone from a busy one. Under overload each second one does.
    const bool is_near_overload = view_.health.is_near_overload();
    PingOptions options{.use_fresh_connection = is_near_overload ? attempt % 2 == 1 : attempt > 0,
                        .timeout = attempt > 0 || is_near_overload
                                       ? kProbeTimeout
                                       : view_.health.get_hedge_delay()};
    if (!may_be_overloaded())
      options.timeout = std::min(options.timeout, deadline - view_.get_time());
    const Result<> result = co_await pinger_.ping_node(sibling, options);
    if (result) co_return view_.report_sibling(sibling);
    if (attempt > 0 && !view_.may_be_late(result.error())) co_return;
    if (result.error().code != ErrorCode::kTimeout)
      co_await sleep_for(view_.context.loop, (attempt + 1) * kRedialDelay);
    const std::vector<RecordPtr> receivers = list_receivers();
    const auto receiver = std::ranges::find(receivers, sibling->id, &NodeRecord::id);
    if (receiver == receivers.end()) co_return;
    sibling = *receiver;
  }
}

Task<std::vector<RecordPtr>> ActivationAnnouncer::find_concurrent_joiners() {
  std::vector<RecordPtr> joiners;
  size_t answer_count = 0;
  std::vector<Task<Result<>>> attempts;
  for (RecordPtr& responder : view_.table.get_index().sample_dialable(
           view_.context.random, 3 * dht::kResponderCount, view_.table.get_sibling_range()))
    attempts.push_back(query_joiners(std::move(responder), joiners, answer_count));
  if (!attempts.empty())
    std::ignore = co_await run_hedged(view_.context.loop, kSeedHedgeDelay, std::move(attempts));
  co_return joiners;
}

Task<Result<>> ActivationAnnouncer::query_joiners(RecordPtr responder,
                                                  std::vector<RecordPtr>& joiners,
                                                  size_t& answer_count) {
  const AddressRange range = view_.table.get_sibling_range();
  CO_ASSIGN_OR_RETURN(const dht::SectionListing listing,
                      co_await dht::query_section(view_.context, responder, range.prefix_length,
                                                  view_.list_members(range), {}, true));
  for (const RecordPtr& record : listing.records) {
    if (!view_.table.is_sibling(*record) || view_.find_peer(record->id) ||
        view_.evicted_peers.is_absent(record->id) || !view_.needs_dial(*record))
      continue;
    view_.report_sibling(record, responder->id.get_prefix());
    admission_.nominate_candidate(record, Admission::Source::kUnverifiedReport);
    joiners.push_back(record);
  }
  if (++answer_count >= dht::kResponderCount) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "only one sibling has listed the section");
}

}  // namespace larkspur::membership
