#include "ledger/accounting/paged_check.hpp"

#include <unordered_map>

#include "common/core/hash.hpp"
#include "common/core/random.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/outbox.hpp"
#include "ledger/accounting/snapshot.hpp"
#include "ledger/accounting/status.hpp"

namespace larkspur::accounting {
namespace {

// The sums wrap around. An odd weight has an inverse, so one wrong equation never cancels out.
uint64_t compute_weight(std::string_view rule, std::string_view subject = "") {
  return compute_sha256({rule, subject}).get_prefix() | 1;
}

uint64_t compute_entry_weight(int64_t journal_id) { return SeededRandom(journal_id)() | 1; }

struct AccountSums {
  uint64_t balance = 0;
  uint64_t earnings = 0;  // Unpaid and spent.

  uint64_t apply_weights(std::string_view account) const {
    return balance * compute_weight("balance", account) +
           earnings * compute_weight("earnings", account);
  }
};

struct GlobalSums {
  uint64_t entry_count = 0;
  uint64_t chunk_count = 0;
  uint64_t payment_count = 0;
  uint64_t earned_amount = 0;

  uint64_t apply_weights() const {
    return entry_count * compute_weight("entries") + chunk_count * compute_weight("chunks") +
           payment_count * compute_weight("payments") + earned_amount * compute_weight("earned");
  }
};

// Its residual has the stored totals, and the violations of the rules that need no scan.
Result<wire::CheckCursor> read_totals(Connection& connection) {
  wire::CheckCursor cursor;
  ASSIGN_OR_RETURN(*cursor.mutable_totals(), get_totals(connection));
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  constexpr std::string_view kQuery = R"(
    SELECT last_journal_id - {},
           (SELECT CAST(SUM(earned_amount) AS BIGINT) FROM earnings),
           (SELECT MIN(id) FROM journal), (SELECT MAX(id) FROM journal)
    FROM books)";
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(fmt::format(kQuery, get_unused_id_expression(version))));
  const auto get_column = [&](size_t index) -> uint64_t { return rows.at(0)[index].get_integer(); };
  cursor.set_last_journal_id(rows.at(0)[3].get_integer());
  cursor.set_checked_journal_id(rows.at(0)[2].get_integer() - 1);
  const uint64_t payment_count = cursor.totals().payment_count();
  uint64_t residual =
      GlobalSums{get_column(0), payment_count, payment_count, get_column(1)}.apply_weights();
  RETURN_IF_ERROR(connection.for_each_row(
      fmt::format("SELECT account, balance, unpaid_earnings + {} FROM accounts",
                  get_spent_earnings_expression(version)),
      {}, [&](const sql::Row& row) {
        residual += AccountSums(row[1].get_integer(), row[2].get_integer())
                        .apply_weights(row[0].get_text());
        return Result<>();
      }));
  ASSIGN_OR_RETURN(const auto problems, check_payouts(connection));
  cursor.set_residual(residual + problems.size() * compute_weight("payouts"));
  return cursor;
}

// Changes with each restore, so that the pages of one copy do not vouch for another.
Result<uint64_t> get_copy_id(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  return version < kLogFormatVersion ? 0
                                     : connection.query_integer("SELECT copy_id FROM log_state");
}

