#include "node/replication/chunk_access.hpp"

#include "common/core/async.hpp"
#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

// After this, an upload transfers the chunk again rather than wait for a sender that may trickle.
constexpr Duration kMergeTimeout = 3s;
// The same for repair, if the sender is no peer.
constexpr Duration kPushTimeout = 1min;

std::unexpected<Error> make_arrival_error() {
  return make_busy_error("the chunk is arriving", kMergeTimeout);
}

PayloadClass get_read_class(Priority priority) {
  if (priority == Priority::kUrgentRepair) return PayloadClass::kUrgentRead;
  if (priority == Priority::kBackground) return PayloadClass::kBackgroundRead;
  return PayloadClass::kClientRead;
}

}  // namespace

Task<Result<bool>> contains_chunk(ChunkStore& store, ChunkAddress address) {
  constexpr size_t kMaxCollisionCount = 16;
  CO_ASSIGN_OR_RETURN(
      const auto entries,
      co_await store.list_chunks({address.get_prefix(), 64}, std::nullopt, kMaxCollisionCount));
  co_return std::ranges::find(entries, address, &ChunkEntry::address) != entries.end();
}

ChunkAccess::Arrival::Arrival(ChunkAccess& access, const ChunkAddress& address, bool is_trusted)
    : access_(access),
      entry_(access.arriving_addresses_.try_emplace(address).first),
      is_trusted_(is_trusted) {
  ++entry_->second.count;
  if (is_trusted_) ++entry_->second.trusted_count;
}

ChunkAccess::Arrival::~Arrival() {
  if (is_trusted_) --entry_->second.trusted_count;
  if (is_forward_) --entry_->second.forward_count;
  if (is_push_ && !entry_->second.stored_class)
    access_.abandoned_push_time_ = access_.context_.get_time();
  if (--entry_->second.count == 0) access_.arriving_addresses_.erase(entry_);
  access_.arrival_ended_.notify_all();
}

void ChunkAccess::Arrival::mark_as_forward() {
  is_forward_ = true;
  ++entry_->second.forward_count;
}

void ChunkAccess::Arrival::mark_as_push() {
  is_push_ = true;
  if (!entry_->second.push_time) entry_->second.push_time = access_.context_.get_time();
}

Task<Result<>> ChunkAccess::Arrival::store_chunk(StoredChunk chunk,
                                                 PayloadClass payload_class) const {
  const uint64_t byte_count = chunk.payload.get_size();
  CO_RETURN_IF_ERROR(co_await access_.store_.put_chunk(entry_->first, std::move(chunk)));
  ReplicationCounters& counters = access_.context_.counters;
  const bool is_repair = payload_class == PayloadClass::kRepairWrite;
  std::optional<PayloadClass>& stored_class = entry_->second.stored_class;
  if (!stored_class) {
    stored_class = payload_class;
    if (is_repair) counters.repaired_bytes += byte_count;
    co_return {};
  }
  counters.duplicate_bytes += byte_count;
  if (!is_repair && stored_class == PayloadClass::kRepairWrite)
    counters.late_upload_bytes += byte_count;
  co_return {};
}

bool ChunkAccess::is_arriving(const ChunkAddress& address) const {
  const auto entry = arriving_addresses_.find(address);
  if (entry == arriving_addresses_.end()) return false;
  const auto is_within = [&](std::optional<TimePoint> time, Duration duration) {
    return time && context_.get_time() - *time < duration;
  };
  return entry->second.trusted_count > 0 || (is_within(entry->second.push_time, kPushTimeout) &&
                                             !is_within(abandoned_push_time_, kRepairDeadline));
}

bool ChunkAccess::is_being_forwarded(const ChunkAddress& address) const {
  const auto entry = arriving_addresses_.find(address);
  return entry != arriving_addresses_.end() && entry->second.forward_count > 0;
}

bool ChunkAccess::has_recent_forward() const {
  return forward_time_ && context_.get_time() - *forward_time_ < kMaxForwardingDelay;
}

Result<> ChunkAccess::check_capacity() const {
  const StoreUsage usage = store_.get_usage();
  const uint64_t required_bytes = (arriving_addresses_.size() + 1) * kMaxChunkSize;
  if (usage.stored_bytes + required_bytes <= usage.capacity_bytes) return {};
  return make_error(ErrorCode::kDiskFull, "{} of {} bytes are in use", usage.stored_bytes,
                    usage.capacity_bytes);
}

