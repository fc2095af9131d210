#include "retention/departure.hpp"

#include <algorithm>
#include <array>

#include "core/backoff.hpp"

namespace larkspur::retention {
namespace {

// Covers two checks and the delay between them.
constexpr Duration kVerdictLifetime = 3 * replication::kHandoffInterval;
constexpr int kSampleAttemptCount = 3;

}  // namespace

Departure::Departure(replication::ReplicationContext context, ChunkStore& store,
                     HoldingVerifier& verifier, replication::OfferSender& sender)
    : context_(context),
      store_(store),
      verifier_(verifier),
      sender_(sender),
      monitor_(context, store, verifier, sender),
      check_requested_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

std::optional<Duration> Departure::get_verdict_age() const {
  return store_.get_usage().unreadable_segment_count > 0 || corrupt_count_ > 0
             ? std::nullopt
             : get_confirmation_age();
}

bool Departure::is_blocked() const {
  return lacks_holders() || lacks_space_ || (get_confirmation_age() && !get_verdict_age());
}

std::optional<Duration> Departure::get_confirmation_age() const {
  const auto age = verdict_age_.transform(&Stopwatch::get_elapsed_time);
  return age > kVerdictLifetime || store_.get_usage().recovery_count != recovery_count_
             ? std::nullopt
             : age;
}

std::string Departure::describe_progress() const {
  if (get_verdict_age()) return "all chunks are handed off: it is safe to switch off";
  if (get_confirmation_age()) {
    const std::string cause =
        corrupt_count_ > 0
            ? fmt::format("{} corrupt or missing ones are not known to have {} other copies",
                          corrupt_count_, context_.get_parameters().group_size)
            : fmt::format("{} segment files are partly unreadable or missing, and may hold others",
                          store_.get_usage().unreadable_segment_count);
    return fmt::format(
        "the intact chunks are handed off, but {}; check the disk and its cable, restart the node, "
        "and keep the data directory; if the damage is permanent, run 'larkspur-node leave "
        "--ignore-damaged'",
        cause);
  }
  if (lacks_holders()) {
    return fmt::format(
        "cannot hand chunks off: that takes active nodes in {} other failure domains, and there "
        "are {}; keep the node running",
        context_.get_parameters().group_size, holder_count_);
  }
  if (lacks_space_) {
    return "cannot hand all chunks off: too many of the other holders are full; keep the node "
           "running, and ask the administrator for more nodes";
  }
  if (last_unproved_count_ > 0) {
    return fmt::format(
        "handing chunks off: {} are not yet proved by {} other holders; keep the node running",
        *last_unproved_count_, context_.get_parameters().group_size);
  }
  return fmt::format("handing chunks off: {} of {} are checked; keep the node running",
                     checked_count_, store_.get_usage().chunk_count);
}

Task<> Departure::run_passes() {
  std::vector<Interval> intervals;
  for (Backoff delay(replication::kMinPeerBackoff, replication::kHandoffInterval);;) {
    // The first delay lets the other holders learn that this node has withdrawn.
    if (!is_check_requested_) co_await check_requested_.wait_for(delay.take_delay(context_.random));
    if (std::exchange(is_check_requested_, false)) monitor_.forget_confirmations();
    if (const uint64_t count = store_.get_usage().recovery_count;
        std::exchange(recovery_count_, count) != count)
      restart_checks();
    const bool had_verdict = verdict_age_.has_value();
    const uint64_t previous_declined_count = std::exchange(declined_count_, 0);
    co_await run_pass(intervals);
    lacks_space_ = previous_declined_count > 0 && declined_count_ >= previous_declined_count;
    if (had_verdict && !verdict_age_) delay.reset();
  }
}

Task<> Departure::run_pass(std::vector<Interval>& intervals) {
  if (std::exchange(needs_full_pass_, false)) {
    intervals = {Interval{}};
    checked_count_ = 0;
  }
  unproved_count_ = 0;
  for (const Interval& interval : std::exchange(intervals, {}))
    co_await verify_interval(interval, intervals);
  last_unproved_count_ = unproved_count_;
  if (intervals.empty() && !needs_full_pass_) co_await update_verdict();
}

Task<> Departure::update_verdict() {
  const Stopwatch age(context_.loop);
  // The verdict must cover a segment that was just restored. A disk that fails here can still hand
  // its readable chunks off.
  const Result<> refreshed = co_await store_.refresh_index();
  if (!refreshed && refreshed.error().code == ErrorCode::kTimeout) co_return;
  if (store_.get_usage().recovery_count != recovery_count_) co_return request_check();
  const bool is_sample_proved = co_await verify_sample();
  if (!is_sample_proved) verdict_age_.reset();
  const auto addresses = co_await monitor_.find_unconfirmed_chunks();
  if (!addresses || !addresses->empty()) verdict_age_.reset();
  const Result<size_t> corrupt_count = co_await count_corrupt_chunks();
  verdict_age_.reset();
  if (!addresses || !corrupt_count || needs_full_pass_) co_return;
  corrupt_count_ = *corrupt_count;
  if (addresses->empty() && is_sample_proved) {
    verdict_age_ = age;
    holder_count_ = SIZE_MAX;
  }
  last_unproved_count_ = addresses->size();
  for (std::span remaining(*addresses); !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kMaxProvedAddressCount));
    remaining = remaining.subspan(batch.size());
    unproved_count_ += co_await hand_off_chunks({batch.begin(), batch.end()});
    last_unproved_count_ = unproved_count_ + remaining.size();
  }
}

