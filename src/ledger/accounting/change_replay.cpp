#include "ledger/accounting/change_replay.hpp"

#include <spdlog/spdlog.h>

#include "ledger/accounting/account_keys.hpp"
#include "ledger/accounting/catalog.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/references.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/accounting/spent_earnings.hpp"

namespace larkspur::accounting {
namespace {

Result<> apply_entry_state(Connection& connection, const ReferencedTransfer& entry,
                           const wire::TransferChange& change, int64_t unix_time_s) {
  if (change.is_reversed())
    return entry.is_reversed ? Result<>() : post_reversal(connection, entry, unix_time_s);
  if (change.deficit() < 0) return {};
  return mark_entry_recovered(connection, entry.journal_id, change.deficit());
}

// A change states all equal entries up to its own, so the order of the changes does not matter.
Result<> replay_transfer(Connection& connection, const wire::TransferChange& change,
                         int64_t unix_time_s) {
  const Transfer transfer{
      unix_time_s,
      change.debit_account() == kDepositsAccount ? TransferKind::kDeposit : TransferKind::kTransfer,
      change.debit_account(),
      change.credit_account(),
      {change.amount()},
      change.reference()};
  while (true) {
    ASSIGN_OR_RETURN(auto entries,
                     find_by_reference(connection, transfer.kind, transfer.reference));
    ASSIGN_OR_RETURN(const auto same_rows,
                     find_by_reference(connection, transfer.kind, change.alternative_reference()));
    if (entries.empty()) entries = same_rows;
    const bool is_reference_free = std::ranges::all_of(entries, &ReferencedTransfer::is_reversed);
    std::erase_if(entries, std::not_fn(std::bind_front(has_same_effect, transfer)));
    if (entries.size() > change.index()) {
      const ReferencedTransfer& entry = entries[change.index()];
      if (same_rows.empty() && !change.alternative_reference().empty())
        RETURN_IF_ERROR(add_reference(connection, entry, change.alternative_reference()));
      return apply_entry_state(connection, entry, change, unix_time_s);
    }
    if (!entries.empty() && !entries.back().is_reversed) {
      RETURN_IF_ERROR(post_reversal(connection, entries.back(), unix_time_s));
    } else if (is_reference_free || change.is_reversed()) {
      RETURN_IF_ERROR(post_with_reference(connection, transfer, change.alternative_reference()));
    } else {
      spdlog::warn(
          "the {} of {} units to account {} is not restored, because its reference '{}' has been "
          "used for another one since",
          get_kind_name(transfer.kind), change.amount(), change.credit_account(),
          change.reference());
      return {};
    }
  }
}

// An import precedes the replay of a manual deposit only if all nodes that store it were absent.
// Only the treasurer can tell whether the row is the same transfer.
Result<> warn_if_imported(Connection& connection, const wire::Change& change) {
  const wire::TransferChange& deposit = change.transfer();
  if (deposit.debit_account() != kDepositsAccount || deposit.is_reversed() ||
      !deposit.alternative_reference().empty()) {
    return {};
  }
  constexpr std::string_view kQuery = R"(
    SELECT reference FROM journal
    WHERE kind <> 'payment' AND credit_account = $1 AND amount = $2 AND unix_time_s >= $3
      AND EXISTS (SELECT 1 FROM journal_references WHERE journal_id = id AND reference_key LIKE 'row:%')
      AND NOT EXISTS (SELECT 1 FROM recovered_entries WHERE journal_id = id))";
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row(
                       kQuery, {deposit.credit_account(), deposit.amount(), change.unix_time_s()}));
  if (!row) return {};
  spdlog::warn(
      "deposit '{}' is restored, but row '{}' with its account and amount was imported while "
      "the database lacked it; if they are the same transfer, reverse the deposit",
      deposit.reference(), row->front().get_text());
  return {};
}

Result<> replay_freeze(Connection& connection, const wire::Change& change) {
  const wire::FreezeChange& freeze = change.freeze();
  RETURN_IF_ERROR(create_account(connection, freeze.account()));
  if (const auto key = PublicKey::from_bytes(freeze.assigned_key())) {
    ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(freeze.account()));
    RETURN_IF_ERROR(record_key(connection, {account, *key, freeze.key_generation()}));
  }
  ASSIGN_OR_RETURN(const wire::Change latest, get_latest_change(connection, change));
  return connection.execute(
      "UPDATE accounts SET is_frozen = $1, is_freeze_restored = $1 WHERE account = $2",
      {latest.freeze().is_frozen(), freeze.account()});
}

Result<> replay_label(Connection& connection, const wire::Change& change) {
  RETURN_IF_ERROR(create_account(connection, change.label().account()));
  ASSIGN_OR_RETURN(const wire::Change latest, get_latest_change(connection, change));
  return connection.execute("UPDATE accounts SET label = $1 WHERE account = $2",
                            {latest.label().label(), change.label().account()});
}

Result<> replay_departure(Connection& connection, const wire::Change& change) {
  ASSIGN_OR_RETURN(const auto id, parse_id<NodeId>(change.departure().node_id(), "node_id"));
  ASSIGN_OR_RETURN(const wire::Change latest, get_latest_change(connection, change));
  return set_departed(connection, id, latest.departure().has_departed());
}

Result<> replay_registration(Connection& connection, const wire::RegistrationChange& change,
                             int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const auto id, parse_id<NodeId>(change.node_id(), "node_id"));
  ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(change.public_key(), "public_key"));
  ASSIGN_OR_RETURN(const auto account,
                   parse_id<PublicKey>(change.payout_account(), "payout_account"));
  const Registration registration{id,
                                  key,
                                  {account},
                                  change.position_limit(),
                                  change.installation_id(),
                                  change.certificate_sequence(),
                                  change.invitation_prefix()};
  RETURN_IF_ERROR(recover_registrations(connection, {&registration, 1}, unix_time_s));
  // The ledger tables may have recovered the node from its certificate, which has no installation
  // id.
  RETURN_IF_ERROR(connection.execute(
      "UPDATE nodes SET installation_id = $1 WHERE node_id = $2 AND length(installation_id) = 0",
      {sql::Blob{change.installation_id()}, id}));
  return recover_payout_account(connection, registration);
}

Result<> replay_change(Connection& connection, const wire::Change& change) {
  if (change.has_transfer()) {
    ASSIGN_OR_RETURN(
        const auto known_deposits,
        find_by_reference(connection, TransferKind::kDeposit, change.transfer().reference()));
    RETURN_IF_ERROR(replay_transfer(connection, change.transfer(), change.unix_time_s()));
    return known_deposits.empty() ? warn_if_imported(connection, change) : Result<>();
  }
  if (change.has_freeze()) return replay_freeze(connection, change);
  if (change.has_sanction()) return recover_sanctions(connection, {&change.sanction(), 1});
  if (change.has_payout()) return {};  // import_payout reads it from the log.
  if (change.has_label()) return replay_label(connection, change);
  if (change.has_departure()) return replay_departure(connection, change);
  if (change.has_rotation()) return recover_rotation(connection, change.rotation());
  if (change.has_registration())
    return replay_registration(connection, change.registration(), change.unix_time_s());
  return make_error(ErrorCode::kUnsupportedVersion, "a newer release has changed the database");
}

}  // namespace

Result<> replay_changes(Connection& connection, std::span<const wire::Change> changes) {
  for (const wire::Change& change : changes) {
    ASSIGN_OR_RETURN(const bool is_new, append_change(connection, change));
    if (is_new) RETURN_IF_ERROR(replay_change(connection, change));
  }
  return {};
}

}  // namespace larkspur::accounting
