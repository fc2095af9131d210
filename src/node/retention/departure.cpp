#include "node/retention/departure.hpp"

#include <algorithm>
#include <array>

#include "common/core/backoff.hpp"

namespace larkspur::retention {
namespace {

// Covers two checks and the delay between them.
constexpr Duration kVerdictLifetime = 3 * replication::kHandoffInterval;
constexpr int kSampleAttemptCount = 3;
// So many intervals are proved concurrently that the own disk sets the rate.
constexpr uint64_t kMaxConcurrentIntervalCount = 8;
constexpr uint64_t kMinIntervalChunkCount = 4 * kMaxProvedAddressCount;
constexpr size_t kMaxUnreadableCount = 32'768;

}  // namespace

Departure::Departure(replication::ReplicationContext context, ChunkStore& store,
                     HoldingVerifier& verifier, replication::OfferSender& sender)
    : context_(context),
      store_(store),
      verifier_(verifier),
      sender_(sender),
      monitor_(context, store, verifier, sender),
      offer_slot_(context.loop, 1),
      check_requested_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

std::optional<Duration> Departure::get_verdict_age() const {
  const StoreUsage usage = store_.get_usage();
  const bool has_damage = usage.unreadable_segment_count + usage.orphaned_segment_count > 0 ||
                          corrupt_count_ > 0 || !unreadable_addresses_.empty() || store_error_;
  return has_damage ? std::nullopt : get_confirmation_age();
}

bool Departure::is_blocked() const {
  return lacks_holders() || lacks_space_ || store_error_ || lookup_error_ ||
         (get_confirmation_age() && !get_verdict_age());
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
    std::string cause =
        store_error_
            ? store_error_->message
            : fmt::format("{} segment files are partly unreadable or missing, and may hold others",
                          store_.get_usage().unreadable_segment_count);
    if (const uint64_t count = store_.get_usage().orphaned_segment_count) {
      cause = fmt::format(
          "{} segment files of an earlier chunks directory or disk are missing, and may hold "
          "others",
          count);
    }
    if (const size_t count = corrupt_count_ + unreadable_addresses_.size()) {
      cause = fmt::format(
          "{} unreadable, corrupt or missing ones are not known to have {} other copies", count,
          context_.get_parameters().group_size);
    }
    return fmt::format(
        "the intact chunks are handed off, but {}; check the disk and its cable, restart the node, "
        "and keep the data directory; if the damage is permanent, run 'larkspur-node leave "
        "--ignore-damaged'",
        cause);
  }
  if (store_error_) {
    return fmt::format(
        "cannot hand chunks off: {}; check the disk and its cable, and keep the node running",
        store_error_->message);
  }
  if (lookup_error_) {
    return fmt::format(
        "cannot hand chunks off: the other holders cannot be found: {}; check the connection, and "
        "keep the node running",
        lookup_error_->message);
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

template <typename T>
Result<T> Departure::note_store_error(Result<T> result) {
  if (!result) {
    store_error_ = result.error();
    store_error_->message.insert(0, "the store cannot be read: ");
    has_pass_failed_ = true;
  }
  return result;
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
    if (!std::exchange(has_pass_failed_, false)) store_error_.reset();
    lacks_space_ = previous_declined_count > 0 && declined_count_ >= previous_declined_count;
    if (had_verdict && !verdict_age_) delay.reset();
  }
}

std::vector<Departure::Interval> Departure::split_store() const {
  const auto section = AddressRange::from_prefix(context_.get_own_id().get_prefix(),
                                                 context_.get_parameters().section_depth);
  const uint64_t count = std::clamp<uint64_t>(
      store_.get_usage().chunk_count / kMinIntervalChunkCount, 1, kMaxConcurrentIntervalCount);
  std::vector<Interval> intervals(count);
  for (uint64_t index = 1; index < count; ++index) {
    const Position position = section.first + (section.get_last() - section.first) / count * index;
    ChunkAddress bound;
    std::ranges::copy(encode_big_endian(position), bound.bytes.begin());
    intervals[index - 1].last = intervals[index].after = bound;
  }
  return intervals;
}

Task<> Departure::run_pass(std::vector<Interval>& intervals) {
  is_full_pass_ = std::exchange(needs_full_pass_, false);
  if (is_full_pass_) {
    intervals = split_store();
    proved_corrupt_addresses_.clear();
    unreadable_addresses_.clear();
    checked_count_ = 0;
  }
  unproved_count_ = 0;
  TaskScope verifications(context_.loop);
  for (const Interval& interval : std::exchange(intervals, {})) {
    co_await verifications.wait_until_fewer_than(kMaxConcurrentIntervalCount);
    verifications.spawn(verify_interval(interval, intervals));
  }
  co_await verifications.wait_for_all();
  last_unproved_count_ = unproved_count_;
  if (!intervals.empty() || needs_full_pass_) co_return;
  co_await update_verdict();
  co_await retry_unreadable_chunks();
}

Task<> Departure::update_verdict() {
  const Stopwatch age(context_.loop);
  // The verdict must cover a segment that was just restored. A disk that fails here can still hand
  // its readable chunks off.
  const Result<> refreshed = note_store_error(co_await store_.refresh_index());
  if (!refreshed && refreshed.error().code == ErrorCode::kTimeout) co_return;
  if (store_.get_usage().recovery_count != recovery_count_) co_return request_check();
  const bool is_sample_proved = co_await verify_sample();
  if (!is_sample_proved) verdict_age_.reset();
  auto addresses = co_await monitor_.find_unconfirmed_chunks();
  if (addresses) {
    std::erase_if(*addresses,
                  [&](const auto& address) { return unreadable_addresses_.contains(address); });
  } else if (addresses.error().code == ErrorCode::kIoError) {
    addresses = note_store_error(std::move(addresses));
  }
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
  CO_ASSIGN_OR_RETURN(const auto addresses,
                      note_store_error(co_await store_.list_corrupt_chunks()));
  size_t count = 0;
  for (std::span remaining(addresses); !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kMaxOfferedAddressCount));
    remaining = remaining.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(auto offers,
                        co_await make_offers(batch, context_.get_parameters().get_copy_count()));
    const auto unlisted_addresses = co_await monitor_.query_holders(std::move(offers));
    std::vector<ChunkAddress> unproved_addresses;
    for (const ChunkAddress& address : batch) {
      if (std::ranges::count(unlisted_addresses, address) > 0) {
        proved_corrupt_addresses_.erase(address);
      } else if (!proved_corrupt_addresses_.contains(address)) {
        unproved_addresses.push_back(address);
      }
    }
    count += unlisted_addresses.size() + co_await prove_corrupt_chunks(unproved_addresses);
  }
  co_return count;
}

