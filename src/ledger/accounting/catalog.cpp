#include "ledger/accounting/catalog.hpp"

#include "common/core/hash.hpp"
#include "common/rpc/catalog_rpc.hpp"
#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {
namespace {

constexpr size_t kMaxRotationValueSize = 128;
constexpr int64_t kFreeRecordCountPerRotation = 4;
constexpr int64_t kRosterCopyQuotaFactor = 64;
constexpr size_t kRecordFramingSize = 48;
constexpr size_t kMaxPageValueSize = kMaxBodySize - kPageSize * kRecordFramingSize - 16 * kKiB;

Result<wire::CatalogCursor> get_log_end(Connection& connection, const std::string& account) {
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT sequence, digest FROM catalog_records WHERE account "
                                       "= $1 ORDER BY sequence DESC LIMIT 1",
                                       {account}));
  wire::CatalogCursor cursor;
  if (row) {
    cursor.set_sequence((*row)[0].get_integer());
    cursor.set_digest((*row)[1].get_bytes());
  }
  return cursor;
}

Result<wire::SyncCatalogResponse> list_records(Connection& connection, const std::string& account,
                                               const wire::CatalogCursor& after) {
  ASSIGN_OR_RETURN(
      const auto prefix_end,
      connection.find_row(
          "SELECT 1 FROM catalog_records WHERE account = $1 AND sequence = $2 AND digest = $3",
          {account, after.sequence(), sql::Blob{after.digest()}}));
  wire::SyncCatalogResponse page;
  page.set_is_reset(!prefix_end);
  if (prefix_end) *page.mutable_last() = after;
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT sequence, digest, address, value FROM catalog_records "
                            "WHERE account = $1 AND sequence > $2 ORDER BY sequence LIMIT $3",
                            {account, page.last().sequence(), kPageSize}));
  size_t value_size = 0;
  for (const sql::Row& row : rows) {
    if (value_size > kMaxPageValueSize) break;
    page.mutable_last()->set_sequence(row[0].get_integer());
    page.mutable_last()->set_digest(row[1].get_bytes());
    wire::CatalogRecord& record = *page.add_records();
    record.set_address(row[2].get_bytes());
    record.set_value(row[3].get_bytes());
    value_size += record.value().size();
  }
  page.set_has_more(rows.size() == kPageSize || page.records_size() < std::ssize(rows));
  return page;
}

Result<> check_value_size(const std::string& value, size_t max_size) {
  if (!value.empty() && value.size() <= max_size) return {};
  return make_error(ErrorCode::kInvalidArgument, "a catalog record has {} bytes, expected 1 to {}",
                    value.size(), max_size);
}

// Returns whether the log has the address of `value`, which then replaces the stored one.
Result<bool> restore_value(Connection& connection, const AccountId& account,
                           const std::string& value) {
  RETURN_IF_ERROR(check_value_size(value, kMaxCatalogValueSize));
  ASSIGN_OR_RETURN(
      const auto existing,
      connection.find_row("UPDATE catalog_records SET value = $1 WHERE account = $2 "
                          "AND address = $3 RETURNING sequence",
                          {sql::Blob{value}, account.to_text(), compute_chunk_address(value)}));
  return existing.has_value();
}

// A key that `unfreeze --key` has assigned needs its records too, whatever the quota.
Result<bool> has_free_rotation_record(Connection& connection, const AccountId& account) {
  constexpr std::string_view kQuery = R"(
    SELECT (SELECT COALESCE(MAX(generation), 0) FROM account_keys WHERE account = $1) * {} - COUNT(*)
    FROM catalog_records WHERE account = $1 AND length(value) BETWEEN 1 AND {})";
  ASSIGN_OR_RETURN(const int64_t free_count,
                   connection.query_integer(
                       fmt::format(kQuery, kFreeRecordCountPerRotation, kMaxRotationValueSize),
                       {account.to_text()}));
  return free_count > 0;
}

// Restores a stored value that is absent or damaged, and with `may_append` appends a new one.
// Returns whether the log has the record.
Result<bool> store_catalog_value(Connection& connection, const AccountId& account,
                                 const std::string& value, Amount price_floor, bool may_append) {
  ASSIGN_OR_RETURN(const bool is_known, restore_value(connection, account, value));
  if (is_known || !may_append) return is_known;
  const Result<> charge = charge_entry(connection, account.to_text(), value.size(), price_floor);
  if (!charge) {
    if (charge.error().code != ErrorCode::kInsufficientFunds ||
        value.size() > kMaxRotationValueSize)
      return std::unexpected(charge.error());
    ASSIGN_OR_RETURN(const bool is_free, has_free_rotation_record(connection, account));
    if (!is_free) return std::unexpected(charge.error());
  }
  RETURN_IF_ERROR(
      append_record(connection, account.to_text(), compute_chunk_address(value), value));
  return true;
}

