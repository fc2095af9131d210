#include <libpq-fe.h>
#include <spdlog/spdlog.h>

#include <array>
#include <condition_variable>
#include <future>
#include <map>
#include <ranges>
#include <thread>

#include "common/platform/socket.hpp"
#include "ledger/sql/damage.hpp"
#include "ledger/sql/drivers.hpp"

namespace larkspur::sql {
namespace {

using Clock = std::chrono::steady_clock;
using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

// The fixed ids of the built-in types.
constexpr Oid kByteaType = 17;
constexpr Oid kBigintType = 20;
constexpr Oid kIntegerType = 23;
constexpr Oid kTextType = 25;
constexpr int kBinaryFormat = 1;

// Returns 1 if a failover could lose the WAL before $1. A server without any standby has no
// failover. An asynchronous standby, or the slot of a disconnected one, could be promoted.
// pg_basebackup, pg_receivewal and logical subscribers cannot be, although the name * in
// synchronous_standby_names lets them confirm commits. The first two replay nothing. A role without
// pg_read_all_stats reads every column as NULL, so to it each of them may be a standby.
constexpr std::string_view kReplicationQuery = R"(
  WITH standbys AS (
    SELECT sync_state, flush_lsn FROM pg_stat_replication
    WHERE (replay_lsn IS NOT NULL OR state IS NULL) AND NOT EXISTS (
      SELECT FROM pg_replication_slots WHERE slot_type = 'logical' AND active_pid = pid))
  SELECT COUNT(*)
  WHERE NOT EXISTS (SELECT FROM standbys
                    WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= CAST($1 AS pg_lsn))
    AND (current_setting('synchronous_standby_names') <> ''
         OR EXISTS (SELECT FROM standbys)
         OR EXISTS (SELECT FROM pg_replication_slots
                    WHERE slot_type = 'physical' AND NOT temporary)))";

std::unexpected<Error> make_database_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "PostgreSQL: {}", trim_text(cause));
}

std::unexpected<Error> make_statement_error(const PGresult* result) {
  const char* field = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const std::string_view state = field == nullptr ? "" : field;
  // These are data_corrupted and index_corrupted.
  return state == "XX001" || state == "XX002"
             ? make_damage_error(trim_text(PQresultErrorMessage(result)))
             : make_database_error(PQresultErrorMessage(result));
}

struct Parameter {
  Oid type;
  std::string bytes;
};

struct ParameterEncoder {
  Parameter operator()(int64_t integer) const {
    return {kBigintType, encode_big_endian(static_cast<uint64_t>(integer))};
  }
  Parameter operator()(const std::string& text) const { return {kTextType, text}; }
  Parameter operator()(const Blob& blob) const { return {kByteaType, blob.bytes}; }
};

Value decode_value(const PGresult* result, int column_index) {
  if (PQgetisnull(result, 0, column_index) != 0) return 0;
  const std::string_view bytes(PQgetvalue(result, 0, column_index),
                               PQgetlength(result, 0, column_index));
  switch (PQftype(result, column_index)) {
    case kBigintType:
      return decode_big_endian<uint64_t>(bytes.begin());
    case kIntegerType:
      return static_cast<int32_t>(decode_big_endian<uint32_t>(bytes.begin()));
    case kByteaType:
      return Blob{std::string(bytes)};
    default:
      return bytes;
  }
}

Row decode_row(const PGresult* result) {
  Row row;
  row.reserve(PQnfields(result));
  for (int index = 0; index < PQnfields(result); ++index) {
    row.push_back(decode_value(result, index));
  }
  return row;
}

constexpr const char* kStandbyAdvice =
    "no synchronous standby has confirmed the commit; check that one is running, that "
    "synchronous_standby_names is set, and that the role is a member of pg_read_all_stats";

void report_slow_commit(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, kStatementTimeout, [] { return false; });
  if (!stop_token.stop_requested())
    spdlog::warn("still waiting for the database: if it has a standby, {}", kStandbyAdvice);
}

class PostgresqlConnection final : public Connection {
 public:
  explicit PostgresqlConnection(ConnectionHandle handle) : handle_(std::move(handle)) {}

  Result<> begin_transaction(Access access, Duration timeout) override {
    timeout_ = timeout;
    is_read_ = access == Access::kRead;
    if (!is_read_) RETURN_IF_ERROR(check_encoding());
    RETURN_IF_ERROR(execute(is_read_ ? "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
                                     : "BEGIN ISOLATION LEVEL READ COMMITTED"));
    if (timeout > kStatementTimeout) RETURN_IF_ERROR(extend_timeout(timeout));
    return is_read_ ? Result<>() : execute("SELECT pg_advisory_xact_lock(1818325611)");
  }

