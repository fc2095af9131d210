#include "client/chunk_transfer/prober.hpp"

#include "client/chunk_transfer/read_timers.hpp"
#include "common/core/async.hpp"
#include "common/rpc/possession.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "common/rpc/routing_rpc.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kMaxConcurrentLookupCount = 512;
constexpr size_t kMaxFailingNodeCount = 4096;
constexpr uint64_t kMaxBacklogSeconds = uint64_t{100} * 365 * 86400;

}  // namespace

// One lookup, and the challenges of its nodes.
struct Prober::Round {
  ChunkAddress address;
  std::optional<ChunkChallenge> challenge;  // Absent if no node has supplied the chunk.
  std::vector<RecordPtr> nodes{};           // The members and standbys.
  ChunkProbe probe{};
  RecordPtr responder{};             // A dialable node that has answered.
  std::map<NodeId, Error> errors{};  // Of those members and standbys that could not be asked.
  bool has_silent_node = false;      // Whether any other node could not be asked.
  bool has_repeated_lookup = false;
  bool has_claim = false;  // Whether a node claims the chunk that none has supplied.

  // The chunk's holder may be restarting, if it is silent or has just supplied the chunk.
  bool may_lack_holder(bool is_challenge_fetched) const {
    return probe.holders.empty() && errors.empty() &&
           (has_silent_node || (challenge && is_challenge_fetched));
  }
  // Returns whether copies may be missing only because the lookup ended in a partition's minority.
  bool may_lack_other_side(size_t group_size) const {
    return probe.holders.empty() || nodes.size() < group_size ||
           (probe.holders.size() < group_size &&
            std::ranges::any_of(probe.backlogs, &RepairBacklog::may_be_in_minority));
  }
  Error describe_missing_proof() const {
    return {ErrorCode::kUnavailable,
            fmt::format("no node has proved chunk {} yet", address.to_hex())};
  }
};

Prober::Prober(ClientContext context, GroupLocator& locator, ChunkReader& reader,
               BeaconSource& beacons)
    : context_(context),
      locator_(locator),
      reader_(reader),
      beacons_(beacons),
      fetch_slots_(context.loop, 1),
      lookup_slots_(context.loop, kMaxConcurrentLookupCount),
      challenges_(context, locator),
      health_(kMaxFailingNodeCount, PeerHealth({kConditionLifetime, kConditionLifetime})) {}

Task<ChunkChallenge> Prober::prepare_challenge(Payload payload) {
  return run_offloaded(
      context_.loop, WorkKind::kCompute,
      [nonce = context_.random.generate_id<Digest>(), payload = std::move(payload)] {
        return ChunkChallenge{nonce, compute_sha256({nonce.get_view(), payload.get_bytes()})};
      });
}

Task<Result<std::optional<ChunkChallenge>>> Prober::fetch_challenge(ChunkAddress address,
                                                                    RetryFilter may_retry) {
  fetch_slots_.set_capacity(reader_.get_read_ahead_bytes() / kMaxChunkSize);
  const Semaphore::Permit slot = co_await fetch_slots_.acquire();
  Result<Payload> fetched = co_await reader_.fetch_chunk(address, std::move(may_retry));
  if (fetched) co_return co_await prepare_challenge(*std::move(fetched));
  if (fetched.error().code == ErrorCode::kUnavailable) co_return std::nullopt;
  co_return std::unexpected(std::move(fetched).error());
}

