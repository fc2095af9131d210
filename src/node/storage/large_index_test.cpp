// An index that is too large to be verified at its opening.

#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "node/storage/chunk_index.hpp"
#include "node/storage/record_sorter.hpp"
#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

constexpr SegmentId kSegmentId{1};

std::vector<RecordLocation> generate_records(size_t count) {
  SeededRandom random(1);
  std::vector<RecordLocation> records(count);
  for (size_t index = 0; index < count; ++index)
    records[index] = {random.generate_id<ChunkAddress>(), kSegmentId, index * kBlockSize, 1, 2, 3};
  return records;
}

// Returns the bytes that this process has read with system calls.
uint64_t get_read_bytes() {
  std::string name;
  uint64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> name >> byte_count;
  return byte_count;
}

class LargeIndexTest : public StoreFixture {
 protected:
  void SetUp() override {
    std::ranges::sort(records, {}, &RecordLocation::address);
    for (const RecordLocation& record : records)
      summary += RangeSummary::from_entry(record.get_entry());
    ASSERT_TRUE(ensure_directory(options.directory));
    reopen_index();
    ASSERT_TRUE(index->load_records(records));
    ASSERT_TRUE(index->finish_build({{kSegmentId, records.size() * kBlockSize}}));
    index.reset();
  }

  void reopen_index() {
    index.reset();
    index = ChunkIndex::open(index_path).value();
  }

  void execute_script(const std::string& sql) {
    index.reset();
    ASSERT_TRUE(sqlite::Database::open(index_path).value().execute_script(sql));
  }

  void expect_cheap_opening() {
    index.reset();
    const uint64_t initial_bytes = get_read_bytes();
    reopen_index();
    EXPECT_EQ(index->summarize_range({}), summary);
    EXPECT_GT(get_read_bytes(), initial_bytes);
    EXPECT_LT(get_read_bytes() - initial_bytes, std::filesystem::file_size(index_path) / 2);
  }

  std::vector<RecordLocation> records = generate_records(100'000);
  RangeSummary summary;
  std::unique_ptr<ChunkIndex> index;
};

TEST_F(LargeIndexTest, OpensWithoutReadingAllRows) {
  expect_cheap_opening();
  for (const RecordLocation& record : {records.front(), records.back()}) {
    EXPECT_TRUE(index->may_contain(record.address.get_prefix()));
    EXPECT_EQ(index->find_record(record.address).value(), record);
  }
}

TEST_F(LargeIndexTest, ComputesItsSummariesOnceInAMigration) {
  downgrade_index(3);
  reopen_index();
  expect_cheap_opening();
  EXPECT_TRUE(index->list_records({}).value() == records);
}

TEST_F(LargeIndexTest, MigrationSurvivesSigkill) {
  downgrade_index(2);
  for (Duration delay = 1ms; delay < 500ms; delay = delay * 3 / 2) {
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) _exit(ChunkIndex::open(index_path) ? 0 : 1);
    std::this_thread::sleep_for(delay);
    kill(child, SIGKILL);
    int status = 0;
    waitpid(child, &status, 0);
    ASSERT_TRUE(status == 0 || status == SIGKILL);
  }
  reopen_index();
  expect_cheap_opening();
  EXPECT_TRUE(index->list_records({}).value() == records);
}

TEST_F(LargeIndexTest, ReadsAtMostOneLeafForASummaryAfterAChange) {
  reopen_index();
  ASSERT_TRUE(index->remove_record(records.back()));
  const uint64_t initial_bytes = get_read_bytes();
  EXPECT_EQ(index->summarize_range({}),
            summary -= RangeSummary::from_entry(records.back().get_entry()));
  EXPECT_LT(get_read_bytes() - initial_bytes, kKiB);
  EXPECT_EQ(index->summarize_range({records[80'000].address.get_prefix(), 64})->chunk_count, 1);
  EXPECT_LT(get_read_bytes() - initial_bytes, 64 * kKiB);
}

TEST_F(LargeIndexTest, NeverAnswersFromALeafThatHasLostARow) {
  const ChunkAddress address = records[80'000].address;
  execute_script(fmt::format("DELETE FROM chunks WHERE address = x'{}'", address.to_hex()));
  const std::array<std::function<bool()>, 4> queries = {
      [&] { return index->list_chunks({}).has_value(); },
      [&] { return index->find_record(address).has_value(); },
      [&] {
        return index->list_chunks({.after = records[79'999].address, .limit = 1}).has_value();
      },
      [&] { return index->summarize_range({address.get_prefix(), 64}).has_value(); }};
  for (const auto& run_query : queries) {
    reopen_index();
    ASSERT_FALSE(index->is_corrupt());
    EXPECT_FALSE(run_query());
    EXPECT_TRUE(index->is_corrupt());
  }
}

TEST_F(LargeIndexTest, FindsAWrongRowWithinOnePassWithoutAQuery) {
  execute_script(fmt::format("UPDATE chunks SET proof_size = 9 WHERE address = x'{}'",
                             records.back().address.to_hex()));
  reopen_index();
  for (size_t count = 0; count < records.size(); count += kRowBatchSize)
    std::ignore = index->verify_next_rows();
  EXPECT_TRUE(index->is_corrupt());
}

TEST_F(LargeIndexTest, ComputesDamagedSummariesAgain) {
  for (const char* sql : {"UPDATE range_summaries SET byte_count = byte_count + 1 WHERE first < 0",
                          "DELETE FROM range_summaries WHERE first < 0",
                          "UPDATE range_summaries SET prefix_length = 65",
                          "UPDATE segment_summaries SET unlisted_bytes = 4096"}) {
    execute_script(sql);
    reopen_index();
    EXPECT_EQ(index->summarize_range({}), summary) << sql;
    EXPECT_EQ(index->list_segments().at(kSegmentId).record_bytes, records.size() * kBlockSize);
  }
}

TEST(RecordSorterTest, MergesRunsInAddressOrderAndLeavesNoFile) {
  const TemporaryDirectory directory;
  for (const size_t count : {0, 10, 15'000, 17'000}) {
    std::vector<RecordLocation> expected = generate_records(count);
    std::vector<RecordLocation> visited;
    const auto visit = [&](std::span<const RecordLocation> batch) {
      visited.insert(visited.end(), batch.begin(), batch.end());
      return Result<>();
    };
    RecordSorter sorter(PinnedDirectory::open(directory.get_path()).value(), visit, 5000);
    for (const RecordLocation& record : expected) ASSERT_TRUE(sorter.add_record(record));
    ASSERT_TRUE(sorter.merge_runs());
    std::ranges::sort(expected, {}, &RecordLocation::address);
    EXPECT_TRUE(visited == expected);
    EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  }
}

}  // namespace
}  // namespace larkspur::storage
