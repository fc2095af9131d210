// One attempt of ChunkSender::run_delivery, which runs the routes that its RouteSchedule starts.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "client/chunk_transfer/chunk_sender.hpp"
#include "client/chunk_transfer/route_schedule.hpp"
#include "common/block_transfer/progress_monitor.hpp"
#include "common/block_transfer/range_transfer.hpp"
#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {
namespace {

// A faster transfer gains nothing from ranges, and a slower one should be able to resume.
constexpr Duration kMinRangedDuration = 250ms;
constexpr Duration kMaxWholeDuration = 10s;
// One flow fills a link that needs this long for a chunk, and further ones would starve each other.
constexpr Duration kOneFlowDuration = 3s;
// A further flow needs about this long for its dial and first blocks.
constexpr Duration kMinCatchUpDuration = 700ms;
constexpr Duration kMinHedgeDelay = 6s;
constexpr Duration kMinUrgentHedgeDelay = 1s;
// A dial, the admission, and the slow start of one block.
constexpr int kFirstBlockRoundTripCount = 10;
constexpr Duration kMaxBusyDuration = 45s;
// A slow receiver looks like a slow link if no other transfer has been faster. Only a trial with a
// second receiver tells them apart.
constexpr Duration kMinSuspectDuration = 20s;
constexpr Duration kMaxReceiverTrialDuration = 30s;
constexpr Duration kReceiverTrialInterval = 10min;
constexpr double kBusyShareGain = 1.0 / 32;
// A node keeps an offer waiting for at most 2 s.
constexpr Duration kAdmissionTimeout = 2500ms;
constexpr size_t kMaxOfferCountPerRoute = 8;
constexpr double kUnresponsiveCostFactor = 16;
// A standby needs a copy anyway, but its own receipt does not count.
constexpr double kStandbyCostFactor = 1.3;
// A dead coordinator is noticed after this long.
constexpr Duration kReceiptWaitDuration = 5s;

}  // namespace

class ChunkSender::Delivery {
 public:
  Delivery(ChunkSender& sender, const Job& job)
      : sender_(sender),
        loop_(sender.context_.loop),
        window_(sender.window_),
        job_(job),
        view_(job.view),
        chunk_(loop_, job.payload),
        changed_(loop_),
        routes_(loop_) {}

  Task<Result<bool>> run() {
    const TimePoint deadline = loop_.get_time() + 2 * kMaxCallDuration;
    routes_.spawn(watch_group());
    while (!view_.is_saved()) {
      progress_.poll_count(loop_.get_time());
      const RouteSchedule::Step step = schedule_.choose_step(get_conditions());
      if (step == RouteSchedule::Step::kFail || loop_.get_time() > deadline) {
        if (!error_.is_answer) error_.message += view_.describe_refusals();
        co_return std::unexpected(error_);
      }
      if (step == RouteSchedule::Step::kStartCoordinator) {
        start_coordinator_route();
      } else if (step == RouteSchedule::Step::kWait && is_receiver_suspect()) {
        start_coordinator_route(true);
      } else if (step == RouteSchedule::Step::kWait || !try_start_copy()) {
        co_await changed_.wait_for(sender_.has_urgent_tail() ? block_transfer::kCheckInterval : 1s);
      }
    }
    // Direct copies have overtaken the coordinator, whose request is now cancelled.
    if (has_sent_ && !job_.queue_entry.was_handed_over()) {
      const std::vector<NodeStatement> receipts = view_.list_receipts();
      const auto is_relayed = [](const auto& receipt) { return receipt.signer->is_relayed(); };
      sender_.caller_.start_forwarding(view_, std::ranges::min(receipts, {}, is_relayed).signer);
    }
    co_return has_sent_;
  }

 private:
  using Candidate = UploadScheduler::Candidate;

