#include "ledger/node_crawl.hpp"

#include "core/async.hpp"

namespace larkspur::ledger {
namespace {

// The key space is divided into 2^4 ranges, which are searched concurrently.
constexpr int kRangePrefixLength = 4;
constexpr int kMaxLookupAttemptCount = 3;
constexpr PositionSet kPositionSet = PositionSet::kActiveAndSyncing;

Task<Result<std::vector<RecordPtr>>> find_nearest_with_retries(GroupFinder& finder,
                                                               Position target) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto nearest = co_await finder.find_nearest(target, kMaxLookupCount, kPositionSet);
    if (nearest || attempt_count == kMaxLookupAttemptCount) co_return nearest;
  }
}

Task<Result<>> search_range(GroupFinder& finder, AddressRange range, NodeMap& nodes) {
  for (Position target = range.first;; ++target) {
    CO_ASSIGN_OR_RETURN(const auto nearest, co_await find_nearest_with_retries(finder, target));
    for (const RecordPtr& record : nearest) nodes[record->id] = record;
    if (nearest.size() < kMaxLookupCount) co_return {};
    // The lookup has covered the aligned block around `target` that excludes its farthest node.
    target |= std::bit_floor(*compute_distance(*nearest.back(), target, kPositionSet) | 1) - 1;
    if (target >= range.get_last()) co_return {};
  }
}

Task<> visit_node(NodeRegistry& registry, RecordPtr record, const NodeVisitor& visit,
                  int64_t& failed_count) {
  auto result = co_await registry.adopt_certificates({record});
  if (result) result = co_await visit(record);
  if (!result) ++failed_count;
}

}  // namespace

Task<Result<>> find_all_nodes(const Context& context, NodeMap& nodes) {
  std::vector<Task<Result<>>> searches;
  for (Position prefix = 0; prefix < 1 << kRangePrefixLength; ++prefix) {
    const AddressRange range{prefix << (64 - kRangePrefixLength), kRangePrefixLength};
    searches.push_back(search_range(context.finder, range, nodes));
  }
  for (const Result<>& result : co_await gather(context.loop, std::move(searches))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

Task<int64_t> visit_nodes(const Context& context, NodeRegistry& registry, const NodeMap& nodes,
                          size_t concurrency, NodeVisitor visit) {
  int64_t failed_count = 0;
  TaskScope visits(context.loop);
  for (const auto& [id, record] : nodes) {
    co_await visits.wait_until_fewer_than(concurrency);
    visits.spawn(visit_node(registry, record, visit, failed_count));
  }
  co_await visits.wait_for_all();
  co_return failed_count;
}

}  // namespace larkspur::ledger