// With `trusts_payments`, the sum includes the payments that the entries state.
Result<uint64_t> sum_entries(Connection& connection, int64_t after_id, int64_t last_id,
                             bool trusts_payments = false) {
  GlobalSums totals;
  std::unordered_map<std::string, AccountSums> accounts;
  uint64_t sum = 0;
  const auto add_entry = [&](const sql::Row& row) {
    const std::string& kind = row[1].get_text();
    const uint64_t amount = row[4].get_integer();
    AccountSums& debited = accounts[row[2].get_text()];
    AccountSums& credited = accounts[row[3].get_text()];
    debited.balance -= amount;
    credited.balance += amount;
    ++totals.entry_count;
    totals.chunk_count += row[5].get_integer();
    if (trusts_payments) totals.payment_count += row[5].get_integer();
    if (kind == "payment" && !trusts_payments)
      sum -= amount * compute_entry_weight(row[0].get_integer());
    if (kind == "payout") debited.earnings -= amount;
    if (kind == "earnings") credited.earnings += amount;
    if (kind == "earnings" && row[6].get_integer() == 0) totals.earned_amount += amount;
    return Result<>();
  };
  constexpr std::string_view kQuery = R"(
    SELECT id, kind, debit_account, credit_account, amount, chunk_count,
           CASE reference WHEN 'recovered' THEN 1 ELSE 0 END
    FROM journal WHERE id > $1 AND id <= $2)";
  RETURN_IF_ERROR(connection.for_each_row(kQuery, {after_id, last_id}, add_entry));
  for (const auto& [account, sums] : accounts) sum += sums.apply_weights(account);
  return sum + totals.apply_weights();
}

bool is_open_entry(const wire::CheckCursor& cursor, int64_t journal_id) {
  return journal_id > cursor.last_journal_id() && journal_id <= cursor.last_open_journal_id();
}

// `row` has the journal_id and the price.
uint64_t weigh_payment(const sql::Row& row) {
  static const uint64_t kRowWeight = GlobalSums{.payment_count = 1}.apply_weights();
  return kRowWeight + row[1].get_integer() * compute_entry_weight(row[0].get_integer());
}

Result<int64_t> count_open_chunks(Connection& connection, const wire::CheckCursor& cursor) {
  return connection.query_integer(
      "SELECT CAST(SUM(chunk_count) AS BIGINT) FROM journal WHERE id > $1 AND id <= $2",
      {cursor.last_journal_id(), cursor.last_open_journal_id()});
}

Result<> record_open_state(Connection& connection, wire::CheckCursor& cursor) {
  ASSIGN_OR_RETURN(const int64_t chunk_count, count_open_chunks(connection, cursor));
  cursor.set_open_chunk_count(chunk_count);
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  if (version < kLogFormatVersion) return {};
  ASSIGN_OR_RETURN(const auto position, get_log_position(connection));
  cursor.set_log_index(position.index);
  return {};
}

// Lowers last_journal_id to before the entries that can still grow. The second period allows for
// the clocks of several ledger processes.
Result<> separate_open_entries(Connection& connection, wire::CheckCursor& cursor) {
  constexpr std::string_view kQuery = R"(
    SELECT COALESCE(MIN(id) - 1, $1) FROM journal WHERE kind = 'payment' AND id > COALESCE((
      SELECT id FROM journal WHERE unix_time_s < (SELECT unix_time_s FROM journal WHERE id = $1) - $2
      ORDER BY id DESC LIMIT 1), 0))";
  cursor.set_last_open_journal_id(cursor.last_journal_id());
  ASSIGN_OR_RETURN(
      const int64_t last_id,
      connection.query_integer(kQuery, {cursor.last_journal_id(), 2 * kPaymentPeriodS}));
  cursor.set_last_journal_id(last_id);
  return record_open_state(connection, cursor);
}

// Returns the addresses of the payments that the next entries of the log have added.
Result<sql::Row> read_added_addresses(Connection& connection, const sql::Schema& schema,
                                      wire::CheckCursor& cursor) {
  constexpr int64_t kEntryCount = 64;
  ASSIGN_OR_RETURN(
      const auto entries,
      connection.query_rows(
          "SELECT log_index, undo_record FROM log_entries WHERE log_index > $1 ORDER BY 1 LIMIT $2",
          {cursor.log_index(), kEntryCount}));
  sql::Row addresses;
  for (const sql::Row& entry : entries) {
    cursor.set_log_index(entry[0].get_integer());
    ASSIGN_OR_RETURN(Transaction inverse, decode_transaction(schema, entry[1].get_bytes()));
    for (sql::Row& row : inverse.changes["payments"].removed_rows)
      addresses.push_back(std::move(row[0]));
  }
  return addresses;
}