  RouteSchedule::Conditions get_conditions() const {
    const Duration transfer_duration = window_.estimate_transfer_duration().value_or(0s);
    RouteSchedule::Conditions conditions{
        .now = loop_.get_time(),
        .has_spare_capacity = sender_.has_urgent_tail() && window_.has_spare_capacity(),
        .is_small = chunk_.get_size() <= kMaxSmallChunkSize,
        .may_hedge = !has_begun_transfer() || sender_.has_hedge_budget(),
        .transfer_timeout = std::max(4 * transfer_duration, kMinHedgeDelay)};
    conditions.path_rtt = window_.estimate_path_rtt();
    if (is_transfer_stalled()) conditions.transfer_timeout = 0s;
    if (conditions.is_small && sender_.has_urgent_tail())
      conditions.unused_member_count = list_copy_receivers().size();
    if (!conditions.has_spare_capacity) return conditions;
    conditions.are_copies_cheap = sender_.are_copies_cheap();
    conditions.missing_receipt_count =
        sender_.context_.get_parameters().get_majority() - view_.list_receipts().size();
    if (sender_.has_copy_budget()) conditions.unused_member_count = list_copy_receivers().size();
    // A slow link that moves blocks at its full rate can seem underused between two of them.
    const Duration block_timeout =
        std::min(window_.estimate_link_duration() / 2, conditions.transfer_timeout);
    conditions.transfer_timeout =
        std::max({kMinUrgentHedgeDelay, kFirstBlockRoundTripCount * window_.estimate_path_rtt(),
                  block_timeout});
    return conditions;
  }

  // A node that has not admitted its offer has got no payload. A relay hides the admission.
  bool has_begun_transfer() const { return progress_.is_admitted() || !progress_.has_count(); }

  bool is_transfer_stalled() const {
    if (!progress_.has_count() || schedule_.is_handed_over) return false;
    Duration timeout = kAdmissionTimeout + kFirstBlockRoundTripCount * window_.estimate_path_rtt();
    if (progress_.is_admitted()) timeout = std::max(timeout, kMinHedgeDelay);
    // The sockets of a slow link take bytes only now and then.
    if (window_.has_steady_rate()) timeout += window_.estimate_link_duration();
    return loop_.get_time() - progress_.get_progress_time() >= timeout;
  }

  // A relay reads a payload even if its target then refuses it, so a relayed node that has failed
  // must first answer poll_members.
  bool may_use_node(const NodeRecord& node) const {
    return !used_ids_.contains(node.id) &&
           (!node.is_relayed() || !view_.has_failed(node.id) || view_.has_receipt(node.id));
  }

  std::vector<RecordPtr> list_copy_receivers() const {
    std::vector<RecordPtr> members = view_.list_members();
    std::erase_if(members, [&](const RecordPtr& member) {
      return view_.has_receipt(member->id) || !may_use_node(*member);
    });
    return members;
  }

  bool is_receiver_suspect() const {
    const TimePoint now = loop_.get_time();
    return !schedule_.is_handed_over && !schedule_.is_waiting && schedule_.coordinator_count > 0 &&
           schedule_.started_coordinator_count < RouteSchedule::kMaxCoordinatorCount &&
           now - transfer_start_time_ >= kMinHedgeDelay && now >= sender_.receiver_trial_time_ &&
           window_.estimate_transfer_duration() > kMinSuspectDuration &&
           !sender_.is_network_overloaded();
  }

  // Ends the route unless it takes the chunk several times faster than the first one would.
  Task<Result<>> run_trial_route() {
    sender_.receiver_trial_time_ = loop_.get_time() + kReceiverTrialInterval;
    const Duration timeout =
        std::min(window_.estimate_transfer_duration().value_or(kMinSuspectDuration) / 4,
                 kMaxReceiverTrialDuration);
    const size_t route_number = schedule_.started_coordinator_count;
    std::optional<Result<>> result;
    // A saved chunk cancels its routes.
    const ScopeExit allow_next_trial([&] {
      if (schedule_.is_handed_over || (result && !*result)) sender_.receiver_trial_time_ = {};
    });
    Condition finished(loop_);
    Task<> route = store_result(run_coordinator_route(true, false), result, finished);
    route.start();
    if (!result) co_await finished.wait_for(timeout);
    if (!result && !schedule_.is_handed_over) {
      if (route_number == schedule_.started_coordinator_count) schedule_.is_waiting = false;
      co_return {};
    }
    if (!result) co_await finished.wait();
    co_return *result;
  }

