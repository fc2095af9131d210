#include "client/source_upload/receipt_archive.hpp"

#include "client/account_api/offload_fixture.hpp"

namespace larkspur {
namespace {

class ReceiptArchiveTest : public OffloadTest {
 protected:
  ReceiptArchiveTest() {
    save_source({.paths = {write_card("A001", 1, 5 * kMiB)}});
    // It stands for the chunks of later uploads.
    database
        .execute(
            "INSERT INTO saved_chunks (rowid, address, upload_id, size, price, proof, quotes, "
            "receipts)"
            " VALUES (1000, '', 0, 0, 0, '', '', '')")
        .value();
  }

  std::vector<ChunkEvidence> read_receipts() {
    std::vector<ChunkEvidence> chunks;
    const auto add_batch = [&](std::span<const ChunkEvidence> batch) {
      chunks.insert(chunks.end(), batch.begin(), batch.end());
    };
    EXPECT_TRUE(is_success(run_job(laptop, &Account::read_receipts, "A001", add_batch)));
    return chunks;
  }

  // Returns the number of rows that remain.
  int64_t archive_rows(uint64_t recent_count) {
    database.run_transaction([&] { return archive_receipts(database, 3, recent_count); }).value();
    return *database.query_integer("SELECT count(*) FROM saved_chunks").value();
  }

  void expect_unchanged_statements() {
    const std::vector<ChunkEvidence> expected = read_receipts();
    ASSERT_EQ(archive_rows(1000 - kReceiptBlockChunkCount), 1);
    const std::vector<ChunkEvidence> actual = read_receipts();
    ASSERT_EQ(actual.size(), 8);
    for (size_t index = 0; index < actual.size(); ++index) {
      EXPECT_EQ(actual[index].price, expected[index].price);
      EXPECT_EQ(actual[index].proof.SerializeAsString(), expected[index].proof.SerializeAsString());
      ASSERT_GE(actual[index].receipts.statements_size(), 3);
      for (const int rank : {0, 1, 2}) {
        EXPECT_EQ(actual[index].receipts.statements(rank).SerializeAsString(),
                  expected[index].receipts.statements(rank).SerializeAsString());
      }
    }
  }

  sqlite::Database database =
      sqlite::Database::open(laptop.account->get_home().get_state_path()).value();
};

TEST_F(ReceiptArchiveTest, KeepsTheSignedBytesInAtMost360PerChunk) {
  expect_unchanged_statements();
  EXPECT_LE(database.query_integer("SELECT length(block) FROM receipt_blocks").value(), 8 * 360);
}

TEST_F(ReceiptArchiveTest, KeepsStatementWithUnknownField) {
  database.execute("UPDATE saved_chunks SET proof = CAST(proof || x'7801' AS BLOB) WHERE rowid % 2")
      .value();
  expect_unchanged_statements();
}

TEST_F(ReceiptArchiveTest, LeavesRecentRowsWithTheirQuotes) {
  EXPECT_EQ(archive_rows(1001 - kReceiptBlockChunkCount), 8 + 1);
}

}  // namespace
}  // namespace larkspur