Task<Result<Amount>> ChunkAccess::receive_chunk(ChunkAddress address, wire::Signed proof,
                                                IncomingRequest& request,
                                                PayloadClass payload_class, WriteOptions options) {
  CO_ASSIGN_OR_RETURN(const Amount price,
                      context_.get_codec().verify_payment_proof(proof, address));
  // A coordinator forwards a hedge's blocks at the pace of its client.
  const bool is_trusted = !options.is_hedge && is_peer_(request.peer_key);
  if (!options.is_hedge) {
    co_await wait_until(context_.loop, arrival_ended_, kMergeTimeout,
                        [&] { return !arriving_addresses_.contains(address); });
  }
  if (is_trusted && payload_class == PayloadClass::kReplicaWrite) {
    forward_time_ = context_.get_time();
    co_await wait_until(context_.loop, arrival_ended_, kMaxForwardingDelay / 3,
                        [&] { return !is_arriving(address); });
  }
  if (payload_class == PayloadClass::kRepairWrite &&
      (is_arriving(address) || is_being_forwarded(address))) {
    co_return make_arrival_error();
  }
  Arrival arrival(*this, address, is_trusted);
  if (is_peer_(request.peer_key)) arrival.mark_as_forward();
  if (co_await verify_stored_chunk(address)) co_return price;

  const StoreUsage usage = store_.get_usage();
  if (usage.stored_bytes + request.payload_size > usage.capacity_bytes) {
    co_return make_error(ErrorCode::kDiskFull, "no space for {} bytes", request.payload_size);
  }
  const bool keeps_class = is_trusted || payload_class == PayloadClass::kCoordinatorWrite;
  CO_ASSIGN_OR_RETURN(
      auto permit,
      co_await admit_write(request, keeps_class ? payload_class : PayloadClass::kClientWrite,
                           options.rank));
  if (!is_trusted && payload_class == PayloadClass::kRepairWrite) {
    if (is_arriving(address)) co_return make_arrival_error();
    arrival.mark_as_push();
  }
  auto read = read_verified_payload(address, request, permit, !is_trusted);
  if (check_arrival_ && is_trusted && payload_class != PayloadClass::kCoordinatorWrite)
    read = race(context_.loop, std::move(read), fail_with_arrival_check(address));
  if (payload_class != PayloadClass::kCoordinatorWrite && is_peer_(request.peer_key))
    read = race(context_.loop, std::move(read), fail_once_stored(address));
  Result<Payload> result = co_await read;
  if (!result && result.error().code == ErrorCode::kAlreadyExists) {
    if (payload_class != PayloadClass::kRepairWrite &&
        arriving_addresses_.at(address).stored_class == PayloadClass::kRepairWrite)
      context_.counters.late_upload_bytes += request.payload_size;
    CO_RETURN_IF_ERROR(co_await verify_stored_chunk(address));
    co_return price;
  }
  CO_ASSIGN_OR_RETURN(Payload payload, std::move(result));
  options.listener(payload);
  if (payload_class == PayloadClass::kCoordinatorWrite) pool_.finish_arrival(*permit);
  CO_RETURN_IF_ERROR(
      co_await arrival.store_chunk({std::move(payload), proof.SerializeAsString()}, payload_class));
  co_return price;
}

Task<Result<>> ChunkAccess::receive_transit_chunk(ChunkAddress address, wire::Signed proof,
                                                  IncomingRequest& request, WriteOptions options) {
  CO_RETURN_IF_ERROR(context_.get_codec().verify_payment_proof(proof, address));
  CO_ASSIGN_OR_RETURN(const auto permit,
                      co_await admit_write(request, PayloadClass::kCoordinatorWrite, options.rank));
  CO_ASSIGN_OR_RETURN(Payload payload,
                      co_await read_verified_payload(address, request, permit, true));
  options.listener(std::move(payload));
  pool_.finish_arrival(*permit);
  co_return {};
}

Task<Result<PayloadPool::PermitPtr>> ChunkAccess::admit_write(const IncomingRequest& request,
                                                              PayloadClass payload_class,
                                                              size_t rank) {
  auto permit = co_await (is_peer_(request.peer_key)
                              ? pool_.acquire(payload_class, request.peer_key, request.payload_size)
                              : pool_.acquire_for_subnet(payload_class, request.peer_key,
                                                         request.peer_endpoint.address.get_subnet(),
                                                         request.payload_size, rank));
  if (!permit) ++context_.counters.busy_count;
  co_return permit;
}

Task<Result<Payload>> ChunkAccess::fail_at_preemption(const PayloadPool::Permit& permit) {
  co_await pool_.wait_for_preemption(permit);
  co_return make_busy_error("too many payloads arrive slowly");
}

