#include "common/protocol/placement.hpp"

#include <algorithm>
#include <tuple>

namespace larkspur {

AddressRange get_section(const NodeRecord& record) {
  return AddressRange::from_prefix(record.id.get_prefix(),
                                   record.section_depth - (record.parent_mask != 0 ? 1 : 0));
}

IpAddress get_failure_domain(const NodeRecord& record) {
  return get_failure_domain(record.endpoint.address, record.route);
}

uint64_t get_failure_domain_key(const NodeRecord& record) {
  const IpAddress domain = get_failure_domain(record);
  // An IPv6 subnet has only zeros after bit 48, so the set lowest bit marks an IPv4 subnet.
  return domain.is_v4() ? decode_big_endian<uint64_t>(&domain.bytes[8]) << 1 | 1
                        : decode_big_endian<uint64_t>(domain.bytes.data());
}

bool do_failure_domains_overlap(uint64_t left_key, uint64_t right_key) {
  const auto get_pool_key = [](uint64_t key) {
    const bool is_v4 = key >> 33 == 0xffff;
    return key | (is_v4 ? 0x1'ffffU : 0xffff'ffffU);
  };
  return left_key == right_key || get_pool_key(left_key) == right_key ||
         left_key == get_pool_key(right_key);
}

std::vector<Position> list_active_positions(const NodeRecord& record) {
  const auto list_positions = [&](int depth, const BandMask& mask) {
    return BandLayout(record.id.get_prefix(), depth, record.slot_count).list_positions(mask);
  };
  std::vector<Position> positions = list_positions(record.section_depth, record.active_mask);
  std::ranges::copy(list_positions(record.section_depth - 1, record.parent_mask),
                    std::back_inserter(positions));
  std::ranges::sort(positions);
  positions.erase(std::ranges::unique(positions).begin(), positions.end());
  return positions;
}

size_t count_active_positions(const NodeRecord& record) {
  const size_t band_count = record.active_mask.count_bands() + record.parent_mask.count_bands();
  return band_count * record.slot_count / kSlotsPerBlock;
}

std::optional<uint64_t> compute_distance(uint64_t id_prefix, const Bands& bands, size_t slot_count,
                                         Position target, PositionSet set) {
  std::optional<uint64_t> distance;
  const auto add_bands = [&](int depth, const BandMask& mask) {
    if (mask == 0) return;
    const uint64_t band_distance =
        BandLayout(id_prefix, depth, slot_count).find_nearest(target, mask).position ^ target;
    distance = std::min(distance.value_or(band_distance), band_distance);
  };
  add_bands(bands.section_depth,
            bands.active_mask | (set == PositionSet::kActive ? 0 : bands.syncing_mask));
  add_bands(bands.section_depth - 1, bands.parent_mask);
  return distance;
}

std::optional<uint64_t> compute_distance(const NodeRecord& record, Position target,
                                         PositionSet set) {
  return compute_distance(record.id.get_prefix(), record.get_bands(), record.slot_count, target,
                          set);
}

std::vector<RecordPtr> rank_nodes(std::span<const RecordPtr> candidates, Position target,
                                  size_t count, FailureDomain failure_domain, PositionSet set) {
  struct Entry {
    uint64_t distance;
    const RecordPtr* record;
  };
  std::vector<Entry> entries;
  entries.reserve(candidates.size());
  for (const RecordPtr& record : candidates) {
    if (const auto distance = compute_distance(*record, target, set)) {
      entries.push_back({*distance, &record});
    }
  }
  // A heap sorts only as many candidates as the result needs.
  const auto is_farther = [](const Entry& left, const Entry& right) {
    return std::tie(left.distance, (*left.record)->id) >
           std::tie(right.distance, (*right.record)->id);
  };
  std::ranges::make_heap(entries, is_farther);

  std::vector<RecordPtr> ranking;
  for (; !entries.empty() && ranking.size() < count; entries.pop_back()) {
    std::ranges::pop_heap(entries, is_farther);
    const Entry& entry = entries.back();
    const auto shares_subnet = [&](const RecordPtr& nearer) {
      return do_failure_domains_overlap(get_failure_domain_key(*nearer),
                                        get_failure_domain_key(**entry.record));
    };
    if (failure_domain == FailureDomain::kNode || std::ranges::none_of(ranking, shares_subnet)) {
      ranking.push_back(*entry.record);
    }
  }
  return ranking;
}

bool is_plausible_distance(uint64_t distance, const wire::Beacon& beacon) {
  // The number of positions within a distance is Poisson-distributed. With a mean of 128, fewer
  // than 9 has a probability of 1e-15 even if the beacon overestimates the density twofold.
  constexpr double kMaxExpectedPositionCount = 128;
  const double fraction = static_cast<double>(distance) * 0x1p-64;
  return beacon.node_count() < kMinPlausibilityNodeCount ||
         fraction * static_cast<double>(beacon.position_count()) <= kMaxExpectedPositionCount;
}

}  // namespace larkspur
