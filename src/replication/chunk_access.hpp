#pragma once

#include <functional>
#include <map>

#include "core/condition.hpp"
#include "core/semaphore.hpp"
#include "protocol/chunk_store.hpp"
#include "replication/payload_pool.hpp"
#include "replication/replication_context.hpp"

namespace larkspur::replication {

// Queries only the index.
Task<Result<bool>> contains_chunk(ChunkStore& store, ChunkAddress address);

// The one write path and the one read path of a node's payloads: admission to the pool,
// verification, and merging of concurrent transfers of an address.
class ChunkAccess {
  // The concurrent transfers of one address.
  struct Transfers {
    size_t count = 0;
    std::optional<PayloadClass> stored_class;  // Of the first one that stored the chunk.
  };
  using TransferMap = std::map<ChunkAddress, Transfers>;

 public:
  // Marks an address as arriving for as long as it exists.
  class Arrival {
   public:
    Arrival(ChunkAccess& access, const ChunkAddress& address);
    Arrival(const Arrival&) = delete;
    Arrival& operator=(const Arrival&) = delete;
    ~Arrival();

    // Writes the verified chunk, and counts it as a new replica or as a duplicate.
    Task<Result<>> store_chunk(StoredChunk chunk, PayloadClass payload_class) const;

   private:
    ChunkAccess& access_;
    TransferMap::iterator entry_;
  };

  ChunkAccess(ReplicationContext context, ChunkStore& store, PayloadPool& pool)
      : context_(context),
        store_(store),
        pool_(pool),
        verification_slot_(context.loop, 1),
        arrival_ended_(context.loop) {}

  bool is_arriving(const ChunkAddress& address) const {
    return arriving_addresses_.contains(address);
  }
  // Fails with kDiskFull unless another chunk fits beside those that are arriving.
  Result<> check_capacity() const;

  // Stores the payload of `request` and returns the paid price. `on_verified` is called before the
  // disk write, unless an intact copy is already stored.
  Task<Result<Amount>> receive_chunk(ChunkAddress address, wire::Signed proof,
                                     IncomingRequest& request, PayloadClass payload_class,
                                     std::function<void(Payload)> on_verified,
                                     bool is_hedge = false);

  // Returns the verified payload of `request` without storing it.
  Task<Result<Payload>> receive_transit_chunk(ChunkAddress address, wire::Signed proof,
                                              IncomingRequest& request);

  // Fails with kInvalidProof or kHashMismatch unless the chunk is the paid one at `address`.
  Task<Result<>> verify_chunk(ChunkAddress address, wire::Signed proof, Payload payload);

  // Hashes the stored copy and returns its serialized proof. Fails as ChunkStore::get_chunk does.
  Task<Result<std::string>> verify_stored_chunk(ChunkAddress address);

  // Fails as ChunkStore::get_chunk does, or with kBusy.
  Task<Result<StoredChunk>> read_chunk(ChunkAddress address, PublicKey peer, Priority priority,
                                       size_t repair_rank = 0);
  // The same for a proof of possession. Readers cannot delay it, and the ledger's audits go first.
  Task<Result<StoredChunk>> read_for_proof(ChunkAddress address, PublicKey peer);

 private:
  Task<Result<StoredChunk>> read_in_class(ChunkAddress address, PublicKey peer,
                                          PayloadClass payload_class, size_t rank);
  Task<Result<Payload>> read_verified_payload(ChunkAddress address, IncomingRequest& request,
                                              PayloadClass payload_class);
  Task<Result<Amount>> verify_proof(ChunkAddress address, wire::Signed proof);
  Task<Result<>> verify_payload(ChunkAddress address, Payload payload);
  Task<Result<PayloadPool::PermitPtr>> admit_payload(PayloadClass payload_class, PublicKey peer,
                                                     uint64_t byte_count, size_t rank);

  ReplicationContext context_;
  ChunkStore& store_;
  PayloadPool& pool_;
  // Bounds the memory of verifications. In the pool they would wait for transfers to slow peers.
  Semaphore verification_slot_;
  TransferMap arriving_addresses_;
  Condition arrival_ended_;
};

}  // namespace larkspur::replication
