#include "client/group_locator.hpp"

#include <algorithm>

#include "rpc/error_class.hpp"

namespace larkspur::client {
namespace {

constexpr double kMinPredictionRate = 0.6;
constexpr double kSampleWeight = 0.1;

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

std::vector<RecordPtr> GroupLocator::guess_holders(const ChunkAddress& address) const {
  if (prediction_rate_ < kMinPredictionRate) return {};
  return finder_.rank_cached(address.get_prefix(), copy_count_);
}

Task<Result<std::vector<RecordPtr>>> GroupLocator::find_neighborhood(ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await finder_.find_section(address.get_prefix()));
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

}  // namespace larkspur::client
