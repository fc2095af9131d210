#include "client/chunk_transfer/group_locator.hpp"

#include <algorithm>
#include <ranges>

#include "common/rpc/error_class.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr int kMaxPrefetchDepth = 2;
constexpr size_t kMinWarmRecordCount = 64;

}  // namespace

Task<Result<std::vector<RecordPtr>>> GroupLocator::find_holders(ChunkAddress address,
                                                                RankingObserver on_listing) {
  CO_ASSIGN_OR_RETURN(auto holders,
                      co_await finder_.find_nearest(address.get_prefix(), copy_count_,
                                                    PositionSet::kActive, std::move(on_listing)));
  lists_.apply_lookup(address.get_prefix(), holders);
  // The finder forgets a node that has timed out, but a guess needs it while its neighbors list it.
  for (const RecordPtr& holder : holders) add_record(holder);
  co_return holders;
}

std::vector<RecordPtr> GroupLocator::rank_listed_holders(const ChunkAddress& address) {
  return find_cached_records(lists_.rank_holders(address.get_prefix()));
}

std::vector<RecordPtr> GroupLocator::guess_holders(const ChunkAddress& address) {
  const std::vector<RecordPtr> listed = lists_.rank_holders(address.get_prefix());
  std::vector<RecordPtr> holders = find_cached_records(listed);
  // The cache forgets a node whose call has failed, which must not let a farther one take its rank.
  for (const RecordPtr& member : listed | std::views::take(context_.get_parameters().group_size)) {
    if (std::ranges::count(holders, member->id, &NodeRecord::id) == 0) return {};
  }
  return holders;
}

std::vector<RecordPtr> GroupLocator::find_cached_records(const std::vector<RecordPtr>& nodes) {
  std::vector<RecordPtr> records;
  for (const RecordPtr& node : nodes) {
    if (RecordPtr record = finder_.find_cached(node->id)) records.push_back(std::move(record));
  }
  if (!records.empty()) queue_probe_.offer_node(records.front());
  return records;
}

void GroupLocator::prefetch_routes(const ChunkAddress& address) {
  // A cache that knows one section well names the holders in the others too.
  if (finder_.list_cached_section(address.get_prefix()).size() >= kMinWarmRecordCount) return;
  const int depth = std::min(context_.get_parameters().section_depth, kMaxPrefetchDepth);
  for (Position prefix = 1; prefix < Position{1} << depth; ++prefix) {
    lookups_.spawn(prefetch_route(address.get_prefix() ^ (prefix << (64 - depth))));
  }
}

Task<> GroupLocator::prefetch_route(Position target) {
  std::ignore = co_await finder_.find_nearest(target, copy_count_);
}

GroupLocator::Omissions& GroupLocator::get_omissions(const ChunkAddress& address) {
  const auto section =
      AddressRange::from_prefix(address.get_prefix(), context_.get_parameters().section_depth);
  return omissions_by_section_.try_emplace(section, context_.loop).first->second;
}

Task<bool> GroupLocator::check_omissions(ChunkAddress address) {
  const auto result = co_await get_omissions(address).check.get_or_load(load_omissions(address));
  co_return result.value_or(false);
}

Task<Result<bool>> GroupLocator::load_omissions(ChunkAddress address) {
  std::vector<RecordPtr>& records = get_omissions(address).records;
  CO_ASSIGN_OR_RETURN(records, co_await finder_.find_omitted_nodes(ledger_, address.get_prefix()));
  co_return !records.empty();
}

void GroupLocator::start_omission_check(const ChunkAddress& address) {
  Omissions& omissions = get_omissions(address);
  if (!std::exchange(omissions.has_background_check, true))
    lookups_.spawn(run_omission_check(address, omissions));
}

Task<> GroupLocator::run_omission_check(ChunkAddress address, Omissions& omissions) {
  co_await check_omissions(address);
  omissions.has_background_check = false;
}

Task<Result<std::vector<RecordPtr>>> GroupLocator::find_neighborhood(ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(auto nodes, co_await finder_.find_section(address.get_prefix()));
  for (const RecordPtr& record : get_omissions(address).records) {
    if (std::ranges::count(nodes, record->id, &NodeRecord::id) == 0) nodes.push_back(record);
  }
  // A node that another one of its subnet has displaced can still have the chunk.
  co_return rank_nodes(nodes, address.get_prefix(), nodes.size(), FailureDomain::kNode,
                       PositionSet::kActiveAndSyncing);
}

void GroupLocator::add_record(RecordPtr record) {
  queue_probe_.offer_node(record);
  finder_.add_record(std::move(record));
}

void GroupLocator::report_call_error(const NodeId& id, const Error& error) {
  if (!error.is_answer && classify_error(error) != ErrorClass::kLocal) finder_.report_failure(id);
}

}  // namespace larkspur::chunk_transfer
