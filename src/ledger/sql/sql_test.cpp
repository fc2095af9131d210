#include <gmock/gmock.h>

#include "common/core/async.hpp"
#include "common/core/random.hpp"
#include "ledger/sql/row_changes.hpp"
#include "ledger/sql/test_database.hpp"
#include "ledger/sql/transaction_queue.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::sql {
namespace {

class SqlTest : public testing::Test {
 protected:
  SqlTest() {
    EXPECT_TRUE(database->run_transaction(Access::kWrite, [](Connection& connection) {
      return connection.execute(
          "CREATE TABLE items (id BIGINT PRIMARY KEY, name TEXT, data BYTEA)");
    }));
  }

  // Inserts `id`, and then fails if `id` is negative.
  Task<Result<>> insert_item(int64_t id) {
    return queue.write([id](Connection& connection) -> Result<> {
      RETURN_IF_ERROR(connection.execute("INSERT INTO items (id) VALUES ($1)", {id}));
      if (id < 0) return make_error(ErrorCode::kInvalidArgument, "id is negative");
      return {};
    });
  }

  Result<int64_t> sum_ids() {
    return loop.run_task(queue.read([](Connection& connection) {
      return connection.query_integer("SELECT CAST(SUM(id) AS BIGINT) FROM items");
    }));
  }

  VirtualLoop loop;
  std::shared_ptr<Database> database = *Database::from_url(create_test_database());
  int commit_count = 0;
  TransactionQueue queue{loop, database,
                         [this](Connection& connection, const TransactionBody& run_writes) {
                           ++commit_count;
                           return run_writes(connection);
                         }};
};

TEST_F(SqlTest, ChangeSequenceHasTheEffectsOfItsSingleChanges) {
  SeededRandom random(1);
  const auto compare_effects = [&](Connection& connection) -> Result<> {
    RETURN_IF_ERROR(connection.execute(
        fmt::format("CREATE TABLE captured_rows ({})", kCapturedRowsDefinition)));
    Schema schema;
    for (const char* table : {"single", "merged"}) {
      RETURN_IF_ERROR(connection.execute(
          fmt::format("CREATE TABLE {} (id BIGINT PRIMARY KEY, amount BIGINT)", table)));
      ASSIGN_OR_RETURN(schema[table], connection.list_columns(table));
    }
    RETURN_IF_ERROR(create_capture_triggers(connection, schema));
    for (int round = 0; round < 30; ++round) {
      std::vector<RowChanges> sequence(6);
      for (RowChanges& changes : sequence) {
        const uint64_t id = random.generate_below(4);
        changes["merged"].removed_rows.push_back({(id + 1) % 4});
        changes["merged"].added_rows.push_back({id, random.generate_below(2)});
      }
      ASSIGN_OR_RETURN(auto effects, apply_change_sequence(connection, schema, sequence));
      for (size_t index = 0; index < sequence.size(); ++index) {
        RETURN_IF_ERROR(apply_changes(connection, schema, {{"single", sequence[index]["merged"]}}));
        ASSIGN_OR_RETURN(RowChanges expected, take_captured_changes(connection, schema));
        EXPECT_EQ(effects[index]["merged"].removed_rows, expected["single"].removed_rows);
        EXPECT_EQ(effects[index]["merged"].added_rows, expected["single"].added_rows);
      }
      EXPECT_EQ(connection.query_rows("SELECT * FROM merged ORDER BY id").value(),
                connection.query_rows("SELECT * FROM single ORDER BY id").value());
    }
    return {};
  };
  EXPECT_TRUE(database->run_transaction(Access::kWrite, compare_effects));
}

TEST_F(SqlTest, KeepsValuesAndParameterOrder) {
  const std::string name = "'); DROP TABLE items; -- $1 {} é";
  const std::string data("\0\xff\0", 3);
  const auto row = loop.run_task(queue.write([&](Connection& connection) {
    return connection.find_row("INSERT INTO items VALUES ($3, $2, $1) RETURNING id, name, data",
                               {Blob{data}, name, std::numeric_limits<int64_t>::min()});
  }));
  ASSERT_TRUE(row) << row.error().message;
  EXPECT_EQ((**row)[0].get_integer(), std::numeric_limits<int64_t>::min());
  EXPECT_EQ((**row)[1].get_text(), name);
  EXPECT_EQ((**row)[2].get_bytes(), data);
}

TEST_F(SqlTest, InsertsAndFindsMoreRowsThanOneStatementHolds) {
  std::vector<Row> rows;
  Row keys;
  for (int id = 1; id <= 333; ++id) {
    rows.push_back({id, "name"});
    keys.emplace_back(2 * id);
  }
  const auto found = loop.run_task(queue.write([&](Connection& connection) {
    EXPECT_TRUE(connection.insert_rows("INSERT INTO items (id, name) VALUES {}", rows));
    return connection.query_by_keys("SELECT id FROM items WHERE id IN {}", keys);
  }));
  EXPECT_EQ(found->size(), 166);
  EXPECT_EQ(sum_ids(), 333 * 334 / 2);
}

TEST_F(SqlTest, FailedWritesDoNotAffectOthersInTheirCommit) {
  std::vector<Task<Result<>>> writes;
  for (const int id : {1, -10, 100, 1, 1000}) writes.push_back(insert_item(id));
  const auto results = loop.run_task(gather(loop, std::move(writes)));
  EXPECT_EQ(commit_count, 1);
  EXPECT_TRUE(results[0] && results[2] && results[4]);
  EXPECT_EQ(results[1].error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(results[3].error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(sum_ids(), 1101);
}

TEST_F(SqlTest, SkipsWriteThatWasCancelledInQueue) {
  insert_item(1).start();
  EXPECT_TRUE(loop.run_task(insert_item(2)));
  EXPECT_EQ(sum_ids(), 2);
}

TEST_F(SqlTest, ScansDoNotDelayReads) {
  int64_t started_count = 0;
  const auto get_start_index = [&](Connection&) { return Result<int64_t>(started_count++); };
  std::vector<Task<Result<int64_t>>> tasks(2 * TransactionQueue::kReaderCount);
  for (auto& task : tasks) task = queue.scan(get_start_index);
  tasks.push_back(queue.read(get_start_index));
  EXPECT_LE(loop.run_task(gather(loop, std::move(tasks))).back().value(), 1);
}

TEST_F(SqlTest, RefusesWritesPastQueueLimit) {
  std::vector<Task<Result<>>> writes(5000);
  for (auto& write : writes) write = queue.write([](Connection&) { return Result<>(); });
  const auto results = loop.run_task(gather(loop, std::move(writes)));
  EXPECT_TRUE(results.front());
  EXPECT_EQ(results.back().error().code, ErrorCode::kBusy);
}

TEST(DatabaseTest, RefusesUnknownUrlWithoutRepeatingIt) {
  const auto database = Database::from_url("mysql://user:secret@host/books");
  EXPECT_EQ(database.error().code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(database.error().message, testing::Not(testing::HasSubstr("secret")));
}

}  // namespace
}  // namespace larkspur::sql