// Sums the payments that open entries have gained, since the last page, in ranges that are checked
// already. If the log lacks any, the residual is wrong, and check_accounts decides.
Result<> add_missed_payments(Connection& connection, int prefix_length, wire::CheckCursor& cursor) {
  ASSIGN_OR_RETURN(int64_t added_count, count_open_chunks(connection, cursor));
  added_count -= cursor.open_chunk_count();
  if (added_count <= 0 || cursor.log_index() == 0) return record_open_state(connection, cursor);
  ASSIGN_OR_RETURN(const sql::Schema schema, load_logged_schema(connection));
  for (uint64_t previous_index = 0;
       added_count > 0 &&
       std::exchange(previous_index, cursor.log_index()) != cursor.log_index();) {
    ASSIGN_OR_RETURN(const sql::Row addresses, read_added_addresses(connection, schema, cursor));
    ASSIGN_OR_RETURN(
        const auto rows,
        connection.query_by_keys(
            "SELECT journal_id, price, address FROM payments WHERE address IN {}", addresses));
    for (const sql::Row& row : rows) {
      if (!is_open_entry(cursor, row[0].get_integer())) continue;
      --added_count;
      const uint64_t range_index =
          row[2].get_id<ChunkAddress>().get_prefix() >> 1 >> (63 - prefix_length);
      if (range_index < cursor.checked_range_count())
        cursor.set_open_payment_sum(cursor.open_payment_sum() + weigh_payment(row));
    }
  }
  return record_open_state(connection, cursor);
}

// The last page sums the open entries as if their payments were right. This compares the two.
Result<uint64_t> compute_open_residual(Connection& connection, const wire::CheckCursor& cursor) {
  const int64_t after_id = cursor.last_journal_id();
  const int64_t last_id = cursor.last_open_journal_id();
  ASSIGN_OR_RETURN(const uint64_t sum, sum_entries(connection, after_id, last_id));
  ASSIGN_OR_RETURN(const uint64_t trusting_sum, sum_entries(connection, after_id, last_id, true));
  return sum - trusting_sum + cursor.open_payment_sum();
}

Result<> check_log_entries(Connection& connection) {
  for (ledger_log::Index index = 0;;) {
    ASSIGN_OR_RETURN(const auto batch, read_log_entries(connection, index, kMiB));
    index = batch.get_end_index();
    if (index == 0) return {};
    if (batch.damaged_index != 0) {
      return make_error(ErrorCode::kCorruptData,
                        "log entry {} is damaged; a running ledger repairs it from a replica",
                        index);
    }
  }
}

// Covers the addresses whose first `prefix_length` bits are checked_range_count. It skips the
// payments of the entries that have been added after the first page.
Result<> check_next_range(Connection& connection, int prefix_length, wire::CheckCursor& cursor) {
  ASSIGN_OR_RETURN(const int64_t newest_id,
                   connection.query_integer("SELECT MAX(id) FROM journal"));
  const auto add_payment = [&](const sql::Row& row) {
    const int64_t id = row[0].get_integer();
    const uint64_t sum = weigh_payment(row);
    if (id <= cursor.last_journal_id() || id > newest_id) {
      cursor.set_residual(cursor.residual() - sum);
    } else if (is_open_entry(cursor, id)) {
      cursor.set_open_payment_sum(cursor.open_payment_sum() + sum);
    }
    return Result<>();
  };
  const uint64_t first = std::rotr(cursor.checked_range_count(), prefix_length);
  const uint64_t last = first | ~uint64_t{0} >> prefix_length;
  cursor.set_checked_range_count(cursor.checked_range_count() + 1);
  return connection.for_each_row(
      "SELECT journal_id, price FROM payments WHERE address >= $1 AND address <= $2",
      {sql::Blob{encode_big_endian(first)},
       sql::Blob{encode_big_endian(last) + std::string(ChunkAddress::kSize, '\xff')}},
      add_payment);
}

