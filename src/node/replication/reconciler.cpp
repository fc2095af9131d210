#include "node/replication/reconciler.hpp"

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::replication {
namespace {

using placement::Effect;
using placement::Reason;
using placement::SectionNode;
using placement::SectionView;

constexpr size_t kMaxRoundCount = 4;
// The sources of a refill announce it at different times, so its lists wait for this share of the
// standby refill delay.
constexpr int kRefillWaitDivisor = 10;
constexpr uint64_t kMaxPrefetchFullnessPercent = 80;

constexpr size_t kMaxUnreplacedCount = 4096;

AddressRange get_slot_range(const SectionView& view, const ChunkAddress& address) {
  return view.get_slot_range(view.get_slot(address.get_prefix()));
}

void add_range(std::set<AddressRange>& ranges, AddressRange range) {
  constexpr size_t kMaxRangeCount = 4096;
  ranges.insert(range);
  if (ranges.size() > kMaxRangeCount || ranges.contains({})) ranges = {AddressRange{}};
}

}  // namespace

Reconciler::Reconciler(ReplicationContext context, MonitoredStore& store, SectionTracker& section,
                       AttestationGate& gate, SourceTracker& sources, Fetcher& fetcher)
    : context_(context),
      store_(store),
      section_(section),
      gate_(gate),
      sources_(sources),
      fetcher_(fetcher),
      client_(context, store, sources),
      lists_(section.get_index()),
      comparer_(context, section, sources, client_, lists_,
                [this](uint64_t peer, const Result<PeerReport>& report) {
                  const bool has_succeeded = report.has_value();
                  if (catch_up_ && has_succeeded) gate_.record_peer_count(peer, *report);
                  lists_changed_.notify_all();
                  if (!catch_up_ || !catch_up_->is_awaited(peer)) return;
                  catch_up_->record_comparison(peer, has_succeeded, context_.get_time());
                  if (has_succeeded) lists_.add_to_catch_up(peer);
                }),
      lists_changed_(context.loop),
      rounds_(context.loop),
      tasks_(context.loop) {
  section.add_listener(std::bind_front(&Reconciler::apply_change, this));
  fetcher.set_listeners(
      {.on_progress =
           [this](const ChunkAddress& address, uint64_t source) {
             if (!catch_up_) return;
             catch_up_->record_progress(source, context_.get_time());
             catch_up_->record_arrival(address);
           },
       .on_refusal =
           [this](const Need& need, uint64_t source) {
             if (catch_up_ && need.is_member && need.catch_up_mask != 0)
               catch_up_->record_refusal(need.entry.address, need.catch_up_mask, source,
                                         context_.get_time());
           },
       .on_give_up =
           [this](const ChunkAddress& address, uint64_t source, bool has_refused) {
             const SectionView& view = *section_.get_view();
             const uint32_t slot = view.get_slot(address.get_prefix());
             if (catch_up_)
               catch_up_->record_failure(source, has_refused ? 0 : view.get_own_band_mask(slot));
           }});
  fetcher.change_queue().set_drop_listener(std::bind_front(&Reconciler::record_dropped_need, this));
  tasks_.spawn(dispatch_rounds());
  tasks_.spawn(run_anti_entropy());
}

void Reconciler::start_catch_up() {
  catch_up_.emplace(context_.get_time());
  gate_.clear_peer_counts();
  awaits_new_peers_ = may_lack_peers();
  const SectionView& view = *section_.get_view();
  const SectionNode& own = *view.find_node(view.own_id_prefix);
  const bool has_new_bands =
      (own.bands.syncing_mask & (~own.held_mask | own.bands.parent_mask)) != 0;
  lists_.start_catch_up(has_new_bands ? Urgency::kCatchUp : Urgency::kResumption);
  // The bands also wait for what repair has found earlier, and has queued or given up.
  retry_failed_ranges();
  placement::SlotRanking ranking(view);
  fetcher_.change_queue().update_needs([&](Need& need) {
    const std::optional<Reason> reason = assess_need(need, ranking);
    if (reason == Reason::kShare) add_to_catch_up(need);
    return reason.has_value();
  });
  for (const SectionNode& node : view.nodes) await_peer(node.id_prefix);
}

void Reconciler::add_to_catch_up(Need& need) const {
  const SectionView& view = *section_.get_view();
  need.catch_up_mask = view.get_own_band_mask(view.get_slot(need.entry.address.get_prefix()));
  need.is_resumption = lists_.is_resuming();
}

BandMask Reconciler::compute_pending_mask() const {
  if (!catch_up_) return 0;
  if (awaits_new_peers_) return kAllBands;
  CatchUp::Remainder remainder{lists_.list_catch_up_masks()};
  const SectionView& view = *section_.get_view();
  const bool is_stalled = catch_up_->is_stalled(context_.get_time());
  placement::SlotRanking ranking(view);
  fetcher_.get_queue().add_to_remainder(context_.get_time(), remainder, [&](const Need& need) {
    return is_stalled ? is_holder_majority(view, ranking, need.entry.address.get_prefix(),
                                           {need.sources.data(), need.sources.size()})
                      : need.sources.size() > 1;
  });
  return catch_up_->compute_pending_mask(context_.get_time(), remainder, view);
}

void Reconciler::end_catch_up() {
  catch_up_.reset();
  gate_.clear_peer_counts();
  lists_.end_catch_up();
}

void Reconciler::handle_store_recovery() {
  lists_.reopen_lists({});
  for (const SectionNode& node : section_.get_view()->nodes)
    comparer_.force_announcement(node.id_prefix);
}

uint64_t Reconciler::count_missing_member_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [need, source_hash] : fetcher_.get_queue().get_needs()) {
    if (need->is_member && need->sources.size() >= context_.get_parameters().get_majority())
      byte_count += need->entry.size;
  }
  return byte_count;
}

