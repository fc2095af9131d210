#include "retention/departure.hpp"

#include <algorithm>

#include "core/backoff.hpp"

namespace larkspur::retention {

Departure::Departure(replication::ReplicationContext context, ChunkStore& store,
                     HoldingVerifier& verifier, replication::OfferSender& sender)
    : context_(context), store_(store), verifier_(verifier), sender_(sender), tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

std::string Departure::describe_progress() const {
  if (is_complete()) return "all chunks are handed off: it is safe to switch off";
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
    co_await sleep_for(context_.loop, delay.take_delay(context_.random));
    if (is_complete_ && !co_await verify_sample()) restart_checks();
    if (std::exchange(needs_full_pass_, false)) {
      intervals = {Interval{}};
      checked_count_ = 0;
    }
    unproved_count_ = 0;
    for (const Interval& interval : std::exchange(intervals, {}))
      co_await verify_interval(interval, intervals);
    last_unproved_count_ = unproved_count_;
    is_complete_ = intervals.empty() && !needs_full_pass_;
  }
}

Task<bool> Departure::verify_sample() {
  auto entries = co_await store_.list_chunks({}, context_.random.generate_id<ChunkAddress>(),
                                             kMaxProvedAddressCount);
  if (entries && entries->empty())
    entries = co_await store_.list_chunks({}, std::nullopt, kMaxProvedAddressCount);
  if (!entries) co_return false;
  std::vector<ChunkAddress> addresses(entries->size());
  std::ranges::transform(*entries, addresses.begin(), &ChunkEntry::address);
  co_return co_await hand_off_chunks(std::move(addresses)) == 0;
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

// A standby stands in for a member that fails, so that one such member cannot prevent leaving.
Task<size_t> Departure::hand_off_chunks(std::vector<ChunkAddress> addresses) {
  const NetworkParameters& parameters = context_.get_parameters();
  for (const size_t target_count :
       {size_t{0}, parameters.group_size, parameters.get_copy_count()}) {
    std::vector<replication::Offer> offers;
    for (size_t index = 0; target_count > 0 && index < addresses.size(); ++index) {
      auto holders = co_await verifier_.find_other_holders(addresses[index]);
      if (!holders) co_return addresses.size();
      holders->resize(std::min(holders->size(), target_count));
      offers.push_back({addresses[index], *std::move(holders)});
    }
    co_await sender_.send_offers(std::move(offers), replication::OfferKind::kHandoff);
    const HoldingVerifier::Lock lock(verifier_, addresses);
    for (const ChunkAddress& address : co_await verifier_.verify_holdings(lock))
      std::erase(addresses, address);
    if (addresses.empty()) break;
  }
  co_return addresses.size();
}

}  // namespace larkspur::retention
