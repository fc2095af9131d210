#pragma once

#include "client/chunk_transfer/cached_result.hpp"
#include "client/chunk_transfer/client_context.hpp"
#include "common/dht/group_finder.hpp"

namespace larkspur::chunk_transfer {

struct VerifiedBeacon {
  wire::Beacon body;
  wire::Signed envelope;
};

// The ledger's clock and density estimate. Having one also proves that this run reached the ledger.
class BeaconSource {
 public:
  // Each beacon also brings the revocations of `finder` up to date.
  BeaconSource(ClientContext context, GroupFinder& finder);

  // Fails with kLedgerUnavailable.
  Task<Result<VerifiedBeacon>> get_beacon() { return beacon_.get_or_load(fetch_beacon()); }
  // Also fails, with kInvalidNetworkFile, if the ledger has another price range.
  Task<Result<VerifiedBeacon>> get_beacon_for_quotes();
  // The monotonic clock stops while a laptop sleeps, so a beacon can be older than it seems.
  void invalidate_beacon() { beacon_.invalidate(); }

 private:
  Task<Result<VerifiedBeacon>> fetch_beacon();

  ClientContext context_;
  GroupFinder& finder_;
  CachedResult<VerifiedBeacon> beacon_;
  Result<> price_range_check_;
};

}  // namespace larkspur::chunk_transfer
