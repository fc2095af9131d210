#include "client/account_api/offload_fixture.hpp"

namespace larkspur {
namespace {

// Uploads one clip whose reads are counted, and whose status never changes.
class ResumeTest : public OffloadTest {
 protected:
  static constexpr size_t kClipSize = 16 * kMiB;

  Task<Result<LinkPath>> upload_clip(Job& job, bool has_change_times) {
    const auto read_range = [this](uint64_t offset, size_t size) -> Result<Payload> {
      read_size += size;
      return Payload::copy_from(std::string_view(clip).substr(offset, size));
    };
    const std::vector<SourceEntry> entries{{.metadata = {.name = "clip.mov", .mode = 0644},
                                            .size = kClipSize,
                                            .read_range = read_range}};
    const Source source{"/clip.mov",
                        "clip.mov",
                        SourceSnapshot::from_entries(
                            "/clip.mov", std::make_shared<std::vector<SourceEntry>>(entries), {},
                            {.has_change_times = has_change_times}),
                        {}};
    Catalog& catalog = laptop.account->get_catalog();
    CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job));
    UploadDestination destination(job, catalog, std::nullopt, std::nullopt, false);
    co_return co_await upload_source(job, source, destination, summary);
  }

  // Crashes once all chunks are saved, but before the upload is listed. Returns its link.
  Link interrupt_upload(bool has_change_times) {
    {
      const auto job = laptop.account->create_job();
      auto task = upload_clip(*job, has_change_times);
      task.start();
      EXPECT_TRUE(world.run_until([&] { return summary->location.has_value(); }, 10min));
    }
    laptop.open_account();
    read_size = 0;
    return std::exchange(summary, std::make_shared<UploadSummary>())->location->link;
  }

  Link resume_upload(bool has_change_times) {
    return world.run_task(upload_clip(*laptop.account->create_job(), has_change_times))
        .value()
        .link;
  }

  std::optional<int64_t> query_state(std::string_view sql) {
    auto database = sqlite::Database::open(laptop.account->get_home().get_state_path()).value();
    return database.query_integer(sql).value();
  }

  std::string clip = SeededRandom(1).generate_bytes(kClipSize);
  size_t read_size = 0;
  std::shared_ptr<UploadSummary> summary = std::make_shared<UploadSummary>();
};

TEST_F(ResumeTest, FileWithChangeTimeIsNotReadAgain) {
  const Link link = interrupt_upload(true);
  EXPECT_TRUE(resume_upload(true) == link);
  EXPECT_EQ(read_size, 0);
  EXPECT_EQ(summary->saved_size, kClipSize);
  const wire::CatalogEntry entry = list_uploads(laptop).uploads.at(0);
  EXPECT_EQ(entry.chunk_count(), 16 + 3);
  EXPECT_EQ(entry.cost(), fetch_spent_amount().value);
}

TEST_F(ResumeTest, FileWithoutChangeTimeIsSavedWithItsPresentContent) {
  interrupt_upload(false);
  ++clip[5 * kMiB];
  const Link link = resume_upload(false);
  EXPECT_EQ(read_size, kClipSize);
  EXPECT_EQ(summary->saved_size, kClipSize);
  EXPECT_EQ(summary->chunk_count, 16 + 3);
  ASSERT_TRUE(is_success(run_job(laptop, &Account::download_tree, link.to_text(),
                                 DownloadOptions{.output_path = card})));
  EXPECT_TRUE(read_file(card, kClipSize) == clip);
}

TEST_F(ResumeTest, ReceiptsAreCollectedAgainAfterPauseOfADay) {
  const Link link = interrupt_upload(true);
  query_state("UPDATE unfinished_uploads SET progress_unix_time_s = progress_unix_time_s - 90000");
  query_state("DELETE FROM saved_chunks");
  EXPECT_TRUE(resume_upload(true) == link);
  EXPECT_EQ(query_state("SELECT count(*) FROM saved_chunks"), 16 + 3);
  EXPECT_EQ(summary->paid_chunk_count, 0);
}

TEST_F(ResumeTest, StripeWithUnsavedChunkIsReadAgain) {
  const Link link = interrupt_upload(true);
  query_state("DELETE FROM upload_progress WHERE sequence % 4 = 0");
  EXPECT_TRUE(resume_upload(true) == link);
  EXPECT_EQ(read_size, kClipSize);
}

TEST_F(ResumeTest, StripeWithDamagedKeyIsReadAgain) {
  const Link link = interrupt_upload(true);
  query_state(
      "UPDATE upload_stripes SET stripe = CAST(substr(stripe, 1, length(stripe) - 12) || 'damage' "
      "|| substr(stripe, -6) AS BLOB)");
  EXPECT_TRUE(resume_upload(true) == link);
  EXPECT_EQ(read_size, kClipSize);
}

}  // namespace
}  // namespace larkspur
