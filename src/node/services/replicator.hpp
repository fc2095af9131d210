#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/protocol/chunk_store.hpp"
#include "common/protocol/state_store.hpp"
#include "common/rpc/network_context.hpp"
#include "common/rpc/rpc.hpp"
#include "node/membership/membership.hpp"
#include "node/replication/replication_status.hpp"
#include "node/replication/write_options.hpp"

namespace larkspur {

struct ReplicatorOptions {
  // At most the certificate's position limit.
  size_t position_count = 16;
  // Bounds the chunks that a start lists because their slots have changed since they were saved.
  uint64_t max_unsaved_chunk_count = 131'072;
  // Returns how much memory the payloads may take now. May be empty.
  std::function<uint64_t()> get_payload_budget{};
};

// The holders of an address as this node sees them, nearest first, this node included.
struct Placement {
  std::vector<RecordPtr> list_holders() const;

  std::vector<RecordPtr> members;
  std::vector<RecordPtr> standbys;
};

// Keeps this node's chunks in agreement with its positions, and is the only user of its
// ChunkStore. It calls Membership::publish_positions, and serves the requests
// of wire/replication.proto.
class Replicator {
 public:
  using WriteOptions = replication::WriteOptions;

  // Starts from the loop. The arguments outlive this object, and the loop must not run the
  // listeners of `membership` or the handlers of `server` after its destruction.
  Replicator(NetworkContext context, Membership& membership, ChunkStore& store, StateStore& state,
             RpcServer& server, ReplicatorOptions options);
  ~Replicator();

  // Succeeds if this node may sign a quote or a receipt for `address`. Fails with kSyncing (not
  // reachable, not caught up, or isolated) or kWrongGroup. A refusal states nothing about the
  // chunk, so with `is_refusal` the node need not have caught up, which a full node cannot.
  Result<Placement> check_attestation(const ChunkAddress& address, bool is_refusal = false) const;
  // Succeeds if this node may quote for a chunk that it does not have. Fails with kNetworkFull or
  // kIoError. Paid chunks may still be written: they use the reserve.
  Result<> check_free_space() const;
  // Returns the price per chunk, which surplus copies do not raise.
  Amount get_price() const;
  // Ranks the active positions, whatever this node's state.
  Placement get_placement(const ChunkAddress& address) const;
  // Returns whether this node is a member or a standby of `address`, or will be after its catch-up.
  bool should_hold(const ChunkAddress& address) const;
  // Returns whether the ledger or the peers have confirmed that the node reaches most of its
  // section.
  bool is_in_majority() const;
  bool is_section_peer(const PublicKey& key) const;

  // Verifies `proof`, admits, reads and verifies the payload of `request`, and returns the paid
  // price once the chunk is durable. If an intact copy is stored already, or arrives by another
  // transfer meanwhile, the payload is not read and the listener is not called. Fails with
  // kWrongGroup unless should_hold(address), or with kInvalidProof, kHashMismatch, kBusy,
  // kDiskFull, kIoError or kTimeout. Every copy of the listener's Payload keeps its share of the
  // pool. A write with a listener never takes the share of writes without one, so coordinators
  // cannot deadlock.
  Task<Result<Amount>> write_chunk(ChunkAddress address, wire::Signed proof,
                                   IncomingRequest& request, WriteOptions options = {});

  // The same for a coordinator that is no holder: calls the listener, and stores nothing.
  Task<Result<>> receive_transit_chunk(ChunkAddress address, wire::Signed proof,
                                       IncomingRequest& request, WriteOptions options);
  bool has_waiting_reader() const;
  // See ChunkAccess::read_for_proof.
  Task<Result<StoredChunk>> read_for_proof(ChunkAddress address, PublicKey peer,
                                           bool skips_verification = false);
  // The same for a copy of a new chunk.
  Task<Result<StoredChunk>> read_for_forward(ChunkAddress address);
  // Cancels the offer that follows the write_chunk of `sender_key`, because all holders have the
  // chunk.
  void cancel_offer(const ChunkAddress& address, const PublicKey& sender_key);

  // Returns how many bytes of write_chunk with a listener the uplink and the pool have room for.
  uint64_t get_upload_credit() const;
  // Returns whether the pool's memory, and not only the uplink, would refuse such a write.
  bool is_pool_full() const;
  // Returns whether payloads take a large part of that memory.
  bool is_pool_loaded() const;
  // Replaces ReplicationOptions::position_count.
  void set_position_count(size_t position_count);
  // Sets how many more bytes of copies the uplink could send soon, which bounds the credit.
  void set_spare_uplink_bytes(uint64_t byte_count);
  // Leaves a chunk that this node has forwarded to repair, which sends it to the holders that are
  // not among `receiver_ids`. Call it after each write_chunk that has called its listener.
  Task<> complete_forwarding(ChunkAddress address, std::vector<NodeId> receiver_ids);

  // Returns a verified chunk whose Payload keeps a share of the pool, charged to `peer` in the
  // class `priority`. Fails with kBusy, or with kUnavailable if the chunk is missing or unreadable.
  // Among waiting repair reads, the lowest `repair_rank` goes first.
  Task<Result<StoredChunk>> read_chunk(ChunkAddress address, PublicKey peer, Priority priority,
                                       size_t repair_rank = 0);
  // See Fetcher::check_spare_link.
  Result<> check_spare_link() const;
  // Hashes the stored copy and returns its serialized proof. Fails as ChunkStore::get_chunk does,
  // or with kTimeout.
  Task<Result<std::string>> verify_stored_chunk(ChunkAddress address);

  // Waits briefly for a share of the pool for one block of a client read, or fails with kBusy.
  Task<Result<std::shared_ptr<const void>>> reserve_block(PublicKey peer, uint64_t byte_count);
  // Returns a share of the pool for a payload that this node only relays, or null if none is free.
  Task<std::shared_ptr<const void>> reserve_transit(PublicKey peer, uint64_t byte_count,
                                                    bool may_wait);

  // Returns the store with its timeouts and its detection of corruption and disk failure.
  ChunkStore& get_store();

  ReplicationStatus get_status() const;
  // Withdraws all positions and hands the chunks off, until is_safe_to_switch_off. Persisted: a
  // restarted node continues to leave. A further call has the verdict checked again.
  void start_leaving();
  // Takes up the positions again.
  void cancel_leaving();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace larkspur
