#include "ledger/absence_check.hpp"

#include "core/async.hpp"
#include "rpc/possession.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kChallengeOptions{.timeout = 8s, .priority = Priority::kClient};

using Answer = Result<Reply<wire::ProvePossessionResponse>>;

bool is_denial(const Answer& answer) {
  return !answer && answer.error().is_answer && answer.error().code == ErrorCode::kUnavailable;
}

// Returns `present_nodes`, and the other known nodes that were not yet offline at `time`.
std::vector<RecordPtr> list_candidates(const Census& census,
                                       const std::vector<RecordPtr>& present_nodes,
                                       TimePoint time) {
  std::vector<RecordPtr> candidates = census.list_known_nodes();
  std::erase_if(candidates, [&](const RecordPtr& record) {
    return census.find_failure_time(record->id).value_or(time) < time ||
           std::ranges::count(present_nodes, record->id, &NodeRecord::id) > 0;
  });
  candidates.insert(candidates.end(), present_nodes.begin(), present_nodes.end());
  return candidates;
}

}  // namespace

Task<bool> is_chunk_absent(const Context& context, const Census& census, ChunkAddress address,
                           TimePoint save_time) {
  const NetworkParameters& parameters = context.get_parameters();
  const auto present_nodes =
      co_await context.finder.find_nearest(address, parameters.get_copy_count());
  if (!present_nodes) co_return false;
  std::vector<RecordPtr> nodes =
      rank_nodes(list_candidates(census, *present_nodes, save_time), address.get_prefix(),
                 parameters.group_size, parameters.failure_domain);
  const size_t member_count = nodes.size();
  for (const RecordPtr& record : *present_nodes) {
    if (std::ranges::count(nodes, record) == 0) nodes.push_back(record);
  }
  const auto request = make_possession_request(address, context.random);
  std::vector<Task<Answer>> calls;
  calls.reserve(nodes.size());
  for (const RecordPtr& record : nodes) {
    calls.push_back(
        call_rpc(context.transport, get_destination(*record), request, kChallengeOptions));
  }
  const std::vector<Answer> answers = co_await gather(context.loop, std::move(calls));
  size_t denial_count = 0;
  for (size_t rank = 0; rank < answers.size(); ++rank) {
    // A copy that cannot be read now may be readable later.
    if (answers[rank] || answers[rank].error().code == ErrorCode::kIoError) co_return false;
    // A node that has joined or returned since `save_time` knows nothing of that time.
    if (rank < member_count && is_denial(answers[rank]) &&
        census.is_online_since(nodes[rank]->id, save_time))
      ++denial_count;
  }
  co_return std::cmp_greater_equal(denial_count, parameters.get_majority());
}

}  // namespace larkspur::ledger
