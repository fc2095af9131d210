#pragma once

#include "node/replication/offer_sender.hpp"
#include "node/retention/holding_verifier.hpp"

namespace larkspur::retention {

// Finds the stored chunks that fewer than group_size other holders list in their indexes. Proving a
// whole store takes days, and this tells within seconds whether those proofs still hold: it asks
// about the chunks whose holders have changed, restarted or reported a loss, and about all as
// often as that is cheap.
class CopyMonitor {
 public:
  CopyMonitor(replication::ReplicationContext context, ChunkStore& store, HoldingVerifier& verifier,
              replication::OfferSender& sender)
      : context_(context), store_(store), verifier_(verifier), sender_(sender) {}

  // Returns those chunks in address order. If they are very many, later calls return the rest.
  Task<Result<std::vector<ChunkAddress>>> find_unconfirmed_chunks();
  // Has the next call ask about all chunks.
  void forget_confirmations() { confirmed_views_.clear(); }
  // Returns the addresses of `offers` that fewer than group_size of their targets list.
  Task<std::vector<ChunkAddress>> query_holders(std::vector<replication::Offer> offers);

 private:
  // Appends the unconfirmed chunks of `section` to `addresses`.
  Task<Result<>> check_section(AddressRange section, std::vector<ChunkAddress>& addresses);
  // Adds the id of `node` to `changed_ids` if its loss count differs from the last known one.
  Task<> update_loss_count(RecordPtr node, uint64_t& loss_count, std::set<NodeId>& changed_ids);

  replication::ReplicationContext context_;
  ChunkStore& store_;
  HoldingVerifier& verifier_;
  replication::OfferSender& sender_;
  // By section. The holders in each view have confirmed its chunks, except unconfirmed_addresses_.
  std::map<AddressRange, placement::SectionView> confirmed_views_;
  std::map<AddressRange, std::map<NodeId, uint64_t>> loss_counts_;  // Before those confirmations.
  std::vector<ChunkAddress> unconfirmed_addresses_;
  TimePoint full_check_time_;  // When all chunks are due again.
};

}  // namespace larkspur::retention
