#pragma once

#include "common/core/semaphore.hpp"
#include "node/replication/hinted_handoff.hpp"
#include "node/replication/reconciler.hpp"

namespace larkspur::replication {

// Answers other holders' comparisons, listings, offers and pushes.
class RepairService {
 public:
  RepairService(ReplicationContext context, ChunkStore& store, ChunkAccess& access,
                SectionTracker& section, Reconciler& reconciler, const AttestationGate& gate,
                HintedHandoff& hinted_handoff, RpcServer& server);

  // Fails with kWrongGroup unless the table ranks this node as a holder of `address`, now or after
  // its catch-up, and with kDiskFull if it is a standby that takes no copies.
  Result<> check_holder(const ChunkAddress& address, bool is_fresh_upload = false) const;

 private:
  Task<Result<wire::CompareListsResponse>> handle_compare_lists(
      const wire::CompareListsRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListChunksResponse>> handle_list_chunks(const wire::ListChunksRequest& request,
                                                            IncomingRequest& incoming);
  Task<Result<wire::OfferChunksResponse>> handle_offer_chunks(
      const wire::OfferChunksRequest& request, IncomingRequest& incoming);
  Task<Result<wire::PushChunkResponse>> handle_push_chunk(const wire::PushChunkRequest& request,
                                                          IncomingRequest& incoming);

  // Returns the caller's id prefix. Fails with kBusy unless the view has it as a peer with the
  // bands of `band_mask`, and has `section_depth`: a new peer or record is there within seconds.
  Result<uint64_t> identify_peer(const PublicKey& key, uint32_t section_depth,
                                 const BandMask& band_mask) const;
  // Bounds the number and the duration of the index queries that peers cause.
  template <typename T>
  Task<Result<T>> admit_query(Task<Result<T>> query);
  Task<Result<wire::ListChunksResponse>> list_chunks(uint64_t peer,
                                                     std::set<placement::ListKey> keys,
                                                     std::optional<ChunkAddress> after);
  Task<Result<wire::OfferChunksResponse>> answer_offers(std::vector<ChunkAddress> addresses);
  wire::OfferAnswer select_answer(const ChunkAddress& address, bool is_stored);

  ReplicationContext context_;
  ChunkStore& store_;
  ChunkAccess& access_;
  SectionTracker& section_;
  Reconciler& reconciler_;
  const AttestationGate& gate_;
  HintedHandoff& hinted_handoff_;
  Semaphore query_slots_;
};

}  // namespace larkspur::replication
