#include "ledger/accounting/wallet.hpp"

#include "common/core/hash.hpp"
#include "ledger/accounting/references.hpp"
#include "ledger/accounting/spent_earnings.hpp"

namespace larkspur::accounting {
namespace {

constexpr char kLabelSeparator = '/';
constexpr size_t kLabelIdLength = 16;
constexpr int64_t kStatementPageEntryCount = 10'000;
// With the longest labels, a page stays below the size limit of a response.
constexpr size_t kStatementPageItemCount = 500;
constexpr int64_t kSecondsPerDay = 24h / 1s;

struct JournalEntry {
  int64_t id = 0;
  int64_t unix_time_s = 0;
  std::string kind;
  int64_t amount = 0;
  std::string reference;
  int64_t chunk_count = 0;
  std::string other_account;

  bool is_payment() const { return kind == get_kind_name(TransferKind::kPayment); }
  std::string get_label_id() const {
    const size_t index = reference.find(kLabelSeparator);
    return is_payment() && index != std::string::npos ? reference.substr(index + 1) : "";
  }
  // The entries with one key form one item.
  std::pair<std::string, int64_t> get_item_key() const {
    if (!is_payment()) return {kind, id};
    const std::string label_id = get_label_id();
    return {label_id, label_id.empty() ? unix_time_s / kSecondsPerDay : 0};
  }
};

// Returns the newest entry first.
Result<std::vector<JournalEntry>> read_journal_page(Connection& connection,
                                                    const std::string& account, int64_t before_id) {
  constexpr std::string_view kQuery = R"(
    SELECT * FROM (SELECT id, unix_time_s, kind, -amount, reference, chunk_count, credit_account
                   FROM journal WHERE substr(debit_account, 1, 8) = substr($1, 1, 8)
                     AND debit_account || '' = $1 AND id < $2 ORDER BY id DESC LIMIT $3) AS debits
    UNION ALL
    SELECT * FROM (SELECT id, unix_time_s, kind, amount, reference, chunk_count, debit_account
                   FROM journal WHERE credit_account = $1 AND kind <> 'payment'
                     AND id < $2 ORDER BY id DESC LIMIT $3) AS receipts
    ORDER BY 1 DESC LIMIT $3)";
  std::vector<JournalEntry> entries;
  RETURN_IF_ERROR(connection.for_each_row(
      kQuery, {account, before_id, kStatementPageEntryCount}, [&](const sql::Row& row) {
        entries.push_back({row[0].get_integer(), row[1].get_integer(), row[2].get_text(),
                           row[3].get_integer(), row[4].get_text(), row[5].get_integer(),
                           row[6].get_text()});
        return Result<>();
      }));
  return entries;
}

// Returns the item of `entry`, without its id, time and sums.
Result<wire::StatementItem> describe_entry(Connection& connection, const std::string& account,
                                           const JournalEntry& entry) {
  wire::StatementItem item;
  item.set_kind(entry.kind);
  if (entry.is_payment()) {
    ASSIGN_OR_RETURN(const auto row,
                     connection.find_row(
                         "SELECT member, label FROM payment_labels WHERE account = $1 AND id = $2",
                         {account, entry.get_label_id()}));
    if (row) item.set_member((*row)[0].get_text());
    if (row) item.set_label((*row)[1].get_bytes());
    return item;
  }
  item.set_reference(entry.reference);
  if (entry.kind != get_kind_name(TransferKind::kTransfer)) return item;
  item.set_other_account(entry.other_account);
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row("SELECT member FROM account_transfers "
                          "WHERE account = $1 AND reference_key = $2 AND journal_id = $3",
                          {account, compute_reference_key(entry.reference), entry.id}));
  if (row) item.set_member((*row)[0].get_text());
  return item;
}

// Returns whether `transfer` has been made, or kAlreadyExists if another one has its reference.
Result<bool> is_transfer_recorded(Connection& connection, const Transfer& transfer) {
  ASSIGN_OR_RETURN(const bool is_recorded, has_equal_transfer(connection, transfer));
  if (is_recorded) return true;
  ASSIGN_OR_RETURN(const auto earlier,
                   find_wallet_transfer(connection, transfer.debit_account, transfer.reference));
  if (!earlier) return false;
  return make_error(ErrorCode::kAlreadyExists,
                    "reference '{}' belongs to a transfer of {} units to account {}",
                    earlier->reference, earlier->amount.value, earlier->credit_account);
}

Result<> post_account_transfer(Connection& connection, const Actor& actor, const Transfer& transfer,
                               Amount price_floor) {
  const std::string& source = transfer.debit_account;
  ASSIGN_OR_RETURN(const Account account, get_account(connection, source));
  RETURN_IF_ERROR(check_spendable(account, transfer.amount));
  RETURN_IF_ERROR(charge_budget(connection, actor, transfer.amount));
  RETURN_IF_ERROR(deduct_spent_earnings(connection, transfer.credit_account));
  ASSIGN_OR_RETURN(const int64_t journal_id, post_transfers(connection, {&transfer, 1}));
  RETURN_IF_ERROR(deduct_spent_earnings(connection, source));
  // Otherwise one deposit could earn the quota of any number of accounts in turn.
  ASSIGN_OR_RETURN(
      const int64_t entry_bytes,
      connection.query_integer("SELECT entry_bytes FROM accounts WHERE account = $1", {source}));
  Result<> quota = entry_bytes > 0 ? charge_entry(connection, source, 0, price_floor) : Result<>();
  if (!quota && quota.error().code == ErrorCode::kInsufficientFunds)
    quota.error().message = "the account must keep enough of its credits to cover its catalog";
  RETURN_IF_ERROR(quota);
  return connection.execute(
      "INSERT INTO account_transfers VALUES ($1, $2, $3, $4)",
      {source, compute_reference_key(transfer.reference), journal_id, actor.key.account.to_text()});
}

}  // namespace

