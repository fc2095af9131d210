#include "dht/peer_table.hpp"

#include <algorithm>

#include "core/check.hpp"

namespace larkspur::dht {
namespace {

// About twice the table of a node with the most positions.
constexpr size_t kMaxPeerCount = 4096;

bool has_position_within(std::span<const Position> positions, Position center, uint64_t radius) {
  return std::ranges::any_of(positions,
                             [&](Position position) { return (position ^ center) <= radius; });
}

bool contains_node(const Neighborhood& neighborhood, const NodeRecord& record) {
  return has_position_within(record.active_positions, neighborhood.position,
                             neighborhood.get_radius(PositionSet::kActive)) ||
         has_position_within(record.syncing_positions, neighborhood.position, neighborhood.radius);
}

size_t count_active(const RecordPtr& record) { return record && record->active_mask != 0 ? 1 : 0; }

}  // namespace

void PeerTable::set_own_positions(std::span<const Position> positions) {
  neighborhoods_.clear();
  for (const Position position : positions) update_radii(neighborhoods_.emplace_back(position));
}

bool PeerTable::is_neighbor(const NodeRecord& record) const {
  return std::ranges::any_of(neighborhoods_, [&](const Neighborhood& neighborhood) {
    return contains_node(neighborhood, record);
  });
}

bool PeerTable::is_close_neighbor(const NodeRecord& record) const {
  return std::ranges::any_of(neighborhoods_, [&](const Neighborhood& neighborhood) {
    const uint64_t radius = neighborhood.get_radius(PositionSet::kActive) / 2;
    return contains_node({neighborhood.position, radius, radius}, record);
  });
}

bool PeerTable::fills_bucket(const NodeRecord& record) const {
  return has_bucket_below(record, kBucketSize);
}

bool PeerTable::is_full() const { return get_peer_count() >= kMaxPeerCount; }

// A position lies in one bucket of each own position. The bucket of the nearest own position is
// contained in the others, so only that one can be the shortest.
bool PeerTable::has_bucket_below(const NodeRecord& record, size_t node_count) const {
  if (neighborhoods_.empty()) return false;
  return std::ranges::any_of(record.active_positions, [&](Position position) {
    uint64_t distance = kUnboundedRadius;
    for (const Neighborhood& neighborhood : neighborhoods_) {
      distance = std::min(distance, position ^ neighborhood.position);
    }
    const auto bucket = AddressRange::from_prefix(position, std::countl_zero(distance | 1) + 1);
    return index_.count_active_nodes(bucket, node_count) < node_count;
  });
}

RecordIndex::Slot PeerTable::store_record(RecordPtr record) {
  const RecordPtr old_record = index_.find_record(record->id);
  const RecordIndex::Slot slot = index_.insert_record(record);
  apply_change(old_record, record);
  return slot;
}

PeerStatus& PeerTable::insert_peer(const VerifiedPeer& peer) {
  const RecordIndex::Slot slot = store_record(peer.get_record());
  statuses_.resize(index_.get_slots().size());
  statuses_[slot].is_present = true;
  return statuses_[slot];
}

void PeerTable::update_record(RecordPtr record) {
  const RecordPtr old_record = index_.find_record(record->id);
  check_invariant(old_record && old_record->endpoint == record->endpoint,
                  "only a dial admits an endpoint");
  store_record(std::move(record));
}

void PeerTable::erase_peer(const NodeId& id) {
  const RecordIndex::Slot slot = *index_.find_slot(id.get_prefix());
  const RecordPtr record = index_.get_slots()[slot];
  index_.erase_record(slot);
  statuses_[slot] = {};
  apply_change(record, nullptr);
}

size_t PeerTable::prune_peers() {
  const size_t old_count = get_peer_count();
  for (size_t slot = 0; slot < statuses_.size(); ++slot) {
    if (!statuses_[slot].is_present || statuses_[slot].is_monitored) continue;
    const NodeRecord& record = *index_.get_slots()[slot];
    if (!is_neighbor(record) && !has_bucket_below(record, kBucketSize + 1)) {
      erase_peer(NodeId(record.id));
    }
  }
  return old_count - get_peer_count();
}

PeerStatus* PeerTable::find_status(const NodeId& id) {
  const auto slot = index_.find_slot(id.get_prefix());
  return slot ? &statuses_[*slot] : nullptr;
}

bool PeerTable::covers_range(Position target, uint64_t distance, PositionSet set) const {
  const uint64_t subtree_mask = kUnboundedRadius >> std::countl_zero(distance | 1);
  return std::ranges::any_of(neighborhoods_, [&](const Neighborhood& neighborhood) {
    return ((target ^ neighborhood.position) | subtree_mask) <= neighborhood.get_radius(set);
  });
}

bool PeerTable::is_near(Position target) const {
  return std::ranges::any_of(neighborhoods_, [&](const Neighborhood& neighborhood) {
    return (target ^ neighborhood.position) / 4 <= neighborhood.get_radius(PositionSet::kActive);
  });
}

std::vector<AddressRange> PeerTable::list_short_buckets(const Neighborhood& neighborhood) const {
  std::vector<AddressRange> buckets;
  for (int depth = 0; kUnboundedRadius >> depth > neighborhood.get_radius(PositionSet::kActive);
       ++depth) {
    const Position sibling = neighborhood.position ^ Position { 1 } << (63 - depth);
    const auto bucket = AddressRange::from_prefix(sibling, depth + 1);
    if (index_.count_active_nodes(bucket, kBucketSize) < kBucketSize) buckets.push_back(bucket);
  }
  return buckets;
}

double PeerTable::estimate_node_count(size_t positions_per_node) const {
  const auto known_count = static_cast<double>(get_peer_count() + 1);
  if (neighborhoods_.empty()) return known_count;
  const double fraction = static_cast<double>(neighborhoods_.front().radius) * 0x1p-64;
  return std::max(known_count, kNeighborCount / fraction / static_cast<double>(positions_per_node));
}

void PeerTable::update_radii(Neighborhood& neighborhood) const {
  neighborhood.radius = index_.compute_radius(
      {neighborhood.position, kNeighborCount, PositionSet::kActiveAndSyncing});
  // The test saves a scan of the whole index while a new network has few active nodes.
  neighborhood.active_radius =
      active_peer_count_ < kActiveNeighborCount
          ? kUnboundedRadius
          : index_.compute_radius({neighborhood.position, kActiveNeighborCount,
                                   PositionSet::kActive, failure_domain_});
}

void PeerTable::apply_change(const RecordPtr& old_record, const RecordPtr& new_record) {
  active_peer_count_ = active_peer_count_ + count_active(new_record) - count_active(old_record);
  for (Neighborhood& neighborhood : neighborhoods_) {
    if ((new_record && contains_node(neighborhood, *new_record)) ||
        (old_record && contains_node(neighborhood, *old_record))) {
      update_radii(neighborhood);
    }
  }
}

}  // namespace larkspur::dht
