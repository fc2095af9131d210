#include "ledger/accounting/backup_update.hpp"

#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

class BackupUpdateTest : public LedgerTest {
 protected:
  Result<> update_backup(Database& source, Database& destination) {
    const ledger_log::EntryCodec entry_codec(world.get_ledger_key_pair().seed);
    return source.run_transaction(sql::Access::kRead, [&](sql::Connection& reader) {
      return destination.run_transaction(
          sql::Access::kWrite, [&](sql::Connection& writer) -> Result<> {
            RETURN_IF_ERROR(accounting::update_backup(reader, writer, entry_codec, 0));
            return {};
          });
    });
  }

  std::shared_ptr<Database> backup = copy_database(*database);
};

TEST_F(BackupUpdateTest, UpdatedBackupNeedsNoLog) {
  for (int day = 0; day < 2; ++day) {
    start_ledger();
    ASSERT_THAT(call(payer, make_batch(3)), succeeds());
    ASSERT_THAT(deposit(payer, 1, fmt::format("day {}", day)), succeeds());
    change_database(&sql::Connection::execute, "UPDATE nodes SET last_seen_unix_time_s = $1",
                    sql::Row{day});
    ASSERT_THAT(update_backup(*database, *backup), succeeds());
  }
  serve_without_nodes(backup);
  EXPECT_EQ(get_balance(payer), kBalance - 1800 + 2);
  EXPECT_EQ(query_integer("SELECT MIN(last_seen_unix_time_s) FROM nodes"), 1);
}

TEST_F(BackupUpdateTest, UpdatedBackupContinuesWithLog) {
  start_ledger();
  ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  ASSERT_THAT(update_backup(*database, *backup), succeeds());
  ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  serve_database(backup);
  const auto state = call(payer, wire::OpenAccountRequest()).value();
  EXPECT_EQ(state.balance(), kBalance - 600);
  EXPECT_FALSE(state.is_restore_pending());
}

TEST_F(BackupUpdateTest, RefusesDatabaseThatIsOlderThanBackup) {
  ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  EXPECT_THAT(update_backup(*backup, *copy_database(*database)),
              fails_with(ErrorCode::kInvalidArgument));
}

TEST_F(BackupUpdateTest, RefusesLogWithExpiredPayments) {
  ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
  change_database(&sql::Connection::execute, "DELETE FROM log_entries WHERE kind = 2", sql::Row());
  EXPECT_THAT(update_backup(*database, *backup), fails_with(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace larkspur::ledger
