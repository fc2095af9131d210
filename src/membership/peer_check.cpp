#include "membership/peer_check.hpp"

#include "core/async.hpp"
#include "membership/witness_service.hpp"

namespace larkspur::membership {
namespace {

// A dead monitored peer is out after at most 32 s of silence, one tick of Liveness and the three
// timeouts below: 57 s, unless one of the two nodes is overloaded.
constexpr Duration kHeartbeatTimeout = 5s;
constexpr Duration kFirstDialTimeout = 6s;
constexpr Duration kSecondDialTimeout = 10s;
constexpr Duration kRedialDelay = 500ms;
// A peer whose handshakes stall is kept until it has been silent for this long.
constexpr Duration kMaxSilence = 56s;
// Leaves time for both dials.
constexpr Duration kMaxAcknowledgedSilence = 40s;
constexpr Duration kContactPollInterval = 500ms;
// Further dials for a peer that others can reach or that keeps sending pings, and after a dial that
// started when this node had heard from nobody for kMaxConnectedSilence.
constexpr int kExtraDialCount = 3;
constexpr Duration kExtraDialDelay = 2s;
constexpr Duration kMaxConnectedSilence = 5s;
// A node that is cut off keeps its table for this long, since most outages are shorter.
constexpr Duration kMaxOutageTime = 3min;
constexpr Duration kHedgeInterval = 1s;
// The peer may lack CPU time, and each dial costs it a handshake.
constexpr Duration kStalledHedgeInterval = 4s;
constexpr Duration kLimitedDialDelay = 30s;
// A peer that runs sends a heartbeat within this time, which cancels the gossip.
constexpr Duration kStalledGossipDelay = 55s;
constexpr size_t kHelperCount = 2;
// For a peer that has announced its overload.
constexpr int kOverloadTimeoutFactor = 4;
constexpr Duration kMaxOverloadSilence = 3min;

bool is_failure(const Result<>& result) { return !result && !dht::is_busy(result.error()); }

bool is_stalled_handshake(const Result<>& result) {
  return !result && result.error().timeout_phase == CallPhase::kHandshake;
}

}  // namespace

PeerCheck::PeerCheck(LocalView& view, Pinger& pinger, Semaphore& hedge_slots, const NodeId& id,
                     const dht::PeerStatus& status)
    : view_(view),
      pinger_(pinger),
      hedge_slots_(hedge_slots),
      id_(id),
      start_time_(view.get_time()),
      old_status_(status),
      tasks_(view.context.loop) {}

Task<bool> PeerCheck::send_heartbeat() {
  RecordPtr record = view_.find_peer(id_);
  if (!view_.context.transport.is_connected(record->key)) {
    const bool keeps_connection = old_status_.is_monitored;
    const auto result = co_await pinger_.ping_node(
        record, !keeps_connection, scale_timeout(kHeartbeatTimeout), get_priority());
    has_stalled_handshake_ = is_stalled_handshake(result);
    if (is_failure(result)) last_error_ = result.error();
    has_failed_heartbeat_dial_ = is_failure(result);
    co_return !has_failed_heartbeat_dial_;
  }
  const PublicKey key = record->key;
  start_heartbeat(std::move(record));
  PendingPing& heartbeat = *heartbeat_;
  co_await heartbeat.finished.wait_for(
      view_.health.scale_timeout(scale_timeout(kHeartbeatTimeout)));
  // The peer's kernel has the ping, so a dial would only queue behind it, at several times its
  // cost.
  if (!heartbeat.result && view_.context.transport.is_acknowledged(key)) {
    const Duration silence = view_.get_time() - old_status_.contact_time;
    co_await heartbeat.finished.wait_for(scale_timeout(kMaxAcknowledgedSilence) - silence);
  }
  co_return heartbeat.result && !is_failure(*heartbeat.result);
}

void PeerCheck::start_heartbeat(RecordPtr record) {
  PendingPing& heartbeat = heartbeat_.emplace(view_.context.loop);
  tasks_.spawn(run_heartbeat(std::move(record), heartbeat));
}

Task<> PeerCheck::run_heartbeat(RecordPtr record, PendingPing& heartbeat) {
  heartbeat.result = co_await pinger_.ping_node(std::move(record), false, kMaxSilence);
  heartbeat.finished.notify_all();
}

Task<Result<>> PeerCheck::wait_for_late_answer(PendingPing& heartbeat) {
  while (!heartbeat.result || is_failure(*heartbeat.result)) co_await heartbeat.finished.wait();
  co_return Result<>();
}

Task<> PeerCheck::continue_heartbeats() {
  for (;;) {
    co_await sleep_for(view_.context.loop, kHeartbeatTimeout);
    const RecordPtr record = view_.find_peer(id_);
    if (record && view_.table.find_status(id_)->heartbeat_time <= view_.get_time() &&
        view_.context.transport.is_connected(record->key)) {
      std::ignore = co_await pinger_.ping_node(record, false, kMaxSilence);
    }
  }
}

Task<bool> PeerCheck::try_first_dial() {
  if (old_status_.is_monitored) tasks_.spawn(continue_heartbeats());
  if (has_failed_heartbeat_dial_) co_return !view_.find_peer(id_);
  Task<Result<>> dial = dial_peer(kFirstDialTimeout, get_priority());
  if (heartbeat_)
    dial = race(view_.context.loop, wait_for_late_answer(*heartbeat_), std::move(dial));
  const Result<> result = co_await dial;
  if (!result) last_error_ = result.error();
  // The race resumes from the loop, so the peer may have been removed since the dial failed.
  co_return result || !view_.find_peer(id_);
}

// Only this node's own dials evict. What others report merely decides how many it takes.
Task<> PeerCheck::confirm_failure() {
  const RecordPtr record = view_.find_peer(id_);
  if (old_status_.is_reported && last_error_.code == ErrorCode::kConnectionFailed) {
    co_return view_.evict_peer(record, last_error_.message);
  }
  if (has_stalled_handshake_ && !heartbeat_ && view_.context.transport.is_connected(record->key)) {
    start_heartbeat(record);
  }
  if (old_status_.is_monitored && !old_status_.is_reported && !must_limit_dials()) {
    for (RecordPtr& helper : select_helpers()) {
      tasks_.spawn(probe_indirectly(std::move(helper), record));
    }
  }
  for (int dial_count = 0;; ++dial_count) {
    const std::optional<Duration> delay = draw_redial_delay(dial_count);
    if (!delay) break;
    co_await sleep_for(view_.context.loop, *delay);
    const bool was_connected = view_.health.get_silence() < kMaxConnectedSilence;
    const bool was_cut_off = view_.health.is_cut_off();
    const auto result = co_await dial_with_hedges();
    if (result) co_return;
    last_error_ = result.error();
    if (has_timed_out() &&
        ((was_cut_off && view_.health.get_silence() < kMaxOutageTime) ||
         view_.get_time() + kExtraDialDelay + kSecondDialTimeout < get_stall_deadline())) {
      continue;
    }
    if (dial_count >= kExtraDialCount || !is_failure_unconfirmed(was_connected)) break;
  }
  co_await evict_unless_overloaded();
}

std::optional<Duration> PeerCheck::draw_redial_delay(int dial_count) {
  Random& random = view_.context.random;
  const Duration delay = random.add_jitter(dial_count == 0 ? kRedialDelay : kExtraDialDelay);
  if (!must_limit_dials()) return delay;
  const Duration max_delay = get_stall_deadline() - kSecondDialTimeout - view_.get_time();
  if (max_delay < 0s) return std::nullopt;
  return std::min(random.add_jitter(kLimitedDialDelay), max_delay);
}

bool PeerCheck::is_failure_unconfirmed(bool was_connected) const {
  if (answered_probe_count_ == kHelperCount) return true;
  if (failed_probe_count_ > 0 || old_status_.is_reported) return false;
  // The transport's limit on a handshake caps the lengthened timeout, so further dials replace it.
  return has_had_contact() || !was_connected || (has_timed_out() && view_.health.is_delayed());
}

bool PeerCheck::may_be_overload() const {
  return has_stalled_handshake_ ||
         (has_timed_out() && (old_status_.is_overloaded || view_.health.is_delayed()));
}

// Otherwise packet loss may have stalled the handshake. Gossip makes hundreds of nodes check the
// same unmonitored peer.
bool PeerCheck::must_limit_dials() const {
  return has_stalled_handshake_ && (old_status_.is_overloaded || !old_status_.is_monitored);
}

Duration PeerCheck::scale_timeout(Duration timeout) const {
  return old_status_.is_overloaded ? kOverloadTimeoutFactor * timeout : timeout;
}

bool PeerCheck::has_had_contact() const {
  const dht::PeerStatus* status = view_.table.find_status(id_);
  return status != nullptr && status->contact_time > start_time_;
}

// The accepted connection shows that the peer is dialable, and the ping that its process runs.
bool PeerCheck::clear_overloaded_peer() {
  if (!has_stalled_handshake_ || !has_had_contact()) return false;
  view_.table.find_status(id_)->record_successful_dial(view_.get_time());
  return true;
}

// A stopped process accepts connections too, so a stalled handshake alone only postpones eviction.
TimePoint PeerCheck::get_stall_deadline() const {
  if (!has_stalled_handshake_) return start_time_;
  if (view_.health.is_slow()) return start_time_ + kMaxOutageTime;
  // The co-holders of an unmonitored peer know better, and will report it if it has stopped.
  const dht::PeerStatus* status = view_.table.find_status(id_);
  if (old_status_.is_overloaded ||
      (!old_status_.is_monitored && status != nullptr && !status->is_reported)) {
    return start_time_ + kMaxOverloadSilence;
  }
  const TimePoint contact_time = old_status_.contact_time;
  // The silence of a peer that has had no heartbeats says nothing.
  if (old_status_.is_monitored && start_time_ - contact_time < kMaxSilence) {
    return contact_time + kMaxSilence;
  }
  return start_time_ + kMaxSilence;
}

Task<> PeerCheck::evict_unless_overloaded() {
  while (has_timed_out() && view_.get_time() < get_stall_deadline()) {
    const TimePoint due_time = view_.get_time() + kContactPollInterval;
    co_await sleep_for(view_.context.loop, kContactPollInterval);
    if (!view_.find_peer(id_) || clear_overloaded_peer() || view_.health.was_paused(due_time))
      co_return;
  }
  view_.evict_peer(view_.find_peer(id_), last_error_.message, get_gossip_delay());
}

// Gossip makes hundreds of nodes dial the peer, which an overloaded one would not survive.
std::optional<Duration> PeerCheck::get_gossip_delay() const {
  if (!has_timed_out()) return 0s;
  // Only heartbeats tell a stopped peer from an overloaded one, and only if this node is prompt.
  if (!old_status_.is_reported && (!old_status_.is_monitored || view_.health.is_delayed())) {
    return std::nullopt;
  }
  return has_stalled_handshake_ ? kStalledGossipDelay : 0s;
}

// On a link that drops many packets, TCP's exponential backoff stalls one handshake in several for
// longer than any timeout, while a new one is likely to get through.
Task<Result<>> PeerCheck::dial_with_hedges() {
  if (clear_overloaded_peer()) co_return Result<>();
  PendingPing dial(view_.context.loop);
  TaskScope attempts(view_.context.loop);
  attempts.spawn(run_dial_attempt(dial, std::nullopt));
  while (!dial.result) {
    const Duration interval = has_stalled_handshake_ ? kStalledHedgeInterval : kHedgeInterval;
    if (co_await dial.finished.wait_for(interval)) continue;
    if (clear_overloaded_peer()) co_return Result<>();
    if (must_limit_dials() || (old_status_.is_reported && !old_status_.is_monitored)) continue;
    if (auto slot = hedge_slots_.try_acquire())
      attempts.spawn(run_dial_attempt(dial, std::move(slot)));
  }
  co_return view_.find_peer(id_) ? *dial.result : Result<>();
}

// Only the first attempt, which has no `hedge_slot`, can fail the dial.
Task<> PeerCheck::run_dial_attempt(PendingPing& dial, std::optional<Semaphore::Permit> hedge_slot) {
  Result<> result =
      co_await dial_peer(kSecondDialTimeout, hedge_slot ? DialPriority::kNormal : get_priority());
  if (dial.result || (hedge_slot && !result)) co_return;
  dial.result = std::move(result);
  dial.finished.notify_all();
}

Task<Result<>> PeerCheck::dial_peer(Duration timeout, DialPriority priority) {
  const RecordPtr record = view_.find_peer(id_);
  if (!record) co_return Result<>();
  const TimePoint start_time = view_.get_time();
  auto result = co_await pinger_.ping_node(record, true, scale_timeout(timeout), priority);
  dht::PeerStatus* status = view_.table.find_status(id_);
  if (result || !status || status->dial_time > start_time) co_return Result<>();
  if (dht::is_busy(result.error())) {
    if (result.error().is_answer) status->record_successful_dial(view_.get_time());
    co_return Result<>();
  }
  has_stalled_handshake_ |= is_stalled_handshake(result);
  if (result.error().code == ErrorCode::kTimeout && clear_overloaded_peer()) co_return Result<>();
  co_return result;
}

Task<> PeerCheck::probe_indirectly(RecordPtr helper, RecordPtr target) {
  const Endpoint endpoint = target->endpoint;
  const auto outcome = co_await request_dial(view_, std::move(helper), target, endpoint, 0);
  if (outcome == wire::DIAL_OUTCOME_ANSWERED) ++answered_probe_count_;
  if (is_failure_report(outcome)) ++failed_probe_count_;
}

std::vector<RecordPtr> PeerCheck::select_helpers() {
  constexpr size_t kSampleSize = 16;
  auto helpers = view_.table.get_index().sample_records(view_.context.random, kSampleSize);
  std::erase_if(helpers, [&](const RecordPtr& record) {
    const dht::PeerStatus& status = *view_.table.find_status(record->id);
    return record->id == id_ || status.is_suspect || status.is_overloaded;
  });
  std::ranges::partition(helpers, [&](const RecordPtr& record) {
    return view_.context.transport.is_connected(record->key);
  });
  helpers.resize(std::min(helpers.size(), kHelperCount));
  return helpers;
}

DialPriority PeerCheck::get_priority() const {
  return old_status_.is_monitored ? DialPriority::kUrgent : DialPriority::kNormal;
}

}  // namespace larkspur::membership
