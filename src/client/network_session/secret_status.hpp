#pragma once

#include "client/network_session/job.hpp"

// Only the ledger decides which of a home's secrets is current. No request here changes the
// accounts.
namespace larkspur {

enum class SecretStatus {
  kCurrent,
  kReplaced,
  kUnknown,  // The ledger has not received the rotation to this secret, or has lost it.
};

Task<Result<SecretStatus>> fetch_secret_status(Job& job, Secret secret);

// Makes `home` use the one of its secrets that the ledger accepts. Returns false if there is none.
// `job` keeps its secret.
Task<Result<bool>> adopt_current_secret(Job& job, const Home& home, const SecretLock& lock);

}  // namespace larkspur