Result<wire::TransferFundsResponse> transfer_funds(Connection& connection,
                                                   const Credential& credential,
                                                   const wire::TransferFundsRequest& request,
                                                   int64_t unix_time_s, Amount price_floor) {
  ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
  RETURN_IF_ERROR(actor.check_role(wire::TEAM_ROLE_OWNER, "a transfer"));
  Transfer transfer{unix_time_s, TransferKind::kTransfer, actor.account.to_text(),
                    "",          {request.amount()},      ""};
  ASSIGN_OR_RETURN(transfer.credit_account, resolve_account(connection, request.destination()));
  ASSIGN_OR_RETURN(transfer.reference, parse_reference(request.reference()));
  if (transfer.amount <= Amount() || transfer.debit_account == transfer.credit_account) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a transfer needs a positive amount and another account");
  }
  ASSIGN_OR_RETURN(const bool is_recorded, is_transfer_recorded(connection, transfer));
  if (!is_recorded)
    RETURN_IF_ERROR(post_account_transfer(connection, actor, transfer, price_floor));
  ASSIGN_OR_RETURN(const Account account, get_account(connection, transfer.debit_account));
  wire::TransferFundsResponse response;
  response.set_destination(transfer.credit_account);
  response.set_balance(account.balance.value);
  response.set_is_new(!is_recorded);
  return response;
}

std::string PaymentLabels::add_label(const Actor& actor, const std::string& label) {
  if (label.empty() && !actor.is_team()) return "";
  const std::string member = actor.key.account.to_text();
  const std::string id = compute_sha256({member, label}).to_hex().substr(0, kLabelIdLength);
  rows_.push_back({actor.account.to_text(), id, member, sql::Blob{label}});
  return kLabelSeparator + id;
}

Result<> PaymentLabels::store_labels(Connection& connection) const {
  return connection.insert_rows("INSERT INTO payment_labels VALUES {} ON CONFLICT DO NOTHING",
                                rows_);
}

Result<wire::ListStatementResponse> list_statement(Connection& connection,
                                                   const Credential& credential,
                                                   const wire::ListStatementRequest& request) {
  constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();
  ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
  const std::string account = actor.account.to_text();
  ASSIGN_OR_RETURN(const auto entries,
                   read_journal_page(connection, account,
                                     request.before_id() > 0 ? request.before_id() : kMaxInteger));
  std::map<std::pair<std::string, int64_t>, wire::StatementItem> items;
  int64_t later_amount = 0;
  size_t read_count = 0;
  for (; read_count < entries.size() && items.size() < kStatementPageItemCount; ++read_count) {
    const JournalEntry& entry = entries[read_count];
    if (request.has_until_unix_time_s() && entry.unix_time_s >= request.until_unix_time_s()) {
      later_amount += entry.amount;
    } else if (entry.unix_time_s >= request.since_unix_time_s()) {
      const auto [position, is_new] = items.try_emplace(entry.get_item_key());
      wire::StatementItem& item = position->second;
      if (is_new) {
        ASSIGN_OR_RETURN(item, describe_entry(connection, account, entry));
      }
      item.set_id(entry.id);
      item.set_unix_time_s(entry.unix_time_s);
      item.set_amount(item.amount() + entry.amount);
      item.set_chunk_count(item.chunk_count() + entry.chunk_count);
    }
  }

  wire::ListStatementResponse response;
  // Entries are in the order of their times, unless the clock has stepped back or a restore has
  // recovered them.
  ASSIGN_OR_RETURN(const int64_t disorder_count,
                   connection.query_integer("SELECT restore_count + clock_step_count FROM books"));
  const bool has_more =
      read_count < entries.size() || std::ssize(entries) == kStatementPageEntryCount;
  if (has_more && (disorder_count > 0 || entries[read_count - 1].unix_time_s + kSecondsPerDay >=
                                             request.since_unix_time_s())) {
    response.set_next_before_id(entries[read_count - 1].id);
  }
  const bool is_owner = actor.role == wire::TEAM_ROLE_OWNER;
  for (auto& [key, item] : items) {
    if (is_owner || item.member() == actor.key.account.to_text())
      *response.add_items() = std::move(item);
  }
  if (!is_owner) return response;
  ASSIGN_OR_RETURN(const auto state, find_account(connection, account));
  response.set_balance(state.value_or(Account()).balance.value);
  response.set_later_amount(later_amount);
  return response;
}

}  // namespace larkspur::accounting
