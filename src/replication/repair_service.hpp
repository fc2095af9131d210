#pragma once

#include "core/semaphore.hpp"
#include "replication/anti_entropy.hpp"
#include "replication/hinted_handoff.hpp"

namespace larkspur::replication {

// Answers other holders' comparisons, offers and pushes.
class RepairService {
 public:
  RepairService(ReplicationContext context, ChunkStore& store, ChunkAccess& access,
                const Reconciler& reconciler, const JoinDeferral& deferral,
                AntiEntropy& anti_entropy, HintedHandoff& hinted_handoff, RpcServer& server);

 private:
  Task<Result<wire::SummarizePatternsResponse>> handle_summarize_patterns(
      const wire::SummarizePatternsRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListPatternResponse>> handle_list_pattern(
      const wire::ListPatternRequest& request, IncomingRequest& incoming);
  Task<Result<wire::OfferChunksResponse>> handle_offer_chunks(
      const wire::OfferChunksRequest& request, IncomingRequest& incoming);
  Task<Result<wire::PushChunkResponse>> handle_push_chunk(const wire::PushChunkRequest& request,
                                                          IncomingRequest& incoming);

  // Bounds the number and the duration of the index queries that peers cause.
  template <typename T>
  Task<Result<T>> admit_query(Task<Result<T>> query);
  Task<Result<wire::OfferChunksResponse>> answer_offers(std::vector<ChunkAddress> addresses);
  wire::OfferAnswer select_answer(const ChunkAddress& address, bool is_stored) const;
  // Fails with kWrongGroup or kDiskFull unless the node takes the chunk.
  Result<> check_push(const ChunkAddress& address) const;
  // Returns nothing unless the node holds `position`. Beyond the known ranges only the role is set.
  std::optional<placement::Cell> find_own_cell(Position position) const;

  ReplicationContext context_;
  ChunkStore& store_;
  ChunkAccess& access_;
  const Reconciler& reconciler_;
  const JoinDeferral& deferral_;
  AntiEntropy& anti_entropy_;
  HintedHandoff& hinted_handoff_;
  Semaphore query_slots_;
};

}  // namespace larkspur::replication
