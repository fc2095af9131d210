#pragma once

#include <map>

#include "rpc/catalog_rpc.hpp"

namespace larkspur::ledger {

// The advisory leases of catalogs. They are only in this process's memory: a writer without one
// still cannot overwrite another's change, but may have to compute its own again.
class CatalogLeases {
 public:
  // Returns false if `request` asks for the lease of `caller`'s catalog, and another writer has it.
  bool apply_request(const PublicKey& caller, const wire::SyncCatalogRequest& request,
                     TimePoint now);

 private:
  struct Lease {
    uint64_t id = 0;
    TimePoint expiry_time;
  };

  std::map<PublicKey, Lease> leases_;
};

}  // namespace larkspur::ledger
