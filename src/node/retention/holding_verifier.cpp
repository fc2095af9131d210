#include "node/retention/holding_verifier.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/scope_exit.hpp"
#include "common/rpc/possession.hpp"

namespace larkspur::retention {
namespace {

// Covers the reading of kMaxProvedAddressCount chunks from a busy disk, or the transfer of one.
constexpr Duration kProofTimeout = 30s;
// Leaves time to read the own copies after the slowest answer.
constexpr Duration kProofLifetime = kProofTimeout + 10s;
// After this time without enough proofs, the remaining holders are asked too.
constexpr Duration kHedgeDelay = 5s;
static_assert(kHedgeDelay + kProofTimeout < kProofLifetime);
constexpr size_t kMaxSlowHolderCount = 1024;
// Surplus copies are sought on this many times the number of holders.
constexpr size_t kFormerHolderFactor = 4;

Task<Result<>> wait_for_next_call(TaskScope& calls, size_t running_count) {
  co_await calls.wait_until_fewer_than(running_count);
  co_return {};
}

}  // namespace

HoldingVerifier::Lock::Lock(HoldingVerifier& verifier, std::vector<ChunkAddress> locked_addresses)
    : addresses(std::move(locked_addresses)), verifier_(verifier), age_(verifier.context_.loop) {
  verifier_.locked_addresses_.insert(addresses.begin(), addresses.end());
}

HoldingVerifier::Lock::~Lock() {
  for (const ChunkAddress& address : addresses) verifier_.locked_addresses_.extract(address);
}

bool HoldingVerifier::Lock::have_proofs_expired() const {
  return age_.get_elapsed_time() > kProofLifetime;
}

HoldingVerifier::HoldingVerifier(replication::ReplicationContext context,
                                 replication::ChunkAccess& access,
                                 replication::SourceTracker& peers,
                                 const replication::SectionTracker& section, RpcServer& server)
    : context_(context), access_(access), peers_(peers), section_(section) {
  server.add_method(this, &HoldingVerifier::handle_prove_holdings);
}

// A suspended node is in no group, so it neither displaces a holder nor counts as one.
std::vector<RecordPtr> HoldingVerifier::select_other_nodes(std::vector<RecordPtr> records) const {
  const std::vector<NodeId> suspended_ids = context_.membership.list_suspended();
  std::erase_if(records, [&](const RecordPtr& record) {
    return record->id == context_.get_own_id() || !record->has_active_positions() ||
           std::ranges::count(suspended_ids, record->id) > 0;
  });
  return records;
}

Task<Result<std::vector<RecordPtr>>> HoldingVerifier::list_other_nodes(AddressRange section) {
  CO_ASSIGN_OR_RETURN(listed_records_, co_await context_.membership.find_section(section.first));
  listed_section_ = section;
  listing_time_ = context_.get_time();
  co_return select_other_nodes(listed_records_);
}

Task<Result<std::vector<RecordPtr>>> HoldingVerifier::find_other_holders(ChunkAddress address) {
  const Membership& membership = context_.membership;
  const Position target = address.get_prefix();
  const NetworkParameters& parameters = context_.get_parameters();
  const auto rank_holders = [&](std::vector<RecordPtr> records) {
    return rank_nodes(select_other_nodes(std::move(records)), target, parameters.get_copy_count(),
                      parameters.failure_domain);
  };
  if (membership.get_own_record()->has_positions() &&
      membership.get_known_range().contains(target)) {
    co_return rank_holders(membership.list_peers());
  }
  const auto section = AddressRange::from_prefix(target, parameters.section_depth);
  if (listed_section_ != section ||
      context_.get_time() - listing_time_ > replication::kHandoffInterval) {
    CO_RETURN_IF_ERROR(co_await list_other_nodes(section));
  }
  co_return rank_holders(listed_records_);
}

Task<std::vector<ChunkAddress>> HoldingVerifier::verify_holdings(const Lock& lock,
                                                                 Provers provers) {
  const size_t required_count = context_.get_parameters().group_size;
  const std::string nonce = context_.random.generate_bytes(kPossessionNonceSize);
  Challenges challenges = co_await make_challenges(lock.addresses, provers);
  std::vector<ChunkAddress> proved_addresses;
  TaskScope calls(context_.loop);
  const TimePoint hedge_time = context_.get_time() + kHedgeDelay;
  // Proofs are checked as they arrive, so that a silent holder does not let the others expire.
  while (!challenges.empty()) {
    const Duration hedge_delay = hedge_time - context_.get_time();
    const auto answered = std::ranges::find_if(challenges, [&](const auto& entry) {
      return entry.second.valid_count + entry.second.unchecked_proofs.size() >= required_count;
    });
    send_requests(challenges, nonce, hedge_delay <= 0s, provers, calls);
    if (answered != challenges.end()) {
      const Result<> checked = co_await check_proofs(answered->first, nonce, answered->second);
      const bool is_proved = answered->second.valid_count >= required_count;
      if (is_proved) proved_addresses.push_back(answered->first);
      if (is_proved || !checked) challenges.erase(answered);
    } else if (calls.get_task_count() == 0) {
      break;
    } else {
      std::ignore =
          co_await run_with_timeout(context_.loop, hedge_delay > 0s ? hedge_delay : kProofTimeout,
                                    wait_for_next_call(calls, calls.get_task_count()));
    }
  }
  co_return proved_addresses;
}

Task<HoldingVerifier::Challenges> HoldingVerifier::make_challenges(
    std::span<const ChunkAddress> addresses, Provers provers) {
  Challenges challenges;
  for (const ChunkAddress& address : addresses) {
    auto holders = co_await find_other_holders(address);
    if (!holders) break;
    if (provers == Provers::kHoldersAndSurplus) add_former_holders(address.get_prefix(), *holders);
    std::erase_if(*holders,
                  [&](const RecordPtr& holder) { return peers_.is_suspended(holder->id); });
    if (holders->size() < context_.get_parameters().group_size) continue;
    for (const bool is_slow : {true, false}) {
      for (const RecordPtr& holder : std::views::reverse(*holders)) {
        if (slow_holders_.contains(holder->id) == is_slow)
          challenges[address].unasked_holders.push_back(holder);
      }
    }
  }
  co_return challenges;
}

void HoldingVerifier::add_former_holders(Position target, std::vector<RecordPtr>& holders) const {
  const NetworkParameters& parameters = context_.get_parameters();
  std::vector<std::pair<uint64_t, const placement::SectionNode*>> candidates;
  for (const placement::SectionNode& node : section_.get_view()->nodes) {
    if (!node.record || !node.record->has_active_positions() || node.is_suspended ||
        node.record->id == context_.get_own_id())
      continue;
    const BandLayout layout(node.id_prefix, node.bands.section_depth, parameters.slot_count);
    candidates.emplace_back(
        layout.find_nearest(target, make_position_mask(node.max_band_count)).position ^ target,
        &node);
  }
  std::ranges::sort(candidates);
  for (const auto& [distance, node] : candidates) {
    if (holders.size() >= kFormerHolderFactor * parameters.get_copy_count()) break;
    const auto shares_domain = [&](const RecordPtr& holder) {
      return holder->id == node->record->id ||
             (parameters.failure_domain == FailureDomain::kSubnet &&
              do_failure_domains_overlap(get_failure_domain_key(*holder), node->failure_domain));
    };
    if (std::ranges::none_of(holders, shares_domain)) holders.push_back(node->record);
  }
}

void HoldingVerifier::send_requests(Challenges& challenges, const std::string& nonce, bool is_hedge,
                                    Provers provers, TaskScope& calls) {
  const size_t required_count = context_.get_parameters().group_size;
  std::map<NodeId, std::pair<RecordPtr, wire::ProveHoldingsRequest>> requests;
  for (auto& [address, challenge] : challenges) {
    const size_t proof_count = challenge.valid_count + challenge.unchecked_proofs.size();
    while (!challenge.unasked_holders.empty() &&
           proof_count + (is_hedge ? 0 : challenge.pending_count) < required_count) {
      auto& [holder, request] = requests[challenge.unasked_holders.back()->id];
      if (!std::exchange(holder, challenge.unasked_holders.back()))
        request.set_skips_verification(true);
      if (challenge.suspect_ids.contains(holder->id)) request.set_skips_verification(false);
      request.add_addresses(address.to_bytes());
      challenge.unasked_holders.pop_back();
      ++challenge.pending_count;
    }
  }
  for (auto& [holder, request] : std::views::values(requests)) {
    request.set_sender_record(context_.membership.get_own_record()->encoded);
    request.set_nonce(nonce);
    request.set_includes_surplus(provers == Provers::kHoldersAndSurplus);
    calls.spawn(request_proofs(holder, std::move(request), challenges));
  }
}

Task<> HoldingVerifier::request_proofs(RecordPtr holder, wire::ProveHoldingsRequest request,
                                       Challenges& challenges) {
  // A successful hedge cancels this call.
  const ScopeExit record_duration([&, start_time = context_.get_time()] {
    if (slow_holders_.size() == kMaxSlowHolderCount) slow_holders_.clear();
    slow_holders_.erase(holder->id);
    if (context_.get_time() - start_time >= kHedgeDelay) slow_holders_.insert(holder->id);
  });
  const auto reply = co_await call_rpc(context_.transport, get_destination(*holder), request,
                                       {.timeout = kProofTimeout});
  if (!reply) peers_.record_failure(holder->id, reply.error());
  const bool has_digests = reply && reply->body.digests_size() == request.addresses_size();
  for (int index = 0; index < request.addresses_size(); ++index) {
    const auto challenge = challenges.find(*ChunkAddress::from_bytes(request.addresses(index)));
    if (challenge == challenges.end()) continue;
    --challenge->second.pending_count;
    if (has_digests && !reply->body.digests(index).empty())
      challenge->second.unchecked_proofs.push_back({holder, reply->body.digests(index)});
  }
}

Task<Result<>> HoldingVerifier::check_proofs(ChunkAddress address, std::string nonce,
                                             Challenge& challenge) {
  if (!challenge.content_digest) {
    CO_ASSIGN_OR_RETURN(Payload payload,
                        co_await load_payload(address, challenge.unchecked_proofs));
    challenge.content_digest =
        co_await compute_content_digest(std::move(nonce), std::move(payload));
  }
  for (const Proof& proof : std::exchange(challenge.unchecked_proofs, {})) {
    if (proof.digest ==
        compute_possession_digest(*challenge.content_digest, proof.holder->id).get_view()) {
      ++challenge.valid_count;
    } else if (challenge.suspect_ids.insert(proof.holder->id).second) {
      challenge.unasked_holders.push_back(proof.holder);
    }
  }
  co_return {};
}

Task<Result<Payload>> HoldingVerifier::load_payload(ChunkAddress address,
                                                    std::vector<Proof> proofs) {
  auto chunk = co_await access_.read_for_proof(address, context_.membership.get_own_record()->key);
  if (chunk) co_return std::move(chunk->payload);
  if (chunk.error().code == ErrorCode::kBusy || chunk.error().code == ErrorCode::kTimeout)
    co_return std::unexpected(chunk.error());
  record_coverage<"retention.unreadable_copy_fetched">();
  wire::FetchChunkRequest request;
  request.set_address(address.to_bytes());
  const Proof& proof = proofs[context_.random.generate_below(proofs.size())];
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await call_rpc(context_.transport, get_destination(*proof.holder), request,
                                        {.timeout = kProofTimeout,
                                         .priority = Priority::kBackground,
                                         .max_response_payload_size = kMaxChunkSize}));
  CO_RETURN_IF_ERROR(co_await access_.verify_chunk(address, reply.body.proof(), reply.payload));
  co_return std::move(reply.payload);
}

