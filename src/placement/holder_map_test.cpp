#include "placement/holder_map.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "core/random.hpp"
#include "protocol/placement.hpp"

namespace larkspur::placement {
namespace {

struct NetworkShape {
  size_t node_count;
  size_t position_count;
  uint32_t subnet_count;  // Zero for the failure domain kNode.
};

std::vector<RecordPtr> rank_by_listed_positions(std::span<const RecordPtr> records, Position target,
                                                size_t count, FailureDomain domain) {
  std::map<uint64_t, RecordPtr> records_by_distance;
  for (const RecordPtr& record : records) {
    uint64_t distance = UINT64_MAX;
    for (const Position position : record->active_positions)
      distance = std::min(distance, position ^ target);
    records_by_distance[distance] = record;
  }
  std::vector<RecordPtr> ranking;
  std::set<IpAddress> subnets;
  for (const auto& [distance, record] : records_by_distance) {
    if (ranking.size() == count) break;
    if (domain == FailureDomain::kNode || subnets.insert(get_failure_domain(*record)).second)
      ranking.push_back(record);
  }
  return ranking;
}

RecordPtr make_record(Random& random, std::vector<Position> positions, uint32_t subnet = 0) {
  NodeRecord record;
  record.id = random.generate_id<NodeId>();
  record.endpoint.address = IpAddress::from_v4(subnet << 8);
  record.active_mask = make_position_mask(positions.size());
  record.active_positions = std::move(positions);
  return std::make_shared<NodeRecord>(std::move(record));
}

// The last record is the own one.
HolderMap compute_map(std::span<const RecordPtr> records, const NetworkParameters& parameters) {
  return compute_holder_map(*records.back(), records.first(records.size() - 1), parameters,
                            [](const NodeRecord&) { return false; });
}

void expect_true_holders(std::span<const RecordPtr> records, const NetworkParameters& parameters,
                         const HolderMap& map, Position target) {
  const auto ranking = rank_by_listed_positions(records, target, parameters.get_copy_count(),
                                                parameters.failure_domain);
  const size_t own_rank = std::ranges::find(ranking, records.back()) - ranking.begin();
  const auto cell_count = std::ranges::count_if(
      map.cells, [target](const Cell& cell) { return cell.pattern.matches(target); });
  ASSERT_EQ(cell_count, own_rank < ranking.size() ? 1 : 0);
  if (cell_count == 0) return;

  const Cell& cell = *map.find_cell(target);
  EXPECT_EQ(cell.is_member, own_rank < parameters.group_size);
  std::vector<RecordPtr> holders = map.list_holders(cell);
  holders.push_back(records.back());
  EXPECT_TRUE(std::ranges::is_permutation(holders, ranking));
  const std::vector<Position>& positions = records.back()->active_positions;
  const auto nearest =
      std::ranges::min_element(positions, {}, [target](Position own) { return own ^ target; });
  EXPECT_TRUE(cell.position_mask >> (nearest - positions.begin()) & 1);
}

class HolderMapShapes : public ::testing::TestWithParam<NetworkShape> {};

TEST_P(HolderMapShapes, AgreesWithTheRankingFunction) {
  const NetworkShape shape = GetParam();
  const NetworkParameters parameters{
      .failure_domain = shape.subnet_count > 0 ? FailureDomain::kSubnet : FailureDomain::kNode};
  SeededRandom random(shape.node_count);
  std::vector<RecordPtr> records;
  for (size_t index = 0; index < shape.node_count; ++index) {
    std::vector<Position> positions(shape.position_count);
    std::ranges::generate(positions, std::ref(random));
    records.push_back(
        make_record(random, positions, random.generate_below(shape.subnet_count + 1)));
  }
  const HolderMap map = compute_map(records, parameters);
  const std::vector<KeyPattern> surplus = map.list_surplus_patterns();
  for (int sample = 0; sample < 3000; ++sample) {
    const Position own = records.back()->active_positions[sample % shape.position_count];
    const Position target = own ^ (random() >> random.generate_below(16));
    expect_true_holders(records, parameters, map, target);
    EXPECT_EQ(std::ranges::count_if(surplus, [&](KeyPattern part) { return part.matches(target); }),
              map.find_cell(target) == nullptr ? 1 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, HolderMapShapes,
                         ::testing::Values(NetworkShape{1, 16, 0}, NetworkShape{5, 16, 0},
                                           NetworkShape{7, 16, 0}, NetworkShape{8, 64, 0},
                                           NetworkShape{50, 1, 0}, NetworkShape{600, 16, 0},
                                           NetworkShape{40, 16, 3}, NetworkShape{200, 16, 30}));

TEST(HolderMap, ATableOfNeighborsClaimsNoForeignAddresses) {
  SeededRandom random(3);
  const NetworkParameters parameters{.failure_domain = FailureDomain::kNode};
  std::vector<RecordPtr> records(3000);
  for (RecordPtr& record : records) {
    std::vector<Position> positions(16);
    std::ranges::generate(positions, std::ref(random));
    record = make_record(random, positions);
  }
  std::vector<RecordPtr> table;
  const auto is_known = [&](const RecordPtr& peer) { return std::ranges::count(table, peer) > 0; };
  for (const Position position : records.back()->active_positions) {
    const auto peers = std::span(records).first(records.size() - 1);
    std::ranges::remove_copy_if(
        rank_by_listed_positions(peers, position, 32, parameters.failure_domain),
        std::back_inserter(table), is_known);
  }
  table.push_back(records.back());
  const HolderMap map = compute_map(table, parameters);
  for (int sample = 0; sample < 1000; ++sample) {
    const Position target =
        records.back()->active_positions[sample % 16] ^ (random() >> random.generate_below(14));
    const auto holders = rank_by_listed_positions(records, target, 7, parameters.failure_domain);
    EXPECT_EQ(map.find_cell(target) != nullptr, std::ranges::count(holders, records.back()) > 0);
  }
}

TEST(HolderMap, ARetainedKnownRangeSurvivesEvictions) {
  SeededRandom random(4);
  const NetworkParameters parameters{.failure_domain = FailureDomain::kNode};
  // The table has 28 nodes of the lower half, and only a bucket of 4 of the upper half.
  std::vector<RecordPtr> records(32);
  for (size_t index = 0; index < records.size(); ++index)
    records[index] = make_record(random, {random() >> 1 | uint64_t{index < 4} << 63});
  const HolderMap before = compute_map(records, parameters);
  records.erase(records.begin() + 4, records.begin() + 12);
  const Position foreign = records.back()->active_positions[0] | 1ULL << 63;
  EXPECT_NE(compute_map(records, parameters).find_cell(foreign), nullptr);
  const HolderMap after =
      compute_holder_map(*records.back(), std::span(records).first(records.size() - 1), parameters,
                         {}, before.known_ranges);
  EXPECT_EQ(after.find_cell(foreign), nullptr);
  EXPECT_TRUE(after.has_retained_known_range);
}

TEST(HolderMap, TwoAdjacentPositionsCostTwoCells) {
  SeededRandom random(1);
  const NetworkParameters parameters{
      .group_size = 1, .standby_count = 1, .failure_domain = FailureDomain::kNode};
  const std::vector records{make_record(random, {1ULL << 63}),
                            make_record(random, {1ULL << 63 | 1}), make_record(random, {0})};
  const HolderMap map = compute_map(records, parameters);
  ASSERT_EQ(map.cells.size(), 2);
  EXPECT_EQ(map.cells[0].pattern.get_range_count(), 1ULL << 62);
  for (const Position target : {0, 1, 2, 3}) expect_true_holders(records, parameters, map, target);
}

TEST(HolderMap, OnlyAFailureAddsAddresses) {
  SeededRandom random(2);
  const NetworkParameters parameters{.failure_domain = FailureDomain::kNode};
  std::vector<RecordPtr> records(20);
  for (RecordPtr& record : records) record = make_record(random, {random(), random(), random()});
  const HolderMap large = compute_map(records, parameters);
  const HolderMap small = compute_map(std::span(records).subspan(5), parameters);
  const auto has_new_addresses = [](const HolderMap& previous, const HolderMap& next) {
    return std::ranges::any_of(next.cells, [&](const Cell& cell) {
      return find_origin(previous, cell.pattern).has_new_addresses;
    });
  };
  EXPECT_TRUE(has_new_addresses(large, small));
  EXPECT_FALSE(has_new_addresses(small, large));
}

}  // namespace
}  // namespace larkspur::placement