Task<Result<Payload>> ChunkAccess::fail_with_arrival_check(ChunkAddress address) {
  while (true) {
    co_await sleep_for(context_.loop, kForwardingDelay);
    CO_RETURN_IF_ERROR(check_arrival_(address));
  }
}

Task<Result<Payload>> ChunkAccess::fail_once_stored(ChunkAddress address) {
  do {
    co_await sleep_for(context_.loop, kForwardingDelay);
  } while (!arriving_addresses_.at(address).stored_class);
  co_return make_error(ErrorCode::kAlreadyExists, "another transfer has stored the chunk");
}

Task<Result<Payload>> ChunkAccess::read_verified_payload(ChunkAddress address,
                                                         IncomingRequest& request,
                                                         PayloadPool::PermitPtr permit,
                                                         bool is_preemptible) {
  Task<Result<Payload>> read = request.read_payload();
  if (is_preemptible) read = race(context_.loop, std::move(read), fail_at_preemption(*permit));
  CO_ASSIGN_OR_RETURN(Payload payload, co_await read);
  payload = payload.attach_resource(std::move(permit));
  CO_RETURN_IF_ERROR(co_await verify_payload(address, payload));
  co_return payload;
}

Task<Result<>> ChunkAccess::verify_chunk(ChunkAddress address, wire::Signed proof,
                                         Payload payload) {
  CO_RETURN_IF_ERROR(context_.get_codec().verify_payment_proof(proof, address));
  co_return co_await verify_payload(address, std::move(payload));
}

Task<Result<std::string>> ChunkAccess::verify_stored_chunk(ChunkAddress address) {
  // Most addresses are new, and those must not wait for the slot.
  CO_RETURN_IF_ERROR(co_await store_.get_proof(address));
  const Semaphore::Permit slot = co_await verification_slot_.acquire();
  CO_ASSIGN_OR_RETURN(StoredChunk chunk, co_await store_.get_chunk(address));
  co_return std::move(chunk.proof);
}

Task<Result<StoredChunk>> ChunkAccess::read_chunk(ChunkAddress address, PublicKey peer,
                                                  Priority priority, size_t repair_rank) {
  // An audit has no result until the ledger has a copy, so slow clients must not delay that read.
  if (peer == context_.network.ledger_key) priority = Priority::kUrgentRepair;
  return read_in_class(address, peer, get_read_class(priority), repair_rank);
}

Task<Result<StoredChunk>> ChunkAccess::read_for_proof(ChunkAddress address, PublicKey peer,
                                                      bool skips_verification) {
  return read_in_class(address, peer, PayloadClass::kPossession,
                       peer == context_.network.ledger_key ? 0 : 1, skips_verification);
}

Task<Result<StoredChunk>> ChunkAccess::read_in_class(ChunkAddress address, PublicKey peer,
                                                     PayloadClass payload_class, size_t rank,
                                                     bool skips_verification) {
  if (payload_class == PayloadClass::kBackgroundRead && pool_.has_waiter(PayloadClass::kUrgentRead))
    co_return make_busy_error("the node needs its link for member copies", kForwardingDelay);
  PayloadPool::PermitPtr permit = pool_.try_acquire(payload_class, peer, kMaxChunkSize);
  if (!permit) {
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await contains_chunk(store_, address));
    if (!is_stored) co_return make_error(ErrorCode::kNotFound, "the chunk is not stored");
    auto acquired = co_await pool_.acquire(payload_class, peer, kMaxChunkSize, rank);
    if (!acquired) ++context_.counters.busy_count;
    CO_ASSIGN_OR_RETURN(permit, std::move(acquired));
  }
  Result<StoredChunk> chunk = co_await (skips_verification ? store_.get_unverified_chunk(address)
                                                           : store_.get_chunk(address));
  pool_.shrink_permit(*permit, chunk ? chunk->payload.get_size() : 0);
  if (chunk) chunk->payload = chunk->payload.attach_resource(std::move(permit));
  co_return chunk;
}

Task<Result<>> ChunkAccess::verify_payload(ChunkAddress address, Payload payload) {
  return run_offloaded(
      context_.loop, WorkKind::kCompute, [address, payload = std::move(payload)]() -> Result<> {
        if (compute_chunk_address(payload.get_bytes()) == address) return {};
        return make_error(ErrorCode::kHashMismatch, "the payload does not hash to address {}",
                          address.to_hex());
      });
}

}  // namespace larkspur::replication