Result<wire::CheckBooksResponse> finish_check(Connection& connection,
                                              const wire::CheckCursor& cursor) {
  wire::CheckBooksResponse response;
  *response.mutable_totals() = cursor.totals();
  ASSIGN_OR_RETURN(const auto tables, list_tables(connection));
  for (const std::string_view table : tables) {
    // It has no index, and the pages have read it.
    if (table == "payments") continue;
    ASSIGN_OR_RETURN(const std::string damage, connection.find_damage(table));
    if (!damage.empty())
      return make_error(ErrorCode::kCorruptData, "table {} is damaged: {}", table, damage);
    if (table == "log_entries") RETURN_IF_ERROR(check_log_entries(connection));
  }

  ASSIGN_OR_RETURN(const wire::CheckCursor current, read_totals(connection));
  ASSIGN_OR_RETURN(const uint64_t new_sum, sum_entries(connection, cursor.last_journal_id(),
                                                       current.last_journal_id(), true));
  ASSIGN_OR_RETURN(const uint64_t copy_id, get_copy_id(connection));
  ASSIGN_OR_RETURN(const uint64_t open_residual, compute_open_residual(connection, cursor));
  if (cursor.residual() + open_residual + current.residual() - new_sum != copy_id)
    return check_accounts(connection);
  return response;
}

}  // namespace

Result<wire::CheckBooksResponse> check_page(Connection& connection,
                                            const wire::CheckBooksRequest& request,
                                            int64_t page_size) {
  wire::CheckBooksResponse response;
  wire::CheckCursor& cursor = *response.mutable_cursor() = request.cursor();
  if (!request.has_cursor()) {
    ASSIGN_OR_RETURN(const bool has_gap, has_payment_gap(connection));
    if (has_gap) {
      return make_error(
          ErrorCode::kNotChecked,
          "the database is from the middle of a replay; `serve` recomputes its balances");
    }
    ASSIGN_OR_RETURN(cursor, read_totals(connection));
    RETURN_IF_ERROR(separate_open_entries(connection, cursor));
    // The last page adds the totals that are stored then.
    ASSIGN_OR_RETURN(const uint64_t copy_id, get_copy_id(connection));
    cursor.set_residual(copy_id);
  }
  *response.mutable_totals() = cursor.totals();

  if (const int64_t after_id = cursor.checked_journal_id(); after_id < cursor.last_journal_id()) {
    // One page crosses any gap in the ids.
    ASSIGN_OR_RETURN(
        const int64_t next_id,
        connection.query_integer("SELECT COALESCE(MIN(id), $2) FROM journal WHERE id > $1",
                                 {after_id, cursor.last_journal_id()}));
    cursor.set_checked_journal_id(std::min(next_id, cursor.last_journal_id() - page_size) +
                                  page_size);
    ASSIGN_OR_RETURN(const uint64_t sum,
                     sum_entries(connection, after_id, cursor.checked_journal_id()));
    cursor.set_residual(cursor.residual() - sum);
  }

  // The bound keeps a damaged payment_count from causing countless empty pages.
  constexpr int kMaxPrefixLength = 16;
  const int prefix_length = std::min<int>(
      static_cast<int>(std::bit_width<uint64_t>(cursor.totals().payment_count() / page_size)),
      kMaxPrefixLength);
  const auto has_payments_left = [&] { return cursor.checked_range_count() >> prefix_length == 0; };
  RETURN_IF_ERROR(add_missed_payments(connection, prefix_length, cursor));
  if (has_payments_left()) RETURN_IF_ERROR(check_next_range(connection, prefix_length, cursor));

  if (has_payments_left() || cursor.checked_journal_id() < cursor.last_journal_id())
    return response;
  return finish_check(connection, cursor);
}

}  // namespace larkspur::accounting
