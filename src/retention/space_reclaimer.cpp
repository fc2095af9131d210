#include "retention/space_reclaimer.hpp"

#include <algorithm>

namespace larkspur::retention {
namespace {

// After this many batches in a row without a proof, the rest would fail for the same reason.
constexpr int kMaxFailureCount = 4;

}  // namespace

Task<> SpaceReclaimer::delete_chunks(placement::Role role, uint64_t target_bytes) {
  std::vector<AddressRange> slots = section_.get_index().list_slots(role);
  if (slots.empty()) co_return;
  // Chunks that cannot be proved must not be the first of every attempt.
  std::ranges::rotate(
      slots, slots.begin() + static_cast<ptrdiff_t>(context_.random.generate_below(slots.size())));
  std::vector<ChunkAddress> addresses;
  for (int failure_count = 0;
       failure_count < kMaxFailureCount && store_.get_usage().stored_bytes > target_bytes;) {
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
    failure_count =
        co_await delete_batch(std::move(batch), role, target_bytes) ? 0 : failure_count + 1;
  }
}

Task<bool> SpaceReclaimer::delete_batch(std::vector<ChunkAddress> addresses, placement::Role role,
                                        uint64_t target_bytes) {
  const HoldingVerifier::Lock lock(verifier_, std::move(addresses));
  const std::vector<ChunkAddress> proved_addresses = co_await verifier_.verify_holdings(lock);
  for (const ChunkAddress& address : proved_addresses) {
    if (store_.get_usage().stored_bytes <= target_bytes) break;
    const placement::ViewPtr view = section_.get_view();
    if (get_own_role(*view, placement::SlotRanking(*view).assign_address(address.get_prefix())) >
        role)
      continue;
    if (!co_await store_.remove_chunk(address)) continue;
    ++context_.counters.deleted_chunk_count;
    reconciler_.expect_chunk(address);
  }
  co_return !proved_addresses.empty();
}

}  // namespace larkspur::retention
