#pragma once

#include "common/rpc/catalog_rpc.hpp"
#include "ledger/services/context.hpp"

namespace larkspur::ledger {

// Serves the catalogs and key rotations of accounts. For a catalog record it signs a proof of price
// 0, with which the client stores the record on nodes, where a restored ledger finds it again.
class CatalogService {
 public:
  CatalogService(const Context& context, RpcServer& server);

 private:
  Task<Result<wire::SyncCatalogResponse>> sync_catalog(const wire::SyncCatalogRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::RotateKeyResponse>> rotate_key(const wire::RotateKeyRequest& request,
                                                   IncomingRequest& incoming);
  // Caches accounting::find_incomplete_recovery, which reads all nodes.
  Task<Result<int64_t>> find_incomplete_recovery();

  const Context& context_;
  int64_t incomplete_recovery_unix_time_s_ = 0;
  TimePoint cache_expiry_time_;
};

// Records in the ledger tables the catalog records, rosters and key rotations that the `proofs` of
// `node` state, and removes those proofs, so that only the proofs of payments remain.
Task<Result<>> recover_catalog_records(const Context& context, const NodeRecord& node,
                                       google::protobuf::RepeatedPtrField<wire::Signed>& proofs);

}  // namespace larkspur::ledger