Task<Result<ChunkProbe>> Prober::probe_chunk(ChunkAddress address,
                                             std::optional<ChunkChallenge> challenge,
                                             RetryFilter may_retry) {
  const bool is_given = challenge.has_value();
  if (!is_given) {
    CO_ASSIGN_OR_RETURN(challenge, co_await fetch_challenge(address, std::move(may_retry)));
  }
  RetryBudget retry = context_.make_retry_budget(context_.options.read_retry_budget);
  std::map<NodeId, Error> previous_errors;
  while (true) {
    Round round{address, challenge};
    if (const Result<> result = co_await run_round(round); !result) {
      if (result.error().code == ErrorCode::kLedgerUnavailable) CO_RETURN_IF_ERROR(result);
      previous_errors.clear();
      CO_RETURN_IF_ERROR(co_await wait_before_retry(context_, retry, result.error()));
      continue;
    }
    if (round.has_claim) {
      CO_ASSIGN_OR_RETURN(challenge, co_await fetch_challenge(address));
    }
    if (round.has_claim && challenge) continue;
    if (round.may_lack_holder(!is_given) &&
        co_await wait_before_retry(context_, retry, round.describe_missing_proof())) {
      continue;
    }
    const bool is_confirmed = confirm_errors(round, previous_errors);
    const size_t holder_count = round.probe.holders.size();
    if (round.errors.empty() || (is_confirmed && holder_count > 0) ||
        holder_count >= context_.get_parameters().group_size) {
      // Otherwise each lost chunk would extend the retry budgets of the others.
      if (holder_count > 0) context_.delays.record_progress();
      co_return std::move(round.probe);
    }
    Error error = round.errors.begin()->second;
    error.message =
        fmt::format("could not ask {} of the {} holders of chunk {}: {}", round.errors.size(),
                    round.nodes.size(), address.to_hex(), error.message);
    previous_errors = std::move(round.errors);
    CO_RETURN_IF_ERROR(co_await wait_before_retry(context_, retry, std::move(error)));
  }
}

Task<bool> Prober::is_chunk_claimed(ChunkAddress address) {
  Semaphore::Permit slot = co_await lookup_slots_.acquire();
  const auto nodes = co_await locator_.find_holders(address);
  slot = {};
  if (!nodes) co_return false;
  for (const RecordPtr& node : *nodes) {
    const auto answer = challenges_.add_challenge(node, address, Digest(),
                                                  /*skips_verification=*/false);
    if (!(co_await answer.wait_for_result()).value_or("").empty()) co_return true;
  }
  co_return false;
}

// An error counts against its node only if it repeats after a successful lookup, because an outage
// of the client's own link causes the same errors.
bool Prober::confirm_errors(const Round& round, const std::map<NodeId, Error>& previous_errors) {
  bool is_confirmed = true;
  for (const auto& [id, error] : round.errors) {
    if (previous_errors.contains(id)) {
      health_.update_health(id).record_error({ErrorCode::kTimeout, error.message},
                                             context_.loop.get_time());
    }
    is_confirmed &= is_failing(id);
  }
  return is_confirmed;
}

Task<Result<>> Prober::run_round(Round& round) {
  CO_ASSIGN_OR_RETURN(const VerifiedBeacon beacon, co_await beacons_.get_beacon());
  Semaphore::Permit slot = co_await lookup_slots_.acquire();
  CO_ASSIGN_OR_RETURN(round.nodes, co_await locator_.find_holders(round.address));
  slot = {};
  std::erase_if(round.nodes, [&](const RecordPtr& node) {
    const auto distance = compute_distance(*node, round.address.get_prefix(), PositionSet::kActive);
    return !distance || !is_plausible_distance(*distance, beacon.body);
  });
  for (const RecordPtr& node : round.nodes) {
    const bool is_member = round.probe.group.size() < context_.get_parameters().group_size;
    (is_member ? round.probe.group : round.probe.standbys).push_back(node->id);
  }
  co_await challenge_nodes(round, round.nodes);
  if (round.probe.holders.size() + round.errors.size() < round.nodes.size())
    round.probe.backlogs = co_await list_backlogs(round.nodes);
  if (!round.has_repeated_lookup &&
      round.may_lack_other_side(context_.get_parameters().group_size) &&
      co_await locator_.check_omissions(round.address)) {
    round = {.address = round.address, .challenge = round.challenge, .has_repeated_lookup = true};
    co_return co_await run_round(round);
  }
  if (round.probe.holders.empty()) CO_RETURN_IF_ERROR(co_await challenge_section(round));
  if (context_.options.has_proxy && (!round.errors.empty() || round.has_silent_node) &&
      round.responder && round.probe.holders.size() < context_.get_parameters().group_size) {
    co_return co_await proxy_check_.get_or_load(check_proxy(round.responder));
  }
  co_return {};
}