Task<Result<size_t>> Departure::count_corrupt_chunks() {
  CO_ASSIGN_OR_RETURN(const auto addresses, co_await store_.list_corrupt_chunks());
  size_t count = 0;
  for (std::span remaining(addresses); !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kMaxOfferedAddressCount));
    remaining = remaining.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(auto offers,
                        co_await make_offers(batch, context_.get_parameters().get_copy_count()));
    count += (co_await monitor_.query_holders(std::move(offers))).size();
  }
  co_return count;
}

Task<bool> Departure::verify_sample() {
  auto entries = co_await store_.list_chunks({}, context_.random.generate_id<ChunkAddress>(),
                                             kMaxProvedAddressCount);
  if (entries && entries->empty())
    entries = co_await store_.list_chunks({}, std::nullopt, kMaxProvedAddressCount);
  if (!entries) co_return false;
  std::vector<ChunkAddress> addresses(entries->size());
  std::ranges::transform(*entries, addresses.begin(), &ChunkEntry::address);
  // The indexes are asked first, because a failed proof removes a corrupt copy from them.
  auto offers = co_await make_offers(addresses, context_.get_parameters().get_copy_count());
  if (!offers || !(co_await monitor_.query_holders(*std::move(offers))).empty()) {
    monitor_.forget_confirmations();
    co_return false;
  }
  for (int attempt = 0; attempt < kSampleAttemptCount; ++attempt) {
    co_await remove_proved_addresses(addresses);
    if (addresses.empty()) co_return true;
    verdict_age_.reset();
    co_await sleep_for(context_.loop, replication::kMinPeerBackoff);
  }
  // The holders list chunks that they cannot prove, so their indexes confirm nothing.
  restart_checks();
  co_return false;
}

Task<> Departure::remove_proved_addresses(std::vector<ChunkAddress>& addresses) {
  const HoldingVerifier::Lock lock(verifier_, addresses);
  for (const ChunkAddress& address : co_await verifier_.verify_holdings(lock))
    std::erase(addresses, address);
}

Task<> Departure::verify_interval(Interval interval, std::vector<Interval>& remaining) {
  while (true) {
    const auto entries = co_await store_.list_chunks({}, interval.after, kMaxProvedAddressCount);
    if (!entries) co_return remaining.push_back(interval);
    std::vector<ChunkAddress> addresses;
    for (const ChunkEntry& entry : *entries) {
      if (!interval.last || entry.address <= *interval.last) addresses.push_back(entry.address);
    }
    if (addresses.empty()) co_return;
    if (const size_t unproved_count = co_await hand_off_chunks(addresses)) {
      unproved_count_ += unproved_count;
      if (remaining.empty() || remaining.back().last != interval.after)
        remaining.push_back(interval);
      remaining.back().last = addresses.back();
    }
    checked_count_ += addresses.size();
    interval.after = addresses.back();
  }
}

Task<Result<std::vector<replication::Offer>>> Departure::make_offers(
    std::span<const ChunkAddress> addresses, size_t target_count) {
  std::vector<replication::Offer> offers;
  for (const ChunkAddress& address : addresses) {
    CO_ASSIGN_OR_RETURN(auto holders, co_await verifier_.find_other_holders(address));
    holder_count_ = holders.size();
    holders.resize(std::min(holders.size(), target_count));
    offers.push_back({address, std::move(holders)});
  }
  co_return offers;
}

// A standby stands in for a member that fails or is slow, so that one such member cannot prevent
// leaving. The last attempt waits for slow targets.
Task<size_t> Departure::hand_off_chunks(std::vector<ChunkAddress> addresses) {
  const NetworkParameters& parameters = context_.get_parameters();
  using replication::OfferKind;
  const std::array<std::pair<size_t, OfferKind>, 4> attempts = {
      {{0, OfferKind::kDeparture},
       {parameters.group_size, OfferKind::kDeparture},
       {parameters.get_copy_count(), OfferKind::kDeparture},
       {parameters.get_copy_count(), OfferKind::kHandoff}}};
  for (const auto& [target_count, kind] : attempts) {
    auto offers = co_await make_offers(addresses, target_count);
    if (!offers) break;
    const auto results = co_await sender_.send_offers(*offers, kind);
    for (size_t index = 0; kind == OfferKind::kHandoff && index < results.size(); ++index) {
      const size_t full_count = results[index].full_count;
      if (full_count > 0 && (*offers)[index].targets.size() - full_count < parameters.group_size)
        ++declined_count_;
    }
    co_await remove_proved_addresses(addresses);
    // A pass can take hours once the targets have space again.
    if (target_count > 0 && addresses.size() < offers->size()) lacks_space_ = false;
    if (addresses.empty()) break;
  }
  co_return addresses.size();
}

}  // namespace larkspur::retention