void Reconciler::set_standby_enabled(bool is_enabled) {
  if (is_enabled == std::exchange(is_standby_enabled_, is_enabled)) return;
  placement::SlotRanking ranking(*section_.get_view());
  fetcher_.change_queue().update_needs(
      [&](Need& need) { return assess_need(need, ranking).has_value(); });
  if (!is_enabled) return;
  lists_.reopen_lists({});
  compare_peers_in({});
}

void Reconciler::handle_comparison(uint64_t peer, uint64_t peer_fingerprint,
                                   uint64_t own_fingerprint) {
  comparer_.record_announcement(peer, own_fingerprint);
  if (peer_fingerprint != 0 && peer_fingerprint != lists_.compute_known_fingerprint(peer))
    comparer_.request_comparison(peer);
}

void Reconciler::expect_chunk(const ChunkAddress& address) {
  placement::SlotRanking ranking(*section_.get_view());
  if (Need need{.entry = {address}}; !assess_need(need, ranking)) return;
  add_range(failed_ranges_, get_slot_range(*section_.get_view(), address));
  for (const placement::Duty& duty : ranking.assign_address(address.get_prefix()).duties) {
    comparer_.request_comparison(duty.node->id_prefix);
  }
}

void Reconciler::replace_chunk(const ChunkAddress& address) {
  const SectionView& view = *section_.get_view();
  placement::SlotRanking ranking(view);
  Need need{.entry = {address, kMaxChunkSize},
            .replaces_stored_copy = true,
            .queue_time = context_.get_time()};
  if (!assess_need(need, ranking)) return;
  for (const placement::Duty& duty : ranking.assign_address(address.get_prefix()).duties) {
    if (view.find_peer(duty.node->id_prefix) != nullptr)
      need.sources.push_back(duty.node->id_prefix);
  }
  std::ranges::sort(need.sources);
  if (need.sources.empty() || !fetcher_.change_queue().add_need(need)) record_dropped_need(need);
}

void Reconciler::apply_change(const placement::ViewChange& change,
                              const std::set<uint64_t>& gaining_peers) {
  const SectionView& view = *section_.get_view();
  if (change.is_reset()) {
    rounds_.cancel_all();
    lists_.remove_all_peers();
  }
  update_peers(change);
  awaits_new_peers_ &= may_lack_peers();
  for (const uint64_t peer : gaining_peers) comparer_.announce_lists(peer);
  if (change.is_empty()) return;

  reconsider_declined_ranges(change);
  placement::SlotRanking ranking(view);
  bool has_lost_last_source = false;
  fetcher_.change_queue().update_needs([&](Need& need) {
    const auto is_absent = [&](uint64_t peer) { return view.find_peer(peer) == nullptr; };
    need.sources.erase(std::ranges::remove_if(need.sources, is_absent).begin(), need.sources.end());
    has_lost_last_source |= need.sources.empty();
    return !need.sources.empty() &&
           (change.get_effect(need.reach) == Effect::kNone || assess_need(need, ranking));
  });
  // A source that has refused such a chunk may have recovered.
  if (has_lost_last_source) retry_failed_ranges();
  lists_changed_.notify_all();
}

