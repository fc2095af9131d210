#include "replication/handoff.hpp"

#include <algorithm>

#include "core/backoff.hpp"
#include "core/coverage_probe.hpp"

namespace larkspur::replication {
namespace {

using placement::SlotRanking;

// With more sections, each is listed less often, but at least once in kMaxListingInterval.
constexpr size_t kSectionsPerInterval = 4;
constexpr Duration kMaxListingInterval = 4 * kHandoffInterval;
static_assert(kMaxDetectionDelay + kMaxListingInterval + kMaxPeerBackoff < kRepairDeadline);

// A node with another record may have restarted with an empty disk.
std::pair<uint64_t, uint64_t> get_version(const placement::SectionNode& node) {
  return {node.id_prefix, node.record->sequence};
}

}  // namespace

Handoff::Handoff(ReplicationContext context, ChunkStore& store, OfferSender& sender)
    : context_(context), store_(store), sender_(sender), tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

Task<> Handoff::run_passes() {
  for (Backoff delay(kForwardingDelay, kHandoffInterval);;) {
    co_await sleep_for(context_.loop, delay.take_delay(context_.random));
    if (context_.membership.get_reachability() == Reachability::kProbing) continue;
    const auto ranges = co_await list_sections();
    if (!ranges) continue;
    std::erase_if(sections_, [&](const auto& entry) {
      return !std::ranges::binary_search(*ranges, entry.first);
    });
    const Duration interval = std::min<Duration>(
        kHandoffInterval * (ranges->size() / kSectionsPerInterval), kMaxListingInterval);
    bool is_complete = true;
    for (const AddressRange range : *ranges) {
      Section& section = sections_[range];
      const auto is_confirmed = [&] {
        return !section.confirmed_view.nodes.empty() && section.failed_ids.empty();
      };
      if (is_confirmed() && context_.get_time() - section.listing_time < interval) continue;
      is_complete_ &= is_confirmed();
      section.listing_time = context_.get_time();
      is_complete &= co_await offer_section(range, section) && is_confirmed();
    }
    is_complete_ = is_complete;
  }
}

Task<Result<std::vector<AddressRange>>> Handoff::list_sections() {
  std::optional<AddressRange> served_range;
  if (context_.membership.get_own_record()->has_positions())
    served_range = context_.membership.get_known_range();
  std::vector<AddressRange> ranges;
  for (std::optional<ChunkAddress> after; store_.get_usage().chunk_count > 0;) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await store_.list_chunks({}, after, 1));
    if (entries.empty()) break;
    const Position position = entries.front().address.get_prefix();
    const bool is_served = served_range && served_range->contains(position);
    if (!is_served)
      ranges.push_back(
          AddressRange::from_prefix(position, context_.get_parameters().section_depth));
    after = ChunkAddress::from_bytes(
        encode_big_endian((is_served ? *served_range : ranges.back()).get_last()) +
        std::string(ChunkAddress::kSize - sizeof(Position), '\xff'));
  }
  co_return ranges;
}

Task<Result<>> Handoff::offer_section(AddressRange range, Section& section) {
  CO_ASSIGN_OR_RETURN(auto records, co_await context_.membership.find_section(range.first));
  std::erase_if(records, [&](const RecordPtr& record) {
    return record->id == context_.get_own_id() || !record->has_active_positions();
  });
  placement::SectionView view =
      placement::make_listed_view(std::move(records), context_.get_parameters());
  if (section.failed_ids.empty() &&
      std::ranges::equal(view.nodes, section.confirmed_view.nodes, {}, get_version, get_version))
    co_return {};

  SlotRanking ranking(view);
  SlotRanking confirmed_ranking(section.confirmed_view);
  const auto list_new_members = [&](const ChunkAddress& address) {
    const auto rank_members = [&](SlotRanking& source) {
      return source.rank_holders(address.get_prefix(), placement::Scope::kExpected,
                                 view.parameters.group_size);
    };
    const SlotRanking::Holders confirmed = rank_members(confirmed_ranking);
    std::vector<RecordPtr> members;
    for (const auto& [position, node] : rank_members(ranking)) {
      const auto is_same = [&](const auto& other) {
        return get_version(*other.node) == get_version(*node);
      };
      if (section.failed_ids.contains(node->record->id) || std::ranges::none_of(confirmed, is_same))
        members.push_back(node->record);
    }
    return members;
  };

  std::set<NodeId> failed_ids;
  for (std::optional<ChunkAddress> after;;) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await store_.list_chunks(range, after, kMaxOfferedAddressCount));
    if (entries.empty()) break;
    after = entries.back().address;
    std::vector<Offer> offers;
    offers.reserve(entries.size());
    for (const ChunkEntry& entry : entries)
      offers.push_back({entry.address, list_new_members(entry.address)});
    const std::vector<OfferResult> results =
        co_await sender_.send_offers(offers, OfferKind::kHandoff);
    for (size_t index = 0; index < offers.size(); ++index) {
      for (const RecordPtr& target : offers[index].targets) {
        record_coverage<"replication.handoff_offered">();
        if (std::ranges::count(results[index].answered_ids, target->id) == 0)
          failed_ids.insert(target->id);
      }
    }
  }
  section.confirmed_view = std::move(view);
  section.failed_ids = std::move(failed_ids);
  co_return {};
}

}  // namespace larkspur::replication
