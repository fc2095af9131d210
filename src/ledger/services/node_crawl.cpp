#include "ledger/services/node_crawl.hpp"

#include "common/core/async.hpp"
#include "common/dht/section_listing.hpp"
#include "common/dht/source_coverage.hpp"

namespace larkspur::ledger {
namespace {

// The key space is divided into at most 2^4 ranges, which are searched concurrently.
constexpr int kMaxRangePrefixLength = 4;
constexpr int kMaxLookupAttemptCount = 3;
constexpr size_t kDirectoryConcurrency = 128;

Task<Result<>> search_range(GroupFinder& finder, AddressRange range, NodeMap& nodes) {
  int failure_count = 0;
  for (Position target = range.first;;) {
    AddressRange covered_range;
    const auto section = co_await finder.find_section(target, &covered_range);
    failure_count = section ? 0 : failure_count + 1;
    if (failure_count == kMaxLookupAttemptCount) co_return std::unexpected(section.error());
    if (!section) continue;
    for (const RecordPtr& record : *section) nodes[record->id] = record;
    if (covered_range.get_last() >= range.get_last()) co_return {};
    target = covered_range.get_last() + 1;
  }
}

Task<> visit_node(NodeRegistry& registry, RecordPtr record, const NodeVisitor& visit,
                  int64_t& failed_count) {
  auto result = co_await registry.adopt_certificates({record});
  if (result) result = co_await visit(record);
  if (!result) ++failed_count;
}

Task<> query_directory(const Context& context, RecordPtr directory, Position target,
                       NodeMap& sources) {
  const auto listing =
      co_await dht::query_section(context, directory, 0, {}, dht::make_wildcard_address(target));
  if (!listing) co_return;
  for (const RecordPtr& record : listing->records) {
    RecordPtr& newest = sources[record->id];
    if (!newest || record->sequence > newest->sequence) newest = record;
  }
}

}  // namespace

Task<Result<>> find_all_nodes(const Context& context, NodeMap& nodes) {
  std::vector<Task<Result<>>> searches;
  const int depth = std::min(context.get_parameters().section_depth, kMaxRangePrefixLength);
  for (Position prefix = 0; prefix < Position{1} << depth; ++prefix) {
    const AddressRange range{std::rotr(prefix, depth), depth};
    searches.push_back(search_range(context.finder, range, nodes));
  }
  for (const Result<>& result : co_await gather(context.loop, std::move(searches))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

Task<NodeMap> find_sources(const Context& context, const NodeSnapshot& nodes) {
  const NetworkParameters& parameters = context.get_parameters();
  std::set<Position> targets;
  for (const RecordPtr& record : nodes.get_records())
    targets.insert(
        AddressRange::from_prefix(record->id.get_prefix(), parameters.section_depth).first);
  NodeMap sources;
  TaskScope queries(context.loop);
  for (const Position target : targets) {
    for (const RecordPtr& directory :
         rank_nodes(nodes.get_neighbors(target), target, 2 * dht::kDirectoryCount,
                    parameters.failure_domain, PositionSet::kActiveAndSyncing)) {
      co_await queries.wait_until_fewer_than(kDirectoryConcurrency);
      queries.spawn(query_directory(context, directory, target, sources));
    }
  }
  co_await queries.wait_for_all();
  co_return sources;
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
