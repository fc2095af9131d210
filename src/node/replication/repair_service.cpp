#include "node/replication/repair_service.hpp"

#include "common/core/async.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxRunningQueryCount = 8;
constexpr size_t kMaxWaitingQueryCount = 256;

Result<> check_count(int count, size_t limit, std::string_view field_name) {
  if (static_cast<size_t>(count) <= limit) return {};
  return make_error(ErrorCode::kProtocolError, "{} has {} entries, limit is {}", field_name, count,
                    limit);
}

template <typename T>
Task<Result<T>> run_with_permit(Semaphore& semaphore, Task<Result<T>> task) {
  const Semaphore::Permit permit = co_await semaphore.acquire();
  co_return co_await task;
}

}  // namespace

RepairService::RepairService(ReplicationContext context, ChunkStore& store, ChunkAccess& access,
                             SectionTracker& section, Reconciler& reconciler,
                             const AttestationGate& gate, HintedHandoff& hinted_handoff,
                             RpcServer& server)
    : context_(context),
      store_(store),
      access_(access),
      section_(section),
      reconciler_(reconciler),
      gate_(gate),
      hinted_handoff_(hinted_handoff),
      query_slots_(context.loop, kMaxRunningQueryCount) {
  access.set_arrival_check([this](const ChunkAddress& address) {
    // If the sender's link is the slow one, repair soon has the member copies from other holders.
    if (!reconciler_.has_overdue_member_copy(/*excludes_forwards=*/true)) return Result<>();
    const Result<> result = check_holder(address, /*is_fresh_upload=*/true);
    return !result && result.error().code == ErrorCode::kBusy ? result : Result<>();
  });
  server.add_method(this, &RepairService::handle_compare_lists);
  server.add_method(this, &RepairService::handle_list_chunks);
  server.add_method(this, &RepairService::handle_offer_chunks);
  server.add_method(this, &RepairService::handle_push_chunk);
}

template <typename T>
Task<Result<T>> RepairService::admit_query(Task<Result<T>> query) {
  if (query_slots_.get_waiter_count() >= kMaxWaitingQueryCount) {
    co_return make_busy_error("too many index queries wait", 1s);
  }
  co_return co_await run_with_timeout(context_.loop, kQueryTimeout,
                                      run_with_permit(query_slots_, std::move(query)));
}

Result<uint64_t> RepairService::identify_peer(const PublicKey& key, uint32_t section_depth,
                                              const BandMask& band_mask) const {
  const placement::SectionView& view = *section_.get_view();
  const placement::SectionNode* peer = view.find_peer(key);
  if (peer == nullptr || (band_mask & ~peer->get_band_mask()) != 0 ||
      std::cmp_not_equal(section_depth, view.parameters.section_depth)) {
    return make_busy_error("the caller is not a peer with this band_mask and section_depth",
                           kPollInterval / 4);
  }
  return peer->id_prefix;
}

Task<Result<wire::CompareListsResponse>> RepairService::handle_compare_lists(
    const wire::CompareListsRequest& request, IncomingRequest& incoming) {
  context_.membership.report_caller(incoming.peer_key);
  wire::CompareListsResponse response;
  const auto caller_range = AddressRange::from_prefix(
      context_.get_own_id().get_prefix(),
      static_cast<int>(std::min<uint32_t>(request.known_prefix_length(), kMaxSectionDepth)));
  response.set_node_count(gate_.count_expected_nodes(incoming.peer_key, caller_range));
  response.set_is_in_majority(section_.has_complete_view() && gate_.get_state().check_majority());
  if (store_.get_usage().chunk_count == 0 && request.own_fingerprint() == 0) {
    // The caller forgets the lists, so they must be announced if the same chunks return.
    if (const placement::SectionNode* caller = section_.get_view()->find_peer(incoming.peer_key))
      reconciler_.handle_comparison(caller->id_prefix, 0, 0);
    co_return response;
  }
  CO_ASSIGN_OR_RETURN(const BandMask band_mask,
                      BandMask::decode(request.band_mask(), request.high_band_mask()));
  CO_RETURN_IF_ERROR(identify_peer(incoming.peer_key, request.section_depth(), band_mask));
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(context_.loop, kQueryTimeout, section_.update_index()));
  CO_ASSIGN_OR_RETURN(const uint64_t peer,
                      identify_peer(incoming.peer_key, request.section_depth(), band_mask));
  const uint64_t fingerprint = section_.get_index().get_fingerprint(peer);
  reconciler_.handle_comparison(peer, request.own_fingerprint(), fingerprint);
  response.set_is_unchanged(fingerprint == request.known_fingerprint());
  if (response.is_unchanged()) co_return response;
  for (const placement::ListSummary& summary : section_.get_index().summarize_lists(peer)) {
    if (summary.key.value < request.first_key()) continue;
    wire::ListSummary& encoded = *response.add_summaries();
    encoded.set_key(summary.key.value);
    encoded.set_chunk_count(summary.chunk_count);
    encoded.set_byte_count(summary.byte_count);
    encoded.set_fingerprint(summary.fingerprint);
    if (std::cmp_equal(response.summaries_size(), kMaxListCount)) break;
  }
  co_return response;
}