Task<size_t> Departure::prove_corrupt_chunks(std::span<const ChunkAddress> addresses) {
  size_t unproved_count = 0;
  while (!addresses.empty()) {
    // No verdict rests on a chunk whose proof is pending.
    corrupt_count_ = std::max(corrupt_count_, addresses.size());
    const auto batch = addresses.first(std::min(addresses.size(), kMaxProvedAddressCount));
    addresses = addresses.subspan(batch.size());
    const HoldingVerifier::Lock lock(verifier_, {batch.begin(), batch.end()});
    const auto proved_addresses = co_await verifier_.verify_holdings(lock);
    proved_corrupt_addresses_.insert(proved_addresses.begin(), proved_addresses.end());
    unproved_count += batch.size() - proved_addresses.size();
  }
  co_return unproved_count;
}

Task<> Departure::retry_unreadable_chunks() {
  for (size_t previous_count = SIZE_MAX;
       !unreadable_addresses_.empty() && unreadable_addresses_.size() < previous_count;) {
    previous_count = unreadable_addresses_.size();
    std::vector<ChunkAddress> batch;
    std::ranges::sample(unreadable_addresses_, std::back_inserter(batch), kMaxProvedAddressCount,
                        context_.random);
    if (co_await hand_off_chunks(std::move(batch)) > 0) co_return restart_checks();
  }
}

