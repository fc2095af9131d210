#include "ledger/challenge.hpp"

#include "core/async.hpp"
#include "rpc/possession.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kChallengeOptions{.timeout = 10s, .priority = Priority::kClient};
constexpr CallOptions kFetchOptions{
    .timeout = 60s, .priority = Priority::kClient, .max_response_payload_size = kMaxPayloadSize};

using Answer = Result<Reply<wire::ProvePossessionResponse>>;

struct Challenge {
  ChunkAddress address;
  std::string nonce;
  std::vector<RecordPtr> holders;
  std::vector<Answer> answers{};
  size_t group_size = 0;
};

bool is_busy(const Answer& answer) { return !answer && answer.error().code == ErrorCode::kBusy; }

// Returns nothing unless `copy` is the chunk.
std::optional<accounting::AuditReport> grade_answers(const Challenge& challenge,
                                                     const Payload& copy) {
  if (compute_chunk_address(copy.get_bytes()) != challenge.address) return std::nullopt;
  accounting::AuditReport report;
  for (size_t rank = 0; rank < challenge.holders.size(); ++rank) {
    const NodeId& id = challenge.holders[rank]->id;
    const Answer& answer = challenge.answers[rank];
    const bool is_member = rank < challenge.group_size;
    if (answer && answer->body.digest() ==
                      compute_possession_digest(challenge.nonce, id, copy.get_bytes()).get_view()) {
      report.passed_nodes.push_back(id);
    } else if (answer || (is_member && !is_busy(answer))) {
      report.failed_nodes.push_back(id);
      if (is_member) report.health = accounting::ChunkHealth::kUnderReplicated;
    }
  }
  return report;
}

Task<Result<accounting::AuditReport>> verify_answers(NetworkContext context,
                                                     std::shared_ptr<const Challenge> challenge) {
  wire::FetchChunkRequest request;
  request.set_address(challenge->address.to_bytes());
  const size_t holder_count = challenge->holders.size();
  const size_t first_rank = context.random.generate_below(holder_count);
  bool is_conclusive = std::ranges::none_of(challenge->answers, is_busy);
  for (size_t offset = 0; offset < holder_count; ++offset) {
    const size_t rank = (first_rank + offset) % holder_count;
    if (!challenge->answers[rank]) continue;
    const auto reply = co_await call_rpc(
        context.transport, get_destination(*challenge->holders[rank]), request, kFetchOptions);
    if (!reply) {
      is_conclusive = is_conclusive && !is_temporary(reply.error().code);
      continue;
    }
    const auto report = co_await run_offloaded(
        context.loop, WorkKind::kCompute,
        [challenge, copy = reply->payload] { return grade_answers(*challenge, copy); });
    if (report) co_return *report;
  }
  if (is_conclusive) co_return accounting::AuditReport{.health = accounting::ChunkHealth::kMissing};
  co_return make_error(ErrorCode::kUnavailable, "no holder has sent a copy in time");
}

}  // namespace

Task<Result<accounting::AuditReport>> challenge_holders(NetworkContext context,
                                                        ChunkAddress address,
                                                        std::vector<RecordPtr> holders) {
  if (holders.empty()) co_return make_error(ErrorCode::kUnavailable, "no node is active");
  const auto request = make_possession_request(address, context.random);
  const auto challenge = std::make_shared<Challenge>(address, request.nonce(), std::move(holders));
  challenge->group_size = context.get_parameters().group_size;
  std::vector<Task<Answer>> calls;
  for (const RecordPtr& holder : challenge->holders) {
    calls.push_back(
        call_rpc(context.transport, get_destination(*holder), request, kChallengeOptions));
  }
  challenge->answers = co_await gather(context.loop, std::move(calls));
  co_return co_await verify_answers(context, challenge);
}

}  // namespace larkspur::ledger
