#include <thread>

#include "benchmarks.hpp"
#include "common/core/random.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/outbox.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/app/ledger_directory.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::benchmark {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Amount kPrice{300};

Result<std::shared_ptr<sql::Database>> open_database(const AdminOptions& options) {
  ASSIGN_OR_RETURN(const std::string url,
                   ledger_app::LedgerDirectory(options.directory).resolve_database_url(""));
  return sql::Database::from_url(url);
}

int64_t get_unix_seconds() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

// Writes logged transactions, which the running ledger sends to its replicas.
class LoggedWriter {
 public:
  static Result<LoggedWriter> open(const AdminOptions& options) {
    const ledger_app::LedgerDirectory directory(options.directory);
    ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
    ASSIGN_OR_RETURN(const KeyPair key_pair, directory.read_ledger_key(network));
    ASSIGN_OR_RETURN(auto database, open_database(options));
    return LoggedWriter(std::move(database), key_pair.seed);
  }

  // Runs `body` `entry_count` times in one transaction, with one log entry each.
  Result<> write_entries(ledger_log::EntryKind kind, int64_t entry_count,
                         const sql::TransactionBody& body) {
    return database_->run_transaction(
        sql::Access::kWrite, [&](sql::Connection& connection) -> Result<> {
          if (schema_.empty()) {
            ASSIGN_OR_RETURN(schema_, accounting::load_logged_schema(connection));
          }
          accounting::Outbox outbox(connection, schema_, codec_, get_unix_seconds());
          RETURN_IF_ERROR(outbox.begin_write());
          for (int64_t index = 0; index < entry_count; ++index) {
            RETURN_IF_ERROR(body(connection));
            RETURN_IF_ERROR(outbox.log_changes(kind));
          }
          return {};
        });
  }

 private:
  LoggedWriter(std::shared_ptr<sql::Database> database, const KeySeed& seed)
      : database_(std::move(database)), codec_(seed) {}

  std::shared_ptr<sql::Database> database_;
  ledger_log::EntryCodec codec_;
  sql::Schema schema_;
};

const AccountId& draw_payer(Random& random) {
  static const auto kPayers = [] {
    std::array<AccountId, kPayerCount> payers{};
    for (size_t index = 0; index < kPayerCount; ++index)
      payers.at(index) = {derive_key("payer", index).public_key};
    return payers;
  }();
  return kPayers.at(random.generate_below(kPayerCount));
}

// Stores `entry_count` batches whose addresses start with the two bytes of `prefix`, except for its
// last four bits.
Result<> load_range(sql::Connection& connection, Random& random, uint16_t prefix,
                    int64_t entry_count, int64_t batch_size) {
  std::vector<accounting::Transfer> entries;
  while (std::ssize(entries) < entry_count) {
    entries.push_back({get_unix_seconds(),
                       accounting::TransferKind::kPayment,
                       draw_payer(random).to_text(),
                       std::string(accounting::kEscrowAccount),
                       {kPrice.value * batch_size},
                       encode_hex(random.generate_bytes(8)),
                       batch_size});
  }
  ASSIGN_OR_RETURN(const int64_t first_id, accounting::post_transfers(connection, entries));
  std::vector<sql::Row> rows;
  for (int64_t index = 0; index < entry_count * batch_size; ++index) {
    auto address = random.generate_id<ChunkAddress>();
    address.bytes[0] = prefix >> 8;
    address.bytes[1] = (prefix & 0xf0) | (address.bytes[1] & 0x0f);
    rows.push_back({address, kPrice.value, first_id + index / batch_size,
                    index % accounting::kPaymentPeriodS});
  }
  return connection.insert_rows("INSERT INTO payments VALUES {}", rows);
}

// Runs `body` without the triggers of the two large tables.
Result<> run_uncaptured(sql::Connection& connection, const sql::TransactionBody& body) {
  ASSIGN_OR_RETURN(sql::Schema schema, accounting::load_logged_schema(connection));
  std::erase_if(schema, [](const auto& table) {
    return table.first != "payments" && table.first != "journal";
  });
  const bool is_sqlite = !connection.get_clustering_clause().empty();
  for (const auto& [table, columns] : schema) {
    for (const char* event : {"insert", "delete", "update"})
      RETURN_IF_ERROR(connection.execute(
          fmt::format("DROP TRIGGER {}_{} {}", table, event, is_sqlite ? "" : "ON " + table)));
  }
  RETURN_IF_ERROR(body(connection));
  RETURN_IF_ERROR(connection.execute("DELETE FROM captured_rows"));
  return sql::create_capture_triggers(connection, schema);
}

// With this escrow every node earns something, whatever the number of payments.
Result<> fill_escrow(sql::Connection& connection) {
  SystemRandom random;
  accounting::Payment payment{.price = {1'000'000'000},
                              .payer = {derive_key("payer", 0).public_key}};
  payment.address = random.generate_id<ChunkAddress>();
  RETURN_IF_ERROR(accounting::recover_payments(connection, {&payment, 1}));
  return {};
}

}  // namespace

