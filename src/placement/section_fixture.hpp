#pragma once

#include "core/random.hpp"
#include "placement/section_history.hpp"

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
                        get_section(*records.front()), parameters);
    return history.get_view();
  }

  SeededRandom random{1};
  NetworkParameters parameters{.slot_count = kMaxSlotCount};
  std::vector<RecordPtr> records;
  SectionHistory history;
  TimePoint time;
};

}  // namespace larkspur::placement
