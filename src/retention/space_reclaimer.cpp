#include "retention/space_reclaimer.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "placement/pattern_queries.hpp"
#include "rpc/possession.hpp"

namespace larkspur::retention {
namespace {

constexpr size_t kPageSize = 64;
// After this many failures in a row, the rest of a pattern would fail for the same reason.
constexpr int kMaxFailureCount = 4;

}  // namespace

Task<bool> SpaceReclaimer::delete_chunks(std::vector<placement::KeyPattern> patterns,
                                         uint64_t target_bytes) {
  const auto summaries = co_await placement::summarize_patterns(store_, patterns);
  if (!summaries) co_return false;
  replication::HolderFinder finder(context_);
  bool is_exhaustive = true;
  for (size_t index = 0; index < patterns.size(); ++index) {
    if (store_.get_usage().stored_bytes <= target_bytes) break;
    if ((*summaries)[index].chunk_count == 0) continue;
    is_exhaustive &= co_await delete_pattern(patterns[index], target_bytes, finder);
  }
  co_return is_exhaustive;
}

Task<bool> SpaceReclaimer::delete_pattern(placement::KeyPattern pattern, uint64_t target_bytes,
                                          replication::HolderFinder& finder) {
  bool is_exhaustive = true;
  int failure_count = 0;
  for (std::optional<ChunkAddress> after;;) {
    const auto entries = co_await placement::list_pattern(store_, pattern, after, kPageSize);
    if (!entries) co_return false;
    for (const ChunkEntry& entry : *entries) {
      if (store_.get_usage().stored_bytes <= target_bytes) co_return is_exhaustive;
      auto holders = co_await finder.find_other_holders(entry.address);
      Result<> deleted = make_error(ErrorCode::kUnavailable, "the holders are unknown");
      if (holders) deleted = co_await delete_chunk(entry.address, *std::move(holders));
      // Erasing a tiny chunk may free too little for the index to change. Only more deletions help.
      const bool is_settled = deleted || deleted.error().code == ErrorCode::kDiskFull;
      is_exhaustive &= is_settled;
      failure_count = is_settled ? 0 : failure_count + 1;
      if (failure_count == kMaxFailureCount) co_return false;
    }
    if (entries->size() < kPageSize) co_return is_exhaustive;
    after = entries->back().address;
  }
}

Task<Result<>> SpaceReclaimer::delete_chunk(ChunkAddress address, std::vector<RecordPtr> holders) {
  const Position target = address.get_prefix();
  const RecordPtr own_record = context_.membership.get_own_record();
  const auto own_distance = compute_distance(*own_record, target, PositionSet::kActiveAndSyncing);
  std::erase_if(holders, [&](const RecordPtr& holder) {
    return peers_.is_suspended(holder->id) ||
           (own_distance &&
            compute_distance(*holder, target, PositionSet::kActive) >= own_distance);
  });
  const size_t required_count = context_.get_parameters().group_size;
  if (holders.size() < required_count) {
    co_return make_error(ErrorCode::kUnavailable, "only {} holders are nearer", holders.size());
  }

  CO_ASSIGN_OR_RETURN(const StoredChunk chunk,
                      co_await access_.read_chunk(address, own_record->key, Priority::kBackground));
  std::vector<Task<bool>> challenges;
  challenges.reserve(holders.size());
  for (const RecordPtr& holder : holders) {
    challenges.push_back(verify_possession(holder, address, chunk.payload));
  }
  const size_t proof_count =
      std::ranges::count(co_await gather(context_.loop, std::move(challenges)), true);
  const placement::Cell* cell = reconciler_.get_map().find_cell(target);
  if (proof_count < required_count || (cell != nullptr && reconciler_.is_enabled(*cell))) {
    co_return make_error(ErrorCode::kUnavailable, "the copy is needed; {} holders proved theirs",
                         proof_count);
  }
  CO_RETURN_IF_ERROR(co_await store_.remove_chunk(address));
  ++context_.counters.deleted_chunk_count;
  co_return {};
}

Task<bool> SpaceReclaimer::verify_possession(RecordPtr holder, ChunkAddress address,
                                             Payload payload) {
  const auto request = make_possession_request(address, context_.random);
  const auto reply = co_await call_rpc(context_.transport, get_destination(*holder), request);
  if (!reply) {
    if (!reply.error().is_answer) peers_.record_failure(holder->id, reply.error());
    co_return false;
  }
  const Digest expected = co_await offload_possession_digest(context_.loop, request.nonce(),
                                                             holder->id, std::move(payload));
  co_return reply->body.digest() == expected.get_view();
}

}  // namespace larkspur::retention