// The addresses are random within each 1/4096 of the key space, which fills the index pages as
// random addresses do, but keeps the pages of one range in memory. The payments count as confirmed
// long ago, and as expired from the log.
Result<Json> load_payments(const AdminOptions& options, int64_t payment_count, int64_t batch_size) {
  constexpr int kRangeCount = 4096;
  constexpr int kRangesPerTransaction = 8;
  ASSIGN_OR_RETURN(const auto database, open_database(options));
  SeededRandom random(SystemRandom{}());
  const auto start_time = Clock::now();
  int64_t entry_count = 0;
  for (int range_index = 0; range_index < kRangeCount;) {
    const auto load_ranges = [&](sql::Connection& connection) -> Result<> {
      do {
        const int64_t end = payment_count / batch_size * (range_index + 1) / kRangeCount;
        RETURN_IF_ERROR(load_range(connection, random, range_index << 4,
                                   end - std::exchange(entry_count, end), batch_size));
      } while (++range_index % kRangesPerTransaction != 0);
      return {};
    };
    RETURN_IF_ERROR(database->run_transaction(
        sql::Access::kWrite,
        [&](sql::Connection& connection) { return run_uncaptured(connection, load_ranges); },
        sql::kScanTimeout));
  }
  return Json{{"loaded_count", entry_count * batch_size},
              {"elapsed_s", (Clock::now() - start_time) / 1s}};
}

Result<Json> log_payments(const AdminOptions& options, int64_t payment_count, int64_t batch_size) {
  constexpr int64_t kEntriesPerTransaction = 64;
  ASSIGN_OR_RETURN(LoggedWriter writer, LoggedWriter::open(options));
  SeededRandom random(SystemRandom{}());
  constexpr int64_t kUploadCount = 27;
  constexpr int64_t kChunksPerEntry = 256;
  const uint64_t first_seed = random();
  int64_t batch_count = 0;
  const auto pay_batch = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const auto saved, accounting::list_unconfirmed(connection, {}, batch_size));
    RETURN_IF_ERROR(accounting::confirm_payments(connection, saved));
    // Each upload has its own payer and reference, and ends after kChunksPerEntry chunks.
    const int64_t upload_index = batch_count % kUploadCount;
    const int64_t generation = batch_count++ / kUploadCount * batch_size / kChunksPerEntry;
    SeededRandom upload(first_seed + generation * kUploadCount + upload_index);
    accounting::PaymentBatch batch{
        draw_payer(upload), encode_hex(upload.generate_bytes(8)), get_unix_seconds(), {}};
    while (std::ssize(batch.orders) < batch_size)
      batch.orders.push_back({random.generate_id<ChunkAddress>(), kPrice});
    RETURN_IF_ERROR(accounting::charge_batches(connection, {&batch, 1}));
    return {};
  };
  const auto start_time = Clock::now();
  int64_t logged_count = 0;
  for (; logged_count < payment_count; logged_count += kEntriesPerTransaction * batch_size)
    RETURN_IF_ERROR(
        writer.write_entries(ledger_log::EntryKind::kExpiring, kEntriesPerTransaction, pay_batch));
  return Json{{"logged_count", logged_count}, {"elapsed_s", (Clock::now() - start_time) / 1s}};
}

Result<Json> measure_epoch(const AdminOptions& options) {
  ASSIGN_OR_RETURN(LoggedWriter writer, LoggedWriter::open(options));
  NodeId cursor{};
  for (bool has_nodes_left = true; has_nodes_left; std::this_thread::sleep_for(20ms)) {
    RETURN_IF_ERROR(writer.write_entries(
        ledger_log::EntryKind::kExpiring, 1, [&](sql::Connection& connection) -> Result<> {
          accounting::AuditReport report{.price = kPrice};
          ASSIGN_OR_RETURN(
              report.passed_nodes,
              connection.query_ids<NodeId>(
                  "SELECT node_id FROM nodes WHERE node_id > $1 ORDER BY 1 LIMIT 256", {cursor}));
          has_nodes_left = !report.passed_nodes.empty();
          if (!has_nodes_left) return fill_escrow(connection);
          cursor = report.passed_nodes.back();
          return accounting::record_audit(connection, report);
        }));
  }

  std::vector<Duration> page_durations;
  const auto start_time = Clock::now();
  for (bool is_settling = true; is_settling; std::this_thread::sleep_for(50ms)) {
    const auto page_start_time = Clock::now();
    RETURN_IF_ERROR(writer.write_entries(
        ledger_log::EntryKind::kPermanent, 1, [&](sql::Connection& connection) -> Result<> {
          RETURN_IF_ERROR(accounting::close_epoch_if_due(connection, 0s, get_unix_seconds()));
          ASSIGN_OR_RETURN(is_settling, accounting::is_settling_epoch(connection));
          return {};
        }));
    page_durations.push_back(std::chrono::duration_cast<Duration>(Clock::now() - page_start_time));
  }
  std::ranges::sort(page_durations);
  return Json{{"epoch_ms", (Clock::now() - start_time) / 1ms},
              {"median_page_ms", page_durations[page_durations.size() / 2] / 1ms},
              {"max_page_ms", page_durations.back() / 1ms}};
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
