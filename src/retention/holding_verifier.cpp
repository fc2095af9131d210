#include "retention/holding_verifier.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "core/coverage_probe.hpp"
#include "rpc/possession.hpp"

namespace larkspur::retention {
namespace {

// Covers the reading of kMaxProvedAddressCount chunks from a busy disk, or the transfer of one.
constexpr Duration kProofTimeout = 30s;
// Leaves time to read the own copies after the slowest answer.
constexpr Duration kProofLifetime = kProofTimeout + 10s;
constexpr size_t kMaxConcurrentHolderCount = 16;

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
                                 replication::SourceTracker& peers, RpcServer& server)
    : context_(context), access_(access), peers_(peers) {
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

Task<std::vector<ChunkAddress>> HoldingVerifier::verify_holdings(const Lock& lock) {
  const size_t required_count = context_.get_parameters().group_size;
  wire::ProveHoldingsRequest empty_request;
  empty_request.set_sender_record(context_.membership.get_own_record()->encoded);
  empty_request.set_nonce(context_.random.generate_bytes(kPossessionNonceSize));
  std::map<NodeId, std::pair<RecordPtr, wire::ProveHoldingsRequest>> requests;
  for (const ChunkAddress& address : lock.addresses) {
    auto holders = co_await find_other_holders(address);
    if (!holders) break;
    std::erase_if(*holders,
                  [&](const RecordPtr& holder) { return peers_.is_suspended(holder->id); });
    if (holders->size() < required_count) continue;
    for (const RecordPtr& holder : *holders) {
      requests.try_emplace(holder->id, holder, empty_request)
          .first->second.second.add_addresses(address.to_bytes());
    }
  }
  ProofMap proofs_by_address;
  TaskScope calls(context_.loop);
  for (auto& [id, request] : requests) {
    co_await calls.wait_until_fewer_than(kMaxConcurrentHolderCount);
    calls.spawn(request_proofs(request.first, std::move(request.second), proofs_by_address));
  }

  // Proofs are checked as they arrive, so that a silent holder does not let the others expire.
  std::vector<ChunkAddress> proved_addresses;
  std::map<ChunkAddress, size_t> checked_counts;
  while (true) {
    const size_t running_count = calls.get_task_count();
    for (const auto& [address, proofs] : proofs_by_address) {
      if (proofs.size() < required_count || std::ranges::count(proved_addresses, address) > 0 ||
          std::exchange(checked_counts[address], proofs.size()) == proofs.size())
        continue;
      if (co_await verify_proofs(address, empty_request.nonce(), proofs))
        proved_addresses.push_back(address);
    }
    if (running_count == 0 || proved_addresses.size() == lock.addresses.size())
      co_return proved_addresses;
    co_await calls.wait_until_fewer_than(running_count);
  }
}

Task<bool> HoldingVerifier::verify_proofs(ChunkAddress address, std::string nonce,
                                          std::vector<Proof> proofs) {
  auto payload = co_await load_payload(address, proofs);
  if (!payload) co_return false;
  const Digest content_digest =
      co_await compute_content_digest(std::move(nonce), *std::move(payload));
  const size_t valid_count = std::ranges::count_if(proofs, [&](const Proof& proof) {
    return proof.digest == compute_possession_digest(content_digest, proof.holder->id).get_view();
  });
  co_return valid_count >= context_.get_parameters().group_size;
}

Task<> HoldingVerifier::request_proofs(RecordPtr holder, wire::ProveHoldingsRequest request,
                                       ProofMap& proofs) {
  const auto reply = co_await call_rpc(context_.transport, get_destination(*holder), request,
                                       {.timeout = kProofTimeout});
  if (!reply) peers_.record_failure(holder->id, reply.error());
  if (!reply || reply->body.digests_size() != request.addresses_size()) co_return;
  for (int index = 0; index < request.addresses_size(); ++index) {
    const std::string& digest = reply->body.digests(index);
    if (!digest.empty())
      proofs[*ChunkAddress::from_bytes(request.addresses(index))].push_back({holder, digest});
  }
}

Task<Result<Payload>> HoldingVerifier::load_payload(ChunkAddress address,
                                                    std::span<const Proof> proofs) {
  auto chunk = co_await access_.read_for_proof(address, context_.membership.get_own_record()->key);
  if (chunk) co_return std::move(chunk->payload);
  if (chunk.error().code != ErrorCode::kIoError) co_return std::unexpected(chunk.error());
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
    if (!can_prove(address)) continue;
    auto chunk = co_await access_.read_for_proof(address, incoming.peer_key);
    if (!chunk && chunk.error().code == ErrorCode::kBusy) co_return std::unexpected(chunk.error());
    if (!chunk) continue;
    const Digest content_digest =
        co_await compute_content_digest(request.nonce(), std::move(chunk->payload));
    digest = compute_possession_digest(content_digest, context_.get_own_id()).to_bytes();
  }
  co_return response;
}

bool HoldingVerifier::can_prove(const ChunkAddress& address) const {
  if (locked_addresses_.contains(address)) {
    record_coverage<"retention.concurrent_deletion_refused">();
    return false;
  }
  const std::vector<RecordPtr> holders = context_.membership.rank_nearest(
      address.get_prefix(), context_.get_parameters().get_copy_count(), PositionSet::kActive);
  return std::ranges::count(holders, context_.get_own_id(), &NodeRecord::id) > 0;
}

}  // namespace larkspur::retention