  Result<> extend_timeout(Duration timeout) override {
    timeout_ = timeout;
    // The source of a copy waits while the destination works.
    if (is_read_) return allow_pauses();
    // Unless allow_pauses has raised it further.
    return execute(
        "SELECT set_config('idle_in_transaction_session_timeout', '30s', true) "
        "WHERE current_setting('idle_in_transaction_session_timeout') = '10s'");
  }

  Result<> allow_pauses() override {
    timeout_ = kScanTimeout;
    RETURN_IF_ERROR(execute("SET LOCAL tcp_user_timeout = 0"));
    return execute(
        fmt::format("SET LOCAL idle_in_transaction_session_timeout = {}", kScanTimeout / 1ms));
  }

  Result<> commit_transaction(Access access) override {
    // In a failed transaction, COMMIT rolls back and reports success.
    if (PQtransactionStatus(handle_.get()) != PQTRANS_INTRANS) {
      return make_database_error("the transaction has failed");
    }
    // A restore or conversion may wait for a day, and would give the reason only then.
    std::jthread reporter;
    if (access == Access::kWrite && timeout_ > kStatementTimeout)
      reporter = std::jthread(report_slow_commit);
    Result<> commit = execute("COMMIT");
    if (access == Access::kRead) return commit;
    // With synchronous replication, COMMIT itself waits for the standby.
    if (!commit && PQtransactionStatus(handle_.get()) == PQTRANS_ACTIVE)
      commit.error().message +=
          fmt::format("; if the server runs and has a standby, {}", kStandbyAdvice);
    return commit ? wait_for_standby() : commit;
  }

  Result<> for_each_row(std::string_view sql, const Row& parameters,
                        const RowVisitor& visit) override {
    RETURN_IF_ERROR(send_query(sql, parameters));
    return receive_rows(visit);
  }

  Result<bool> has_table(std::string_view name) override {
    ASSIGN_OR_RETURN(const auto row,
                     find_row("SELECT 1 WHERE to_regclass($1) IS NOT NULL", {name}));
    return row.has_value();
  }

  Result<int64_t> get_server_id() override {
    return query_integer(
        "SELECT CAST(EXTRACT(EPOCH FROM pg_postmaster_start_time()) * 1000000 AS BIGINT)");
  }

  std::string_view get_clustering_clause() const override { return ""; }

  std::string_view get_transaction_id_expression() const override {
    return "CASE current_setting('larkspur.is_logging', true) WHEN 'on' THEN txid_current() ELSE 0 "
           "END";
  }

  Result<> assign_transaction_id() override {
    return execute("SET LOCAL larkspur.is_logging = 'on'");
  }

  std::string make_hex_expression(std::string_view value, ColumnType type) const override {
    return type == ColumnType::kText ? fmt::format("encode(convert_to({}, 'UTF8'), 'hex')", value)
                                     : fmt::format("encode({}, 'hex')", value);
  }

  Result<> create_trigger(std::string_view name, std::string_view event,
                          std::string_view statements) override {
    return create_function_trigger(name, fmt::format("{} FOR EACH ROW", event), statements);
  }

  Result<> create_bulk_trigger(std::string_view name, std::string_view event,
                               std::string_view statement, std::string_view row_name,
                               std::string_view value) override {
    const std::string values =
        fmt::format("(SELECT string_agg({}, ';') FROM changed AS {})", value, row_name);
    return create_function_trigger(
        name, fmt::format("{} REFERENCING {} TABLE AS changed FOR EACH STATEMENT", event, row_name),
        fmt::format("IF EXISTS (SELECT FROM changed) THEN {} END IF;",
                    fmt::format(fmt::runtime(statement), values)));
  }

