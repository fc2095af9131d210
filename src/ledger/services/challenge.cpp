#include "ledger/services/challenge.hpp"

#include <numeric>

#include "common/core/async.hpp"
#include "common/rpc/possession.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kChallengeOptions{.timeout = 10s, .priority = Priority::kClient};
constexpr CallOptions kFetchOptions{
    .timeout = 60s, .priority = Priority::kClient, .max_response_payload_size = kMaxPayloadSize};

using Role = Holder::Role;
using Answer = Result<Reply<wire::ProvePossessionResponse>>;

struct Challenge {
  ChunkAddress address;
  std::string nonce;
  std::vector<Holder> holders;
  std::vector<Answer> answers{};
  size_t group_size = 0;
};

bool is_busy(const Answer& answer) { return !answer && answer.error().code == ErrorCode::kBusy; }

// Returns nothing unless `copy` is the chunk.
std::optional<accounting::AuditReport> grade_answers(const Challenge& challenge,
                                                     const Payload& copy) {
  if (compute_chunk_address(copy.get_bytes()) != challenge.address) return std::nullopt;
  accounting::AuditReport report{.address = challenge.address};
  for (size_t rank = 0; rank < challenge.holders.size(); ++rank) {
    const auto& [record, role] = challenge.holders[rank];
    const Answer& answer = challenge.answers[rank];
    if (answer &&
        answer->body.digest() ==
            compute_possession_digest(challenge.nonce, record->id, copy.get_bytes()).get_view()) {
      report.passed_nodes.push_back(record->id);
    } else if (role == Role::kSubstitute && !answer) {
      continue;
    } else if (role == Role::kMember ? is_busy(answer) : !answer) {
      report.deferred_nodes.push_back(record->id);
    } else {
      report.failed_nodes.push_back(record->id);
    }
  }
  const size_t busy_count = std::ranges::count_if(challenge.answers, is_busy);
  if (report.passed_nodes.size() + busy_count < challenge.group_size) {
    report.health = accounting::ChunkHealth::kUnderReplicated;
  }
  return report;
}

Task<Result<accounting::AuditReport>> verify_answers(NetworkContext context,
                                                     std::shared_ptr<const Challenge> challenge) {
  wire::FetchChunkRequest request;
  request.set_address(challenge->address.to_bytes());
  std::vector<size_t> ranks(challenge->holders.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::shuffle(ranks, context.random);
  // A relay would have to carry the bytes of a relayed holder.
  std::ranges::partition(
      ranks, [&](size_t rank) { return !challenge->holders[rank].record->is_relayed(); });
  // A holder that is busy or silent may have a copy.
  bool is_conclusive = std::ranges::all_of(challenge->answers, [](const Answer& answer) {
    return answer || (answer.error().is_answer && !is_busy(answer));
  });
  for (const size_t rank : ranks) {
    if (!challenge->answers[rank]) continue;
    const auto reply =
        co_await call_rpc(context.transport, get_destination(*challenge->holders[rank].record),
                          request, kFetchOptions);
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

Task<Result<std::vector<Holder>>> find_holders(const Context& context,
                                               const SanctionList& sanctions, wire::Beacon beacon,
                                               SnapshotPtr snapshot, ChunkAddress address) {
  const NetworkParameters& parameters = context.get_parameters();
  CO_ASSIGN_OR_RETURN(const auto nearest,
                      co_await context.finder.find_nearest(address, parameters.get_copy_count()));
  CO_ASSIGN_OR_RETURN(const auto final_holders,
                      co_await context.finder.find_nearest(address, parameters.get_copy_count(),
                                                           PositionSet::kActiveAndSyncing));
  const auto get_distance = [&](const RecordPtr& record) {
    return compute_distance(*record, address.get_prefix(), PositionSet::kActive);
  };
  std::vector<Holder> holders;
  for (const RecordPtr& record : nearest) {
    if (sanctions.is_revoked(record->id) ||
        sanctions.is_suspended(record->id, parameters.section_depth) ||
        !is_plausible_distance(*get_distance(record), beacon)) {
      continue;
    }
    const size_t final_rank =
        std::ranges::find(final_holders, record->id, &NodeRecord::id) - final_holders.begin();
    const Role role = std::max(holders.size(), final_rank) < parameters.group_size ? Role::kMember
                                                                                   : Role::kStandby;
    holders.push_back({record, final_rank < final_holders.size() ? role : Role::kSubstitute});
  }
  // While copies move, a member may still be fetching its own, so it gets the time of a standby.
  const bool has_substitute = std::ranges::count(holders, Role::kSubstitute, &Holder::role) > 0;
  for (auto& [record, role] : holders) {
    if (role == Role::kMember && (has_substitute || record->syncing_mask != 0))
      role = Role::kStandby;
  }
  if (!snapshot) co_return holders;
  const uint64_t radius =
      nearest.size() < parameters.get_copy_count() ? UINT64_MAX : *get_distance(nearest.back());
  const uint64_t member_radius = nearest.size() < parameters.group_size
                                     ? UINT64_MAX
                                     : *get_distance(nearest[parameters.group_size - 1]);
  for (const RecordPtr& record : snapshot->get_neighbors(address.get_prefix())) {
    if (sanctions.is_suspended(record->id, parameters.section_depth) &&
        record->has_active_positions() && get_distance(record) <= radius) {
      holders.push_back({record, get_distance(record) <= member_radius ? Role::kSuspendedMember
                                                                       : Role::kSuspendedStandby});
    }
  }
  co_return holders;
}

Task<Result<accounting::AuditReport>> challenge_holders(NetworkContext context,
                                                        ChunkAddress address,
                                                        std::vector<Holder> holders) {
  if (holders.empty()) co_return make_error(ErrorCode::kUnavailable, "no node is active");
  const auto request = make_possession_request(address, context.random);
  const auto challenge = std::make_shared<Challenge>(address, request.nonce(), std::move(holders));
  challenge->group_size = context.get_parameters().group_size;
  std::vector<Task<Answer>> calls;
  for (const Holder& holder : challenge->holders) {
    calls.push_back(
        call_rpc(context.transport, get_destination(*holder.record), request, kChallengeOptions));
  }
  challenge->answers = co_await gather(context.loop, std::move(calls));
  co_return co_await verify_answers(context, challenge);
}

}  // namespace larkspur::ledger
