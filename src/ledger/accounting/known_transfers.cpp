#include "ledger/accounting/known_transfers.hpp"

#include <map>
#include <set>

namespace larkspur::accounting {
namespace {

using ValueSet = std::set<sql::Value>;

constexpr std::string_view kOriginPrefix = "origin:";
// In deposit_origins, for a deposit that has none or several.
constexpr int64_t kAnySource = 0;
constexpr int64_t kAnyDay = 0;

void add_key(KnownTransfer& transfer, const std::string& key) {
  if (key.starts_with(kRowHashPrefix)) transfer.row_hashes.push_back(key);
  if (!key.starts_with(kOriginPrefix)) return;
  const auto bytes = decode_hex(std::string_view(key).substr(kOriginPrefix.size()));
  if (wire::RowOrigin origin; bytes && origin.ParseFromString(*bytes)) {
    transfer.origins.push_back(std::move(origin));
  }
}

// Returns the ids of the deposits that a row may repeat although it has another reference.
Result<ValueSet> find_similar_ids(Connection& connection, std::string_view account, Amount amount,
                                  std::span<const wire::DepositRequest> rows) {
  // Each is a condition, and its parameters from $3 on.
  std::set<std::pair<std::string_view, sql::Row>> searches = {{"source = $3", {kAnySource}}};
  for (const wire::DepositRequest& row : rows) {
    searches.insert({"source < $3", {row.source()}});
    searches.insert({"source > $3", {row.source()}});
    for (const bool may_repeat : {false, true}) {
      if (!row.may_change_reference() && row.unix_days().empty()) continue;
      if (row.unix_days().empty())
        searches.insert({"source = $3 AND may_repeat_reference = $4", {row.source(), may_repeat}});
      constexpr std::string_view kByDay =
          "source = $3 AND may_repeat_reference = $4 AND unix_day = $5";
      searches.insert({kByDay, {row.source(), may_repeat, kAnyDay}});
      for (const int64_t day : row.unix_days()) {
        searches.insert({kByDay, {row.source(), may_repeat, day}});
        const int64_t last_day =
            std::min<int64_t>(day + kMaxDateDifferenceDays, row.last_listed_unix_day());
        for (int64_t near_day =
                 std::max<int64_t>(day - kMaxDateDifferenceDays, row.first_listed_unix_day());
             near_day <= last_day; ++near_day)
          searches.insert({kByDay, {row.source(), may_repeat, near_day}});
      }
    }
  }
  ValueSet ids;
  for (auto [condition, parameters] : searches) {
    parameters.insert(parameters.begin(), {account, amount.value});
    constexpr std::string_view kQuery =
        "SELECT journal_id FROM deposit_origins WHERE account = $1 AND amount = $2 AND {}";
    ASSIGN_OR_RETURN(const auto found,
                     connection.query_rows(fmt::format(kQuery, condition), parameters));
    for (const sql::Row& row : found) ids.insert(row[0]);
  }
  return ids;
}

Result<> add_referenced_ids(Connection& connection, std::span<const sql::Value> keys,
                            ValueSet& ids) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_by_keys("SELECT journal_id FROM journal_references WHERE kind "
                                            "= 'deposit' AND reference_key IN {}",
                                            keys));
  for (const sql::Row& row : rows) ids.insert(row[0]);
  return {};
}

Result<sql::Row> find_relevant_ids(Connection& connection, std::string_view account, Amount amount,
                                   std::span<const wire::DepositRequest> rows) {
  ASSIGN_OR_RETURN(ValueSet ids, find_similar_ids(connection, account, amount, rows));
  sql::Row keys;
  for (const wire::DepositRequest& row : rows) {
    keys.emplace_back(compute_reference_key(row.reference()));
    keys.emplace_back(compute_reference_key(row.alternative_reference()));
  }
  RETURN_IF_ERROR(add_referenced_ids(connection, keys, ids));
  // A transfer consists of all deposits under its reference.
  ASSIGN_OR_RETURN(const auto references,
                   connection.query_by_keys("SELECT reference FROM journal WHERE id IN {}",
                                            sql::Row(ids.begin(), ids.end())));
  keys.clear();
  for (const sql::Row& row : references)
    keys.emplace_back(compute_reference_key(row[0].get_text()));
  RETURN_IF_ERROR(add_referenced_ids(connection, keys, ids));
  return sql::Row(ids.begin(), ids.end());
}

}  // namespace

Result<std::vector<KnownTransfer>> list_known_transfers(
    Connection& connection, std::string_view account, Amount amount,
    std::span<const wire::DepositRequest> rows) {
  ASSIGN_OR_RETURN(const sql::Row ids, find_relevant_ids(connection, account, amount, rows));
  constexpr std::string_view kQuery = R"(
    SELECT id, reference, unix_time_s, reference_key, is_reversed, credit_account, amount
    FROM journal CROSS JOIN journal_references WHERE id IN {} AND journal_id = id ORDER BY id)";
  ASSIGN_OR_RETURN(const auto found, connection.query_by_keys(kQuery, ids));
  std::vector<KnownTransfer> transfers;
  std::map<std::string, size_t> indexes;  // By reference key.
  int64_t journal_id = 0;
  size_t index = 0;
  for (const sql::Row& row : found) {
    if (row[5].get_text() != account || row[6].get_integer() != amount.value) continue;
    if (std::exchange(journal_id, row[0].get_integer()) != row[0].get_integer()) {
      index =
          indexes.emplace(compute_reference_key(row[1].get_text()), indexes.size()).first->second;
      if (index == transfers.size()) transfers.push_back({row[1].get_text()});
      transfers[index].entry_unix_day = row[2].get_integer() / (24h / 1s);
      transfers[index].is_reversed = row[4].get_integer() != 0;
    }
    add_key(transfers[index], row[3].get_text());
  }
  return transfers;
}

Result<> record_origin(Connection& connection, const wire::DepositRequest& row,
                       bool is_only_origin) {
  constexpr std::string_view kStatement = R"(
    INSERT INTO journal_references SELECT kind, $1, journal_id, is_reversed FROM journal_references
    WHERE kind = 'deposit' AND reference_key = $2 ON CONFLICT DO NOTHING RETURNING journal_id)";
  const std::string key =
      std::string(kOriginPrefix) + encode_hex(make_row_origin(row).SerializeAsString());
  ASSIGN_OR_RETURN(
      const auto entries,
      connection.query_rows(kStatement, {key, compute_reference_key(row.alternative_reference())}));
  for (const sql::Row& entry : entries) {
    RETURN_IF_ERROR(
        connection.execute("UPDATE deposit_origins SET source = $1, may_repeat_reference = $2, "
                           "unix_day = $3 WHERE journal_id = $4",
                           {is_only_origin ? row.source() : kAnySource, row.may_repeat_reference(),
                            row.unix_days_size() == 1 ? row.unix_days(0) : kAnyDay, entry[0]}));
  }
  return {};
}

}  // namespace larkspur::accounting
