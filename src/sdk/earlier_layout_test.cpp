#include "sdk/offload_fixture.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

class EarlierLayoutTest : public OffloadTest {
 protected:
  EarlierLayoutTest() {
    for (int index = 0; index < 6; ++index) {
      write_clip(card / fmt::format("CLIPS/{}.ari", index), index, 500'000);
      write_clip(card / fmt::format("CLIPS/._{}.ari", index), 100 + index, 4096);
    }
    write_clip(card / ".DS_Store", 200, 6000);
    write_clip(card / ".fseventsd/log", 201);
  }

  // Saves the card with its system metadata, as release 0.3.0 did.
  LinkPath save_with_metadata(const std::optional<std::string>& project_path = {}) {
    const auto job = laptop.account->create_job();
    Catalog& catalog = laptop.account->get_catalog();
    world.run_task(catalog.synchronize(*job)).value();
    const Source source{
        card,
        "A001",
        world.run_task(scan_source_tree(*job, card, {}, MetadataPolicy::kKeep)).value(),
        {}};
    UploadDestination destination(*job, catalog, project_path, false);
    return world
        .run_task(upload_source(*job, source, destination, std::make_shared<UploadSummary>()))
        .value();
  }
};

TEST_F(EarlierLayoutTest, RepeatedPutIsFreeWhateverHappenedToTheMetadata) {
  const Link link = save_with_metadata().link;
  const Amount spent_amount = fetch_spent_amount();
  const std::vector<std::function<void()>> changes = {
      [] {}, [&] { write_clip(card / ".DS_Store", 202, 9000); },
      [&] { write_clip(card / "CLIPS/.DS_Store", 203); },
      [&] {
        for (const auto& [path, hash] : read_tree(card)) {
          if (path.starts_with('.') || path.contains("/.")) fs::remove(card / path);
        }
      }};
  for (const auto& apply_change : changes) {
    apply_change();
    EXPECT_EQ(save_source({.paths = {card}, .is_dry_run = true}).estimate->unpaid_chunk_count, 0);
    EXPECT_TRUE(save_source({.paths = {card}, .should_verify = true}).location->link == link);
    EXPECT_EQ(fetch_spent_amount(), spent_amount);
  }
}

TEST_F(EarlierLayoutTest, CardInProjectIsFreeAlsoFromCopy) {
  const LinkPath location = save_with_metadata("Film/Day01");
  const SourceOutcome outcome = save_source({.paths = {card},
                                             .project_path = "Film/Day01",
                                             .copy_directories = {drive.get_path() / "SSD"}});
  EXPECT_TRUE(outcome.location->link == location.link);
  EXPECT_EQ(outcome.upload->paid_chunk_count, 0);
}

TEST_F(EarlierLayoutTest, RenamedUploadIsFree) {
  save_with_metadata();
  ASSERT_TRUE(is_success(run_job(laptop, &Account::rename_upload, "A001", "Interview")));
  EXPECT_EQ(save_source({.paths = {card}}).upload->paid_chunk_count, 0);
}

TEST_F(EarlierLayoutTest, GrownDirectoryPaysOnlyForItsChange) {
  save_with_metadata();
  write_clip(card / "CLIPS/9.ari", 9);
  // The last pack, the parity, and the manifest with its mirror.
  EXPECT_EQ(save_source({.paths = {card}, .should_verify = true}).upload->paid_chunk_count, 4);
}

TEST_F(EarlierLayoutTest, ExcludedMetadataStaysOutOfANewUpload) {
  save_with_metadata();
  write_clip(card / "CLIPS/9.ari", 9);
  const SourceOutcome outcome = save_source({.paths = {card}, .excluded = {".DS_Store"}});
  EXPECT_FALSE(fetch_tree(outcome.location->link.to_text()).contains(".DS_Store"));
}

TEST_F(EarlierLayoutTest, ChangedContentWithEqualTimeIsSaved) {
  save_with_metadata();
  damage_file(card / "CLIPS/3.ari");
  const SourceOutcome outcome = save_source({.paths = {card}});
  EXPECT_EQ(fetch_tree(outcome.location->link.to_text()), read_tree(card));
}

}  // namespace
}  // namespace larkspur