  void start_coordinator_route(bool is_trial = false) {
    const bool is_hedge = schedule_.started_coordinator_count++ > 0;
    if (is_hedge)
      spdlog::debug("chunk {:016x} gets another coordinator; stalled: {}",
                    view_.get_address().get_prefix(), is_transfer_stalled());
    if (is_hedge) ++sender_.context_.statistics.hedge_count;
    // A silent coordinator uses none of the link, and must get no further chunks.
    if (const auto lease = latest_lease_.lock(); lease && is_transfer_stalled())
      lease->record_error(describe_missing_receipts());
    ++schedule_.coordinator_count;
    schedule_.is_waiting = true;
    routes_.spawn(finish_route(is_trial ? run_trial_route() : run_coordinator_route(is_hedge, true),
                               schedule_.coordinator_count));
  }

  bool try_start_copy() {
    auto permit = window_.try_acquire_extra_flow();
    if (!permit && chunk_.get_size() > kMaxSmallChunkSize) return false;
    std::vector<Candidate> members;
    for (RecordPtr& node : list_copy_receivers()) members.push_back(make_member_candidate(node));
    const RecordPtr member = sender_.scheduler_.select_fastest_holder(members);
    used_ids_.insert(member->id);
    ++sender_.context_.statistics.hedge_count;
    spdlog::debug("chunk {:016x} is copied to {}", view_.get_address().get_prefix(),
                  member->endpoint.to_text());
    ++schedule_.copy_count;
    schedule_.copy_time = loop_.get_time();
    routes_.spawn(finish_route(send_copy(member, std::move(permit)), schedule_.copy_count));
    return true;
  }

  Task<> finish_route(Task<Result<>> route, size_t& running_count) {
    if (const Result<> result = co_await route; !result) error_ = result.error();
    --running_count;
    schedule_.has_ended_route = true;
    changed_.notify_all();
  }

  Task<> watch_group() {
    std::ignore = co_await sender_.watch_group(job_);
    changed_.notify_all();
  }

  void record_progress(bool is_handed_over) {
    schedule_.progress_time = loop_.get_time();
    schedule_.is_handed_over |= is_handed_over;
  }

  Candidate make_member_candidate(const RecordPtr& member) const {
    const bool is_responsive = view_.is_responsive(member->id) || !view_.has_majority_of_quotes();
    return {member, is_responsive ? 1 : kUnresponsiveCostFactor};
  }

  std::vector<Candidate> list_holders() const {
    std::vector<Candidate> holders;
    for (const RecordPtr& member : view_.list_members())
      holders.push_back(make_member_candidate(member));
    for (const RecordPtr& standby : view_.list_standbys()) {
      if (standby->is_relayed()) continue;
      holders.emplace_back(
          standby,
          kStandbyCostFactor * (view_.has_failed(standby->id) ? kUnresponsiveCostFactor : 1));
    }
    return holders;
  }