void Reconciler::update_peers(const placement::ViewChange& change) {
  for (const uint64_t peer : change.list_changed_nodes()) {
    if (section_.get_view()->find_peer(peer) == nullptr) {
      lists_.remove_peer(peer);
      comparer_.remove_peer(peer);
      if (catch_up_) catch_up_->remove_peer(peer);
    } else if (const SectionNode* known = change.get_previous_view().find_node(peer);
               known == nullptr || !known->record) {
      // A holder that enters the table late may have chunks that no other peer has listed.
      if (catch_up_ && (awaits_new_peers_ ||
                        section_.get_view()->find_peer(peer)->record->has_active_positions()))
        await_peer(peer);
      // A peer that this node had evicted may not have noticed, and then announces nothing.
      if (known != nullptr) comparer_.request_comparison(peer);
    }
  }
}

void Reconciler::reconsider_declined_ranges(const placement::ViewChange& change) {
  // Further own bands are no vacancy, but also promote the node.
  const bool has_own_change =
      std::ranges::count(change.list_changed_nodes(), section_.get_view()->own_id_prefix) > 0;
  std::erase_if(declined_ranges_, [&](AddressRange range) {
    if (change.get_effect(range) < (has_own_change ? Effect::kDisplacement : Effect::kVacancy))
      return false;
    record_coverage<"replication.declined_range_reopened">();
    lists_.reopen_lists(range);
    // The peers count on a standby to have its share, and announce nothing when it is promoted.
    if (!is_standby_enabled_) compare_peers_in(range);
    return true;
  });
}

bool Reconciler::may_lack_peers() const {
  return !section_.has_complete_view() || gate_.get_state().is_in<AttestationState::Isolated>();
}

void Reconciler::await_peer(uint64_t peer) {
  if (section_.get_view()->find_peer(peer) == nullptr) return;
  catch_up_->await_peer(peer, context_.get_time());
  comparer_.restart_comparison(peer);
}

void Reconciler::compare_peers_in(AddressRange range) {
  const SectionView& view = *section_.get_view();
  for (const SectionNode& node : view.nodes) {
    if (node.record && view.has_position_in(node, range))
      comparer_.request_comparison(node.id_prefix);
  }
}

Task<> Reconciler::run_anti_entropy() {
  for (int64_t round = 1;; ++round) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(kAntiEntropyInterval));
    const bool is_retry_due = round % (kRetryInterval / kAntiEntropyInterval) == 0;
    if (co_await section_.update_index()) {
      lists_.remove_equal_lists();
      comparer_.compare_next_peer(is_retry_due);
    }
    if (store_.take_unreported_loss()) {
      lists_.reopen_lists({});
      lists_changed_.notify_all();
      compare_peers_in({});
    }
    if (!std::exchange(had_prefetch_space_, has_prefetch_space()) && had_prefetch_space_) {
      for (const AddressRange range : std::exchange(declined_ranges_, {}))
        add_range(failed_ranges_, range);
    }
    if (gate_.get_state().is_minority_by_peers()) compare_peers_in({});
    if (!is_retry_due) continue;
    retry_failed_ranges();
    co_await retry_replacements();
    // A holder that stays without active positions may be unable to dial, and so to announce.
    for (const SectionNode& node : section_.get_view()->nodes) {
      if (node.record && node.held_mask != 0 && !node.record->has_active_positions() &&
          context_.get_time() - node.change_time > kRetryInterval)
        comparer_.request_comparison(node.id_prefix);
    }
  }
}

void Reconciler::record_dropped_need(const Need& need) {
  const ChunkAddress& address = need.entry.address;
  add_range(failed_ranges_, get_slot_range(*section_.get_view(), address));
  // The scrubber finds the others again.
  if (need.replaces_stored_copy && unreplaced_addresses_.size() < kMaxUnreplacedCount)
    unreplaced_addresses_.insert(address);
  if (catch_up_) {
    catch_up_->record_drop(address, {need.sources.data(), need.sources.size()},
                           context_.get_time());
  }
}

