#include "apps/ledger/ledger_directory.hpp"
#include "benchmarks.hpp"
#include "core/random.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/accounting/outbox.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/accounting/status.hpp"
#include "ledger/sql/database.hpp"
#include "rpc/ledger_rpc.hpp"

namespace larkspur::benchmark {
namespace {

using Clock = std::chrono::steady_clock;

Result<std::shared_ptr<sql::Database>> open_database(const AdminOptions& options) {
  ASSIGN_OR_RETURN(const std::string url,
                   ledger_app::LedgerDirectory(options.directory).resolve_database_url(""));
  return sql::Database::from_url(url);
}

int64_t get_unix_seconds() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

Result<> load_batch(sql::Connection& connection, Random& random, unsigned char first_byte) {
  accounting::PaymentBatch batch{
      {derive_key("payer", random.generate_below(kPayerCount)).public_key},
      encode_hex(random.generate_bytes(32)),
      get_unix_seconds(),
      {}};
  while (batch.orders.size() < kMaxPaymentBatchSize) {
    batch.orders.push_back({random.generate_id<ChunkAddress>(), Amount{300}});
    batch.orders.back().address.bytes[0] = first_byte;
  }
  RETURN_IF_ERROR(accounting::charge_batch(connection, batch));
  return {};
}

Result<> prepare_epoch(sql::Connection& connection) {
  SystemRandom random;
  RETURN_IF_ERROR(load_batch(connection, random, 0));
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows("SELECT node_id FROM nodes"));
  accounting::AuditReport report{.price = {300}};
  for (const sql::Row& row : rows) report.passed_nodes.push_back(row[0].get_id<NodeId>());
  RETURN_IF_ERROR(accounting::record_audit(connection, report));
  // With this escrow every node earns something, whatever the number of payments.
  accounting::Payment payment{.price = {1'000'000'000},
                              .payer = {derive_key("payer", 0).public_key}};
  payment.address = random.generate_id<ChunkAddress>();
  RETURN_IF_ERROR(accounting::recover_payments(connection, {&payment, 1}));
  return {};
}

}  // namespace

// The addresses are random within each 1/256 of the key space, which fills the index pages as
// random addresses do, but keeps the pages of one transaction in memory.
Result<Json> load_payments(const AdminOptions& options, int64_t payment_count) {
  constexpr int kRangeCount = 256;
  ASSIGN_OR_RETURN(const auto database, open_database(options));
  SeededRandom random(SystemRandom{}());
  const auto start_time = Clock::now();
  int64_t loaded_count = 0;
  for (int range_index = 0; range_index < kRangeCount; ++range_index) {
    const auto load_range = [&](sql::Connection& connection) -> Result<> {
      for (; loaded_count < payment_count * (range_index + 1) / kRangeCount;
           loaded_count += kMaxPaymentBatchSize) {
        RETURN_IF_ERROR(load_batch(connection, random, range_index));
      }
      // Stored payments have been confirmed long ago, and have expired from the log.
      RETURN_IF_ERROR(connection.execute("DELETE FROM unconfirmed_payments"));
      return connection.execute("DELETE FROM captured_rows");
    };
    RETURN_IF_ERROR(database->run_transaction(sql::Access::kWrite, load_range, sql::kScanTimeout));
  }
  return Json{{"loaded_count", loaded_count}, {"elapsed_s", (Clock::now() - start_time) / 1s}};
}

Result<Json> measure_epoch(const AdminOptions& options) {
  ASSIGN_OR_RETURN(const auto database, open_database(options));
  const ledger_app::LedgerDirectory directory(options.directory);
  ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
  ASSIGN_OR_RETURN(const KeyPair key_pair, directory.read_ledger_key(network));
  const ledger_log::EntryCodec codec(key_pair.seed);
  const auto run_logged = [&](const sql::TransactionBody& body) {
    return database->run_transaction(
        sql::Access::kWrite, [&](sql::Connection& connection) -> Result<> {
          ASSIGN_OR_RETURN(const sql::Schema schema, accounting::load_logged_schema(connection));
          accounting::Outbox outbox(connection, schema, codec, get_unix_seconds());
          RETURN_IF_ERROR(outbox.begin_write());
          RETURN_IF_ERROR(body(connection));
          RETURN_IF_ERROR(outbox.log_changes(ledger_log::EntryKind::kPermanent));
          return {};
        });
  };
  RETURN_IF_ERROR(run_logged(prepare_epoch));
  wire::BookTotals totals;
  const auto start_time = Clock::now();
  RETURN_IF_ERROR(run_logged([&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(totals, accounting::get_totals(connection));
    return accounting::close_epoch_if_due(connection, 0s, get_unix_seconds());
  }));
  return Json{{"epoch_ms", (Clock::now() - start_time) / 1ms},
              {"payment_count", totals.payment_count()}};
}

Result<Json> measure_audits(const AdminOptions& options) {
  constexpr int kSampleCount = 1000;
  ASSIGN_OR_RETURN(const auto database, open_database(options));
  SystemRandom random;
  const auto audit_sample = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const auto payments, accounting::sample_payments(connection, random()));
    for (const accounting::Payment& payment : payments) {
      ASSIGN_OR_RETURN(
          const auto rows,
          connection.query_rows("SELECT node_id FROM nodes WHERE node_id > $1 ORDER BY 1 LIMIT 7",
                                {payment.address}));
      accounting::AuditReport report{.price = payment.price};
      for (const sql::Row& row : rows) report.passed_nodes.push_back(row[0].get_id<NodeId>());
      RETURN_IF_ERROR(accounting::record_audit(connection, report));
    }
    return {};
  };
  const auto start_time = Clock::now();
  for (int index = 0; index < kSampleCount; ++index) {
    RETURN_IF_ERROR(database->run_transaction(sql::Access::kWrite, audit_sample));
  }
  return Json{{"audit_sample_us", (Clock::now() - start_time) / 1us / kSampleCount}};
}

Result<Json> measure_confirmations(const AdminOptions& options) {
  constexpr size_t kBatchSize = 2048;
  ASSIGN_OR_RETURN(const auto database, open_database(options));
  std::vector<accounting::UnconfirmedPayment> batch;
  const auto confirm_batch = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(batch, accounting::list_unconfirmed(connection, {}, kBatchSize));
    return accounting::confirm_payments(connection, batch);
  };
  const auto start_time = Clock::now();
  size_t confirmed_count = 0;
  do {
    RETURN_IF_ERROR(database->run_transaction(sql::Access::kWrite, confirm_batch));
    confirmed_count += batch.size();
  } while (!batch.empty());
  return Json{{"confirmed_count", confirmed_count},
              {"elapsed_ms", (Clock::now() - start_time) / 1ms}};
}

}  // namespace larkspur::benchmark