Task<Result<>> Prober::challenge_section(Round& round) {
  CO_ASSIGN_OR_RETURN(auto nodes, co_await locator_.find_neighborhood(round.address));
  CO_ASSIGN_OR_RETURN(const auto sources, co_await locator_.find_sources(round.address));
  for (const RecordPtr& source : sources) {
    if (std::ranges::count(nodes, source->id, &NodeRecord::id) == 0) nodes.push_back(source);
  }
  co_await challenge_nodes(round, std::move(nodes));
  co_return {};
}

Task<> Prober::challenge_nodes(Round& round, std::vector<RecordPtr> nodes) {
  const ChunkChallenge challenge = round.challenge.value_or(ChunkChallenge());
  std::vector<SharedResult<std::string>> digests;
  digests.reserve(nodes.size());
  for (const RecordPtr& node : nodes)
    digests.push_back(challenges_.add_challenge(
        node, round.address, challenge.nonce, /*skips_verification=*/round.challenge.has_value()));
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeId& id = nodes[index]->id;
    Result<std::string> digest = co_await digests[index].wait_for_result();
    const Digest expected = compute_possession_digest(challenge.content_digest, id);
    // The node then finds that its copy is corrupt, and fetches another.
    if (round.challenge && digest && !digest->empty() && *digest != expected.get_view()) {
      auto repetition = challenges_.add_challenge(nodes[index], round.address, challenge.nonce,
                                                  /*skips_verification=*/false);
      digest = (co_await repetition.wait_for_result()).value_or("");
    }
    if (digest && !nodes[index]->is_relayed()) round.responder = nodes[index];
    if (digest && is_failing(id)) health_.update_health(id).record_success();
    if (digest && !digest->empty() && !round.challenge) {
      round.has_claim = true;
      digest =
          make_error(ErrorCode::kUnavailable, "node {} claims the chunk, but did not supply it",
                     nodes[index]->endpoint.to_text());
    }
    if (digest && *digest == expected.get_view()) {
      round.probe.holders.push_back(id);
    } else if (!digest && std::ranges::count(round.nodes, id, &NodeRecord::id) > 0) {
      round.errors.emplace(id, digest.error());
    } else if (!digest) {
      round.has_silent_node = true;
    }
  }
}

Task<Result<>> Prober::check_proxy(RecordPtr node) {
  const auto reply =
      co_await call_rpc(context_.transport, get_destination(*node), wire::PingRequest(),
                        {.timeout = kProbeCallTimeout / 2, .use_fresh_connection = true});
  if (reply || reply.error().is_answer) co_return {};
  co_return make_error(ErrorCode::kNetworkUnreachable,
                       "the proxy opens no further connection, so not all holders can be asked; "
                       "raise its limit of connections ({})",
                       reply.error().message);
}

bool Prober::is_failing(const NodeId& id) const {
  return health_.get_health(id).is_backing_off(context_.loop.get_time());
}

Task<std::vector<RepairBacklog>> Prober::list_backlogs(std::vector<RecordPtr> nodes) {
  std::vector<Task<Result<std::optional<RepairBacklog>>>> requests;
  for (const RecordPtr& node : nodes) {
    auto& backlog =
        backlogs_.try_emplace(node->id, context_.loop, kConditionLifetime).first->second;
    requests.push_back(backlog.get_or_load(fetch_backlog(node)));
  }
  std::vector<RepairBacklog> backlogs;
  for (const auto& backlog : co_await gather(context_.loop, std::move(requests))) {
    if (*backlog) backlogs.push_back(**backlog);
  }
  co_return backlogs;
}

Task<Result<std::optional<RepairBacklog>>> Prober::fetch_backlog(RecordPtr node) {
  const auto reply =
      co_await call_rpc(context_.transport, get_relayable_destination(node),
                        wire::GetRepairStatusRequest(), {.timeout = kProbeCallTimeout / 3});
  if (!reply) co_return std::nullopt;
  RepairBacklog backlog{.node_id = node->id, .byte_count = reply->body.backlog_bytes()};
  if (reply->body.has_backlog_duration_s()) {
    backlog.estimated_duration =
        std::chrono::seconds(std::min(reply->body.backlog_duration_s(), kMaxBacklogSeconds));
  }
  co_return backlog;
}

}  // namespace larkspur::chunk_transfer
