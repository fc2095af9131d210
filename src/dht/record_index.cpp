#include "dht/record_index.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/check.hpp"

namespace larkspur::dht {
namespace {

constexpr uint64_t kSlotMask = RecordIndex::kMaxRecordCount - 1;
constexpr uint64_t kActiveBit = RecordIndex::kMaxRecordCount;
constexpr uint64_t kTagMask = kActiveBit | kSlotMask;

template <typename Visit>
void visit_entries(const NodeRecord& record, RecordIndex::Slot slot, Visit visit) {
  for (const Position position : record.active_positions) {
    visit((position & ~kTagMask) | kActiveBit | slot);
  }
  for (const Position position : record.syncing_positions) visit((position & ~kTagMask) | slot);
}

// Returns whether `value` was absent.
template <typename Container>
bool append_unique(Container& values, const typename Container::value_type& value) {
  if (std::ranges::find(values, value) != values.end()) return false;
  values.push_back(value);
  return true;
}

}  // namespace

RecordIndex::Slot RecordIndex::insert_record(RecordPtr record) {
  // The erased slot is the next one to be reused, so the node keeps it.
  if (const auto old_slot = find_slot(record->id.get_prefix())) erase_record(*old_slot);
  if (free_slots_.empty()) {
    check_invariant(records_.size() < kMaxRecordCount, "a slot fits in an index entry");
    free_slots_.push_back(records_.size());
    records_.emplace_back();
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  visit_entries(*record, slot, [&](uint64_t entry) { entries_.insert(entry); });
  slots_by_id_prefix_.emplace(record->id.get_prefix(), slot);
  records_[slot] = std::move(record);
  return slot;
}

void RecordIndex::erase_record(Slot slot) {
  const RecordPtr record = std::move(records_[slot]);
  visit_entries(*record, slot, [&](uint64_t entry) { entries_.erase(entry); });
  slots_by_id_prefix_.erase(record->id.get_prefix());
  free_slots_.push_back(slot);
}

std::optional<RecordIndex::Slot> RecordIndex::find_slot(uint64_t id_prefix) const {
  const auto entry = slots_by_id_prefix_.find(id_prefix);
  if (entry == slots_by_id_prefix_.end()) return std::nullopt;
  return entry->second;
}

RecordPtr RecordIndex::find_record(const NodeId& id) const {
  const auto slot = find_slot(id.get_prefix());
  return slot && records_[*slot]->id == id ? records_[*slot] : nullptr;
}

std::vector<RecordPtr> RecordIndex::list_records() const {
  std::vector<RecordPtr> records;
  records.reserve(get_record_count());
  std::ranges::copy_if(records_, std::back_inserter(records), &RecordPtr::operator bool);
  return records;
}

std::vector<RecordPtr> RecordIndex::sample_records(Random& random, size_t count) const {
  std::vector<RecordPtr> sample;
  if (get_record_count() <= 4 * count) {
    std::ranges::sample(list_records(), std::back_inserter(sample), static_cast<int>(count),
                        random);
    std::ranges::shuffle(sample, random);
    return sample;
  }
  while (sample.size() < count) {
    if (const RecordPtr& record = records_[random.generate_below(records_.size())]) {
      append_unique(sample, record);
    }
  }
  return sample;
}

// The entries that share a prefix with `target` are contiguous, and nearer than all others. The
// visited interval grows by one such subtree at a time.
template <typename Visit>
void RecordIndex::visit_nearest(Position target, Visit visit) const {
  auto first = entries_.lower_bound(target);
  auto end = first;
  boost::container::small_vector<uint64_t, 64> distances;
  const auto get_left = [&] { return *std::prev(first) ^ target; };
  while (first != entries_.begin() || end != entries_.end()) {
    uint64_t nearest = kUnboundedRadius;
    if (first != entries_.begin()) nearest = get_left();
    if (end != entries_.end()) nearest = std::min(nearest, *end ^ target);
    const uint64_t radius = kUnboundedRadius >> std::countl_zero(nearest | kTagMask);
    distances.clear();
    while (first != entries_.begin() && get_left() <= radius)
      distances.push_back(*--first ^ target);
    while (end != entries_.end() && (*end ^ target) <= radius) distances.push_back(*end++ ^ target);
    std::sort(distances.begin(), distances.end());
    for (const uint64_t distance : distances) {
      if (!visit(distance ^ target)) return;
    }
  }
}

uint64_t RecordIndex::collect_nearest(const Query& query, std::vector<Slot>& slots) const {
  uint64_t radius = kUnboundedRadius;
  std::vector<IpAddress> subnets;
  slots.reserve(query.count + 1);
  visit_nearest(query.target, [&](uint64_t entry) {
    const uint64_t distance = (entry ^ query.target) | kTagMask;
    if (distance > radius) return false;
    const Slot slot = entry & kSlotMask;
    if (query.set == PositionSet::kActive && (entry & kActiveBit) == 0) return true;
    if (!append_unique(slots, slot)) return true;
    const bool uses_subnets = query.failure_domain == FailureDomain::kSubnet;
    if (uses_subnets) append_unique(subnets, records_[slot]->endpoint.address.get_subnet());
    if ((uses_subnets ? subnets.size() : slots.size()) >= query.count) radius = distance;
    return true;
  });
  return radius;
}

std::vector<RecordIndex::Slot> RecordIndex::list_nearest_slots(const Query& query) const {
  std::vector<Slot> slots;
  collect_nearest(query, slots);
  return slots;
}

std::vector<RecordPtr> RecordIndex::list_nearest_records(const Query& query) const {
  const std::vector<Slot> slots = list_nearest_slots(query);
  std::vector<RecordPtr> nearest;
  nearest.reserve(slots.size() + 1);
  for (const Slot slot : slots) nearest.push_back(records_[slot]);
  return nearest;
}

std::vector<RecordPtr> RecordIndex::rank_records(const Query& query,
                                                 const RecordPtr& extra_record) const {
  std::vector<RecordPtr> nearest = list_nearest_records(query);
  if (extra_record) nearest.push_back(extra_record);
  return rank_nodes(nearest, query.target, query.count, query.failure_domain, query.set);
}

uint64_t RecordIndex::compute_radius(const Query& query) const {
  std::vector<Slot> slots;
  return get_record_count() < query.count ? kUnboundedRadius : collect_nearest(query, slots);
}

size_t RecordIndex::count_active_nodes(AddressRange range, size_t limit) const {
  boost::container::small_vector<Slot, 8> slots;
  for (auto entry = entries_.lower_bound(range.first);
       entry != entries_.end() && *entry <= range.get_last() && slots.size() < limit; ++entry) {
    if ((*entry & kActiveBit) != 0) append_unique(slots, *entry & kSlotMask);
  }
  return slots.size();
}

}  // namespace larkspur::dht