  // A member that has the chunk forwards it from its disk, which costs the client's link nothing.
  std::vector<Candidate> list_coordinator_choices() const {
    std::vector<Candidate> choices = list_holders();
    std::erase_if(choices, [&](const auto& choice) { return !may_use_node(*choice.record); });
    // A relay's uplink is as scarce as that of a dialable holder that is only busy.
    const bool is_overload_advancing = sender_.is_network_overloaded() &&
                                       loop_.get_time() - sender_.handover_time_ < kMaxBusyDuration;
    const bool avoids_relays =
        job_.retry.get_retry_count() == 0 ||
        (!job_.is_view_stale &&
         (job_.retry.get_elapsed_time() < kMaxBusyDuration || is_overload_advancing));
    const auto get_preference = [&](const Candidate& choice) {
      const NodeId& id = choice.record->id;
      if (view_.has_receipt(id) && !view_.has_failed(id)) return std::pair(0, 3);
      // No estimate of a node's speed may select it again before the others have had their turn.
      const int turn = -job_.queue_entry.get_failure_count(id);
      if (view_.has_receipt(id)) return std::pair(turn, 0);
      return std::pair(turn, choice.record->is_relayed() && avoids_relays ? 1 : 2);
    };
    if (choices.empty()) return choices;
    const auto best_preference = get_preference(std::ranges::max(choices, {}, get_preference));
    std::erase_if(choices,
                  [&](const auto& choice) { return get_preference(choice) < best_preference; });
    return choices;
  }

  // Returns null if no node may coordinate now.
  Task<UploadScheduler::LeasePtr> acquire_coordinator(bool is_hedge, bool needs_slot) {
    UploadScheduler::Request request{
        .address = view_.get_address(),
        .byte_count = chunk_.get_size(),
        .holders = list_coordinator_choices(),
        .is_retry = is_hedge || was_credit_outdated_ || job_.retry.get_retry_count() > 0,
        .job_rank = job_.queue_entry.get_job_rank(),
        .needs_relayed_member =
            std::cmp_less(std::ranges::count(view_.list_members(), false, &NodeRecord::is_relayed),
                          sender_.context_.get_parameters().get_majority())};
    if (request.holders.empty() || view_.is_saved()) co_return nullptr;
    if (!needs_slot || view_.has_receipt(request.holders.front().record->id))
      co_return sender_.scheduler_.overcommit_lease(request);
    request.may_use_outsider = [this, holders = list_holders()](const NodeRecord& node) {
      return may_use_node(node) && !view_.has_failed(node.id) &&
             std::ranges::none_of(
                 holders, [&](const Candidate& holder) { return holder.record->id == node.id; });
    };
    // The holders may have the chunk, also without giving receipts. They then read no payload, but
    // an outsider does.
    if (job_.queue_entry.was_handed_over() || !view_.list_receipts().empty())
      request.may_use_outsider = nullptr;
    auto lease = co_await sender_.scheduler_.acquire_lease(std::move(request));
    co_return sender_.try_admit_transfer(job_) && !view_.is_saved() ? lease : nullptr;
  }

  Task<Result<>> run_coordinator_route(bool is_hedge, bool needs_slot) {
    for (size_t offer_count = 1;; ++offer_count) {
      const TimePoint queue_time = loop_.get_time();
      schedule_.is_waiting = true;
      StageTimes::Scope stage = window_.get_stages().start_stage(Stage::kQueue);
      const UploadScheduler::LeasePtr lease = co_await acquire_coordinator(is_hedge, needs_slot);
      stage = {};
      job_.queue_entry.leave_queue();
      schedule_.is_waiting = false;
      if (!lease) co_return {};
      // Other hedges may have spent the budget during the wait. A trial has its own interval.
      if (is_hedge && needs_slot && has_begun_transfer()) {
        if (!sender_.has_hedge_budget()) co_return {};
        sender_.hedged_bytes_ += chunk_.get_size();
      }
      const TimePoint start_time = loop_.get_time();
      const Result<> result = co_await use_coordinator(lease, is_hedge, queue_time);
      const bool is_busy =
          !result && result.error().is_answer && result.error().code == ErrorCode::kBusy;
      // An immediate refusal shows only that the credit was outdated, so it fails no attempt.
      was_credit_outdated_ =
          is_busy && lease->has_credit() && needs_slot && !schedule_.is_handed_over &&
          loop_.get_time() - start_time < kAdmissionTimeout / 2 + 3 * window_.estimate_path_rtt();
      if (was_credit_outdated_ && offer_count < kMaxOfferCountPerRoute) {
        used_ids_.erase(lease->get_record()->id);
        continue;
      }
      if (is_busy) sender_.busy_share_ = std::lerp(sender_.busy_share_, 1.0, kBusyShareGain);
      co_return result;
    }
  }

