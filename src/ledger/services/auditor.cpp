#include "ledger/services/auditor.hpp"

#include <spdlog/spdlog.h>

#include "common/rpc/replication_rpc.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/services/copy_counter.hpp"

namespace larkspur::ledger {
namespace {

// A sample holds 0.5 to 1 chunks with 7 holders, so a node gets 28 to 56 challenges per epoch.
constexpr int64_t kSamplesPerNode = 8;
constexpr int64_t kMinSamplesPerEpoch = 1000;
constexpr Duration kMinInterval = 350ms;
constexpr size_t kMaxConcurrentSampleCount = 64;
// A younger payment's upload may still be in progress.
constexpr Duration kMinPaymentAge = 10min;
// With the default grace period, a challenge is repeated after 1 minute, and at last every 6 hours.
constexpr int kFirstDelayDivisor = 2880;
constexpr int kLastDelayDivisor = 8;
constexpr int kDelayGrowthFactor = 4;
// After this many grace periods, the challenges and the suspension of an absent node end.
constexpr int kExpiryFactor = 7;

// Such a process could not record its results.
bool is_follower(const Context& context) {
  return context.log.get_writer().get_state() == ledger_log::WriterState::kFenced;
}

Task<bool> is_too_full_for_copy(Transport& transport, RecordPtr node, ChunkAddress address) {
  wire::OfferChunksRequest request;
  request.add_addresses(address.to_bytes());
  const auto reply = co_await call_rpc(transport, get_destination(*node), request);
  co_return reply&& std::ranges::count(reply->body.answers(), wire::OFFER_ANSWER_NO_SPACE) > 0;
}

// A full member must release its bands, unless its neighbors have no space for them either.
Task<bool> is_exempt_as_full(Transport& transport, const Holder& holder,
                             const std::vector<Holder>& holders, ChunkAddress address) {
  if (!co_await is_too_full_for_copy(transport, holder.record, address)) co_return false;
  if (holder.role == Holder::Role::kSuspendedStandby) co_return true;
  for (const Holder& other : holders) {
    if (other.record->id == holder.record->id) continue;
    if (co_await is_too_full_for_copy(transport, other.record, address)) co_return true;
  }
  co_return false;
}

}  // namespace

Task<> Auditor::run_audits() {
  TaskScope samples(context_.loop);
  while (true) {
    const Duration interval = co_await compute_interval();
    co_await sleep_for(context_.loop, context_.random.add_jitter(interval));
    co_await samples.wait_until_fewer_than(kMaxConcurrentSampleCount);
    co_await context_.yield_to_payments();
    if (is_follower(context_)) continue;
    samples.spawn(audit_sample());
  }
}

Task<Duration> Auditor::compute_interval() {
  if (interval_) co_return *interval_;
  const auto node_count = co_await context_.read_database(accounting::count_nodes);
  const int64_t sample_count =
      std::max(kSamplesPerNode * node_count.value_or(0), kMinSamplesPerEpoch);
  co_return std::max(context_.get_parameters().epoch_duration / sample_count, kMinInterval);
}

Task<> Auditor::audit_sample() {
  const auto payments =
      co_await context_.read_database(accounting::sample_payments, context_.random());
  if (!payments) co_return;
  const Duration min_age = std::min(kMinPaymentAge, context_.get_parameters().epoch_duration);
  for (const accounting::StoredPayment& payment : *payments) {
    // A payment from the future dates from a clock that was ahead.
    if (std::abs(context_.get_unix_seconds() - payment.unix_time_s) < min_age / 1s) continue;
    if (const auto result = co_await audit_payment(payment); !result) {
      spdlog::debug("the audit of chunk {} has no result: {}", payment.address.to_hex(),
                    result.error().message);
    }
  }
}

Task<Result<>> Auditor::audit_payment(accounting::StoredPayment payment) {
  const SanctionList& sanctions = registry_.get_sanctions();
  CO_ASSIGN_OR_RETURN(const auto holders,
                      co_await find_holders(context_, sanctions, beacons_.get_beacon(),
                                            census_.get_snapshot(), payment.address));
  std::vector<RecordPtr> records(holders.size());
  std::ranges::transform(holders, records.begin(), &Holder::record);
  CO_RETURN_IF_ERROR(co_await registry_.adopt_certificates(std::move(records)));
  CO_ASSIGN_OR_RETURN(accounting::AuditReport report,
                      co_await challenge_holders(context_, payment.address, holders));
  if (report.health == accounting::ChunkHealth::kMissing && !payment.is_known_as_sent()) {
    co_return make_error(ErrorCode::kNotFound, "its payer has not sent it");
  }
  // While the holders are syncing, all copies may still be on earlier ones.
  if (report.health == accounting::ChunkHealth::kMissing &&
      std::ranges::count(holders, Holder::Role::kSubstitute, &Holder::role) > 0) {
    const SnapshotPtr snapshot = census_.get_snapshot();
    if (!snapshot ||
        (co_await count_copies(context_, snapshot, {payment.address}, {})).front() > 0) {
      co_return make_error(ErrorCode::kSyncing, "its holders are still syncing");
    }
  }
  report.price = payment.price;
  report.unix_time_s = context_.get_unix_seconds();
  report.repeat_unix_time_s = report.unix_time_s + compute_repeat_delay(0s) / 1s;
  CO_RETURN_IF_ERROR(co_await context_.write_expiring(accounting::record_audit, report));
  for (const NodeId& id : report.passed_nodes) {
    if (!sanctions.has_open_suspension(id)) continue;
    CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::review_suspension, id));
  }
  co_return {};
}

