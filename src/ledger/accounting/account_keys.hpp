#pragma once

#include "ledger/accounting/schema.hpp"

// An account's id is its first public key. A rotation keeps the id and replaces the credential.
namespace larkspur::accounting {

struct AccountKey {
  AccountId account;
  PublicKey public_key;
  int64_t generation = 0;  // The number of rotations up to `public_key`.
};

Result<bool> is_team_account(Connection& connection, const AccountId& account);

// Returns the account for which `public_key` acts, or kPermissionDenied if the key was replaced or
// is that of a team, which every former member has.
Result<AccountKey> resolve_caller(Connection& connection, const PublicKey& public_key);
// The same for each of `public_keys`, with a constant number of statements.
Result<std::vector<Result<AccountKey>>> resolve_callers(Connection& connection,
                                                        std::span<const PublicKey> public_keys);
// Returns kNotFound if `is_rotated_key` and the ledger tables lack the rotation to `key`.
Result<> check_rotation_known(const AccountKey& key, bool is_rotated_key);

// Makes `new_key` the credential of `account` instead of `caller`, and returns false if it is that
// already. Fails with kAccountFrozen, because a frozen account's `caller` may be stolen.
Result<bool> rotate_key(Connection& connection, const PublicKey& caller, const AccountId& account,
                        const PublicKey& new_key);

// For the administrator: makes `new_key` the credential, whichever key is that now.
// A repeated call has no effect; during a restore, not even after later rotations.
Result<> assign_key(Connection& connection, const AccountId& account, const PublicKey& new_key);

// Has no effect if the ledger tables know `key`. The key with the highest generation is the
// credential.
Result<> record_key(Connection& connection, const AccountKey& key);

}  // namespace larkspur::accounting