// Signs and appends `record` at the expense of `actor`, and returns its stored form.
Result<std::string> append_team_record(Connection& connection, const Actor& actor,
                                       wire::TeamRecord record, const TeamSigner& signer,
                                       Amount price_floor) {
  ASSIGN_OR_RETURN(const int64_t sequence,
                   take_sequence(connection, actor.account, signer.unix_time_s));
  record.set_sequence(sequence);
  record.set_member_number(actor.member_number);
  std::string value = sign_team_record(signer.codec, signer.key_pair, actor.account, record);
  RETURN_IF_ERROR(charge_member_quota(connection, actor, value.size(), price_floor));
  RETURN_IF_ERROR(store_catalog_value(connection, actor.account, value, price_floor, true));
  return value;
}

// Both return the first value of `request`, if the log has it.
Result<std::optional<std::string>> store_account_values(Connection& connection, const Actor& actor,
                                                        const wire::SyncCatalogRequest& request,
                                                        bool is_current, Amount price_floor) {
  std::optional<std::string> first_value;
  for (const std::string& value : request.values()) {
    ASSIGN_OR_RETURN(const bool is_stored,
                     store_catalog_value(connection, actor.account, value, price_floor,
                                         !request.is_conditional() || is_current));
    if (is_stored && value == request.values(0)) first_value = value;
  }
  return first_value;
}

Result<std::optional<std::string>> store_team_values(Connection& connection, const Actor& actor,
                                                     const wire::SyncCatalogRequest& request,
                                                     const TeamSigner& signer, bool is_current,
                                                     Amount price_floor) {
  if (!request.team_ciphertext().empty()) {
    RETURN_IF_ERROR(actor.check_role(wire::TEAM_ROLE_WRITER, "a change of the catalog"));
    if (!is_current || request.roster_version() != actor.roster_version) return std::nullopt;
    if (const auto latest =
            verify_team_record(signer.codec, actor.account, request.latest_team_record()))
      RETURN_IF_ERROR(raise_sequence(connection, actor.account, latest->sequence()));
    wire::TeamRecord record;
    record.set_ciphertext(request.team_ciphertext());
    record.set_generation(actor.generation);
    record.set_role(actor.role);
    return append_team_record(connection, actor, record, signer, price_floor);
  }
  // Any member may restore a signed record, or add one of its few variants. Its author has used the
  // quota for all of them, so that no member can use that of another.
  wire::TeamRecord marker;
  ASSIGN_OR_RETURN(
      const int64_t last_sequence,
      connection.query_integer("SELECT last_sequence FROM team_counters WHERE account = $1",
                               {actor.account.to_text()}));
  for (const std::string& value : request.values()) {
    const auto record = verify_team_record(signer.codec, actor.account, value);
    if (!record) {
      return make_error(ErrorCode::kPermissionDenied,
                        "a team's catalog takes only records that the ledger has signed for it");
    }
    RETURN_IF_ERROR(raise_sequence(connection, actor.account, record->sequence()));
    RETURN_IF_ERROR(restore_author(connection, actor.account, record->member_number()));
    ASSIGN_OR_RETURN(const bool is_known, restore_value(connection, actor.account, value));
    if (is_known) continue;
    if (record->variant() == 0 && !record->ciphertext().empty() &&
        record->sequence() < last_sequence)
      marker.add_returned_sequences(record->sequence());
    RETURN_IF_ERROR(
        append_record(connection, actor.account.to_text(), compute_chunk_address(value), value));
  }
  if (!marker.returned_sequences().empty()) {
    ASSIGN_OR_RETURN(const int64_t sequence,
                     take_sequence(connection, actor.account, signer.unix_time_s));
    marker.set_sequence(sequence);
    const std::string value =
        sign_team_record(signer.codec, signer.key_pair, actor.account, marker);
    RETURN_IF_ERROR(
        append_record(connection, actor.account.to_text(), compute_chunk_address(value), value));
  }
  return request.values().empty() ? std::nullopt : std::optional(request.values(0));
}

}  // namespace

Result<> append_record(Connection& connection, const std::string& account,
                       const ChunkAddress& address, const std::string& value) {
  ASSIGN_OR_RETURN(const wire::CatalogCursor end, get_log_end(connection, account));
  return connection.execute(
      "INSERT INTO catalog_records VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING",
      {account, end.sequence() + 1, address, sql::Blob{value},
       compute_sha256({end.digest(), address.get_view()})});
}

Result<OwnedRecord> rotate_catalog_key(Connection& connection, const PublicKey& caller,
                                       const AccountId& account, const PublicKey& new_key,
                                       const std::string& value, Amount price_floor) {
  RETURN_IF_ERROR(check_value_size(value, kMaxRotationValueSize));
  ASSIGN_OR_RETURN(const bool is_new_key, rotate_key(connection, caller, account, new_key));
  ASSIGN_OR_RETURN(const AccountKey owner, resolve_caller(connection, new_key));
  const OwnedRecord record{owner, compute_chunk_address(value)};
  if (is_new_key) {
    RETURN_IF_ERROR(append_record(connection, account.to_text(), record.address, value));
  } else {
    RETURN_IF_ERROR(store_catalog_value(connection, account, value, price_floor, true));
  }
  return record;
}