Task<Digest> HoldingVerifier::compute_content_digest(std::string nonce, Payload payload) {
  return run_offloaded(context_.loop, WorkKind::kCompute,
                       [nonce = std::move(nonce), payload = std::move(payload)] {
                         return compute_sha256({nonce, payload.get_bytes()});
                       });
}

Task<Result<wire::ProveHoldingsResponse>> HoldingVerifier::handle_prove_holdings(
    const wire::ProveHoldingsRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const RecordPtr sender,
                      context_.records.verify_record(request.sender_record()));
  if (sender->key != incoming.peer_key || request.nonce().size() != kPossessionNonceSize ||
      std::cmp_greater(request.addresses_size(), kMaxProvedAddressCount)) {
    co_return make_error(
        ErrorCode::kProtocolError,
        "expected the caller's sender_record, a nonce of {} bytes and at most {} addresses",
        kPossessionNonceSize, kMaxProvedAddressCount);
  }
  wire::ProveHoldingsResponse response;
  for (const std::string& bytes : request.addresses()) {
    CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(bytes, "addresses"));
    std::string& digest = *response.add_digests();
    if (!can_prove(address, request.includes_surplus())) continue;
    auto chunk =
        co_await access_.read_for_proof(address, incoming.peer_key, request.skips_verification());
    if (!chunk && chunk.error().code == ErrorCode::kBusy) co_return std::unexpected(chunk.error());
    if (!chunk) continue;
    const Digest content_digest =
        co_await compute_content_digest(request.nonce(), std::move(chunk->payload));
    digest = compute_possession_digest(content_digest, context_.get_own_id()).to_bytes();
  }
  co_return response;
}

bool HoldingVerifier::can_prove(const ChunkAddress& address, bool includes_surplus) const {
  if (locked_addresses_.contains(address)) {
    record_coverage<"retention.concurrent_deletion_refused">();
    return false;
  }
  if (includes_surplus) return context_.membership.get_own_record()->has_active_positions();
  const std::vector<RecordPtr> holders = context_.membership.rank_nearest(
      address.get_prefix(), context_.get_parameters().get_copy_count(), PositionSet::kActive);
  return std::ranges::count(holders, context_.get_own_id(), &NodeRecord::id) > 0;
}

}  // namespace larkspur::retention
