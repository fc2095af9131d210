#include "node/services/upload_service.hpp"

namespace larkspur::node {

namespace {

using block_transfer::PartialChunk;

// The result of write_chunk for a chunk that this node only forwards.
constexpr Amount kTransitPrice{-1};

// A table that lacks nearer nodes ranks the own node, and others, as holders.
Result<> check_forwarding(const Membership& membership) {
  if (membership.has_complete_view()) return {};
  return make_error(ErrorCode::kSyncing, "the node does not know all nodes of its section yet");
}

}  // namespace

UploadService::UploadService(ServiceContext context, Attester& attester, RpcServer& server)
    : context_(context),
      attester_(attester),
      distributor_(context, server),
      assembler_(context.loop) {
  server.add_method(this, &UploadService::store_chunk);
  server.add_method(this, &UploadService::collect_receipts);
  server.add_method(this, &UploadService::confirm_chunk);
}

Task<Result<wire::StoreChunkResponse>> UploadService::store_chunk(
    const wire::StoreChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const AttestationQuery query, attester_.parse_query(request));
  std::optional<PulledRequest> pulled;
  if (request.has_ticket()) pulled.emplace(context_, incoming, request.ticket());
  CO_ASSIGN_OR_RETURN(
      const auto price,
      co_await receive_payload({query.address, query.nonce}, request, pulled ? *pulled : incoming));
  wire::StoreChunkResponse response;
  if (!price) co_return response;
  response.set_is_complete(true);
  context_.advertise_credit(response);
  // A coordinator that was no holder when the chunk arrived has not stored it.
  if (*price == kTransitPrice) co_return response;
  // A standby or a syncing node keeps the chunk, but may not sign for it.
  if (auto attestation = attester_.sign_receipt(query, *price)) {
    *response.mutable_attestation() = *std::move(attestation);
  }
  // For coordinators of release 0.4.0, which do not call ReserveUplink.
  if (!context_.is_metered)
    response.set_spare_forward_count(context_.uplink.count_spare_forwards());
  const Placement placement = context_.replicator.get_placement(query.address);
  response.set_needs_confirmation(
      std::ranges::any_of(placement.members, [&](const RecordPtr& member) {
        return member->id != context_.identity.id && !context_.transport.is_connected(member->key);
      }));
  co_return response;
}

Task<Result<std::optional<Amount>>> UploadService::receive_payload(
    Distributor::Key key, const wire::StoreChunkRequest& request, IncomingRequest& incoming) {
  if (request.chunk_size() == 0) co_return co_await write_chunk(key, request, incoming, nullptr);
  // Forwarding while receiving occupies the members' pools for as long as the client sends.
  const bool is_cut_through =
      request.should_forward() && request.is_urgent() && context_.has_room_for_urgent_chunk();
  ChunkAssembler::Callbacks callbacks{
      .write_chunk =
          [=, this](IncomingRequest& whole_chunk, ChunkPtr chunk) {
            return write_chunk(key, request, whole_chunk,
                               is_cut_through ? std::move(chunk) : nullptr);
          },
      .on_admitted =
          [=, this](ChunkPtr chunk) {
            if (is_cut_through) distributor_.start_forwarding(key, request, std::move(chunk));
          },
      .reserve_duplicate = std::bind_front(&Replicator::reserve_block, &context_.replicator)};
  co_return co_await assembler_.receive_range(request, incoming, std::move(callbacks));
}

Task<Result<Amount>> UploadService::write_chunk(Distributor::Key key,
                                                wire::StoreChunkRequest request,
                                                IncomingRequest& incoming,
                                                ChunkPtr arriving_chunk) {
  Replicator& replicator = context_.replicator;
  const ChunkAddress& address = key.first;
  Replicator::WriteOptions options;
  if (request.uses_credit() && replicator.get_upload_credit() < incoming.payload_size)
    co_return make_busy_error("the node's credit is spent");
  if (request.should_forward()) {
    CO_RETURN_IF_ERROR(check_forwarding(context_.membership));
    // A client of release 0.4.0 states no rank, and takes its turn like the latest one that did.
    if (request.has_fair_share_rank()) latest_rank_ = request.fair_share_rank();
    options.rank = latest_rank_;
    options.listener = [&](Payload payload) {
      if (arriving_chunk) return arriving_chunk->set_verified_payload(std::move(payload));
      distributor_.start_forwarding(key, request,
                                    std::make_shared<PartialChunk>(context_.loop, payload));
    };
  }
  if (!options.listener || !request.allows_transit() || replicator.should_hold(address)) {
    // A wait for the transfer of an interrupted client would look like a stall to its successor.
    options.is_hedge = request.is_urgent() || assembler_.has_idle_assembly(address);
    const auto price = co_await replicator.write_chunk(address, request.proof(), incoming, options);
    if (price) distributor_.mark_as_stored(key);
    co_return price;
  }
  CO_RETURN_IF_ERROR(context_.check_section_coordination(address));
  CO_RETURN_IF_ERROR(
      co_await replicator.receive_transit_chunk(address, request.proof(), incoming, options));
  co_return kTransitPrice;
}

Task<Result<wire::CollectReceiptsResponse>> UploadService::collect_receipts(
    const wire::CollectReceiptsRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const AttestationQuery query, attester_.parse_query(request));
  const Distributor::Key key{query.address, query.nonce};
  if (!distributor_.has_distribution(key)) {
    CO_RETURN_IF_ERROR(check_forwarding(context_.membership));
    CO_ASSIGN_OR_RETURN(const StoredChunk chunk,
                        co_await context_.replicator.read_chunk(query.address, incoming.peer_key,
                                                                Priority::kClient));
    auto forward = query.make_request<wire::StoreChunkRequest>();
    CO_ASSIGN_OR_RETURN(*forward.mutable_proof(), parse_message<wire::Signed>(chunk.proof));
    distributor_.start_forwarding(key, std::move(forward),
                                  std::make_shared<PartialChunk>(context_.loop, chunk.payload));
    distributor_.mark_as_stored(key);
  }
  co_return co_await distributor_.collect_receipts(key, request.wait_ms() * 1ms);
}

Task<Result<wire::ConfirmChunkResponse>> UploadService::confirm_chunk(
    const wire::ConfirmChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  std::map<std::string, const wire::Signed*> receipts_by_signer;
  for (const wire::Signed& envelope : request.receipts()) {
    CO_ASSIGN_OR_RETURN(const auto receipt, parse_message<wire::Receipt>(envelope.body()));
    if (receipt.address() == request.address()) receipts_by_signer[receipt.node_id()] = &envelope;
  }
  const Placement placement = context_.replicator.get_placement(address);
  const auto has_chunk = [&](const RecordPtr& member) {
    if (member->id == context_.identity.id || member->key == incoming.peer_key) return true;
    const auto receipt = receipts_by_signer.find(member->id.to_bytes());
    return receipt != receipts_by_signer.end() &&
           context_.get_codec().verify<wire::Receipt>(member->key, *receipt->second).has_value();
  };
  if (std::ranges::all_of(placement.members, has_chunk))
    context_.replicator.cancel_offer(address, incoming.peer_key);
  co_return wire::ConfirmChunkResponse();
}

}  // namespace larkspur::node
