#include "common/dht/peer_table.hpp"

#include <algorithm>

#include "common/core/check.hpp"

namespace larkspur::dht {

bool has_same_route(const NodeRecord& verified, const NodeRecord& other) {
  if (!verified.is_relayed()) return !other.is_relayed() && verified.endpoint == other.endpoint;
  const auto& relays = verified.route.relays;
  return get_failure_domain(verified) == get_failure_domain(other) &&
         std::ranges::find_first_of(relays, other.route.relays) != relays.end();
}

void PeerTable::set_depth(int depth) {
  // Each node keeps other peers, which spreads the load of lookups and probes.
  SeededRandom random(own_id_prefix_);
  for (int index = std::exchange(depth_, depth); index < depth; ++index) {
    const auto bucket = index_.get_records(get_bucket_range(index));
    std::vector<RecordPtr> records(bucket.begin(), bucket.end());
    std::ranges::shuffle(records, random);
    for (size_t kept_count = 0; const RecordPtr& record : records) {
      if (record->is_relayed() || ++kept_count > kBucketSize) erase_peer(record->id);
    }
  }
}

bool PeerTable::has_room_for(const NodeRecord& record) const {
  const uint64_t id_prefix = record.id.get_prefix();
  if (!record.has_positions() || id_prefix == own_id_prefix_) return false;
  const bool is_present = index_.find_record(id_prefix) != nullptr;
  if (is_sibling(record)) return is_present || get_peer_count() < kMaxPeerCount;
  const AddressRange bucket = get_bucket_range(std::countl_zero(id_prefix ^ own_id_prefix_));
  return !record.is_relayed() && (is_present || index_.get_records(bucket).size() < kBucketSize);
}

void PeerTable::update_record(RecordPtr record) {
  const RecordPtr old_record = index_.find_record(record->id);
  check_invariant(old_record && has_same_route(*old_record, *record), "only a dial admits a route");
  index_.insert_record(std::move(record));
}

}  // namespace larkspur::dht
