#include "ledger/accounting/checkpoints.hpp"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "common/core/hash.hpp"
#include "ledger/accounting/accounts.hpp"
#include "ledger/accounting/restore.hpp"

namespace larkspur::accounting {
namespace {

using Tags = google::protobuf::RepeatedField<uint64_t>;

uint64_t compute_tag(const KeySeed& secret, const sql::Row& row) {
  return compute_hmac(secret.get_view(), "checkpoint tag" + row[0].get_text()).get_prefix();
}

// Runs `statement` for each name that `query` returns and `tags` have.
Result<> apply_tags(Connection& connection, std::string_view query, std::string_view statement,
                    const KeySeed& secret, const Tags& tags) {
  if (tags.empty()) return {};
  const std::set tag_set(tags.begin(), tags.end());
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(query));
  for (const sql::Row& row : rows) {
    if (tag_set.contains(compute_tag(secret, row)))
      RETURN_IF_ERROR(connection.execute(statement, row));
  }
  return {};
}

// Decrypts the frozen account at `index` of the checkpoint with `checkpoint_id`.
PublicKey apply_key_stream(PublicKey key, const KeySeed& secret, int64_t checkpoint_id, int index) {
  const Digest key_stream =
      compute_hmac(secret.get_view(), fmt::format("frozen account {} {}", checkpoint_id, index));
  std::ranges::transform(key.bytes, key_stream.bytes, key.bytes.begin(), std::bit_xor());
  return key;
}

// Creates the frozen accounts that the ledger tables lack.
Result<> adopt_freezes(Connection& connection, const wire::Checkpoint& checkpoint,
                       const KeySeed& secret) {
  RETURN_IF_ERROR(
      connection.execute("UPDATE accounts SET is_freeze_restored = 0 WHERE is_frozen = 1"));
  for (int index = 0; index < checkpoint.sealed_frozen_accounts_size(); ++index) {
    ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(checkpoint.sealed_frozen_accounts(index),
                                                         "sealed_frozen_accounts"));
    const std::string name =
        AccountId{apply_key_stream(key, secret, checkpoint.id(), index)}.to_text();
    RETURN_IF_ERROR(create_account(connection, name));
    // The change log decides for an account whose freeze these ledger tables have changed since the
    // backup.
    RETURN_IF_ERROR(connection.execute(R"(
      UPDATE accounts SET is_frozen = 1, is_freeze_restored = 1 WHERE account = $1 AND NOT EXISTS (
        SELECT 1 FROM change_log, books
        WHERE subject = 'freeze ' || account AND version / 1000000 >= backup_unix_time_s))",
                                       {name}));
  }
  return {};
}

// Proofs are collected by their time, so a restored ledger must learn of each step back.
Result<> record_clock_steps(Connection& connection, int64_t step_count, int64_t unix_time_s) {
  return connection.execute(
      "UPDATE books SET clock_step_count = clock_step_count + $1, clock_step_unix_time_s = CASE "
      "WHEN clock_step_count = 0 OR clock_step_unix_time_s > $2 THEN $2 ELSE "
      "clock_step_unix_time_s END",
      {step_count, unix_time_s});
}

Result<> adopt_clock_steps(Connection& connection, const wire::Checkpoint& checkpoint) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT clock_step_count, clock_step_unix_time_s FROM books"));
  const int64_t new_count = checkpoint.clock_step_count() - rows.at(0)[0].get_integer();
  const int64_t step_time = checkpoint.clock_step_unix_time_s();
  if (checkpoint.clock_step_count() == 0 ||
      (new_count == 0 && step_time == rows[0][1].get_integer()))
    return {};
  RETURN_IF_ERROR(record_clock_steps(connection, std::max<int64_t>(new_count, 0), step_time));
  return connection.execute(
      "UPDATE books SET backup_unix_time_s = $1 WHERE backup_unix_time_s > $1", {step_time});
}

// A checkpoint that precedes all retained ones counts as part of the history.
Result<bool> has_checkpoint(Connection& connection, const wire::Checkpoint& checkpoint) {
  constexpr std::string_view kQuery = R"(
    SELECT 1 WHERE $1 < (SELECT MIN(number) FROM checkpoints)
                   OR EXISTS (SELECT 1 FROM checkpoints WHERE number = $1 AND id = $2))";
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row(kQuery, {checkpoint.number(), checkpoint.id()}));
  return row.has_value();
}

}  // namespace

