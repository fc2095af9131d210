#include "node/replicator.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/pattern_queries.hpp"
#include "replication/handoff.hpp"
#include "replication/repair_service.hpp"
#include "replication/replica_rewriter.hpp"
#include "replication/scrubber.hpp"
#include "retention/space_manager.hpp"

namespace larkspur {

using namespace replication;

namespace {

// A transfer of the chunk that is already running has usually ended by then.
constexpr Duration kInvalidationDelay = 5s;

}  // namespace

// Each member uses only those before it, except through listeners, which run from the loop.
struct Replicator::Components {
  Components(NetworkContext network_context, Membership& membership, ChunkStore& chunk_store,
             StateStore& state_store, RpcServer& server, ReplicatorOptions options)
      : context{network_context, membership, counters},
        state(context.loop, state_store),
        store(context.loop, chunk_store,
              {.on_corruption = [this](const ChunkAddress& address) { refetch_chunk(address); },
               .on_read_error =
                   [this](const ChunkAddress& address) { rewriter.start_rewrite(address); },
               .on_write = [this] { space.notify_usage_change(); },
               .on_health_change = [this] { positions.request_update(); }}),
        reconciler({context, store, remote_index, fetcher, deferral},
                   {.list_catch_up_peers =
                        [this](uint64_t mask) { return positions.list_catch_up_peers(mask); },
                    .on_caught_up = [this] { positions.request_update(); }}),
        positions(context, state, store, reconciler, deferral, options.position_count,
                  [this](const placement::HolderMap& previous) {
                    anti_entropy.check_new_holders(previous);
                    handoff.offer_changed_cells(previous);
                    sources.remove_idle_sources();
                  }),
        scrubber(context, store, access, state_store),
        service(context, store, access, reconciler, deferral, anti_entropy, hinted_handoff,
                server) {
    server.add_method(this, &Components::handle_get_repair_status);
  }

  const placement::Cell* find_cell(const ChunkAddress& address) const {
    return reconciler.get_map().find_cell(address.get_prefix());
  }

  void invalidate_address(const ChunkAddress& address) {
    if (const placement::Cell* cell = find_cell(address))
      reconciler.invalidate_cell(*cell, kInvalidationDelay);
  }

  void refetch_chunk(const ChunkAddress& address) {
    spdlog::warn("chunk {} was corrupt and is removed", address.to_hex());
    ++counters.corrupt_chunk_count;
    // The rewrite does not wait for a standby refill, and the comparison repeats one that fails.
    rewriter.start_rewrite(address);
    invalidate_address(address);
  }

  Task<Result<wire::GetRepairStatusResponse>> handle_get_repair_status(
      const wire::GetRepairStatusRequest& /*request*/, IncomingRequest& /*incoming*/) {
    const FetchProgress backlog = reconciler.get_backlog();
    wire::GetRepairStatusResponse response;
    response.set_backlog_chunk_count(backlog.chunk_count);
    response.set_backlog_bytes(backlog.byte_count);
    if (const auto duration = fetcher.estimate_backlog_duration()) {
      response.set_backlog_duration_s(std::chrono::ceil<std::chrono::seconds>(*duration).count());
    }
    response.set_has_spare_space(space.has_spare_space());
    co_return response;
  }

