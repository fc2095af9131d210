#include "client/chunk_transfer/group_locator.hpp"

#include <algorithm>

#include "client/chunk_transfer/read_timers.hpp"
#include "common/dht/lookup_state.hpp"
#include "common/rpc/error_class.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr double kMinPredictionRate = 0.6;
constexpr double kSampleWeight = 0.1;
constexpr int kMaxPrefetchDepth = 2;
constexpr size_t kMinWarmRecordCount = 64;

}  // namespace

Task<Result<std::vector<RecordPtr>>> GroupLocator::find_holders(ChunkAddress address,
                                                                RankingObserver on_listing) {
  const std::vector<RecordPtr> guess = finder_.rank_cached(address.get_prefix(), copy_count_);
  CO_ASSIGN_OR_RETURN(auto holders,
                      co_await finder_.find_nearest(address.get_prefix(), copy_count_,
                                                    PositionSet::kActive, std::move(on_listing)));
  record_prediction(std::ranges::equal(guess, holders, {}, &NodeRecord::id, &NodeRecord::id));
  // The finder forgets a node that has timed out, but a guess needs it while its neighbors list it.
  for (const RecordPtr& holder : holders) add_record(holder);
  co_return holders;
}

void GroupLocator::record_prediction(bool is_correct) {
  prediction_rate_ += kSampleWeight * ((is_correct ? 1 : 0) - prediction_rate_);
}

bool GroupLocator::is_cache_reliable() const { return prediction_rate_ >= kMinPredictionRate; }

std::vector<RecordPtr> GroupLocator::guess_holders(const ChunkAddress& address) {
  if (!is_cache_reliable()) return {};
  const NetworkParameters& parameters = context_.get_parameters();
  const Position target = address.get_prefix();
  const TimePoint now = context_.loop.get_time();
  Listing& listing =
      listings_by_section_[AddressRange::from_prefix(target, parameters.section_depth)];
  if (now >= listing.renewal_time) {
    listing.renewal_time = now + kSampleLifetime / 2;
    lookups_.spawn(renew_listing(target, listing));
  }
  if (now >= listing.expiry_time) return {};
  std::vector<RecordPtr> guess = rank_cached_holders(address);
  // The cache forgets a node whose call has failed, which must not let a farther one take its rank.
  for (const RecordPtr& member :
       rank_nodes(listing.records, target, parameters.group_size, parameters.failure_domain)) {
    if (std::ranges::count(guess, member->id, &NodeRecord::id) == 0) return {};
  }
  return guess;
}

Task<> GroupLocator::renew_listing(Position target, Listing& listing) {
  auto records = co_await finder_.find_section(target, nullptr, dht::kResponderCount);
  if (!records) co_return;
  listing.records = *std::move(records);
  listing.expiry_time = context_.loop.get_time() + kSampleLifetime;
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