Task<> Reconciler::retry_replacements() {
  for (const ChunkAddress& address : std::exchange(unreplaced_addresses_, {})) {
    if (co_await contains_chunk(store_, address) != false) replace_chunk(address);
  }
}

void Reconciler::retry_failed_ranges() {
  for (const AddressRange range : std::exchange(failed_ranges_, {})) {
    lists_.reopen_lists(range);
    lists_changed_.notify_all();
  }
}

// Their lists stay part of a catch-up, so no band activates for lack of room in the queue.
void Reconciler::requeue_unconfirmed_needs() {
  const SectionView& view = *section_.get_view();
  std::set<uint32_t> slots;
  for (const ChunkAddress& address : fetcher_.change_queue().evict_unconfirmed(
           std::bind_front(&SourceTracker::is_stalled, &sources_))) {
    slots.insert(view.get_slot(address.get_prefix()));
  }
  for (const uint32_t slot : slots) lists_.reopen_lists(view.get_slot_range(slot));
}

Task<> Reconciler::dispatch_rounds() {
  const auto is_usable = [this](uint64_t peer) {
    return !sources_.is_backing_off(peer) && fetcher_.get_queue().has_room(peer);
  };
  while (true) {
    requeue_unconfirmed_needs();
    fetcher_.set_unlisted_backlog(lists_.estimate_backlog());
    const TimePoint now = context_.get_time();
    const std::optional<Urgency> urgency = lists_.find_urgency(is_usable);
    if (!urgency) refill_time_.reset();
    if (urgency == Urgency::kRefill && !refill_time_) {
      refill_time_ = now + context_.get_parameters().standby_refill_delay / kRefillWaitDivisor;
    }
    const Duration delay = urgency == Urgency::kRefill ? *refill_time_ - now : 0s;
    if (urgency && delay <= 0s && rounds_.get_task_count() < kMaxRoundCount &&
        fetcher_.get_queue().has_room(*urgency)) {
      rounds_.spawn(run_round(lists_.start_round(*urgency, is_usable)));
      continue;
    }
    if (const auto waiting = lists_.find_urgency([](uint64_t) { return true; })) {
      co_await lists_changed_.wait_for(waiting == Urgency::kRefill ? std::max(delay, kPollInterval)
                                                                   : kPollInterval);
    } else {
      co_await lists_changed_.wait();
    }
    co_await sleep_for(context_.loop, kPollInterval / 4);
  }
}

Task<> Reconciler::run_round(ListingRound round) {
  std::erase_if(round.keys_by_peer, [&](const auto& entry) {
    return section_.get_view()->find_peer(entry.first) == nullptr;
  });
  std::vector<Task<Result<ListClient::Listing>>> calls;
  calls.reserve(round.keys_by_peer.size());
  for (const auto& [peer, keys] : round.keys_by_peer) {
    calls.push_back(client_.list_missing_chunks(section_.get_view()->find_peer(peer)->record, keys,
                                                round.first_positions_by_peer[peer],
                                                section_.get_view()));
  }
  const auto listings = co_await gather(context_.loop, std::move(calls));
  const bool lacks_chunks = std::ranges::any_of(
      listings, [](const auto& listing) { return listing && !listing->missing_entries.empty(); });
  if (lacks_chunks && round.has_only_shared_lists && round.catch_up_slots.empty()) {
    co_await sleep_for(context_.loop, kForwardingDelay);
  }

  const bool are_all_queued = queue_needs(round, listings);

  // A local failure suspends no peer, so only this delay keeps the next round from following at
  // once.
  if (!std::ranges::all_of(listings, &Result<ListClient::Listing>::has_value))
    co_await sleep_for(context_.loop, kPollInterval / 4);
  for (auto listing = listings.begin(); const auto& [peer, keys] : round.keys_by_peer) {
    const Result<ListClient::Listing>& result = *listing++;
    using enum RemoteLists::State;
    RemoteLists::State state = result && result->is_complete && are_all_queued ? kRead : kUnread;
    if (state == kRead && result->fingerprint != round.fingerprints_by_peer[peer]) {
      record_coverage<"replication.list_changed_while_read">();
      state = kObsolete;
      comparer_.request_comparison(peer);
    }
    lists_.finish_listing(round, peer, state, result && are_all_queued ? result->last_position : 0);
    if (!result && catch_up_) catch_up_->record_failure(peer);
  }
  lists_changed_.notify_all();
}