Task<bool> Departure::verify_sample() {
  auto entries = co_await store_.list_chunks({}, sample_cursor_, kMaxProvedAddressCount);
  if (entries && entries->empty())
    entries = co_await store_.list_chunks({}, std::nullopt, kMaxProvedAddressCount);
  if (!note_store_error(entries)) co_return false;
  std::vector<ChunkAddress> addresses;
  for (const ChunkEntry& entry : *entries) {
    sample_cursor_ = entry.address;
    if (!unreadable_addresses_.contains(entry.address)) addresses.push_back(entry.address);
  }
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
  for (const ChunkAddress& address : co_await verifier_.verify_holdings(lock)) {
    std::erase(addresses, address);
    unreadable_addresses_.erase(address);
  }
}

Task<> Departure::verify_interval(Interval interval, std::vector<Interval>& remaining) {
  std::optional<size_t> last_index;  // Concurrent calls append to `remaining` too.
  while (true) {
    const auto entries =
        note_store_error(co_await store_.list_chunks({}, interval.after, kMaxProvedAddressCount));
    if (!entries) co_return remaining.push_back(interval);
    std::vector<ChunkAddress> addresses;
    for (const ChunkEntry& entry : *entries) {
      if (!interval.last || entry.address <= *interval.last) addresses.push_back(entry.address);
    }
    if (addresses.empty()) co_return;
    if (const size_t unproved_count = co_await hand_off_chunks(addresses)) {
      unproved_count_ += unproved_count;
      if (!last_index || remaining[*last_index].last != interval.after) {
        last_index = remaining.size();
        remaining.push_back(interval);
      }
      remaining[*last_index].last = addresses.back();
    }
    if (is_full_pass_) checked_count_ += addresses.size();
    interval.after = addresses.back();
  }
}

Task<Result<std::vector<replication::Offer>>> Departure::make_offers(
    std::span<const ChunkAddress> addresses, size_t target_count) {
  std::vector<replication::Offer> offers;
  for (const ChunkAddress& address : addresses) {
    auto found = co_await verifier_.find_other_holders(address);
    lookup_error_ = found ? std::nullopt : std::optional(found.error());
    CO_ASSIGN_OR_RETURN(auto holders, std::move(found));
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
  std::set<ChunkAddress> unsent_addresses;
  for (const auto& [target_count, kind] : attempts) {
    std::optional<Semaphore::Permit> slot;
    if (target_count > 0) slot.emplace(co_await offer_slot_.acquire());
    auto offers = co_await make_offers(addresses, target_count);
    if (!offers) break;
    const auto results = co_await sender_.send_offers(*offers, kind);
    slot.reset();
    for (size_t index = 0; kind == OfferKind::kHandoff && index < results.size(); ++index) {
      const auto& [address, targets] = (*offers)[index];
      const size_t full_count = results[index].full_count;
      if (full_count > 0 && targets.size() - full_count < parameters.group_size) ++declined_count_;
      if (results[index].stored_count + full_count < targets.size())
        unsent_addresses.insert(address);
    }
    co_await remove_proved_addresses(addresses);
    // A pass can take hours once the targets have space again.
    if (target_count > 0 && addresses.size() < offers->size()) lacks_space_ = false;
    if (addresses.empty()) break;
  }
  size_t unproved_count = 0;
  for (const ChunkAddress& address : addresses) {
    if (!unsent_addresses.contains(address) || !co_await check_unreadable(address))
      ++unproved_count;
  }
  co_return unproved_count;
}

Task<bool> Departure::check_unreadable(ChunkAddress address) {
  // The slot bounds the memory of these reads.
  const Semaphore::Permit slot = co_await offer_slot_.acquire();
  const Result<StoredChunk> chunk = co_await store_.get_chunk(address);
  if (chunk || chunk.error().code == ErrorCode::kNotFound ||
      chunk.error().code == ErrorCode::kCorruptData)
    co_return false;
  if (chunk.error().code == ErrorCode::kIoError &&
      unreadable_addresses_.size() < kMaxUnreadableCount)
    unreadable_addresses_.insert(address);
  if (!unreadable_addresses_.contains(address)) std::ignore = note_store_error(chunk);
  co_return unreadable_addresses_.contains(address);
}

}  // namespace larkspur::retention
