#include "node/services/replicator.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/protocol/price_curve.hpp"
#include "node/replication/handoff.hpp"
#include "node/replication/repair_service.hpp"
#include "node/replication/scrubber.hpp"
#include "node/retention/departure.hpp"
#include "node/retention/space_manager.hpp"

namespace larkspur {

using namespace replication;

namespace {

// Returns the answer to the ledger's challenge for a chunk that the index of `store` lacks. Only
// kUnavailable is a denial, which can detach a team's version for good.
Task<ErrorCode> classify_unlisted_chunk(ChunkStore& store, ChunkAddress address) {
  const auto corrupt_addresses = co_await store.list_corrupt_chunks();
  if (!corrupt_addresses || std::ranges::count(*corrupt_addresses, address) > 0)
    co_return ErrorCode::kIoError;
  const StoreUsage usage = store.get_usage();
  co_return usage.unreadable_segment_count + usage.orphaned_segment_count > 0
      ? ErrorCode::kCorruptData
      : ErrorCode::kUnavailable;
}

}  // namespace

// Each member uses only those before it, except through listeners, which run from the loop.
struct Replicator::Components {
  Components(NetworkContext network_context, Membership& membership, ChunkStore& chunk_store,
             StateStore& state_store, RpcServer& server, ReplicatorOptions options)
      : context{network_context, membership, counters},
        state(context.loop, state_store),
        pool(context.loop, std::move(options.get_payload_budget)),
        store(context.loop, chunk_store,
              {.on_corruption = [this](const ChunkAddress& address) { refetch_chunk(address); },
               .on_read_error =
                   [this](const ChunkAddress& address) { reconciler.replace_chunk(address); },
               .on_write =
                   [this] {
                     space.notify_usage_change();
                     if (departure) departure->restart_checks();
                   },
               .on_health_change = [this] { bands.request_update(); },
               .on_stored = [this](const ChunkEntry& entry) { section.add_stored_chunk(entry); }}),
        saved_slots(context, store, state_store, options.max_unsaved_chunk_count),
        bands(context, state, store, section, gate.get_state(), reconciler, options.position_count),
        verifier(context, access, sources, section, server),
        scrubber(context, store, access, state_store),
        service(context, store, access, section, reconciler, gate, hinted_handoff, server) {
    server.add_method(this, &Components::handle_get_repair_status);
    membership.add_change_listener([this] { update_departure(); });
  }

  // The proofs count only from the withdrawal of the positions, after which this node proves
  // nothing.
  void update_departure() {
    if (!state.get_values().is_leaving || context.membership.get_own_record()->has_positions()) {
      departure.reset();
    } else if (!departure) {
      departure.emplace(context, store, verifier, sender);
    }
  }

  bool is_section_peer(const PublicKey& key) const {
    return section.get_view()->find_peer(key) != nullptr;
  }

  void set_leaving(bool is_leaving) {
    state.change_values().is_leaving = is_leaving;
    bands.request_update();
    if (departure) departure->request_check();
    update_departure();
  }

  void refetch_chunk(const ChunkAddress& address) {
    spdlog::warn("chunk {} was corrupt and is removed", address.to_hex());
    ++counters.corrupt_chunk_count;
    reconciler.replace_chunk(address);
    // The comparison finds the chunk again if that fetch fails.
    reconciler.expect_chunk(address);
  }

  Task<Result<wire::GetRepairStatusResponse>> handle_get_repair_status(
      const wire::GetRepairStatusRequest& /*request*/, IncomingRequest& /*incoming*/) {
    const Backlog backlog = fetcher.get_backlog();
    wire::GetRepairStatusResponse response;
    response.set_backlog_chunk_count(backlog.chunk_count);
    response.set_backlog_bytes(backlog.byte_count);
    if (const auto duration = fetcher.estimate_backlog_duration()) {
      response.set_backlog_duration_s(std::chrono::ceil<std::chrono::seconds>(*duration).count());
    }
    response.set_has_spare_space(space.has_spare_space());
    response.set_has_member_space(space.has_member_space());
    response.set_spare_bytes(space.count_spare_bytes());
    const StoreUsage usage = store.get_usage();
    response.set_loss_count(usage.unlisted_chunk_count + usage.recovery_count);
    response.set_may_be_in_minority(!gate.get_state().check_majority());
    response.set_is_handing_off(!handoff.is_complete());
    co_return response;
  }

