#include "client/network_session/secret_status.hpp"

#include "common/rpc/catalog_rpc.hpp"

namespace larkspur {

Task<Result<SecretStatus>> fetch_secret_status(Job& job, Secret secret) {
  // With OpenAccount, a ledger of 0.2.0 would create an account for an unknown key.
  const auto response = co_await job.call_ledger_as(secret, wire::SyncCatalogRequest());
  if (response) co_return SecretStatus::kCurrent;
  if (response.error().code == ErrorCode::kPermissionDenied) co_return SecretStatus::kReplaced;
  if (response.error().code == ErrorCode::kNotFound) co_return SecretStatus::kUnknown;
  co_return std::unexpected(response.error());
}

Task<Result<bool>> adopt_current_secret(Job& job, const Home& home, const SecretLock& lock) {
  CO_ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_secrets());
  CO_ASSIGN_OR_RETURN(const auto home_status, co_await fetch_secret_status(job, kit.secret));
  if (home_status == SecretStatus::kCurrent) co_return true;
  for (const Secret& secret : kit.other_secrets) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await fetch_secret_status(job, secret));
    if (status != SecretStatus::kCurrent) continue;
    if (home_status == SecretStatus::kUnknown) {
      // `secret` may be stolen, and the nodes may still have the rotation that replaced it.
      CO_ASSIGN_OR_RETURN(const auto state,
                          co_await job.call_ledger_as(secret, wire::OpenAccountRequest()));
      if (state.is_restore_pending()) {
        co_return make_error(ErrorCode::kLedgerUnavailable,
                             "the restored ledger lacks the rotation to this secret; repeat this "
                             "command after its `reconcile`");
      }
    }
    CO_RETURN_IF_ERROR(home.adopt_secret(lock, secret));
    co_return true;
  }
  co_return false;
}

}  // namespace larkspur
