#include "node/replication/fetcher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::replication {
namespace {

// A chunk that has another source leaves one that takes this many times the mean duration.
constexpr int kOverdueFactor = 8;
constexpr Duration kMinOverdueDuration = 1min;
// Anyone can start an upload of a paid chunk and never finish it, so repair waits only a minute.
constexpr int kMaxDeferralCount = 1min / kPollInterval;
// Unless the payloads arrive at this rate, which is half of the least download limit.
constexpr double kMinArrivalBytesPerSecond = 32 * kKiB;
constexpr Duration kMaxDeferralPeriod = 8min;
// A source gets as many requests as it serves in this time, from 1 to kMaxRequestsPerSource.
// Further ones would only wait, in memory that this node needs to serve its peers.
constexpr Duration kSourceWindow = 2s;
constexpr int64_t kMaxRequestsPerSource = 4;
// A source that is busy this many times in a row no longer keeps a chunk from a last resort.
constexpr int kMaxBusyCount = 10;
// A transfer between two relayed nodes loads a relay until a hole punch succeeds, which only this
// long a wait justifies.
constexpr Duration kMaxDirectWait = 30s;
constexpr Duration kRateWindow = 20s;
constexpr double kMinBytesPerSecond = 1024;
// Beyond this many, no more transfers run than finish in kRateWindow. More flows would overflow the
// queue of a slow link, and starve each other until they time out.
constexpr size_t kMinConcurrency = 4;
constexpr double kMinWindowCoverage = 0.1;
// The node cannot fetch once this many transfers in a row have failed, over this time.
constexpr size_t kMaxFailureCount = 16;
constexpr Duration kMaxFailureDuration = 3min;
// A node that cannot fetch has failed again by then.
constexpr Duration kFailureLifetime = 2 * kMaxPeerBackoff + kRetryInterval;
static_assert(kMaxDetectionDelay + kMaxFailureDuration + placement::kReturnTimeout +
                  kRetryInterval <
              kRepairDeadline);

}  // namespace

Fetcher::Fetcher(ReplicationContext context, ChunkStore& store, PayloadPool& pool,
                 ChunkAccess& access, SourceTracker& sources, SectionTracker& section)
    : context_(context),
      store_(store),
      pool_(pool),
      access_(access),
      sources_(sources),
      section_(section),
      queue_(context.get_own_id().get_prefix()),
      recent_bytes_(kRateWindow),
      recent_count_(kRateWindow),
      changed_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(dispatch_transfers());
}

NeedQueue& Fetcher::change_queue() {
  if (queue_.get_needs().empty() && context_.get_time() - last_progress_time_ > kRateWindow) {
    activity_start_ = context_.get_time();
    recent_bytes_ = DecayingSum(kRateWindow);
  }
  changed_.notify_all();
  return queue_;
}

Backlog Fetcher::get_backlog() const {
  const Backlog queued = queue_.get_backlog();
  return {queued.chunk_count + unlisted_backlog_.chunk_count,
          queued.byte_count + unlisted_backlog_.byte_count};
}

std::optional<Duration> Fetcher::estimate_backlog_duration() const {
  const uint64_t backlog_bytes = get_backlog().byte_count;
  if (backlog_bytes == 0) return 0s;
  const TimePoint now = context_.get_time();
  if (last_progress_time_ <= activity_start_ || now - last_progress_time_ > 3 * kRateWindow) {
    return std::nullopt;
  }
  const double window_s = to_seconds(kRateWindow);
  const double bytes_per_second = std::max(
      recent_bytes_.get_value(now) / (window_s * compute_window_coverage()), kMinBytesPerSecond);
  return from_seconds(static_cast<double>(backlog_bytes) / bytes_per_second);
}

Result<> Fetcher::check_spare_link() const {
  const bool is_slow = durations_.get_min_rtt() > kRateWindow / int{kMinConcurrency} &&
                       context_.get_time() - last_progress_time_ < kMaxPeerBackoff;
  if (!is_slow) return {};
  return make_busy_error("the node needs its slow link for its own repair", kMaxPeerBackoff);
}