Duration Auditor::compute_repeat_delay(Duration age) const {
  return std::max<Duration>(1s,
                            std::clamp(kDelayGrowthFactor * age, grace_period_ / kFirstDelayDivisor,
                                       grace_period_ / kLastDelayDivisor));
}

Task<> Auditor::repeat_challenges() {
  while (true) {
    while (is_follower(context_)) co_await sleep_for(context_.loop, 1s);
    const auto due = co_await context_.read_database(accounting::list_due_challenges,
                                                     context_.get_unix_seconds(), grace_period_,
                                                     kMaxConcurrentSampleCount);
    TaskScope repetitions(context_.loop);
    for (const auto& challenge : due.value_or(std::vector<accounting::OpenChallenge>())) {
      repetitions.spawn(repeat_challenge(challenge));
    }
    const bool has_more = repetitions.get_task_count() == kMaxConcurrentSampleCount;
    co_await repetitions.wait_for_all();
    co_await sleep_for(context_.loop, has_more ? 1s : compute_repeat_delay(0s));
  }
}

Task<> Auditor::expire_suspensions() {
  while (true) {
    co_await sleep_for(context_.loop, compute_repeat_delay(grace_period_));
    if (registry_.get_sanctions().list_suspended(context_.get_parameters().section_depth).empty())
      continue;
    std::ignore = co_await context_.write_database(
        accounting::reinstate_absent_nodes,
        context_.get_unix_seconds() - kExpiryFactor * grace_period_ / 1s);
  }
}

Task<> Auditor::repeat_challenge(accounting::OpenChallenge challenge) {
  const NetworkParameters& parameters = context_.get_parameters();
  const auto holders =
      co_await find_holders(context_, registry_.get_sanctions(), beacons_.get_beacon(),
                            census_.get_snapshot(), challenge.address);
  Repetition repetition = Repetition::kInconclusive;
  if (holders) repetition = co_await judge_repetition(challenge, *holders);
  const bool is_conclusive = repetition != Repetition::kInconclusive;
  const int64_t now_s = context_.get_unix_seconds();
  const Duration age = (now_s - challenge.start_unix_time_s) * 1s;
  if (repetition == Repetition::kSettled ||
      (!is_conclusive && age > kExpiryFactor * grace_period_)) {
    std::ignore = co_await context_.write_database(accounting::close_challenge, challenge);
    co_return;
  }

  // Only time in the node's presence counts, so one that returns after days has time to catch up.
  Duration owed_duration = challenge.owed_duration_s * 1s;
  accounting::OpenChallenge updated = challenge;
  if (is_conclusive) {
    owed_duration += compute_repeat_delay(owed_duration);
    updated.owed_duration_s = owed_duration / 1s;
    updated.is_failed |= repetition == Repetition::kUnproved ||
                         std::min(age, owed_duration) > 2 * parameters.standby_refill_delay;
    updated.is_overdue =
        updated.is_failed && age >= grace_period_ && owed_duration >= grace_period_ / 2;
  }
  updated.due_unix_time_s = now_s + compute_repeat_delay(is_conclusive ? owed_duration : age) / 1s;
  const bool may_suspend =
      is_conclusive && std::ranges::none_of(*holders, [&](const Holder& holder) {
        return is_splitting(*holder.record, parameters);
      });
  std::ignore = co_await context_.write_database(accounting::update_challenge, challenge, updated,
                                                 may_suspend);
}

Task<Auditor::Repetition> Auditor::judge_repetition(const accounting::OpenChallenge& challenge,
                                                    const std::vector<Holder>& holders) {
  const NodeId& id = challenge.node_id;
  const SnapshotPtr snapshot = census_.get_snapshot();
  // Other nodes may list one that the ledger cannot reach.
  const RecordPtr record = snapshot ? snapshot->find_record(id) : nullptr;
  if (!record) co_return Repetition::kInconclusive;
  const auto holder =
      std::ranges::find(holders, id, [](const Holder& item) { return item.record->id; });
  if (holder == holders.end()) {
    const bool is_displaced = record->state == NodeState::kActive;
    co_return is_displaced ? Repetition::kSettled : Repetition::kInconclusive;
  }
  const auto report = co_await challenge_holders(context_, challenge.address, holders);
  if (!report) co_return Repetition::kInconclusive;
  if (report->health == accounting::ChunkHealth::kMissing ||
      std::ranges::count(report->passed_nodes, id) > 0) {
    co_return Repetition::kSettled;
  }
  if (holder->role != Holder::Role::kStandby) {
    const bool is_exempt =
        co_await is_exempt_as_full(context_.transport, *holder, holders, challenge.address);
    co_return is_exempt ? Repetition::kSettled : Repetition::kUnproved;
  }

  // A nearly full node gives up its standby copies first. It fails their audits, but is honest.
  if (challenge.is_failed &&
      co_await is_too_full_for_copy(context_.transport, holder->record, challenge.address)) {
    co_return Repetition::kSettled;
  }
  // Surplus copies are no exemption, since most chunks have them. The challenge makes a node fetch
  // one.
  co_return Repetition::kAwaitingRefill;
}

}  // namespace larkspur::ledger