Result<> adopt_checkpoint(Connection& connection, const wire::Checkpoint& checkpoint,
                          const KeySeed& secret) {
  ASSIGN_OR_RETURN(const bool is_known, has_checkpoint(connection, checkpoint));
  if (is_known) return {};
  spdlog::error(
      "the database lacks checkpoint {}: it is an old copy, or a second copy of it is being "
      "served, which must be stopped. "
      "The ledger catches up from the nodes; payouts are frozen until `larkspur-ledger reconcile`",
      checkpoint.number());
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  RETURN_IF_ERROR(mark_restored(connection));
  // The ledger tables may have got new entries since they went back, so their last one does not
  // tell when.
  if (state == RestoreState::kNone) {
    RETURN_IF_ERROR(
        connection.execute("UPDATE books SET backup_unix_time_s = COALESCE((SELECT "
                           "MIN(unix_time_s) FROM checkpoints), 1)"));
  }
  RETURN_IF_ERROR(
      connection.execute("UPDATE books SET min_node_count = $1, min_payout_number = "
                         "CASE WHEN min_payout_number < $2 THEN $2 ELSE min_payout_number END",
                         {checkpoint.online_node_count(), checkpoint.payout_number()}));
  RETURN_IF_ERROR(adopt_freezes(connection, checkpoint, secret));
  RETURN_IF_ERROR(apply_tags(connection, "SELECT id FROM invitations",
                             "UPDATE invitations SET is_revoked = 1 WHERE id = $1", secret,
                             checkpoint.revoked_invitation_tags()));
  RETURN_IF_ERROR(adopt_clock_steps(connection, checkpoint));
  ASSIGN_OR_RETURN(const int64_t backup_time, get_backup_time(connection));
  RETURN_IF_ERROR(
      connection.execute("DELETE FROM checkpoints WHERE number < $1", {checkpoint.number()}));
  return connection.execute("INSERT INTO checkpoints VALUES ($1, $2, $3, 0)",
                            {checkpoint.number(), checkpoint.id(), backup_time});
}

Result<std::vector<NodeId>> list_checkpoint_holders(Connection& connection) {
  return connection.query_ids<NodeId>("SELECT node_id FROM witnesses");
}

Result<> check_holders_read(Connection& connection) {
  // A node with state 0 has stored no checkpoint, or is waived.
  constexpr std::string_view kQuery = R"(
    SELECT node_id FROM witnesses JOIN nodes USING (node_id)
    WHERE witnesses.state <> 0 AND node_id NOT IN (SELECT node_id FROM sanctions WHERE kind = 0)
    ORDER BY node_id)";
  ASSIGN_OR_RETURN(const auto ids, connection.query_ids<NodeId>(kQuery));
  if (ids.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "release 0.3.0 stored its changes on nodes that have not answered since the upgrade: {}. "
      "Without them the ledger cannot know whether the upgraded database lacks a payout, deposit, "
      "reversal or freeze. Repeat the command once they run or, if that was no backup, snapshot or "
      "old "
      "copy, pass --ignore-absent-nodes",
      fmt::join(ids | std::views::transform(&NodeId::to_hex), ", "));
}

Result<> waive_checkpoint_holders(Connection& connection) {
  return connection.execute("UPDATE witnesses SET state = 0");
}

Result<> remove_checkpoint_holder(Connection& connection, const NodeId& id) {
  return connection.execute("DELETE FROM witnesses WHERE node_id = $1", {id});
}

Result<bool> needs_checkpoint_import(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t value,
                   connection.query_integer("SELECT needs_witness_import FROM log_state"));
  return value != 0;
}

Result<> finish_checkpoint_import(Connection& connection) {
  return connection.execute("UPDATE log_state SET needs_witness_import = 0");
}

Result<bool> has_assumed_checkpoints(Connection& connection) {
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT 1 FROM books WHERE has_witnesses = 2"));
  return row.has_value();
}

}  // namespace larkspur::accounting