bool Fetcher::has_recent_failure() const {
  return context_.get_time() - last_failure_time_ < kFailureLifetime;
}

bool Fetcher::is_failing() const {
  const TimePoint limit_time = context_.get_time() - kMaxFailureDuration;
  if (!has_recent_failure() || urgent_failure_count_ < kMaxFailureCount ||
      first_failure_time_ > limit_time)
    return false;
  const placement::SectionView& view = *section_.get_view();
  placement::SlotRanking ranking(view);
  return queue_.has_need([&](const Need& need) {
    return need.queue_time <= limit_time &&
           is_holder_majority(view, ranking, need.entry.address.get_prefix(),
                              {need.sources.data(), need.sources.size()});
  });
}

bool Fetcher::is_stalled() const {
  // Pushed chunks can fill a slow link, so that the own transfers time out.
  if (context_.transport.get_statistics().received_payload_bytes - received_bytes_at_failure_ >=
      kMaxChunkSize / 4)
    return false;
  return has_recent_failure() && failure_count_ >= kMinConcurrency && urgent_failure_count_ > 0 &&
         !queue_.get_needs().empty() &&
         context_.get_time() - first_failure_time_ >= kTransferIdleTimeout;
}

bool Fetcher::has_overdue_member_copy(bool excludes_forwards) const {
  const TimePoint limit_time = context_.get_time() - kForwardingDelay;
  return queue_.has_need([&](const Need& need) {
    return need.get_urgency() == Urgency::kRepair && need.queue_time <= limit_time &&
           (!excludes_forwards || need.forward_deadline <= limit_time);
  });
}

bool Fetcher::start_link_test() {
  const TimePoint now = context_.get_time();
  if (failure_count_ == 0 || (urgent_failure_count_ == 0 && now < next_link_test_time_))
    return false;
  next_link_test_time_ = now + kRetryInterval;
  return true;
}

size_t Fetcher::get_concurrency_limit() const {
  // A repair's first bytes predict those of a whole window. Half of that is safe, because
  // concurrent transfers finish together.
  const TimePoint now = context_.get_time();
  const double coverage = std::clamp(2 * compute_window_coverage(), kMinWindowCoverage, 1.0);
  const double predicted_count = recent_bytes_.get_value(now) / kMaxChunkSize / coverage;
  return std::max(kMinConcurrency,
                  static_cast<size_t>(std::max(recent_count_.get_value(now), predicted_count)));
}

bool Fetcher::record_deferral() {
  const TimePoint now = context_.get_time();
  const uint64_t received_bytes = context_.transport.get_statistics().received_payload_bytes;
  if (!deferral_period_ || now - deferral_period_->last_time > kTransferIdleTimeout)
    deferral_period_ = {.start_time = now, .initial_received_bytes = received_bytes};
  DeferralPeriod& period = *deferral_period_;
  period.last_time = now;
  period.max_arrival_count = std::max(period.max_arrival_count, access_.count_arrivals());
  const uint64_t byte_count = received_bytes - period.initial_received_bytes;
  const Duration duration = now - period.start_time;
  return duration < kMaxDeferralPeriod && byte_count <= period.max_arrival_count * kMaxChunkSize &&
         static_cast<double>(byte_count) >
             kMinArrivalBytesPerSecond * to_seconds(duration - kForwardingDelay);
}

double Fetcher::compute_window_coverage() const {
  return 1 - std::exp(to_seconds(activity_start_ - context_.get_time()) / to_seconds(kRateWindow));
}