  Task<Result<>> use_coordinator(UploadScheduler::LeasePtr lease, bool is_hedge,
                                 TimePoint queue_time) {
    latest_lease_ = lease;
    const RecordPtr coordinator = lease->get_record();
    used_ids_.insert(coordinator->id);
    changed_.notify_all();
    const TimePoint start_time = loop_.get_time();
    StageTimes::Scope stage = window_.get_stages().start_stage(Stage::kTransfer);
    Result<> result;
    if (!view_.has_receipt(coordinator->id)) result = co_await send_to_coordinator(*lease);
    const TimePoint handover_time = loop_.get_time();
    if (result) {
      sender_.busy_share_ = std::lerp(sender_.busy_share_, 0.0, kBusyShareGain);
      lease->record_handover();
      job_.queue_entry.record_handover();
      sender_.handover_time_ = handover_time;
      if (!is_hedge && has_sent_ && chunk_.get_size() == kMaxChunkSize)
        sender_.transfer_durations_.add_sample(handover_time - start_time, handover_time);
      stage = window_.get_stages().start_stage(Stage::kForwarding);
      result = co_await wait_for_majority(coordinator);
    }
    spdlog::debug(
        "chunk {:016x} through {}{}: queue {:.3f} s, transfer {:.3f} s, forwarding {:.3f} s: {}",
        view_.get_address().get_prefix(), is_holder(*coordinator) ? "" : "outsider ",
        coordinator->endpoint.to_text(), to_seconds(start_time - queue_time),
        to_seconds(handover_time - start_time), to_seconds(loop_.get_time() - handover_time),
        result ? "saved" : result.error().message);
    if (result) {
      lease->record_success();
    } else {
      if (result.error().code != ErrorCode::kBusy)
        ++job_.queue_entry.get_failure_count(coordinator->id);
      lease->record_error(result.error());
      view_.add_error(coordinator->id, result.error());
    }
    co_return result;
  }

  bool is_holder(const NodeRecord& node) const {
    return std::ranges::count(view_.list_members(), node.id, &NodeRecord::id) > 0 ||
           std::ranges::count(view_.list_standbys(), node.id, &NodeRecord::id) > 0;
  }

  block_transfer::PushOptions make_push_options(RecordPtr receiver, bool is_urgent) {
    block_transfer::PushOptions options{
        .receiver = std::move(receiver), .request = {}, .uses_ranges = is_urgent};
    options.request.set_is_urgent(is_urgent);
    if (!options.receiver->is_relayed()) {
      // Only a transfer that would outlast the others gets further flows, so all end together.
      options.try_acquire_flow = [this, is_urgent](Duration remaining_duration) {
        if (!is_urgent) remaining_duration += sender_.forward_durations_.get_smoothed_rtt();
        const Duration deadline =
            std::max(sender_.estimate_drain_duration() * 6 / 5, kMinCatchUpDuration);
        return remaining_duration > deadline && sender_.has_hedge_budget()
                   ? window_.try_acquire_catch_up_flow()
                   : nullptr;
      };
    }
    options.may_duplicate = [this] {
      return window_.has_spare_capacity() && sender_.has_hedge_budget();
    };
    options.on_repeated_block = [this](size_t size) { sender_.hedged_bytes_ += size; };
    options.is_one_flow_enough = [this] {
      return window_.estimate_link_duration() >= kOneFlowDuration;
    };
    has_sent_ = true;
    return options;
  }