 private:
  // The triggers would convert the text of the rows a second time. Reads pass it on unchanged.
  Result<> check_encoding() const {
    const char* const value = PQparameterStatus(handle_.get(), "server_encoding");
    const std::string_view encoding = value == nullptr ? "unknown" : value;
    if (encoding == "UTF8" || encoding == "SQL_ASCII") return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the PostgreSQL database has the encoding {}, expected UTF8; if it holds a "
                      "ledger, run `backup`, and `restore --database` into a UTF8 database",
                      encoding);
  }

  Result<> create_function_trigger(std::string_view name, std::string_view event,
                                   std::string_view statements) {
    // DROP TABLE leaves the functions of its triggers.
    RETURN_IF_ERROR(
        execute(fmt::format("CREATE OR REPLACE FUNCTION {}() RETURNS trigger LANGUAGE plpgsql "
                            "AS $$ #variable_conflict use_column BEGIN {} RETURN NULL; END $$",
                            name, statements)));
    return execute(fmt::format("CREATE TRIGGER {0} AFTER {1} EXECUTE FUNCTION {0}()", name, event));
  }

  std::string_view get_columns_query() const override {
    return R"(
      SELECT CAST(attname AS TEXT), upper(format_type(atttypid, NULL)),
             (SELECT COUNT(*) FROM pg_index
              WHERE indrelid = attrelid AND indisprimary AND attnum = ANY (indkey))
      FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped
      ORDER BY attnum)";
  }

  // COMMIT also succeeds if its wait for the standby was cancelled or replication is not
  // synchronous, so the standby's position is checked. The WAL is sequential, so this confirms the
  // rows of earlier transactions too.
  Result<> wait_for_standby() {
    ASSIGN_OR_RETURN(const auto position,
                     find_row("SELECT CAST(pg_current_wal_flush_lsn() AS TEXT)"));
    const auto deadline = Clock::now() + timeout_;
    for (Duration delay = 1ms; Clock::now() < deadline; delay = std::min<Duration>(2 * delay, 1s)) {
      ASSIGN_OR_RETURN(const int64_t is_at_risk, query_integer(kReplicationQuery, *position));
      if (is_at_risk == 0) return {};
      std::this_thread::sleep_for(delay);
    }
    return make_database_error(kStandbyAdvice);
  }

  Result<> send_query(std::string_view sql, const Row& values) {
    std::vector<Parameter> parameters;
    parameters.reserve(values.size());
    std::vector<Oid> types;
    std::vector<const char*> pointers;
    std::vector<int> lengths;
    for (const Value& value : values) {
      const Parameter& parameter =
          parameters.emplace_back(std::visit(ParameterEncoder(), value.content));
      types.push_back(parameter.type);
      pointers.push_back(parameter.bytes.data());
      lengths.push_back(static_cast<int>(parameter.bytes.size()));
    }
    const std::vector<int> formats(values.size(), kBinaryFormat);
    PGconn* const connection = handle_.get();
    ASSIGN_OR_RETURN(const std::string name, prepare_statement(sql, types));
    if (PQsendQueryPrepared(connection, name.c_str(), static_cast<int>(values.size()),
                            pointers.data(), lengths.data(), formats.data(), kBinaryFormat) == 0 ||
        PQsetSingleRowMode(connection) == 0) {
      return make_database_error(PQerrorMessage(connection));
    }
    return {};
  }

  // Returns the name of the statement, which is prepared once for each distinct `sql` and `types`.
  Result<std::string> prepare_statement(std::string_view sql, const std::vector<Oid>& types) {
    std::pair key(std::string(sql), types);
    if (const auto found = statement_names_.find(key); found != statement_names_.end())
      return found->second;
    const std::string name = fmt::format("s{}", statement_names_.size());
    if (PQsendPrepare(handle_.get(), name.c_str(), key.first.c_str(),
                      static_cast<int>(types.size()), types.data()) == 0) {
      return make_database_error(PQerrorMessage(handle_.get()));
    }
    RETURN_IF_ERROR(receive_rows({}));
    return statement_names_.emplace(std::move(key), name).first->second;
  }

  Result<> receive_rows(const RowVisitor& visit) {
    Result<> status;
    while (true) {
      ASSIGN_OR_RETURN(const ResultHandle result, receive_result());
      if (!result) return status;
      const ExecStatusType type = PQresultStatus(result.get());
      if (!status || type == PGRES_COMMAND_OK || type == PGRES_TUPLES_OK) continue;
      status = type == PGRES_SINGLE_TUPLE ? visit(decode_row(result.get()))
                                          : make_statement_error(result.get());
    }
  }

  // Returns null after the last result. The blocking calls of libpq would wait forever for a paused
  // server, or for a commit that no standby confirms.
  Result<ResultHandle> receive_result() {
    PGconn* const connection = handle_.get();
    while (PQisBusy(connection) != 0) {
      const int flush_status = PQflush(connection);
      if (flush_status < 0) return make_database_error(PQerrorMessage(connection));
      const auto readiness = flush_status == 0 ? platform::Readiness::kReadable
                                               : platform::Readiness::kReadableOrWritable;
      if (!platform::wait_for_socket(PQsocket(connection), readiness,
                                     static_cast<int>(timeout_ / 1ms))) {
        return make_database_error(fmt::format("no answer in {:.0f} s", to_seconds(timeout_)));
      }
      if (PQconsumeInput(connection) == 0) return make_database_error(PQerrorMessage(connection));
    }
    return ResultHandle(PQgetResult(connection), PQclear);
  }

  ConnectionHandle handle_;
  std::map<std::pair<std::string, std::vector<Oid>>, std::string> statement_names_;
  Duration timeout_ = kStatementTimeout;
  bool is_read_ = false;
};

// The values of host, hostaddr and port. libpq ignores an empty one.
using ServerAddress = std::array<std::string, 3>;

