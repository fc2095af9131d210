
#include "client/source_upload/upload_log.hpp"

#include <gtest/gtest.h>

#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur {
namespace {

class UploadLogTest : public testing::Test {
 protected:
  UploadLog begin_upload(const std::string& source, uint64_t size = 1) {
    return loop
        .run_task(
            UploadLog::begin_upload(*state, random, {.source = source, .name = "n", .size = size}))
        .value();
  }

  int64_t collect_amount(const UploadLog& log) {
    return loop.run_task(log.collect_charge({})).value().amount();
  }

  VirtualLoop loop;
  SeededRandom random{1};
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "state.sqlite";
  std::unique_ptr<StateDatabase> state = StateDatabase::open(loop, path).value();
  ChunkAddress saved = compute_chunk_address("saved");
  ChunkAddress prepaid = compute_chunk_address("prepaid");
};

TEST_F(UploadLogTest, ResumesOnlyUnfinishedUploadOfSameSource) {
  const UploadLog log = begin_upload("/card");
  log.record_payment(saved, {100}, true);
  log.record_payment(prepaid, {120}, true);
  log.record_payment(prepaid, {120}, false);
  ASSERT_TRUE(loop.run_task(log.record_saved_chunk(saved, 7, {.price = {100}})));

  state = StateDatabase::open(loop, path).value();
  const UnfinishedUpload upload = loop.run_task(list_unfinished_uploads(*state)).value().at(0);
  EXPECT_EQ(upload.saved_size, 7);
  EXPECT_EQ(upload.paid_amount, Amount{220});
  EXPECT_EQ(upload.prepaid_amount, Amount{120});
  EXPECT_FALSE(begin_upload("/other").find_saved_chunk(saved));

  const UploadLog resumed = begin_upload("/card");
  EXPECT_EQ(resumed.find_saved_chunk(saved), Amount{100});
  EXPECT_FALSE(resumed.find_saved_chunk(prepaid));
  ASSERT_TRUE(loop.run_task(resumed.finish_upload()));
  EXPECT_FALSE(begin_upload("/card").find_saved_chunk(saved));
  EXPECT_EQ(loop.run_task(read_evidence(*state, {saved, prepaid})).value().size(), 1);
}

TEST_F(UploadLogTest, ResumedUploadDoesNotRelyOnOldReceipts) {
  ASSERT_TRUE(loop.run_task(begin_upload("/card").record_saved_chunk(saved, 7, {})));
  const auto is_skipped_after = [&](Duration age) {
    const UnfinishedUpload upload{.source = "/card", .unix_time_s = age / 1s, .size = 1};
    return loop.run_task(UploadLog::begin_upload(*state, random, upload))->find_saved_chunk(saved);
  };
  EXPECT_TRUE(is_skipped_after(23h));
  EXPECT_FALSE(is_skipped_after(25h));
  EXPECT_FALSE(is_skipped_after(-25h));
}

TEST_F(UploadLogTest, LongUploadReliesOnItsReceiptsUntilItPausesForADay) {
  const auto resume_upload = [&](Duration time) {
    const UnfinishedUpload upload{
        .source = "/card", .name = "n", .unix_time_s = time / 1s, .size = 1};
    return loop.run_task(UploadLog::begin_upload(*state, random, upload)).value();
  };
  const UploadLog first = resume_upload(0h);
  ASSERT_TRUE(loop.run_task(first.record_saved_chunk(saved, 7, {}, 0)));
  ASSERT_TRUE(loop.run_task(first.record_saved_chunk(prepaid, 7, {}, 100h / 1s)));
  EXPECT_TRUE(resume_upload(123h).find_saved_chunk(saved));

  const UploadLog late = resume_upload(125h);
  EXPECT_FALSE(late.find_saved_chunk(saved));
  ASSERT_TRUE(loop.run_task(late.record_saved_chunk(prepaid, 7, {}, 125h / 1s)));
  EXPECT_FALSE(resume_upload(126h).find_saved_chunk(saved));
}

TEST_F(UploadLogTest, SavedSizeCountsEachChunkOnceForItsLastUpload) {
  const UploadLog first = begin_upload("/first");
  for (const ChunkAddress& address : {saved, saved, prepaid})
    ASSERT_TRUE(loop.run_task(first.record_saved_chunk(address, 7, {})));
  ASSERT_TRUE(loop.run_task(begin_upload("/second").record_saved_chunk(saved, 7, {})));
  const auto uploads = loop.run_task(list_unfinished_uploads(*state)).value();
  EXPECT_EQ(uploads.at(0).saved_size, 7);
  EXPECT_EQ(uploads.at(1).saved_size, 7);
}

TEST_F(UploadLogTest, FinishedUploadReplacesOnlyAttemptsThatShareItsChunks) {
  begin_upload("/card", 2).record_payment(prepaid, {100}, true);
  begin_upload("/earlier-path").record_payment(saved, {100}, true);
  const UploadLog log = begin_upload("/card");
  ASSERT_TRUE(loop.run_task(log.record_saved_chunk(saved, 7, {})));
  ASSERT_TRUE(loop.run_task(log.finish_upload()));
  const auto uploads = loop.run_task(list_unfinished_uploads(*state)).value();
  ASSERT_EQ(uploads.size(), 1);
  EXPECT_EQ(uploads[0].size, 2);
  EXPECT_EQ(uploads[0].prepaid_amount, Amount{100});
}

TEST_F(UploadLogTest, FailedCommitFailsEveryMutationOfItsGroup) {
  auto record = begin_upload("/card").record_saved_chunk(saved, 7, {});
  state->submit_mutation([](sqlite::Database& /*database*/) -> Result<> {
    return make_error(ErrorCode::kDiskFull, "full");
  });
  EXPECT_EQ(loop.run_task(std::move(record)).error().code, ErrorCode::kDiskFull);
  EXPECT_FALSE(begin_upload("/card").find_saved_chunk(saved));
}

TEST_F(UploadLogTest, OneSharedChunkMergesNoUpload) {
  const UploadLog other = begin_upload("/other");
  for (const ChunkAddress& address : {saved, prepaid, ChunkAddress()})
    other.record_payment(address, {100}, true);
  EXPECT_EQ(collect_amount(other), 300);
  const UploadLog log = begin_upload("/card");
  ASSERT_TRUE(loop.run_task(log.record_saved_chunk(saved, 7, {})));
  EXPECT_EQ(collect_amount(log), 0);
  ASSERT_TRUE(loop.run_task(log.finish_upload()));
  EXPECT_EQ(collect_amount(other), 300);
}

TEST_F(UploadLogTest, StreamMergesEarlierAttemptButNoRunningOne) {
  const UploadLog first = begin_upload("-", 0);
  const UploadLog concurrent = begin_upload("-", 0);
  first.record_payment(saved, {100}, true);
  concurrent.record_payment(saved, {100}, false);
  EXPECT_EQ(collect_amount(concurrent), 0);
  const UploadLog later = begin_upload("-", 0);
  later.record_payment(saved, {100}, false);
  EXPECT_EQ(collect_amount(later), 100);
}

TEST_F(UploadLogTest, LargerUploadMergesOnlyAttemptsThatItCanContain) {
  const auto root = directory.get_path();
  for (const char* name : {"day/A001", "day2"}) std::filesystem::create_directories(root / name);
  const auto is_merged = [&](const std::filesystem::path& source, uint64_t size) {
    const ChunkAddress address = compute_chunk_address(source.string());
    begin_upload(source.string(), size).record_payment(address, {100}, true);
    const UploadLog log = begin_upload((root / "day").string(), 10);
    log.record_payment(address, {100}, false);
    const int64_t amount = collect_amount(log);
    EXPECT_TRUE(loop.run_task(log.finish_upload()));
    return amount == 100;
  };
  EXPECT_TRUE(is_merged(root / "renamed", 9));
  EXPECT_TRUE(is_merged(root / "day" / "A001", 5));
  EXPECT_TRUE(is_merged("-", 0));
  EXPECT_FALSE(is_merged(root / "day2", 5));
  EXPECT_FALSE(is_merged(root, 20));
}

TEST_F(UploadLogTest, TransferOfChunkThatAnotherHomePaidAddsNoCharge) {
  const UploadLog log = begin_upload("/card");
  record_payment_batch(*state, "batch", {prepaid}, false);
  record_payment_batch(*state, "batch", {prepaid}, true);
  for (const ChunkAddress& address : {saved, prepaid}) {
    log.record_payment(address, {100}, false);
    ASSERT_TRUE(loop.run_task(log.record_transfer(address)));
  }
  EXPECT_EQ(collect_amount(log), 0);
}

TEST_F(UploadLogTest, UnansweredChargeCountsOnceAfterSeveralInterruptions) {
  record_payment_batch(*state, "batch", {prepaid}, false);
  begin_upload("/card").record_payment(prepaid, {100}, false);
  for (int run_index = 0; run_index < 2; ++run_index) {
    const UploadLog log = begin_upload("/card");
    log.record_payment(prepaid, {100}, false);
    ASSERT_TRUE(loop.run_task(log.record_transfer(prepaid)));
    EXPECT_EQ(collect_amount(log), 100);
  }
}

TEST_F(UploadLogTest, ChargeAtAnotherPriceReplacesTheLostOne) {
  const UploadLog first = begin_upload("/first", 1);
  const UploadLog second = begin_upload("/second", 2);
  first.record_payment(prepaid, {100}, true);
  first.record_payment(prepaid, {136}, false);
  EXPECT_EQ(collect_amount(first), 136);
  second.record_payment(prepaid, {300}, true);
  EXPECT_EQ(collect_amount(first), 0);
  EXPECT_EQ(collect_amount(second), 300);
}

}  // namespace
}  // namespace larkspur