Task<> Fetcher::dispatch_transfers() {
  while (true) {
    const auto is_running = [&](const auto& queued) {
      return running_addresses_.contains(queued.need->entry.address);
    };
    while (running_addresses_.size() >= get_concurrency_limit() ||
           std::ranges::all_of(queue_.get_needs(), is_running))
      co_await changed_.wait();
    pool_.set_band_count(context_.membership.get_own_record()->active_mask.count_bands());
    // A listed size could be false, so every transfer reserves the largest one.
    auto permit = co_await pool_.acquire(PayloadClass::kRepairWrite,
                                         context_.membership.get_own_record()->key, kMaxChunkSize);
    std::optional<Transfer> transfer;
    // After a pause, the view may lack the nodes that have joined meanwhile.
    if (permit && access_.check_capacity() && section_.has_complete_view())
      transfer = select_transfer();
    if (!transfer) {
      if (permit) pool_.shrink_permit(*std::exchange(*permit, nullptr), 0);
      co_await changed_.wait_for(kPollInterval / 4);
      continue;
    }
    transfer->is_urgent = transfer->need.is_endangered() ||
                          transfer->need.get_urgency() <= Urgency::kRepair || start_link_test();
    running_addresses_.insert(transfer->need.entry.address);
    running_sources_.insert(transfer->source->id.get_prefix());
    tasks_.spawn(run_transfer(*std::move(transfer), *std::move(permit)));
  }
}

std::optional<Fetcher::Transfer> Fetcher::select_transfer() const {
  const TimePoint now = context_.get_time();
  const bool is_relayed = context_.membership.get_own_record()->is_relayed();
  const Duration remaining = estimate_backlog_duration().value_or(now - activity_start_);
  std::optional<size_t> waiting_hash;  // Neighboring addresses mostly have the same sources.
  bool has_member_repair = false;
  for (const auto& [need, source_hash] : queue_.get_needs()) {
    if (source_hash == waiting_hash) continue;
    // A standby copy would take a share of the link from a member copy that only waits for its
    // source.
    if (has_member_repair && need->get_urgency() == Urgency::kRefill && !need->is_endangered() &&
        !need->replaces_stored_copy)
      break;
    has_member_repair |= need->get_urgency() == Urgency::kRepair && !need->is_endangered();
    if (running_addresses_.contains(need->entry.address) ||
        (context_.get_time() < need->forward_deadline && access_.has_recent_forward()))
      continue;
    // Judged by `remaining` alone, a repair would slow down as it shrinks, and never end in time.
    const Duration age = need->get_urgency() == Urgency::kRepair ? now - need->queue_time : 0s;
    if (const auto source = select_source(*need, is_relayed && age + remaining < kMaxDirectWait))
      return Transfer{*need, section_.get_view()->find_peer(*source)->record};
    waiting_hash = source_hash;
  }
  return std::nullopt;
}

std::optional<uint64_t> Fetcher::select_source(const Need& need, bool avoids_relays) const {
  std::optional<uint64_t> best_source;
  std::pair best_key{Duration::max(), uint64_t{0}};
  const auto is_last_resort = [&](uint64_t peer) {
    return sources_.has_declined(peer) ||
           (avoids_relays && section_.get_view()->find_peer(peer)->record->is_relayed());
  };
  const bool has_alternative = std::ranges::any_of(need.sources, [&](uint64_t peer) {
    return !is_last_resort(peer) && !sources_.is_suspended(peer) &&
           !(sources_.is_backing_off(peer) && sources_.get_source(peer).busy_count > kMaxBusyCount);
  });
  for (const uint64_t peer : need.sources) {
    if (sources_.is_backing_off(peer) || (has_alternative && is_last_resort(peer))) continue;
    const SourceTracker::Source& source = sources_.get_source(peer);
    const bool is_proven =
        source.get_rtt().has_sample() && source.get_failure_count() == 0 && source.busy_count == 0;
    const auto request_count = static_cast<int64_t>(running_sources_.count(peer));
    if (!is_proven && request_count > 0) continue;
    const Duration duration =
        (source.get_rtt().has_sample() ? source.get_rtt() : durations_).get_smoothed_rtt();
    // The second element makes nodes choose differently among untried sources.
    const std::pair key{duration * (request_count + 1),
                        peer * (section_.get_view()->own_id_prefix | 1)};
    if (key >= best_key) continue;
    best_key = key;
    const bool has_room =
        request_count == 0 || (request_count < kMaxRequestsPerSource && key.first <= kSourceWindow);
    best_source = has_room ? std::optional(peer) : std::nullopt;
  }
  return best_source;
}

