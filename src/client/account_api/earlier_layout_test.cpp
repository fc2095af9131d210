#include "client/account_api/offload_fixture.hpp"
#include "client/catalog/catalog_log.hpp"
#include "testing/support/known_bug.hpp"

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
    LinkPath location = write_legacy_upload(project_path);
    laptop.open_account();
    return location;
  }

  // Gives the card 20 MB, all of which are in packs.
  void add_frames() {
    for (int index = 10; index < 44; ++index) {
      write_clip(card / fmt::format("CLIPS/0{}.ari", index), index, 500'000);
      write_clip(card / fmt::format("CLIPS/._0{}.ari", index), 100 + index, 4096);
    }
  }

  void set_clip_times(Duration offset) {
    const auto time = std::chrono::sys_seconds(
        std::chrono::seconds(to_unix_seconds(laptop.host.loop.get_unix_time() + offset)));
    for (const fs::path& path : fs::directory_iterator(card / "CLIPS"))
      fs::last_write_time(path, std::chrono::file_clock::from_sys(time));
  }

  // Saves the card and `other_count` uploads that are nearer to its later size, and then the grown
  // card under another name.
  uint64_t count_paid_chunks_among_others(int other_count,
                                          const std::optional<std::string>& project_path = {}) {
    save_with_metadata(project_path);
    const fs::path shelf = drive.get_path() / "shelf";
    fs::rename(card, shelf);
    for (int number = 0; number < other_count; ++number) {
      write_clip(card / "other.mov", 60 + number, 3'080'000);
      save_with_metadata();
    }
    write_clip(shelf / "CLIPS/9.ari", 9, 50'000);
    fs::last_write_time(shelf / "CLIPS/9.ari", fs::last_write_time(shelf / "CLIPS/5.ari"));
    return save_source({.paths = {shelf}}).upload->paid_chunk_count;
  }

  LinkPath write_legacy_upload(const std::optional<std::string>& project_path) {
    const auto job = laptop.account->create_job();
    Catalog& catalog = laptop.account->get_catalog();
    world.run_task(catalog.load_snapshot(*job)).value();
    const Source source{
        card,
        "A001",
        world.run_task(scan_source_tree(*job, card, {}, MetadataPolicy::kKeep)).value(),
        {}};
    UploadDestination destination(*job, catalog, project_path, std::nullopt, false);
    const auto summary = std::make_shared<UploadSummary>();
    LinkPath location = world.run_task(upload_source(*job, source, destination, summary)).value();
    // The link's first entry then lacks the mark of the present release.
    wire::CatalogEntry entry =
        catalog.get_snapshot().get_index().get_first_entries().at(location.link.to_text());
    entry.set_revision(entry.revision() - 1);
    append_entry(entry);
    return location;
  }

  void append_entry(const wire::CatalogEntry& entry) {
    const auto job = laptop.account->create_job();
    CatalogLog log = world.run_task(CatalogLog::load(*job)).value();
    const CipherKey key = job->get_secret().derive_catalog_key();
    world.run_task(log.append_record(*job, encrypt_catalog_entry(key, entry))).value();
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

TEST_F(EarlierLayoutTest, RenamedAndGrownDirectoryPaysOnlyForItsChange) {
  save_with_metadata();
  write_clip(card / "CLIPS/9.ari", 9, 50'000);
  EXPECT_EQ(save_source({.paths = {card}, .name = "Interview"}).upload->paid_chunk_count, 4);
}

TEST_F(EarlierLayoutTest, RenamedAndGrownDirectoryIsFoundAmongManyOfItsSize) {
  EXPECT_EQ(count_paid_chunks_among_others(5), 4);
}

TEST_F(EarlierLayoutTest, RenamedAndGrownDirectoryIsFoundByItsTimes) {
  set_clip_times(-1h);
  EXPECT_EQ(count_paid_chunks_among_others(10), 4);
}

TEST_F(EarlierLayoutTest, RenamedAndGrownCardOfAProjectIsFoundAmongManyOfItsSize) {
  set_clip_times(-1h);
  EXPECT_EQ(count_paid_chunks_among_others(10, "Film/Day01"), 4);
}

TEST_F(EarlierLayoutTest, RenamedAndGrownCardWithLaterTimesIsFoundAmongManyOfItsSize) {
  set_clip_times(100 * 24h);
  EXPECT_EQ(count_paid_chunks_among_others(5), 4);
}

TEST_F(EarlierLayoutTest, SmallCardWithLaterTimesIsFoundAmongMoreThanItsPacks) {
  set_clip_times(100 * 24h);
  const uint64_t paid_count = count_paid_chunks_among_others(10);
  EXPECT_KNOWN_BUG(paid_count == 4);
}

TEST_F(EarlierLayoutTest, CandidateWithAnInvalidManifestFailsNoUpload) {
  std::vector<Link> links(2, save_with_metadata().link);
  --links[0].record.length;
  links[1].record.key = {};  // Its version is then unknown.
  wire::CatalogEntry entry = list_uploads(laptop).uploads.at(0);
  entry.set_name("Other");
  for (const Link& link : links) {
    entry.set_link(link.to_text());
    append_entry(entry);
  }
  laptop.open_account();
  fs::rename(card / "CLIPS", card / "OTHER");
  EXPECT_TRUE(is_success(put_sources(laptop, {.paths = {card}}).result));
}

TEST_F(EarlierLayoutTest, ChangedFilePaysOnlyForItsChange) {
  add_frames();
  save_with_metadata();
  write_clip(card / "CLIPS/5.ari", 99, 1000);
  const SourceOutcome outcome = save_source({.paths = {card}, .should_verify = true});
  EXPECT_LE(outcome.upload->paid_chunk_count, 6);
  EXPECT_EQ(fetch_tree(outcome.location->link.to_text()), read_tree(card));
  EXPECT_EQ(save_source({.paths = {card}}).upload->paid_chunk_count, 0);
}

TEST_F(EarlierLayoutTest, RemovedEntriesTakeTheirMetadataWithThem) {
  add_frames();
  for (const char* path : {"X/._a", "X/._b", "X/Thumbs.db", "X/a", "X/b", "Y/.DS_Store", "Y/c"})
    write_clip(card / path, 7);
  write_clip(card / "Z/long.mov", 8, 20 * kMiB);
  save_with_metadata();
  for (const char* path : {"X/._a", "X/Thumbs.db", "X/a", "Y", "Z"}) fs::remove_all(card / path);
  write_clip(card / "Y", 9);
  const SourceOutcome outcome =
      save_source({.paths = {card}, .excluded = {"b"}, .should_verify = true});
  EXPECT_LE(outcome.upload->paid_chunk_count, 6);
  TreeContent expected = read_tree(card);
  for (const char* path : {"X/._b", "X/b"}) expected.erase(path);
  EXPECT_EQ(fetch_tree(outcome.location->link.to_text()), expected);
}

TEST_F(EarlierLayoutTest, NewTimesPayOnlyForTheManifest) {
  save_with_metadata();
  for (const fs::path& path : fs::directory_iterator(card / "CLIPS"))
    fs::last_write_time(path, fs::last_write_time(path) - 1h);
  EXPECT_EQ(save_source({.paths = {card}}).upload->paid_chunk_count, 2);
}

TEST_F(EarlierLayoutTest, AnotherCardWithEqualSizesGetsNoMetadata) {
  save_with_metadata();
  for (int index = 0; index < 6; ++index)
    write_clip(card / fmt::format("CLIPS/{}.ari", index), 50 + index, 500'000);
  EXPECT_EQ(fetch_tree(save_source({.paths = {card}}).location->link.to_text()).size(), 6);
}

TEST_F(EarlierLayoutTest, CardOfAnotherProjectPaysOnlyForTheNewProject) {
  save_with_metadata("Film/Day01/A");
  for (const char* path : {"Film/Day02", "Trailer"})
    EXPECT_EQ(save_source({.paths = {card}, .project_path = path}).upload->paid_chunk_count, 2);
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