Task<Result<wire::ListChunksResponse>> RepairService::handle_list_chunks(
    const wire::ListChunksRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const uint64_t peer,
                      identify_peer(incoming.peer_key, request.section_depth(), 0));
  CO_RETURN_IF_ERROR(check_count(request.keys_size(), kMaxListCount, "keys"));
  std::set<placement::ListKey> keys;
  for (const uint32_t key : request.keys()) keys.insert({key});
  co_return co_await admit_query(
      list_chunks(peer, std::move(keys), ChunkAddress::from_bytes(request.after_address())));
}

Task<Result<wire::ListChunksResponse>> RepairService::list_chunks(
    uint64_t peer, std::set<placement::ListKey> keys, std::optional<ChunkAddress> after) {
  const placement::ViewPtr view = section_.get_view();
  placement::SlotRanking ranking(*view);
  wire::ListChunksResponse response;
  std::optional<uint32_t> listed_slot;
  for (const placement::ListKey key : keys) {
    const uint32_t slot = key.get_slot();
    if (std::exchange(listed_slot, slot) == slot) continue;
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await store_.list_chunks(view->get_slot_range(slot), after, SIZE_MAX));
    for (const ChunkEntry& entry : entries) {
      const placement::Assignment& assignment = ranking.assign_address(entry.address.get_prefix());
      const placement::Duty* duty = assignment.find_duty(peer);
      if (duty == nullptr ||
          !keys.contains(placement::ListKey::from_slot(
              slot, get_list_kind(*duty, assignment.find_duty(view->own_id_prefix)))))
        continue;
      if (duty->is_night_member) response.add_night_member_indexes(response.sizes_size());
      response.add_addresses(entry.address.to_bytes());
      response.add_sizes(entry.size);
      if (std::cmp_equal(response.sizes_size(), kMaxListedAddressCount)) co_return response;
    }
  }
  for (const placement::ListKey key : keys) {
    response.set_fingerprint(response.fingerprint() +
                             section_.get_index().summarize_list(peer, key).fingerprint);
  }
  co_return response;
}

Task<Result<wire::OfferChunksResponse>> RepairService::handle_offer_chunks(
    const wire::OfferChunksRequest& request, IncomingRequest& /*incoming*/) {
  CO_RETURN_IF_ERROR(check_count(request.addresses_size(), kMaxOfferedAddressCount, "addresses"));
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : request.addresses()) {
    CO_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "address"));
  }
  co_return co_await admit_query(answer_offers(std::move(addresses)));
}

Task<Result<wire::OfferChunksResponse>> RepairService::answer_offers(
    std::vector<ChunkAddress> addresses) {
  wire::OfferChunksResponse response;
  for (const ChunkAddress& address : addresses) {
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await contains_chunk(store_, address));
    response.add_answers(select_answer(address, is_stored));
  }
  co_return response;
}

wire::OfferAnswer RepairService::select_answer(const ChunkAddress& address, bool is_stored) {
  const Result<> accepted = check_holder(address);
  if (!accepted && accepted.error().code == ErrorCode::kWrongGroup)
    return wire::OFFER_ANSWER_NOT_NOW;
  if (is_stored) return wire::OFFER_ANSWER_STORED;
  if (!accepted || !access_.check_capacity()) {
    reconciler_.expect_chunk(address);
    return wire::OFFER_ANSWER_NO_SPACE;
  }
  return access_.is_arriving(address) || access_.is_being_forwarded(address)
             ? wire::OFFER_ANSWER_NOT_NOW
             : wire::OFFER_ANSWER_MISSING;
}

Task<Result<wire::PushChunkResponse>> RepairService::handle_push_chunk(
    const wire::PushChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_RETURN_IF_ERROR(check_holder(address, request.is_fresh()));
  CO_RETURN_IF_ERROR(access_.check_capacity());
  const auto on_verified = [&](const Payload& payload) {
    ++context_.counters.fetched_chunk_count;
    context_.counters.fetched_bytes += payload.get_size();
    if (request.is_fresh()) hinted_handoff_.add_pushed_chunk(address);
  };
  CO_RETURN_IF_ERROR(co_await access_.receive_chunk(address, request.proof(), incoming,
                                                    PayloadClass::kRepairWrite, {on_verified}));
  co_return wire::PushChunkResponse();
}

// The table is used because the view follows it with a short delay.
Result<> RepairService::check_holder(const ChunkAddress& address, bool is_fresh_upload) const {
  const NetworkParameters& parameters = context_.get_parameters();
  for (const PositionSet set : {PositionSet::kActive, PositionSet::kActiveAndSyncing}) {
    const std::vector<RecordPtr> holders =
        context_.membership.rank_nearest(address.get_prefix(), parameters.get_copy_count(), set);
    const size_t rank =
        std::ranges::find(holders, context_.get_own_id(), &NodeRecord::id) - holders.begin();
    if (rank == holders.size()) continue;
    if (rank >= parameters.group_size && is_fresh_upload && reconciler_.has_overdue_member_copy())
      return make_busy_error("the node needs its link for its copies as a member");
    if (rank < parameters.group_size || reconciler_.is_standby_enabled()) return {};
    return make_error(ErrorCode::kDiskFull, "the node is too full for standby copies");
  }
  return make_error(ErrorCode::kWrongGroup, "the node is not a holder of address {}",
                    address.to_hex());
}

}  // namespace larkspur::replication