  ReplicationCounters counters;
  ReplicationContext context;
  PersistentState state;
  PayloadPool pool;
  MonitoredStore store;
  ChunkAccess access{context, store, pool, std::bind_front(&Components::is_section_peer, this)};
  SourceTracker sources{context};
  SavedSlots saved_slots;
  SectionTracker section{context, store, state, saved_slots};
  AttestationGate gate{context, state, section};
  Fetcher fetcher{context, store, pool, access, sources, section};
  Reconciler reconciler{context, store, section, gate, sources, fetcher};
  BandController bands;
  OfferSender sender{context, access, sources};
  HintedHandoff hinted_handoff{context, sender};
  Handoff handoff{context, store, sender};
  retention::HoldingVerifier verifier;
  retention::SpaceReclaimer reclaimer{context, store, section, reconciler, verifier};
  retention::SpaceManager space{context, store, state, section, reclaimer, reconciler, bands};
  std::optional<retention::Departure> departure;
  Scrubber scrubber;
  RepairService service;
};

std::vector<RecordPtr> Placement::list_holders() const {
  std::vector<RecordPtr> holders = members;
  std::ranges::copy(standbys, std::back_inserter(holders));
  return holders;
}

Replicator::Replicator(NetworkContext context, Membership& membership, ChunkStore& store,
                       StateStore& state, RpcServer& server, ReplicatorOptions options)
    : components_(std::make_unique<Components>(context, membership, store, state, server,
                                               std::move(options))) {}

Replicator::~Replicator() = default;

Result<Placement> Replicator::check_attestation(const ChunkAddress& address,
                                                bool is_refusal) const {
  RETURN_IF_ERROR(components_->bands.check_ready());
  Placement placement = get_placement(address);
  if (std::ranges::find(placement.members, components_->context.get_own_id(), &NodeRecord::id) ==
      placement.members.end()) {
    return make_error(ErrorCode::kWrongGroup, "the node is not in the group of address {}",
                      address.to_hex());
  }
  RETURN_IF_ERROR(components_->gate.check_other_section(address.get_prefix()));
  if (components_->context.membership.may_be_outranked(address.get_prefix())) {
    return make_error(
        ErrorCode::kWrongGroup,
        "joining or returning nodes may have replaced the node in the group of address {}",
        address.to_hex());
  }
  if (!is_refusal && !components_->bands.has_caught_up(address.get_prefix())) {
    return make_error(ErrorCode::kSyncing, "the node has not caught up at address {}",
                      address.to_hex());
  }
  return placement;
}

Result<> Replicator::check_free_space() const {
  if (const auto& failure = components_->store.get_failure()) {
    return make_error(ErrorCode::kIoError, "the disk has failed: {}", *failure);
  }
  return components_->space.check_free_space();
}

Placement Replicator::get_placement(const ChunkAddress& address) const {
  const NetworkParameters& parameters = components_->context.get_parameters();
  Placement placement;
  for (RecordPtr& holder : components_->context.membership.rank_nearest(
           address.get_prefix(), parameters.get_copy_count(), PositionSet::kActive)) {
    const bool is_member = placement.members.size() < parameters.group_size;
    (is_member ? placement.members : placement.standbys).push_back(std::move(holder));
  }
  return placement;
}

bool Replicator::should_hold(const ChunkAddress& address) const {
  return components_->service.check_holder(address).has_value();
}

bool Replicator::is_in_majority() const {
  return components_->gate.get_state().check_majority().has_value();
}

bool Replicator::is_section_peer(const PublicKey& key) const {
  return components_->is_section_peer(key);
}

Amount Replicator::get_price() const {
  return compute_node_price(components_->space.get_owed_usage(),
                            components_->context.get_parameters());
}

Task<Result<Amount>> Replicator::write_chunk(ChunkAddress address, wire::Signed proof,
                                             IncomingRequest& request, WriteOptions options) {
  if (!should_hold(address)) {
    co_return make_error(ErrorCode::kWrongGroup, "the node is not a holder of address {}",
                         address.to_hex());
  }
  const auto payload_class =
      options.listener ? PayloadClass::kCoordinatorWrite : PayloadClass::kReplicaWrite;
  if (!options.listener) {
    options.listener = [&](const Payload& /*payload*/) {
      components_->hinted_handoff.add_received_chunk(address, request.peer_key,
                                                     is_section_peer(request.peer_key));
    };
  }
  co_return co_await components_->access.receive_chunk(address, std::move(proof), request,
                                                       payload_class, std::move(options));
}

Task<Result<>> Replicator::receive_transit_chunk(ChunkAddress address, wire::Signed proof,
                                                 IncomingRequest& request, WriteOptions options) {
  return components_->access.receive_transit_chunk(address, std::move(proof), request,
                                                   std::move(options));
}

Task<Result<StoredChunk>> Replicator::read_for_proof(ChunkAddress address, PublicKey peer,
                                                     bool skips_verification) {
  Result<StoredChunk> chunk =
      co_await components_->access.read_for_proof(address, peer, skips_verification);
  if (chunk || chunk.error().code == ErrorCode::kBusy) co_return chunk;
  ErrorCode& code = chunk.error().code;
  if (peer != components_->context.network.ledger_key) {
    code = ErrorCode::kUnavailable;
  } else if (code == ErrorCode::kNotFound) {
    // The ledger repeats its challenge, even to a standby that has counted surplus copies instead.
    components_->reconciler.replace_chunk(address);
    code = co_await classify_unlisted_chunk(get_store(), address);
  } else {
    code = ErrorCode::kIoError;
  }
  co_return chunk;
}

Task<Result<StoredChunk>> Replicator::read_for_forward(ChunkAddress address) {
  return components_->access.read_in_class(address, {}, PayloadClass::kForward, 0);
}

void Replicator::cancel_offer(const ChunkAddress& address, const PublicKey& sender_key) {
  components_->hinted_handoff.confirm_received_chunk(address, sender_key);
}

void Replicator::set_position_count(size_t position_count) {
  components_->bands.set_band_count(position_count);
}

void Replicator::set_spare_uplink_bytes(uint64_t byte_count) {
  const size_t forward_count = components_->context.get_parameters().get_copy_count() - 1;
  components_->pool.set_upload_limit(byte_count / std::max<size_t>(forward_count, 1));
}

bool Replicator::is_pool_loaded() const {
  return components_->pool.get_used_bytes() > PayloadPool::kCapacity / 3;
}

bool Replicator::is_pool_full() const {
  return components_->pool.count_free_memory(PayloadClass::kForward) < 2 * kMaxChunkSize;
}

uint64_t Replicator::get_upload_credit() const {
  return components_->pool.count_free_bytes(PayloadClass::kCoordinatorWrite);
}

Task<> Replicator::complete_forwarding(ChunkAddress address, std::vector<NodeId> receiver_ids) {
  components_->hinted_handoff.add_forwarded_chunk(address, std::move(receiver_ids));
  // No holder offers the chunk to its coordinator, whose own write ends if the client cancels it.
  if (!(co_await contains_chunk(components_->store, address)).value_or(false)) {
    components_->reconciler.expect_chunk(address);
  }
}

Task<Result<StoredChunk>> Replicator::read_chunk(ChunkAddress address, PublicKey peer,
                                                 Priority priority, size_t repair_rank) {
  // Anyone can claim a priority, so only the peers of the section get those of repair.
  if (priority > Priority::kClient && !is_section_peer(peer)) priority = Priority::kClient;
  Result<StoredChunk> chunk =
      co_await components_->access.read_chunk(address, peer, priority, repair_rank);
  if (!chunk) {
    if (chunk.error().code == ErrorCode::kBusy) co_return chunk;
    co_return make_error(ErrorCode::kUnavailable, "cannot read the chunk: {}",
                         chunk.error().message);
  }
  if (priority == Priority::kUrgentRepair || priority == Priority::kBackground) {
    components_->counters.served_bytes += chunk->payload.get_size();
  }
  co_return chunk;
}

Result<> Replicator::check_spare_link() const { return components_->fetcher.check_spare_link(); }

Task<Result<std::string>> Replicator::verify_stored_chunk(ChunkAddress address) {
  return components_->access.verify_stored_chunk(address);
}

bool Replicator::has_waiting_reader() const {
  return components_->pool.has_waiter(PayloadClass::kClientRead);
}

Task<Result<std::shared_ptr<const void>>> Replicator::reserve_block(PublicKey peer,
                                                                    uint64_t byte_count) {
  co_return co_await components_->pool.acquire(PayloadClass::kBlockRead, peer, byte_count);
}

Task<std::shared_ptr<const void>> Replicator::reserve_transit(PublicKey peer, uint64_t byte_count,
                                                              bool may_wait) {
  constexpr auto kClass = PayloadClass::kTransit;
  if (!may_wait) co_return components_->pool.try_acquire(kClass, peer, byte_count);
  co_return (co_await components_->pool.acquire(kClass, peer, byte_count)).value_or(nullptr);
}

ChunkStore& Replicator::get_store() { return components_->store; }

ReplicationStatus Replicator::get_status() const {
  const Components& parts = *components_;
  const Backlog backlog = parts.fetcher.get_backlog();
  const bool is_leaving = parts.state.get_values().is_leaving;
  const auto verdict_age = parts.departure.and_then(&retention::Departure::get_verdict_age);
  ReplicationStatus status{
      .state_reason = parts.bands.get_state_reason(),
      .backlog_chunk_count = backlog.chunk_count,
      .backlog_bytes = backlog.byte_count,
      .backlog_duration = parts.fetcher.estimate_backlog_duration(),
      .pool_used_bytes = parts.pool.get_used_bytes(),
      .has_disk_failed = parts.store.get_failure().has_value(),
      .is_fetching_stalled = parts.fetcher.is_stalled() || parts.bands.is_stalled(),
      .is_leaving = is_leaving,
      .is_safe_to_switch_off = verdict_age.has_value(),
      .leave_verdict_age = verdict_age,
      .intact_handoff_age = parts.departure.and_then(&retention::Departure::get_confirmation_age),
      .is_leave_blocked = parts.departure && parts.departure->is_blocked(),
      .is_handing_off = !parts.handoff.is_complete(),
      .owed_bytes = parts.space.get_owed_usage().stored_bytes,
      .counters = parts.counters,
  };
  const StoreUsage usage = parts.store.get_usage();
  status.counters.corrupt_chunk_count += usage.lost_chunk_count;
  if (parts.departure) {
    status.state_reason = parts.departure->describe_progress();
  } else if (const Result<> space = check_free_space(); !space && status.state_reason.empty()) {
    status.state_reason = "too full to quote: " + space.error().message;
  } else if (usage.unreadable_segment_count > 0 && status.state_reason.empty()) {
    status.state_reason =
        fmt::format("{} segment files are partly unreadable or missing; check the disk",
                    usage.unreadable_segment_count);
  }
  return status;
}

void Replicator::start_leaving() { components_->set_leaving(true); }

void Replicator::cancel_leaving() { components_->set_leaving(false); }

}  // namespace larkspur
