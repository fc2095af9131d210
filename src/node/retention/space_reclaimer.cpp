#include "node/retention/space_reclaimer.hpp"

#include <algorithm>

namespace larkspur::retention {
namespace {

// After this many batches in a row without a deletion, the rest would fail for the same reason.
constexpr int kMaxFailureCount = 4;

bool is_timeout(const Result<>& result) {
  return !result && result.error().code == ErrorCode::kTimeout;
}

}  // namespace

bool SpaceReclaimer::has_usable_view() const {
  const Membership& membership = context_.membership;
  return membership.get_reachability() == Reachability::kReachable &&
         (!membership.get_own_record()->has_positions() || membership.has_complete_view());
}

Task<> SpaceReclaimer::delete_chunks(placement::Role role, uint64_t target_bytes, Provers provers,
                                     TimePoint deadline) {
  std::vector<AddressRange> slots = section_.get_index().list_slots(role);
  if (slots.empty()) co_return;
  // Chunks that cannot be proved must not be the first of every attempt.
  std::ranges::rotate(
      slots, slots.begin() + static_cast<ptrdiff_t>(context_.random.generate_below(slots.size())));
  std::vector<ChunkAddress> addresses;
  for (int failure_count = 0; failure_count < kMaxFailureCount &&
                              store_.get_usage().stored_bytes > target_bytes &&
                              context_.get_time() < deadline;) {
    for (; addresses.size() < kMaxProvedAddressCount && !slots.empty(); slots.pop_back()) {
      const auto entries = co_await store_.list_chunks(slots.back(), std::nullopt, SIZE_MAX);
      if (!entries) co_return;
      const placement::SectionView& view = *section_.get_view();
      placement::SlotRanking ranking(view);
      for (const ChunkEntry& entry : *entries) {
        if (get_own_role(view, ranking.assign_address(entry.address.get_prefix())) == role)
          addresses.push_back(entry.address);
      }
    }
    if (addresses.empty()) co_return;
    const auto first =
        addresses.end() - std::min<ptrdiff_t>(std::ssize(addresses), kMaxProvedAddressCount);
    std::vector<ChunkAddress> batch(first, addresses.end());
    addresses.erase(first, addresses.end());
    failure_count = co_await delete_batch(std::move(batch), role, target_bytes, provers)
                        ? 0
                        : failure_count + 1;
  }
}

Task<bool> SpaceReclaimer::delete_batch(std::vector<ChunkAddress> addresses, placement::Role role,
                                        uint64_t target_bytes, Provers provers) {
  const HoldingVerifier::Lock lock(verifier_, std::move(addresses));
  bool has_deleted = false;
  for (const ChunkAddress& address : co_await verifier_.verify_holdings(lock, provers)) {
    if (store_.get_usage().stored_bytes <= target_bytes || lock.have_proofs_expired() ||
        !has_usable_view())
      break;
    const placement::ViewPtr view = section_.get_view();
    if (get_own_role(*view, placement::SlotRanking(*view).assign_address(address.get_prefix())) >
        role)
      continue;
    Result<> result = co_await store_.remove_chunk(address);
    if (is_timeout(result)) {
      // The removal may still run, so the lock is held until a later write has ended.
      while (is_timeout(result)) result = co_await store_.probe_disk();
      reconciler_.expect_chunk(address);
      break;
    }
    if (!result) continue;
    has_deleted = true;
    ++context_.counters.deleted_chunk_count;
    reconciler_.expect_chunk(address);
  }
  co_return has_deleted;
}

}  // namespace larkspur::retention