bool Fetcher::is_displaced_by_returning_peers(const Need& need) const {
  if (context_.get_time() - need.queue_time > kMaxDetectionDelay || !section_.is_view_outdated())
    return false;
  const std::vector<RecordPtr> holders = context_.membership.rank_nearest(
      need.entry.address.get_prefix(), context_.get_parameters().get_copy_count(),
      PositionSet::kActiveAndSyncing);
  return std::ranges::count(holders, context_.get_own_id(), &NodeRecord::id) == 0 &&
         std::ranges::any_of(holders, [&](const RecordPtr& holder) {
           return section_.get_view()->find_peer(holder->id.get_prefix()) == nullptr;
         });
}

Task<> Fetcher::run_transfer(Transfer transfer, PayloadPool::PermitPtr permit) {
  const ChunkAddress& address = transfer.need.entry.address;
  const Result<> stored = co_await transfer_chunk(transfer, std::move(permit));
  if (stored) {
    queue_.complete_need(address);
    listeners_.on_progress(address, transfer.source->id.get_prefix());
  } else if (classify_error(stored.error()) == ErrorClass::kLocal) {
    co_await sleep_for(context_.loop, kPollInterval);
  } else {
    record_error(transfer, stored.error());
  }
  running_addresses_.erase(address);
  running_sources_.erase(running_sources_.find(transfer.source->id.get_prefix()));
  changed_.notify_all();
}

Task<Result<>> Fetcher::transfer_chunk(const Transfer& transfer, PayloadPool::PermitPtr permit) {
  const ChunkAddress& address = transfer.need.entry.address;
  const bool fills_link = access_.is_being_forwarded(address) && record_deferral();
  const bool is_arriving = fills_link || (access_.is_arriving(address) &&
                                          transfer.need.deferral_count < kMaxDeferralCount);
  queue_.update_need(address, [&](Need& need) {
    if (is_arriving && !fills_link) ++need.deferral_count;
    return true;
  });
  const ChunkAccess::Arrival arrival(access_, address);
  Result<StoredChunk> chunk = make_error(ErrorCode::kBusy, "the transfer is deferred");
  CO_ASSIGN_OR_RETURN(const bool is_listed, co_await contains_chunk(store_, address));
  const bool is_stored = is_listed && !transfer.need.replaces_stored_copy;
  if (!is_stored && !is_arriving && !is_displaced_by_returning_peers(transfer.need))
    chunk = co_await download_chunk(transfer);
  if (!chunk) pool_.shrink_permit(*permit, 0);
  if (is_stored) co_return {};
  CO_RETURN_IF_ERROR(chunk);

  const uint64_t byte_count = chunk->payload.get_size();
  chunk->payload = chunk->payload.attach_resource(std::move(permit));
  CO_RETURN_IF_ERROR(co_await arrival.store_chunk(*std::move(chunk), PayloadClass::kRepairWrite));
  ++context_.counters.fetched_chunk_count;
  failure_count_ = urgent_failure_count_ = 0;
  last_progress_time_ = context_.get_time();
  recent_bytes_.add_value(last_progress_time_, static_cast<double>(byte_count));
  recent_count_.add_value(last_progress_time_, 1);
  // The other sources could all fail before the remaining holders have heard from them.
  if (transfer.need.is_endangered()) section_.announce_address(address);
  co_return {};
}

