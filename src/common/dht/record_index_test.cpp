#include "common/dht/record_index.hpp"

#include <gtest/gtest.h>

#include <map>

namespace larkspur::dht {
namespace {

constexpr int kSectionDepth = 3;

RecordPtr generate_record(Random& random, const NodeId& id, bool is_splitting) {
  NodeRecord record{.id = id};
  record.endpoint.address = IpAddress::from_v4(random.generate_below(40) << 8);
  const uint64_t mask = 1 + random.generate_below(0xffff);
  record.set_bands({random() % 4 == 0 ? 0 : mask, ~mask & 0xffff,
                    is_splitting ? random.generate_below(4) : 0, kSectionDepth});
  if (random() % 3 == 0) record.route.relays.emplace_back();
  return std::make_shared<const NodeRecord>(std::move(record));
}

// The parameter tells whether records also have bands in the parent section.
class RecordIndexTest : public testing::TestWithParam<bool> {};

TEST_P(RecordIndexTest, AgreesWithAScanOfAllRecordsAfterRandomChanges) {
  SeededRandom random(1);
  std::vector<NodeId> ids(150);
  for (NodeId& id : ids) id = random.generate_id<NodeId>();
  RecordIndex index;
  std::map<NodeId, RecordPtr> model;
  for (int step = 0; step < 1000; ++step) {
    const NodeId& id = ids[random.generate_below(ids.size())];
    if (random() % 4 == 0) {
      index.erase_record(id.get_prefix());
      model.erase(id);
    } else {
      index.insert_record(model[id] = generate_record(random, id, GetParam()));
    }
    std::vector<RecordPtr> records;
    records.reserve(model.size());
    for (const auto& entry : model) records.push_back(entry.second);
    ASSERT_TRUE(std::ranges::equal(index.get_records(), records));

    const Query query{random(), 1 + random.generate_below(20),
                      step % 2 == 0 ? PositionSet::kActive : PositionSet::kActiveAndSyncing,
                      step % 3 == 0 ? FailureDomain::kSubnet : FailureDomain::kNode};
    ASSERT_EQ(index.rank_records(query, kSectionDepth),
              rank_nodes(records, query.target, query.count, query.failure_domain, query.set));

    std::erase_if(records, std::mem_fn(&NodeRecord::is_relayed));
    std::ranges::sort(records, {},
                      [&](const RecordPtr& node) { return node->id.get_prefix() ^ query.target; });
    records.resize(std::min(records.size(), query.count));
    ASSERT_EQ(index.list_next_hops(query.target, query.count), records);
  }
}

INSTANTIATE_TEST_SUITE_P(Splits, RecordIndexTest, testing::Bool());

}  // namespace
}  // namespace larkspur::dht
