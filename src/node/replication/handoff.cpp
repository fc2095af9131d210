#include "node/replication/handoff.hpp"

#include <algorithm>

#include "common/core/backoff.hpp"
#include "common/core/coverage_probe.hpp"
#include "node/replication/stored_sections.hpp"

namespace larkspur::replication {
namespace {

using placement::SectionNode;
using placement::SlotRanking;

// With more sections, each is listed less often, but at least once in kMaxListingInterval.
constexpr size_t kSectionsPerInterval = 4;
constexpr Duration kMaxListingInterval = 4 * kHandoffInterval;
static_assert(kMaxDetectionDelay + kMaxListingInterval + kMaxPeerBackoff < kRepairDeadline);

// A node with another record may have restarted with an empty disk.
bool is_same_version(const RecordPtr& left, const RecordPtr& right) {
  return left->id == right->id && left->sequence == right->sequence;
}

std::vector<RecordPtr> rank_members(SlotRanking& ranking, size_t group_size,
                                    const ChunkAddress& address) {
  std::vector<RecordPtr> members;
  for (const auto& holder :
       ranking.rank_holders(address.get_prefix(), placement::Scope::kExpected, group_size)) {
    members.push_back(holder.node->record);
  }
  return members;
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
    if (!ranges || !co_await follow_store(*ranges)) continue;
    std::erase_if(sections_, [&](const auto& entry) {
      return !std::ranges::binary_search(*ranges, entry.first);
    });
    const Duration interval = std::min<Duration>(
        kHandoffInterval * (ranges->size() / kSectionsPerInterval), kMaxListingInterval);
    bool is_complete = true;
    for (const AddressRange range : *ranges) {
      Section& section = sections_[range];
      if (section.is_confirmed() && context_.get_time() - section.listing_time < interval) continue;
      is_complete_ &= section.is_confirmed();
      section.listing_time = context_.get_time();
      const Duration scan_duration =
          std::min(kHandoffInterval, kMaxListingInterval / std::ssize(*ranges));
      const bool has_succeeded = co_await follow_changes(range, section) &&
                                 co_await continue_first_scan(range, section, scan_duration);
      if (has_succeeded && !section.first_scan.is_finished) delay.reset();
      is_complete &= has_succeeded && section.is_confirmed();
    }
    is_complete_ = is_complete;
  }
}

Task<Result<>> Handoff::follow_store(std::vector<AddressRange> ranges) {
  const uint64_t recovery_count = store_.get_usage().recovery_count;
  if (ranges.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto summaries, co_await store_.summarize_ranges(ranges));
  const bool has_recovered = std::exchange(recovery_count_, recovery_count) != recovery_count;
  for (size_t index = 0; index < ranges.size(); ++index) {
    Section& section = sections_[ranges[index]];
    const uint64_t count = summaries[index].chunk_count;
    section.is_rescan_due |= std::exchange(section.chunk_count, count) < count || has_recovered;
    // A scan that restarted at each change might never reach its end.
    if (section.is_rescan_due &&
        (section.first_scan.is_finished || !section.first_scan.last_address)) {
      section.first_scan = {};
      section.is_rescan_due = false;
    }
  }
  co_return {};
}

Task<Result<std::vector<AddressRange>>> Handoff::list_sections() {
  std::optional<AddressRange> served_range;
  if (context_.membership.get_own_record()->has_positions())
    served_range = context_.membership.get_known_range();
  return list_stored_sections(store_, context_.get_parameters().section_depth, served_range);
}

Task<Result<>> Handoff::follow_changes(AddressRange range, Section& section) {
  CO_ASSIGN_OR_RETURN(auto records, co_await context_.membership.find_section(range.first));
  std::erase_if(records, [&](const RecordPtr& record) {
    return record->id == context_.get_own_id() || !record->has_active_positions();
  });
  if (records.empty())
    co_return make_error(ErrorCode::kUnavailable, "the section has no active node");
  placement::SectionView view =
      placement::make_listed_view(std::move(records), context_.get_parameters());
  if (section.confirmed_view.nodes.empty()) section.confirmed_view = view;
  if (section.failed_ids.empty() &&
      std::ranges::equal(view.nodes, section.confirmed_view.nodes, is_same_version,
                         &SectionNode::record, &SectionNode::record))
    co_return {};

  const size_t group_size = view.parameters.group_size;
  SlotRanking ranking(view);
  SlotRanking confirmed_ranking(section.confirmed_view);
  const auto list_new_members = [&](const ChunkAddress& address) {
    const std::vector<RecordPtr> confirmed = rank_members(confirmed_ranking, group_size, address);
    std::vector<RecordPtr> members = rank_members(ranking, group_size, address);
    std::erase_if(members, [&](const RecordPtr& member) {
      return !section.failed_ids.contains(member->id) &&
             std::ranges::any_of(confirmed, std::bind_front(is_same_version, member));
    });
    return members;
  };
  std::set<NodeId> failed_ids;
  for (Scan scan; !scan.is_finished;) {
    CO_RETURN_IF_ERROR(co_await offer_next_chunks(range, scan, list_new_members, failed_ids));
  }
  section.confirmed_view = std::move(view);
  section.failed_ids = std::move(failed_ids);
  co_return {};
}

Task<Result<>> Handoff::continue_first_scan(AddressRange range, Section& section,
                                            Duration duration) {
  const TimePoint deadline = context_.get_time() + duration;
  SlotRanking ranking(section.confirmed_view);
  const auto list_members =
      std::bind_front(rank_members, std::ref(ranking), context_.get_parameters().group_size);
  while (!section.first_scan.is_finished && context_.get_time() < deadline) {
    CO_RETURN_IF_ERROR(
        co_await offer_next_chunks(range, section.first_scan, list_members, section.failed_ids));
  }
  co_return {};
}

Task<Result<>> Handoff::offer_next_chunks(AddressRange range, Scan& scan,
                                          TargetSelector select_targets,
                                          std::set<NodeId>& failed_ids) {
  // A change concerns few chunks of each page, so several pages share their requests.
  std::vector<Offer> offers;
  Scan next = scan;
  while (!next.is_finished && offers.size() < kMaxOfferedAddressCount / 2) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await store_.list_chunks(range, next.last_address,
                                                    kMaxOfferedAddressCount - offers.size()));
    next.is_finished = entries.empty();
    for (const ChunkEntry& entry : entries) {
      next.last_address = entry.address;
      if (auto targets = select_targets(entry.address); !targets.empty())
        offers.push_back({entry.address, std::move(targets)});
    }
  }
  const std::vector<OfferResult> results =
      co_await sender_.send_offers(offers, OfferKind::kHandoff);
  for (size_t index = 0; index < offers.size(); ++index) {
    for (const RecordPtr& target : offers[index].targets) {
      record_coverage<"replication.handoff_offered">();
      if (std::ranges::count(results[index].answered_ids, target->id) == 0)
        failed_ids.insert(target->id);
    }
  }
  scan = next;
  co_return {};
}

}  // namespace larkspur::replication
