#pragma once

#include <functional>
#include <map>

#include "common/core/condition.hpp"
#include "common/core/semaphore.hpp"
#include "common/protocol/chunk_store.hpp"
#include "node/replication/payload_pool.hpp"
#include "node/replication/replication_context.hpp"
#include "node/replication/write_options.hpp"

namespace larkspur::replication {

// Queries only the index.
Task<Result<bool>> contains_chunk(ChunkStore& store, ChunkAddress address);

// The one write path and the one read path of a node's payloads: admission to the pool,
// verification, and merging of concurrent transfers of an address.
class ChunkAccess {
  // The concurrent transfers of one address.
  struct Transfers {
    size_t count = 0;
    size_t trusted_count = 0;
    size_t forward_count = 0;
    std::optional<TimePoint> push_time;  // When the first push of a node that is no peer began.
    std::optional<PayloadClass> stored_class;  // Of the first one that stored the chunk.
  };
  using TransferMap = std::map<ChunkAddress, Transfers>;

 public:
  // Marks an address as arriving for as long as it exists.
  class Arrival {
   public:
    // Unless `is_trusted`, anyone may have started the transfer, so repair does not wait for it.
    Arrival(ChunkAccess& access, const ChunkAddress& address, bool is_trusted = true);
    Arrival(const Arrival&) = delete;
    Arrival& operator=(const Arrival&) = delete;
    ~Arrival();

    // Makes repair wait for this untrusted transfer for a limited time, so that the holders that
    // hand a chunk off do not all send it. One that stores nothing suspends that for all addresses.
    void mark_as_push();
    // A section peer sends the chunk, perhaps at the pace of its client.
    void mark_as_forward();
    // Writes the verified chunk, and counts it as a new replica or as a duplicate.
    Task<Result<>> store_chunk(StoredChunk chunk, PayloadClass payload_class) const;

   private:
    ChunkAccess& access_;
    TransferMap::iterator entry_;
    bool is_trusted_;
    bool is_push_ = false;
    bool is_forward_ = false;
  };

  using PeerPredicate = std::function<bool(const PublicKey&)>;

  ChunkAccess(ReplicationContext context, ChunkStore& store, PayloadPool& pool,
              PeerPredicate is_peer)
      : context_(context),
        store_(store),
        pool_(pool),
        is_peer_(std::move(is_peer)),
        verification_slot_(context.loop, 1),
        arrival_ended_(context.loop) {}

  // Returns whether a transfer is running for which repair should wait.
  bool is_arriving(const ChunkAddress& address) const;
  // Returns whether uploads are reaching this node.
  bool is_being_forwarded(const ChunkAddress& address) const;
  size_t count_arrivals() const { return arriving_addresses_.size(); }
  bool has_recent_forward() const;
  // A forwarded or pushed payload that takes seconds to arrive is cancelled once `check` fails.
  void set_arrival_check(std::function<Result<>(const ChunkAddress&)> check) {
    check_arrival_ = std::move(check);
  }
  // Fails with kDiskFull unless another chunk fits beside those that are arriving.
  Result<> check_capacity() const;

  // Stores the payload of `request` and returns the paid price. The listener is called unless
  // an intact copy is already stored.
  Task<Result<Amount>> receive_chunk(ChunkAddress address, wire::Signed proof,
                                     IncomingRequest& request, PayloadClass payload_class,
                                     WriteOptions options);

  // Passes the verified payload of `request` to the listener without storing it.
  Task<Result<>> receive_transit_chunk(ChunkAddress address, wire::Signed proof,
                                       IncomingRequest& request, WriteOptions options);

  // Fails with kInvalidProof or kHashMismatch unless the chunk is the paid one at `address`.
  Task<Result<>> verify_chunk(ChunkAddress address, wire::Signed proof, Payload payload);

  // Hashes the stored copy and returns its serialized proof. Fails as ChunkStore::get_chunk does.
  Task<Result<std::string>> verify_stored_chunk(ChunkAddress address);

  // Fails as ChunkStore::get_chunk does, or with kBusy.
  Task<Result<StoredChunk>> read_chunk(ChunkAddress address, PublicKey peer, Priority priority,
                                       size_t repair_rank = 0);
  // The same for a proof of possession. Readers cannot delay it, and the ledger's audits go first.
  // With `skips_verification` the payload may be wrong, which the proof's verifier then finds.
  Task<Result<StoredChunk>> read_for_proof(ChunkAddress address, PublicKey peer,
                                           bool skips_verification = false);
  Task<Result<StoredChunk>> read_in_class(ChunkAddress address, PublicKey peer,
                                          PayloadClass payload_class, size_t rank,
                                          bool skips_verification = false);

 private:
  Task<Result<PayloadPool::PermitPtr>> admit_write(const IncomingRequest& request,
                                                   PayloadClass payload_class, size_t rank);
  Task<Result<Payload>> read_verified_payload(ChunkAddress address, IncomingRequest& request,
                                              PayloadPool::PermitPtr permit, bool is_preemptible);
  Task<Result<Payload>> fail_at_preemption(const PayloadPool::Permit& permit);
  Task<Result<Payload>> fail_with_arrival_check(ChunkAddress address);
  // Fails with kAlreadyExists within seconds after another transfer has stored the arriving chunk.
  Task<Result<Payload>> fail_once_stored(ChunkAddress address);
  Task<Result<>> verify_payload(ChunkAddress address, Payload payload);

  ReplicationContext context_;
  ChunkStore& store_;
  PayloadPool& pool_;
  PeerPredicate is_peer_;
  std::function<Result<>(const ChunkAddress&)> check_arrival_;
  std::optional<TimePoint> abandoned_push_time_;
  std::optional<TimePoint> forward_time_;
  // Bounds the memory of verifications. In the pool they would wait for transfers to slow peers.
  Semaphore verification_slot_;
  TransferMap arriving_addresses_;
  Condition arrival_ended_;
};

}  // namespace larkspur::replication
