#include "ledger/log/sqlite_log_store.hpp"

#include <gtest/gtest.h>

#include "common/core/file.hpp"
#include "common/core/random.hpp"
#include "ledger/log/log_rpc.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"
#include "testing/world/memory_log.hpp"

namespace larkspur::ledger_log {
namespace {

class SqliteLogStoreTest : public testing::Test {
 protected:
  SqliteLogStoreTest() { reopen_store(); }

  void reopen_store() {
    store = std::make_unique<SqliteLogStore>(
        loop, storage::PinnedDirectory::open(directory.get_path()).value());
  }
  Result<> run_transaction(LogStore::Body body) {
    return loop.run_task(store->run_transaction(LogAccess::kWrite, std::move(body)));
  }
  Result<LogEntry> find_last_entry() {
    return loop.run_task(query_store(*store, LogAccess::kRead, [](LogTable& table) {
      return table.find_last_entry(kMaxIndex);
    }));
  }

  VirtualLoop loop;
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / kLogFileName;
  std::unique_ptr<SqliteLogStore> store;
  EntryCodec codec{KeySeed()};
  LogEntry first_entry = codec.seal_entry({}, EntryKind::kPermanent, 1, "deposit");
};

TEST_F(SqliteLogStoreTest, BehavesLikeTheMemoryLogAcrossRestarts) {
  EXPECT_TRUE(is_absent(path));
  sim::MemoryLog expected;
  SeededRandom random(1);
  for (int64_t step = 0; step < 300; ++step) {
    if (step % 50 == 0) reopen_store();
    ASSERT_TRUE(run_transaction([&](LogTable& table) -> Result<> {
      const LogEntry last = expected.find_last_entry(kMaxIndex).value();
      const Index index = random.generate_below(last.index + 2);
      EXPECT_EQ(table.get_term(), expected.get_term());
      EXPECT_EQ(table.is_incomplete(), expected.is_incomplete());
      EXPECT_EQ(table.find_last_entry(index), expected.find_last_entry(index));
      EXPECT_EQ(table.find_last_control_entry(), expected.find_last_control_entry());
      EXPECT_EQ(table.read_entries(index, 600), expected.read_entries(index, 600));
      EXPECT_EQ(table.remove_expired(step - 40, 9), expected.remove_expired(step - 40, 9));
      const LogEntry entry =
          codec.seal_entry(last, static_cast<EntryKind>(random.generate_below(3)), step,
                           random.generate_bytes(random.generate_below(600)));
      for (LogTable* copy : std::initializer_list<LogTable*>{&table, &expected}) {
        RETURN_IF_ERROR(copy->set_term(step));
        RETURN_IF_ERROR(copy->set_incomplete(step % 3 != 0));
        RETURN_IF_ERROR(step % 9 == 8 ? copy->truncate_after(last.index - 2)
                                      : copy->append_entry(entry));
      }
      return {};
    }));
  }
}

TEST_F(SqliteLogStoreTest, RollsBackFailedTransaction) {
  EXPECT_FALSE(run_transaction([&](LogTable& table) -> Result<> {
    RETURN_IF_ERROR(table.append_entry(first_entry));
    return make_busy_error("refused");
  }));
  EXPECT_EQ(find_last_entry(), LogEntry());
}

TEST_F(SqliteLogStoreTest, KeepsLogWithDamagedEntryAndRepairsIt) {
  const LogEntry second_entry = codec.seal_entry(first_entry, EntryKind::kPermanent, 2, "payout");
  ASSERT_TRUE(run_transaction([&](LogTable& table) {
    return table.append_entries(std::vector{first_entry, second_entry});
  }));
  reopen_store();
  std::string bytes = read_file(path, kMiB).value();
  ++bytes.at(bytes.find(first_entry.ciphertext));
  ASSERT_TRUE(write_file(path, bytes, Overwrite::kYes));
  ASSERT_TRUE(run_transaction([&](LogTable& table) {
    EXPECT_EQ(table.read_entries(0, kMiB), EntryBatch({}, 1));
    EXPECT_EQ(table.repair_entry(codec.seal_entry({}, EntryKind::kPermanent, 1, "other")), false);
    EXPECT_EQ(table.repair_entry(first_entry), true);
    EXPECT_EQ(table.read_entries(0, kMiB), EntryBatch({first_entry, second_entry}));
    return Result<>();
  }));
}

TEST_F(SqliteLogStoreTest, ReplacesDamagedFileWithEmptyLog) {
  ASSERT_TRUE(run_transaction([&](LogTable& table) { return table.append_entry(first_entry); }));
  reopen_store();
  std::string bytes = read_file(path, kMiB).value();
  EXPECT_FALSE(bytes.contains("deposit"));
  ++bytes.at(bytes.find(first_entry.ciphertext));
  ASSERT_TRUE(write_file(path, bytes, Overwrite::kYes));
  EXPECT_EQ(find_last_entry().error().code, ErrorCode::kCorruptData);
  EXPECT_EQ(find_last_entry(), LogEntry());
}

TEST_F(SqliteLogStoreTest, UnusedLogFreesItsPaymentsOnceAllHaveExpired) {
  LogEntry last = first_entry;
  const int64_t unix_time_s = to_unix_seconds(loop.get_unix_time());
  ASSERT_TRUE(run_transaction([&](LogTable& table) -> Result<> {
    RETURN_IF_ERROR(table.append_entry(last));
    for (int index = 0; index < 600; ++index) {
      last = codec.seal_entry(last, EntryKind::kExpiring, unix_time_s + index,
                              std::string(4 * kKiB, 'x'));
      RETURN_IF_ERROR(table.append_entry(last));
    }
    return {};
  }));
  reopen_store();
  const uint64_t full_size = get_log_file_size(directory.get_path());
  loop.run_for(kRetentionPeriod - 1h);
  EXPECT_EQ(get_log_file_size(directory.get_path()), full_size);
  for (int index = 0; index < 6; ++index) {
    ASSERT_EQ(find_last_entry(), last);
    loop.run_for(12h);
  }
  EXPECT_EQ(get_log_file_size(directory.get_path()), full_size) << "the ledger has used it";
  loop.run_for(48h);
  EXPECT_LT(get_log_file_size(directory.get_path()), full_size / 10);
  const auto read = [](LogTable& table) { return table.read_entries(0, kMiB); };
  EXPECT_EQ(loop.run_task(query_store(*store, LogAccess::kRead, read)).value().entries,
            (std::vector{first_entry, last}));
}

}  // namespace
}  // namespace larkspur::ledger_log