Task<Result<StoredChunk>> Fetcher::download_chunk(const Transfer& transfer) {
  const Need& need = transfer.need;
  wire::FetchChunkRequest request;
  request.set_address(need.entry.address.to_bytes());
  request.set_repair_rank(compute_request_rank(need));
  request.set_is_busy_retry(need.sources.size() == 1 ||
                            sources_.has_declined(transfer.source->id.get_prefix()));
  const TimePoint start = context_.get_time();
  sources_.record_request(transfer.source->id);
  auto call =
      call_rpc(context_.transport, get_destination(*transfer.source), request,
               {.timeout = kTransferIdleTimeout,
                .priority = transfer.is_urgent ? Priority::kUrgentRepair : Priority::kBackground,
                .max_response_payload_size = kMaxChunkSize,
                .is_idle_timeout = true});
  const Duration limit =
      std::max(kMinOverdueDuration, kOverdueFactor * durations_.get_smoothed_rtt());
  auto result =
      co_await race(context_.loop, std::move(call), fail_when_overdue(need.entry.address, limit));
  const Duration duration = context_.get_time() - start;
  // An overdue transfer counts too, so that the limit grows if the own link is the cause.
  if (result ? result->payload.get_size() == kMaxChunkSize : duration >= limit)
    durations_.add_sample(duration, context_.get_time());
  CO_ASSIGN_OR_RETURN(auto reply, std::move(result));
  context_.counters.fetched_bytes += reply.payload.get_size();
  CO_RETURN_IF_ERROR(
      co_await access_.verify_chunk(need.entry.address, reply.body.proof(), reply.payload));
  sources_.record_transfer(transfer.source->id, duration);
  co_return StoredChunk{std::move(reply.payload), reply.body.proof().SerializeAsString()};
}

// The first list that names a chunk starts its transfer, so other sources may become known later.
Task<Result<Reply<wire::FetchChunkResponse>>> Fetcher::fail_when_overdue(ChunkAddress address,
                                                                         Duration limit) const {
  const TimePoint deadline = context_.get_time() + kMaxCallDuration;
  const auto has_other_source = [&](const Need& need) {
    return need.entry.address == address && need.sources.size() > 1;
  };
  co_await sleep_for(context_.loop, limit);
  while (context_.get_time() < deadline && !queue_.has_need(has_other_source))
    co_await sleep_for(context_.loop, kTransferIdleTimeout);
  co_return std::unexpected(Error{.code = ErrorCode::kTimeout,
                                  .message = "the transfer is overdue",
                                  .timeout_phase = CallPhase::kRequest});
}

// Orders by the need's priority, and then puts the node that would finish last first. With equal
// shares of the sources, the node that lacks the most would be left to fetch alone at the end.
uint32_t Fetcher::compute_request_rank(const Need& need) const {
  constexpr uint32_t kMaxDurationS = (1 << 24) - 1;
  const double duration_s = to_seconds(estimate_backlog_duration().value_or(Duration::max()));
  return need.get_priority() * (kMaxDurationS + 1) + kMaxDurationS -
         static_cast<uint32_t>(std::min<double>(duration_s, kMaxDurationS));
}

void Fetcher::record_error(const Transfer& transfer, const Error& error) {
  const uint64_t peer = transfer.source->id.get_prefix();
  if (error.code != ErrorCode::kBusy) {
    spdlog::debug("cannot fetch chunk {} from node {}: {}", transfer.need.entry.address.to_hex(),
                  transfer.source->id.to_hex(), error.message);
  }
  const bool has_refused = classify_error(error) == ErrorClass::kRejected;
  const auto keep_unless_only_source = [&](const Need& need) {
    if (need.sources.size() > 1 || need.sources.front() != peer) return true;
    record_coverage<"replication.need_given_up">();
    listeners_.on_give_up(need.entry.address, peer, has_refused);
    return false;
  };
  if (has_refused) {
    queue_.update_need(transfer.need.entry.address, [&](Need& need) {
      listeners_.on_refusal(need, peer);
      if (!keep_unless_only_source(need)) return false;
      need.sources.erase(std::ranges::remove(need.sources, peer).begin(), need.sources.end());
      return true;
    });
    return;
  }
  if (error.code == ErrorCode::kBusy) {
    sources_.record_busy(transfer.source->id, error, transfer.need.sources.size() == 1);
  } else {
    sources_.record_failure(transfer.source->id, error);
    if (!has_recent_failure()) failure_count_ = urgent_failure_count_ = 0;
    last_failure_time_ = context_.get_time();
    if (transfer.is_urgent) ++urgent_failure_count_;
    if (failure_count_++ == 0) {
      first_failure_time_ = context_.get_time();
      received_bytes_at_failure_ = context_.transport.get_statistics().received_payload_bytes;
    }
  }
  if (sources_.is_suspended(peer)) queue_.update_needs(keep_unless_only_source);
}

}  // namespace larkspur::replication
