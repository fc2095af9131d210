#include "ledger/accounting/catalog_leases.hpp"

#include "common/rpc/catalog_rpc.hpp"

namespace larkspur::accounting {
namespace {

// Anyone can ask for a lease. Beyond this number, a request succeeds without excluding others.
constexpr int64_t kMaxLeaseCount = 4096;

}  // namespace

Result<bool> update_catalog_lease(Connection& connection, const PublicKey& caller,
                                  uint64_t lease_id, bool releases_lease, int64_t unix_time_s) {
  // The upper bound ends a lease from before a step back of the clock.
  RETURN_IF_ERROR(connection.execute(
      "DELETE FROM catalog_leases "
      "WHERE unix_time_s <= $1 OR unix_time_s > $2 OR (public_key = $3 AND id = $4)",
      {unix_time_s - kCatalogLeaseDuration / 1s, unix_time_s + kCatalogLeaseDuration / 1s, caller,
       lease_id}));
  ASSIGN_OR_RETURN(
      const auto other_lease,
      connection.find_row("SELECT 1 FROM catalog_leases WHERE public_key = $1", {caller}));
  if (!other_lease && !releases_lease) {
    ASSIGN_OR_RETURN(const int64_t lease_count,
                     connection.query_integer("SELECT COUNT(*) FROM catalog_leases"));
    if (lease_count < kMaxLeaseCount) {
      RETURN_IF_ERROR(connection.execute("INSERT INTO catalog_leases VALUES ($1, $2, $3)",
                                         {caller, lease_id, unix_time_s}));
    }
  }
  return !other_lease;
}

}  // namespace larkspur::accounting
