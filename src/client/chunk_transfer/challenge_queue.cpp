#include "client/chunk_transfer/challenge_queue.hpp"

#include "client/chunk_transfer/read_timers.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr uint64_t kMinCallCount = 64;
constexpr uint64_t kMaxCallCount = 1024;
constexpr size_t kMaxCallCountPerNode = 4;

}  // namespace

ChallengeQueue::ChallengeQueue(ClientContext context, GroupLocator& locator)
    : context_(context),
      locator_(locator),
      call_slots_(context.loop, kMinCallCount),
      senders_(context.loop) {}

SharedResult<std::string> ChallengeQueue::add_challenge(const RecordPtr& node,
                                                        const ChunkAddress& address,
                                                        const Digest& nonce,
                                                        bool skips_verification) {
  NodeQueue& queue = queues_[node->id];
  if (queue.sender_count < kMaxCallCountPerNode &&
      queue.challenges.size() >= queue.sender_count * kMaxChallengeCount) {
    ++queue.sender_count;
    senders_.spawn(send_batches(node, queue));
  }
  return queue.challenges
      .emplace_back(address, nonce, skips_verification, SharedResult<std::string>(context_.loop))
      .digest;
}

Task<> ChallengeQueue::send_batches(RecordPtr node, NodeQueue& queue) {
  while (!queue.challenges.empty()) {
    const Semaphore::Permit slot = co_await call_slots_.acquire();
    std::list<Challenge> batch;
    while (!queue.challenges.empty() && batch.size() < kMaxChallengeCount) {
      batch.splice(batch.end(), queue.challenges, queue.challenges.begin());
    }
    if (batch.empty()) break;
    const TimePoint start_time = context_.loop.get_time();
    const auto response = co_await send_batch(node, batch);
    const uint64_t capacity = call_slots_.get_capacity();
    // Each fast call adds a slot, and each slow one removes one.
    const bool is_fast = context_.loop.get_time() - start_time < kProbeCallTimeout / 5;
    call_slots_.set_capacity(
        std::clamp(is_fast ? capacity + 1 : capacity - 1, kMinCallCount, kMaxCallCount));
    // The node's other challenges would only wait for the same error.
    if (!response) batch.splice(batch.end(), queue.challenges);
    for (int index = 0; const Challenge& challenge : batch) {
      challenge.digest.set_result(response ? Result<std::string>(response->digests(index++))
                                           : std::unexpected(response.error()));
    }
  }
  if (--queue.sender_count == 0) queues_.erase(node->id);
}

Task<Result<wire::ProveChunksResponse>> ChallengeQueue::send_batch(
    RecordPtr node, const std::list<Challenge>& batch) {
  wire::ProveChunksRequest request;
  for (const Challenge& challenge : batch) {
    wire::ProvePossessionRequest& entry = *request.add_challenges();
    entry.set_address(challenge.address.to_bytes());
    entry.set_nonce(challenge.nonce.to_bytes());
    entry.set_skips_verification(challenge.skips_verification);
  }
  const TimePoint busy_deadline = context_.loop.get_time() + kProbeCallTimeout / 2;
  Backoff backoff(20ms, 500ms);
  while (true) {
    auto reply = co_await call_rpc(context_.transport, get_relayable_destination(node), request,
                                   {.timeout = kProbeCallTimeout, .priority = Priority::kClient});
    if (reply && reply->body.digests_size() == request.challenges_size())
      co_return std::move(reply->body);
    if (reply) {
      co_return make_error(ErrorCode::kProtocolError, "node {} sent {} digests for {} challenges",
                           node->endpoint.to_text(), reply->body.digests_size(), batch.size());
    }
    const Error& error = reply.error();
    locator_.report_call_error(node->id, error);
    if (error.code != ErrorCode::kBusy || context_.loop.get_time() >= busy_deadline)
      co_return std::unexpected(error);
    co_await sleep_for(context_.loop, backoff.take_delay(context_.random, error.retry_delay));
  }
}

}  // namespace larkspur::chunk_transfer
