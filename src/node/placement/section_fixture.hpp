#pragma once

#include "common/core/random.hpp"
#include "node/placement/section_history.hpp"

namespace larkspur::placement {

// The records of a section, of which the first is the own one, and their history.
struct TestSection {
  explicit TestSection(size_t node_count, int section_depth = 0) {
    parameters.section_depth = section_depth;
    while (records.size() < node_count) add_node({.active_mask = 0xffff});
  }

  // About one node in ten shares its subnet with another.
  void add_node(Bands bands) {
    NodeRecord record{.id = random.generate_id<NodeId>(), .slot_count = parameters.slot_count};
    record.id.bytes[0] >>= parameters.section_depth;
    record.endpoint.address =
        IpAddress::from_v4((records.size() - (records.size() % 20 == 19 ? 1 : 0)) << 8);
    bands.section_depth = parameters.section_depth;
    record.set_bands(bands);
    records.push_back(std::make_shared<const NodeRecord>(std::move(record)));
  }

  void set_bands(size_t index, const Bands& bands) {
    NodeRecord record = *records[index];
    record.set_bands(bands);
    records[index] = std::make_shared<const NodeRecord>(std::move(record));
  }

  const ViewPtr& update_view(Duration elapsed_time = 1s) {
    time += elapsed_time;
    history.update_view(time, records.front(), {records.begin() + 1, records.end()},
                        get_section(*records.front()), parameters, {}, withdrawn_ids);
    return history.get_view();
  }

  // Lets a random node join, fail, restart, activate or change its weight.
  void change_random_node() {
    const size_t index = 1 + random.generate_below(records.size() - 1);
    const BandMask mask = make_position_mask(1 + random.generate_below(kMaxPositionCount));
    const BandMask active_mask = random.generate_below(2) == 0 ? mask : mask & random();
    const Bands bands{active_mask, mask & ~active_mask};
    const uint64_t choice = random.generate_below(4);
    if (choice == 0) {
      add_node(bands);
    } else if (choice == 1) {
      records.erase(records.begin() + static_cast<ptrdiff_t>(index));
    } else {
      set_bands(index, bands);
    }
    update_view(random.generate_below(8) == 0 ? 30min : 20s);
  }

  SeededRandom random{1};
  NetworkParameters parameters;
  std::vector<RecordPtr> records;
  std::vector<NodeId> withdrawn_ids;
  SectionHistory history;
  TimePoint time;
};

}  // namespace larkspur::placement
