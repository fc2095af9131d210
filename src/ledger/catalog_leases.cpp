#include "ledger/catalog_leases.hpp"

namespace larkspur::ledger {
namespace {

// Anyone can ask for a lease. Beyond this number, a request succeeds without excluding others.
constexpr size_t kMaxLeaseCount = 4096;

}  // namespace

bool CatalogLeases::apply_request(const PublicKey& caller, const wire::SyncCatalogRequest& request,
                                  TimePoint now) {
  if (request.lease_id() == 0) return true;
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  const auto lease = leases_.find(caller);
  if (lease != leases_.end() && lease->second.id != request.lease_id()) return false;
  leases_.erase(caller);
  if (!request.releases_lease() && leases_.size() < kMaxLeaseCount)
    leases_[caller] = {request.lease_id(), now + kCatalogLeaseDuration};
  return true;
}

}  // namespace larkspur::ledger