bool Reconciler::queue_needs(const ListingRound& round,
                             std::span<const Result<ListClient::Listing>> listings) {
  const SectionView& view = *section_.get_view();
  std::map<ChunkAddress, Need> needs;
  std::map<ChunkAddress, size_t> night_member_counts;
  for (auto listing = listings.begin(); const auto& [peer, keys] : round.keys_by_peer) {
    const Result<ListClient::Listing>& result = *listing++;
    if (!result || view.find_peer(peer) == nullptr) continue;
    for (const ListClient::Entry& entry : result->missing_entries) {
      Need& need = needs.try_emplace(entry.address, Need{.entry = {entry.address, entry.size}})
                       .first->second;
      need.sources.push_back(peer);
      if (entry.is_night_member)
        need.is_night_member =
            ++night_member_counts[entry.address] >= view.parameters.get_majority();
    }
  }
  bool are_all_queued = true;
  placement::SlotRanking ranking(view);
  for (auto& [address, need] : needs) {
    const std::optional<Reason> reason = assess_need(need, ranking);
    if (!reason) continue;
    // Surplus copies would not spare the next member an urgent fetch after one more departure.
    if (reason == Reason::kRefill && !need.is_next_member && !need.is_night_member &&
        need.sources.size() >= view.parameters.get_copy_count()) {
      record_coverage<"replication.refill_counted_surplus">();
      continue;
    }
    // A band waits only for the own share, never for what the node inherits from others.
    const uint32_t slot = view.get_slot(address.get_prefix());
    // A list that was read before the comparison with its peer is not marked as part of the
    // catch-up.
    const auto is_awaited = [&](uint64_t peer) { return catch_up_ && catch_up_->is_awaited(peer); };
    if (reason == Reason::kShare &&
        (round.catch_up_slots.contains(slot) || std::ranges::any_of(need.sources, is_awaited)))
      add_to_catch_up(need);
    if (round.has_only_shared_lists && round.catch_up_slots.empty())
      need.forward_deadline = context_.get_time() + kMaxForwardingDelay;
    need.queue_time = context_.get_time();
    are_all_queued &= fetcher_.change_queue().add_need(std::move(need));
  }
  return are_all_queued;
}

// Such copies are the first to be deleted, which a fuller disk would soon do.
bool Reconciler::has_prefetch_space() const {
  const StoreUsage usage = store_.get_usage();
  return usage.stored_bytes < usage.capacity_bytes / 100 * kMaxPrefetchFullnessPercent;
}

std::optional<Reason> Reconciler::assess_need(Need& need, placement::SlotRanking& ranking) {
  const placement::Assignment& assignment = ranking.assign_address(need.entry.address.get_prefix());
  const placement::Duty* duty = assignment.find_duty(section_.get_view()->own_id_prefix);
  const placement::Duty prefetch{.reason = Reason::kPrefetch};
  if (duty == nullptr && need.is_night_member && !assignment.duties.empty() &&
      ranking.is_night_candidate(need.entry.address.get_prefix(),
                                 section_.get_view()->own_id_prefix))
    duty = &prefetch;
  if (duty == nullptr || (!duty->is_member && !is_standby_enabled_) ||
      (duty->reason == Reason::kPrefetch && !has_prefetch_space())) {
    if (!assignment.duties.empty()) add_range(declined_ranges_, assignment.reach);
    return std::nullopt;
  }
  need.reach = assignment.reach;
  need.is_member = duty->is_member;
  const auto is_own = [&](const auto& holder) { return holder.node == duty->node; };
  need.is_active_member =
      duty->is_member && duty->node->bands.active_mask != 0 &&
      (duty->node->bands.syncing_mask == 0 ||
       std::ranges::any_of(
           ranking.rank_holders(need.entry.address.get_prefix(), placement::Scope::kServing,
                                context_.get_parameters().group_size),
           is_own));
  need.is_next_member = duty->is_next_member;
  return duty->reason;
}

}  // namespace larkspur::replication
