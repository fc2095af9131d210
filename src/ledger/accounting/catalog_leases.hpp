#pragma once

#include "ledger/accounting/schema.hpp"

// The advisory leases of catalogs. A writer without one still cannot overwrite another's change,
// but may have to compute and pay for its own again.
namespace larkspur::accounting {

// Takes, renews or releases the lease of `caller`'s catalog. Returns false if another writer has
// it.
Result<bool> update_catalog_lease(Connection& connection, const PublicKey& caller,
                                  uint64_t lease_id, bool releases_lease, int64_t unix_time_s);

}  // namespace larkspur::accounting
