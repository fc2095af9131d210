#include "dht/record_index.hpp"

#include <gtest/gtest.h>

#include <map>

namespace larkspur::dht {
namespace {

// Positions share long prefixes, so that some are equal in the bits that the index keeps.
Position generate_position(Random& random) {
  return (random() & 0xf000'0000'0000'0000) | (random() >> random.generate_below(60));
}

RecordPtr generate_record(Random& random, const NodeId& id) {
  NodeRecord record;
  record.id = id;
  record.endpoint.address = IpAddress::from_v4(random.generate_below(40) << 8);
  record.slot_count = kSlotsPerBlock;
  record.set_bands({random.generate_below(16), random.generate_below(4) << 4});
  const BandLayout layout(id.get_prefix(), 0, record.slot_count);
  record.active_positions = layout.list_positions(record.active_mask);
  record.syncing_positions = layout.list_positions(record.syncing_mask);
  return std::make_shared<const NodeRecord>(std::move(record));
}

TEST(RecordIndexTest, RanksAsRankNodesDoesThroughRandomChanges) {
  SeededRandom random(1);
  std::vector<NodeId> ids(200);
  for (NodeId& id : ids) id = random.generate_id<NodeId>();
  RecordIndex index;
  std::map<NodeId, RecordPtr> model;
  for (int step = 0; step < 5000; ++step) {
    const NodeId& id = ids[random.generate_below(ids.size())];
    if (model.contains(id) && random.generate_below(2) == 0) {
      index.erase_record(*index.find_slot(id.get_prefix()));
      model.erase(id);
    } else {
      index.insert_record(model[id] = generate_record(random, id));
    }
    std::vector<RecordPtr> records;
    records.reserve(model.size());
    for (const auto& entry : model) records.push_back(entry.second);
    const Query query{generate_position(random), 1 + random.generate_below(32),
                      step % 2 == 0 ? PositionSet::kActive : PositionSet::kActiveAndSyncing,
                      step % 3 == 0 ? FailureDomain::kSubnet : FailureDomain::kNode};
    const auto expected =
        rank_nodes(records, query.target, query.count, query.failure_domain, query.set);

    ASSERT_EQ(index.get_record_count(), model.size());
    ASSERT_EQ(index.rank_records(query), expected) << "step " << step;
    if (expected.size() < query.count) {
      ASSERT_EQ(index.compute_radius(query), kUnboundedRadius);
    } else {
      ASSERT_GE(index.compute_radius(query),
                compute_distance(*expected.back(), query.target, query.set));
    }
  }
}

TEST(RecordIndexTest, ReplacedRecordKeepsItsSlot) {
  SeededRandom random(1);
  RecordIndex index;
  const auto id = random.generate_id<NodeId>();
  const auto free_slot = index.insert_record(generate_record(random, random.generate_id<NodeId>()));
  const auto slot = index.insert_record(generate_record(random, id));
  index.erase_record(free_slot);
  const RecordPtr replacement = generate_record(random, id);
  EXPECT_EQ(index.insert_record(replacement), slot);
  EXPECT_EQ(index.find_record(id), replacement);
}

}  // namespace
}  // namespace larkspur::dht