Result<std::vector<ServerAddress>> list_servers(const std::string& url) {
  // The messages of libpq's parser quote the URL or its password.
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parsed(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  if (!parsed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the PostgreSQL URL is malformed; percent-encode its special characters");
  }
  constexpr std::array<std::string_view, 3> kKeywords = {"host", "hostaddr", "port"};
  std::vector<ServerAddress> servers(1);
  for (const PQconninfoOption* option = parsed.get(); option->keyword != nullptr; ++option) {
    const size_t field_index = std::ranges::find(kKeywords, option->keyword) - kKeywords.begin();
    if (field_index == kKeywords.size() || option->val == nullptr) continue;
    for (size_t index = 0;
         const auto value : std::views::split(std::string_view(option->val), ',')) {
      if (index == servers.size()) servers.emplace_back();
      std::string& field = servers[index++].at(field_index);
      field.assign(value.begin(), value.end());
      if (field.empty() && kKeywords.at(field_index) == "port") field = "5432";
    }
  }
  return servers;
}

// Of a list from PGHOST or a service file, libpq takes the first primary, not the newest one.
Result<> require_single_server(PGconn* connection) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(PQconninfo(connection),
                                                                             PQconninfoFree);
  for (const PQconninfoOption* option = options.get(); option && option->keyword; ++option) {
    if (!std::string_view(option->keyword).starts_with("host") || option->val == nullptr ||
        !std::string_view(option->val).contains(','))
      continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "several PostgreSQL hosts must be in the URL, not in PGHOST or a service file");
  }
  return {};
}

Result<std::unique_ptr<Connection>> connect_to_server(const std::string& url,
                                                      const ServerAddress& server) {
  // Later entries override earlier ones, so `url` can change only those before it.
  const std::vector<std::pair<const char*, const char*>> parameters = {
      {"connect_timeout", "2"},
      // These end the wait for a long statement if the server's host is lost.
      {"tcp_user_timeout", "10000"},
      {"keepalives_idle", "5"},
      {"keepalives_interval", "2"},
      {"keepalives_count", "3"},
      {"fallback_application_name", "larkspur-ledger"},
      {"dbname", url.c_str()},
      {"host", server[0].c_str()},
      {"hostaddr", server[1].c_str()},
      {"port", server[2].c_str()},
      {"target_session_attrs", "read-write"},
      // The server converts no text, whatever the environment and the role say.
      {"client_encoding", "SQL_ASCII"},
      // These end the transaction of a paused or lost process, which would block all other writers.
      {"options",
       "-c synchronous_commit=on -c idle_in_transaction_session_timeout=10s -c lock_timeout=15s "
       "-c tcp_user_timeout=30s -c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 "
       "-c tcp_keepalives_count=4 -c client_connection_check_interval=2s"},
      {nullptr, nullptr}};
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  std::ranges::copy(std::views::keys(parameters), std::back_inserter(keywords));
  std::ranges::copy(std::views::values(parameters), std::back_inserter(values));
  ConnectionHandle handle(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  if (PQstatus(handle.get()) != CONNECTION_OK || PQsetnonblocking(handle.get(), 1) != 0) {
    return make_database_error(PQerrorMessage(handle.get()));
  }
  RETURN_IF_ERROR(require_single_server(handle.get()));
  PQsetNoticeProcessor(
      handle.get(),
      [](void*, const char* message) { spdlog::warn("PostgreSQL: {}", trim_text(message)); },
      nullptr);
  return std::make_unique<PostgresqlConnection>(std::move(handle));
}

struct Primary {
  std::unique_ptr<Connection> connection;
  std::string timeline;  // 8 hexadecimal digits. Each promotion raises it.
};

Result<Primary> connect_to_primary(const std::string& url, const ServerAddress& server) {
  ASSIGN_OR_RETURN(auto connection, connect_to_server(url, server));
  ASSIGN_OR_RETURN(const auto rows,
                   connection->query_rows("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"));
  return Primary{std::move(connection), rows.at(0).front().get_text()};
}

}  // namespace

Result<std::unique_ptr<Connection>> connect_to_postgresql(const std::string& url) {
  ASSIGN_OR_RETURN(const auto servers, list_servers(url));
  if (servers.size() == 1) return connect_to_server(url, {});
  // libpq would take the first primary, which can be a replaced one that nothing has stopped.
  std::vector<std::future<Result<Primary>>> attempts;
  attempts.reserve(servers.size());
  for (const ServerAddress& server : servers)
    attempts.push_back(std::async(std::launch::async, connect_to_primary, url, server));
  Primary newest;
  std::string failures;
  for (auto& attempt : attempts) {
    auto primary = attempt.get();
    if (!primary) {
      failures += (failures.empty() ? "" : "; ") + primary.error().message;
    } else if (primary->timeline > newest.timeline) {
      newest = std::move(*primary);
    }
  }
  if (!newest.connection) return make_error(ErrorCode::kUnavailable, "{}", failures);
  return std::move(newest.connection);
}

}  // namespace larkspur::sql