Result<CatalogSync> sync_catalog(Connection& connection, const PublicKey& caller,
                                 const wire::SyncCatalogRequest& request, const TeamSigner& signer,
                                 Amount price_floor) {
  if (request.values_size() > kMaxCatalogBatchSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the request has {} catalog records, more than {}", request.values_size(),
                      kMaxCatalogBatchSize);
  }
  ASSIGN_OR_RETURN(const Actor actor,
                   resolve_actor(connection, Credential::from_request(caller, request)));
  const AccountKey owner =
      actor.is_team() ? AccountKey{actor.account, actor.account.key} : actor.key;
  const std::string account = owner.account.to_text();
  ASSIGN_OR_RETURN(const wire::CatalogCursor end, get_log_end(connection, account));
  const bool is_current = request.after().digest() == end.digest();
  ASSIGN_OR_RETURN(
      const auto first_value,
      actor.is_team()
          ? store_team_values(connection, actor, request, signer, is_current, price_floor)
          : store_account_values(connection, actor, request, is_current, price_floor));
  CatalogSync sync;
  if (first_value)
    sync.first_record = {owner, compute_chunk_address(*first_value), actor.roster_version};
  if (first_value && actor.is_team()) {
    ASSIGN_OR_RETURN(const auto record, parse_message<wire::TeamRecord>(*first_value));
    sync.first_record->sequence = record.sequence();
    sync.first_record->member = actor.key.account;
  }
  ASSIGN_OR_RETURN(sync.response, list_records(connection, account, request.after()));
  sync.response.set_roster_version(actor.roster_version);
  sync.response.set_unix_time_s(signer.unix_time_s);
  return sync;
}

Result<> append_absence_record(Connection& connection, const Credential& credential,
                               const wire::ChunkAbsence& absence, const TeamSigner& signer,
                               Amount price_floor) {
  ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
  wire::TeamRecord record;
  *record.mutable_absence() = absence;
  RETURN_IF_ERROR(append_team_record(connection, actor, record, signer, price_floor));
  return {};
}

Result<std::optional<RosterCopy>> prepare_roster_copy(Connection& connection,
                                                      const Credential& credential,
                                                      Amount price_floor) {
  ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
  const std::string team = actor.account.to_text();
  ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, actor.account));
  ASSIGN_OR_RETURN(const wire::CatalogCursor end, get_log_end(connection, team));
  ASSIGN_OR_RETURN(const int64_t credited_amount, sum_net_credits(connection, team));
  // A restriction is never refused, but each adds a record, so this bounds the sum of all copies.
  const auto total_size = static_cast<int64_t>(end.sequence() * stored.envelope.ByteSizeLong());
  if (end.sequence() == 0 || stored.is_outdated ||
      !is_within_entry_quota(total_size / kRosterCopyQuotaFactor, credited_amount, price_floor))
    return std::nullopt;
  return RosterCopy{stored.envelope,
                    {.owner = {actor.account, actor.account.key},
                     .address = {},
                     .roster_version = actor.roster_version,
                     .member = actor.key.account,
                     .is_roster_copy = true}};
}

Result<> recover_catalog_records(Connection& connection, const std::vector<OwnedRecord>& records) {
  for (const auto& [owner, address, roster_version, sequence, member, is_roster_copy] : records) {
    if (roster_version > 0) {
      RETURN_IF_ERROR(require_roster_version(connection, owner.account, roster_version));
      RETURN_IF_ERROR(raise_sequence(connection, owner.account, sequence));
    }
    if (member) RETURN_IF_ERROR(restore_member(connection, owner.account, *member));
    if (is_roster_copy) continue;
    RETURN_IF_ERROR(create_account(connection, owner.account.to_text()));
    RETURN_IF_ERROR(record_key(connection, owner));
    RETURN_IF_ERROR(append_record(connection, owner.account.to_text(), address, ""));
  }
  return {};
}

Result<> recover_rotation(Connection& connection, const wire::RotationChange& change) {
  OwnedRecord record{{.generation = change.generation()},
                     compute_chunk_address(change.catalog_value())};
  ASSIGN_OR_RETURN(record.owner.account.key, parse_id<PublicKey>(change.account(), "account"));
  ASSIGN_OR_RETURN(record.owner.public_key, parse_id<PublicKey>(change.public_key(), "public_key"));
  RETURN_IF_ERROR(recover_catalog_records(connection, {record}));
  RETURN_IF_ERROR(
      store_catalog_value(connection, record.owner.account, change.catalog_value(), {}, false));
  return {};
}

Result<> migrate_catalog_entries(Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto accounts,
      connection.query_rows("SELECT DISTINCT account FROM account_entries WHERE collection = 0"));
  for (const sql::Row& account : accounts) {
    ASSIGN_OR_RETURN(const auto rows,
                     connection.query_rows("DELETE FROM account_entries WHERE account = $1 AND "
                                           "collection = 0 RETURNING entry_value",
                                           account));
    for (const sql::Row& row : rows) {
      const std::string& value = row[0].get_bytes();
      RETURN_IF_ERROR(
          append_record(connection, account[0].get_text(), compute_chunk_address(value), value));
    }
  }
  return {};
}

}  // namespace larkspur::accounting