  Task<Result<>> send_to_coordinator(const UploadScheduler::Lease& lease) {
    record_progress(false);
    transfer_start_time_ = loop_.get_time();
    if (!has_sent_ && job_.retry.get_retry_count() == 0)
      sender_.offered_bytes_ += chunk_.get_size();
    const std::optional<Duration> duration = window_.estimate_transfer_duration();
    const bool is_fast = sender_.transfer_durations_.get_smoothed_rtt() < kMinRangedDuration;
    auto options = make_push_options(lease.get_record(), sender_.has_urgent_tail() && !is_fast);
    // If two coordinators have not admitted an urgent chunk, a member gets it as a plain copy, and
    // then forwards it from its disk.
    const bool is_plain_copy = sender_.has_urgent_tail() && schedule_.coordinator_count > 2 &&
                               std::ranges::count(view_.list_members(), options.receiver) > 0;
    options.request.set_should_forward(!is_plain_copy);
    options.request.set_allows_transit(!is_holder(*options.receiver));
    options.request.set_uses_credit(lease.has_credit() && !is_plain_copy);
    progress_ = {};
    // A relay hides the progress.
    if (!options.receiver->is_relayed())
      options.progress_count = progress_.start_transfer(loop_.get_time());
    options.request.set_fair_share_rank(lease.get_fair_share_rank());
    options.uses_ranges |= (sender_.is_in_tail() && !is_fast) || duration > kMaxWholeDuration ||
                           window_.needs_pacing();
    options.is_paced = [this] { return window_.needs_pacing() && !window_.has_spare_capacity(); };
    options.on_progress = [this] {
      if (!schedule_.is_handed_over) record_progress(false);
    };
    return sender_.caller_.store_chunk(view_, chunk_, std::move(options));
  }

  Task<Result<>> send_copy(RecordPtr member, std::shared_ptr<const void> /*permit*/) {
    record_coverage<"upload.direct_copy">();
    auto options = make_push_options(std::move(member), true);
    options.is_reversed = true;
    co_return co_await sender_.caller_.store_chunk(view_, chunk_, std::move(options));
  }

  Task<Result<>> wait_for_majority(RecordPtr coordinator) {
    record_progress(true);
    const TimePoint start_time = loop_.get_time();
    bool is_pending = true;
    while (is_pending && !view_.is_saved()) {
      const Duration timeout = start_time + sender_.compute_forward_timeout() - loop_.get_time();
      if (timeout <= 0s) break;
      CO_ASSIGN_OR_RETURN(is_pending,
                          co_await sender_.caller_.collect_receipts(
                              view_, coordinator, std::min(kReceiptWaitDuration, timeout)));
    }
    // The view may rank a node that the group omits, and which only its own refusal drops. The next
    // attempt's lookup could end in the minority of a partition instead.
    if (!is_pending && !view_.is_saved()) co_await sender_.poll_members(view_, job_.retry);
    // The coordinator keeps forwarding, and the next attempt asks the members what they have.
    if (!view_.is_saved()) co_return std::unexpected(describe_missing_receipts());
    sender_.forward_durations_.add_sample(loop_.get_time() - start_time, loop_.get_time());
    co_return {};
  }

  Error describe_missing_receipts() const {
    return {.code = ErrorCode::kTimeout,
            .message = fmt::format("chunk {} has {} of the {} receipts that it needs",
                                   view_.get_address().to_hex(), view_.list_receipts().size(),
                                   sender_.context_.get_parameters().get_majority()),
            .timeout_phase = CallPhase::kRequest};
  }

  ChunkSender& sender_;
  EventLoop& loop_;
  TransferWindow& window_;
  const Job& job_;
  GroupView& view_;
  block_transfer::PartialChunk chunk_;
  RouteSchedule schedule_;
  std::set<NodeId> used_ids_;
  bool has_sent_ = false;
  bool was_credit_outdated_ = false;
  // Of the latest offer to a coordinator.
  std::weak_ptr<UploadScheduler::Lease> latest_lease_;
  block_transfer::ProgressMonitor progress_;
  TimePoint transfer_start_time_;
  Error error_ = describe_missing_receipts();
  Condition changed_;
  TaskScope routes_;
};

Task<Result<bool>> ChunkSender::run_delivery(const Job& job) {
  Delivery delivery(*this, job);
  co_return co_await delivery.run();
}

}  // namespace larkspur::chunk_transfer