  ReplicationCounters counters;
  ReplicationContext context;
  PersistentState state;
  PayloadPool pool{context.loop};
  MonitoredStore store;
  ChunkAccess access{context, store, pool};
  SourceTracker sources{context};
  RemoteIndexClient remote_index{context, sources};
  Fetcher fetcher{context, store,   pool,
                  access,  sources, [this] { return reconciler.get_backlog().byte_count; }};
  JoinDeferral deferral{context};
  Reconciler reconciler;
  ReplicaRewriter rewriter{context.loop, reconciler, fetcher};
  AntiEntropy anti_entropy{{context, store, remote_index, fetcher, deferral}, reconciler};
  PositionController positions;
  OfferSender sender{context, access, sources};
  HintedHandoff hinted_handoff{context, sender};
  Handoff handoff{context, store, sender, reconciler, positions};
  retention::SpaceReclaimer reclaimer{context, store, access, sources, reconciler};
  retention::SpaceManager space{context, store, state, reclaimer, reconciler, positions};
  Scrubber scrubber;
  RepairService service;
};

Replicator::Replicator(NetworkContext context, Membership& membership, ChunkStore& store,
                       StateStore& state, RpcServer& server, ReplicatorOptions options)
    : components_(
          std::make_unique<Components>(context, membership, store, state, server, options)) {}

Replicator::~Replicator() = default;

Result<Placement> Replicator::check_attestation(const ChunkAddress& address) const {
  RETURN_IF_ERROR(components_->positions.check_ready());
  Placement placement = get_placement(address);
  if (std::ranges::find(placement.members, components_->context.get_own_id(), &NodeRecord::id) ==
      placement.members.end()) {
    return make_error(ErrorCode::kWrongGroup, "the node is not in the group of address {}",
                      address.to_hex());
  }
  const placement::Cell* cell = components_->find_cell(address);
  if (cell == nullptr || components_->reconciler.is_catching_up(*cell)) {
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
  const placement::Cell* cell = components_->find_cell(address);
  if (cell != nullptr && components_->reconciler.is_enabled(*cell)) return true;
  // The map follows the table with a short delay.
  const Placement placement = get_placement(address);
  const auto is_own = [id = components_->context.get_own_id()](const RecordPtr& holder) {
    return holder->id == id;
  };
  return std::ranges::any_of(placement.members, is_own) ||
         (cell == nullptr && std::ranges::any_of(placement.standbys, is_own));
}

Task<Result<Amount>> Replicator::write_chunk(ChunkAddress address, wire::Signed proof,
                                             IncomingRequest& request, PayloadListener listener,
                                             bool is_hedge) {
  if (!should_hold(address)) {
    co_return make_error(ErrorCode::kWrongGroup, "the node is not a holder of address {}",
                         address.to_hex());
  }
  const auto on_verified = [&](Payload payload) {
    if (listener) return listener(std::move(payload));
    components_->hinted_handoff.add_received_chunk(address, request.peer_key);
  };
  co_return co_await components_->access.receive_chunk(
      address, std::move(proof), request,
      listener ? PayloadClass::kCoordinatorWrite : PayloadClass::kReplicaWrite, on_verified,
      is_hedge);
}

bool Replicator::has_waiting_upload() const {
  return components_->pool.has_waiter(PayloadClass::kCoordinatorWrite);
}

Task<> Replicator::complete_forwarding(ChunkAddress address, std::vector<NodeId> receiver_ids) {
  components_->hinted_handoff.add_forwarded_chunk(address, std::move(receiver_ids));
  // No holder offers the chunk to its coordinator, whose own write ends if the client cancels it.
  if (!(co_await placement::contains_chunk(components_->store, address)).value_or(false)) {
    components_->invalidate_address(address);
  }
}

Task<Result<StoredChunk>> Replicator::read_chunk(ChunkAddress address, PublicKey peer,
                                                 Priority priority, size_t repair_rank) {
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

Task<Result<std::string>> Replicator::verify_stored_chunk(ChunkAddress address) {
  return components_->access.verify_stored_chunk(address);
}

std::shared_ptr<const void> Replicator::try_reserve_transit(const PublicKey& peer,
                                                            uint64_t byte_count) {
  return components_->pool.try_acquire(PayloadClass::kTransit, peer, byte_count);
}

ChunkStore& Replicator::get_store() { return components_->store; }

ReplicationStatus Replicator::get_status() const {
  const Components& parts = *components_;
  const FetchProgress backlog = parts.reconciler.get_backlog();
  const bool is_leaving = parts.state.get_values().is_leaving;
  ReplicationStatus status{
      .state_reason = parts.positions.get_state_reason(),
      .backlog_chunk_count = backlog.chunk_count,
      .backlog_bytes = backlog.byte_count,
      .backlog_duration = parts.fetcher.estimate_backlog_duration(),
      .pool_used_bytes = parts.pool.get_used_bytes(),
      .is_leaving = is_leaving,
      .is_safe_to_switch_off = is_leaving && parts.positions.has_current_map() &&
                               parts.reconciler.get_map().cells.empty() &&
                               parts.handoff.is_complete(),
      .counters = parts.counters,
  };
  if (is_leaving) {
    status.state_reason = status.is_safe_to_switch_off
                              ? "all chunks are handed off: it is safe to switch off"
                              : "handing chunks off to their groups: keep the node running";
  } else if (const Result<> space = check_free_space(); !space && status.state_reason.empty()) {
    status.state_reason = "too full to quote: " + space.error().message;
  }
  return status;
}

void Replicator::start_leaving() {
  components_->state.change_values().is_leaving = true;
  components_->positions.request_update();
}

void Replicator::cancel_leaving() {
  components_->state.change_values().is_leaving = false;
  components_->positions.request_update();
}

}  // namespace larkspur
