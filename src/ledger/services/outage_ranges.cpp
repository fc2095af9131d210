#include "ledger/services/outage_ranges.hpp"

namespace larkspur::ledger {
namespace {

struct Point {
  Position position = 0;
  bool is_present = false;
};

// The ascending points of one subtree of the address space.
struct Subtree {
  AddressRange range;
  std::span<const Point> points;

  Subtree get_half(unsigned bit) const {
    const auto middle =
        std::ranges::lower_bound(points, range.get_half(1).first, {}, &Point::position);
    return {range.get_half(bit),
            bit == 0 ? std::span(points.begin(), middle) : std::span(middle, points.end())};
  }
  size_t count_present() const { return std::ranges::count(points, true, &Point::is_present); }

  // Returns the fewest present points among the `count` that are nearest to any one address.
  size_t count_fewest_present(size_t count) const {
    if (points.size() <= count || range.prefix_length == 64) return count_present();
    return std::min(count_fewest_present_in_half(0, count), count_fewest_present_in_half(1, count));
  }
  // The same for the addresses of one half, which take the points that it lacks from the other.
  size_t count_fewest_present_in_half(unsigned bit, size_t count) const {
    const Subtree half = get_half(bit);
    if (half.points.size() >= count) return half.count_fewest_present(count);
    return half.count_present() +
           get_half(1 - bit).count_fewest_present(count - half.points.size());
  }
};

struct Search {
  AddressRange range;
  size_t copy_count = 0;
  size_t min_present_count = 0;
  std::vector<AddressRange> results{};

  void visit_halves(const Subtree& subtree) {
    for (const unsigned bit : {0U, 1U}) {
      const Subtree half = subtree.get_half(bit);
      if (!half.range.contains(range.first) && !range.contains(half.range.first)) continue;
      if (half.points.size() > copy_count && half.range.prefix_length < 64) {
        visit_halves(half);
      } else if (subtree.count_fewest_present_in_half(bit, copy_count) < min_present_count) {
        results.push_back(half.range.prefix_length < range.prefix_length ? range : half.range);
      }
    }
  }
};

}  // namespace

std::vector<AddressRange> find_outage_ranges(const NodeSnapshot& snapshot, AddressRange range,
                                             size_t copy_count, size_t min_present_count) {
  std::vector<Point> points;
  const auto add_points = [&](const NodeRecord& record, bool is_present) {
    if (!get_section(record).contains(range.first) && !range.contains(record.id.get_prefix()))
      return;
    for (const Position position : list_active_positions(record))
      points.push_back({position, is_present});
  };
  for (const auto& [record, time] : snapshot.get_departed_nodes()) add_points(*record, false);
  if (points.empty()) return {};
  for (const RecordPtr& record : snapshot.get_records()) add_points(*record, true);
  std::ranges::sort(points, {}, &Point::position);
  Search search{range, copy_count, min_present_count};
  search.visit_halves({{}, points});
  return search.results;
}

}  // namespace larkspur::ledger
