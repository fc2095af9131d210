#pragma once

#include "ledger/accounting/teams.hpp"
#include "wire/catalog.pb.h"
#include "wire/change_log.pb.h"

// Each account's append-only log of catalog records, which its clients encrypt.
namespace larkspur::accounting {

// All that the proof of a catalog record states.
struct OwnedRecord {
  AccountKey owner;
  ChunkAddress address;
  int64_t roster_version = 0;         // Of a team, when the proof was signed.
  int64_t sequence = 0;               // Of a team's record.
  std::optional<AccountId> member{};  // Of a team, who has requested the proof.
  bool is_roster_copy = false;        // `address` is not that of a record.
};

struct RosterCopy {
  wire::Signed envelope;
  OwnedRecord record;  // Without its address.
};

struct CatalogSync {
  wire::SyncCatalogResponse response;       // Without its proof.
  std::optional<OwnedRecord> first_record;  // Of the request, if the log has it.
};

// Has no effect if the log has `address`. It ignores the quota.
Result<> append_record(Connection& connection, const std::string& account,
                       const ChunkAddress& address, const std::string& value);

// Writes only if `request` has a record. A new one counts against the account's quota of entries.
Result<CatalogSync> sync_catalog(Connection& connection, const PublicKey& caller,
                                 const wire::SyncCatalogRequest& request, const TeamSigner& signer,
                                 Amount price_floor);

// Requires the credential of a team's member, whose quota it uses.
Result<> append_absence_record(Connection& connection, const Credential& credential,
                               const wire::ChunkAbsence& absence, const TeamSigner& signer,
                               Amount price_floor);

// Returns nullopt if the catalog of the caller's team is empty, or if its rosters are too many and
// too large for the money that it has had.
Result<std::optional<RosterCopy>> prepare_roster_copy(Connection& connection,
                                                      const Credential& credential,
                                                      Amount price_floor);

// Calls rotate_key and appends `value`. The call that changes the key works beyond the quota, so
// that the holder of a stolen key cannot prevent it. Any other new `value` counts against the
// quota.
Result<OwnedRecord> rotate_catalog_key(Connection& connection, const PublicKey& caller,
                                       const AccountId& account, const PublicKey& new_key,
                                       const std::string& value, Amount price_floor);

// Records the addresses and key rotations that the ledger tables lack after a restore.
Result<> recover_catalog_records(Connection& connection, const std::vector<OwnedRecord>& records);
// Records the key and the catalog record of a logged rotation, unless the ledger tables have them.
Result<> recover_rotation(Connection& connection, const wire::RotationChange& change);

// Moves the catalog entries of format version 1 into the logs.
Result<> migrate_catalog_entries(Connection& connection);

}  // namespace larkspur::accounting
