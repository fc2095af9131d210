#include "client/account_api/offload_fixture.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Pair;

Task<std::shared_ptr<void>> grant_turn() { co_return nullptr; }

// The parameter says whether the directory is in a project.
class UpdateTest : public OffloadTest, public testing::WithParamInterface<bool> {
 protected:
  UpdateTest() {
    write_card("A001", 1, kMiB + 1000);
    if (GetParam()) options.project_path = "Film/Day01";
  }

  PutOptions options{.paths = {card}, .should_verify = true, .is_update = true};
  const std::string upload = GetParam() ? "Film/Day01/A001" : "A001";
};

TEST_P(UpdateTest, AddsNewFilesInPlaceAndKeepsDeletedOnes) {
  save_source(options);
  write_clip(card / "CLIPS/a.mov", 2);
  write_clip(card / "SOUND/è/a.wav", 3);
  write_clip(card / "empty", 0, 0);
  const TreeContent expected = read_tree(card);
  fs::remove(card / "CLIPS/clip.mov");
  const SourceOutcome outcome = save_source(options);
  EXPECT_EQ(outcome.update->added_file_count, 3);
  EXPECT_EQ(outcome.upload->saved_size, 2000);
  EXPECT_EQ(fetch_tree(upload), expected);

  const SourceOutcome repeated = save_source(options);
  EXPECT_EQ(repeated.upload->paid_chunk_count, 0);
  EXPECT_TRUE(repeated.location->link == outcome.location->link);
  const UploadListing listing = list_uploads(laptop);
  ASSERT_EQ(listing.uploads.size(), 1);
  EXPECT_TRUE(listing.unfinished.empty());
  EXPECT_EQ(listing.uploads[0].size(), kMiB + 3000);
  EXPECT_EQ(listing.uploads[0].cost(), fetch_spent_amount().value);
}

TEST_P(UpdateTest, DifferingFileIsListedBesideTheEarlierOneOnce) {
  save_source({.paths = {card}, .project_path = options.project_path});
  TreeContent expected = read_tree(card);
  damage_file(card / "CLIPS/clip.mov", kMiB + 999);
  write_clip(card / "CLIPS/clip (2).mov", 2);
  expected["CLIPS/clip (2).mov"] = read_tree(card)["CLIPS/clip (2).mov"];
  expected["CLIPS/clip (3).mov"] = read_tree(card)["CLIPS/clip.mov"];
  for (const uint64_t added_count : {2, 0}) {
    const SourceOutcome outcome = save_source(options);
    EXPECT_EQ(outcome.update->added_file_count, added_count);
    EXPECT_THAT(outcome.update->renamed_paths,
                ElementsAre(Pair("CLIPS/clip.mov", "CLIPS/clip (3).mov")));
    EXPECT_EQ(fetch_tree(upload), expected);
  }
}

TEST_P(UpdateTest, RememberedComparisonDoesNotHideAChange) {
  for (int round = 0; round < 2; ++round) save_source(options);
  damage_file(card / "CLIPS/clip.mov");
  EXPECT_EQ(save_source(options).update->added_file_count, 1);
}

TEST_P(UpdateTest, NewTimeAloneAddsNothing) {
  save_source(options);
  fs::last_write_time(card / "CLIPS/clip.mov", fs::file_time_type::clock::now());
  EXPECT_EQ(save_source(options).upload->paid_chunk_count, 0);
}

TEST_P(UpdateTest, EntryOfAnotherTypeOrTargetGetsANumber) {
  fs::create_symlink("CLIPS", card / "latest");
  save_source(options);
  fs::remove(card / "CLIPS/clip.mov");
  fs::remove(card / "latest");
  fs::create_symlink("CLIPS/clip.mov", card / "latest");
  for (const std::string name : {"a", "b"}) {
    write_clip(card / "CLIPS/clip.mov" / name, name[0]);
    EXPECT_THAT(
        save_source(options).update->renamed_paths,
        ElementsAre(Pair("CLIPS/clip.mov", "CLIPS/clip.mov (2)"), Pair("latest", "latest (2)")));
    EXPECT_TRUE(fetch_tree(upload).contains("CLIPS/clip.mov (2)/" + name));
  }
}

TEST_P(UpdateTest, AdditionWithdrawsTheVerdict) {
  save_source(options);
  ASSERT_TRUE(list_uploads(laptop).uploads.at(0).has_verdict());
  write_clip(card / "a.mov", 2);
  options.should_verify = false;
  save_source(options);
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).verdict().result(), "");
}

TEST_P(UpdateTest, UnselectedFilesMayChangeMeanwhile) {
  const TreeContent expected = read_tree(card);
  write_clip(card / "CLIPS/growing.mov", 2);
  PathSelection selection;
  selection.add_path("CLIPS/clip.mov");
  options.selection = std::make_shared<PathSelection>(selection);
  options.acquire_upload_turn = [&] {
    write_clip(card / "CLIPS/growing.mov", 2, 2000);
    write_clip(card / "NEW/a.mov", 3);
    return grant_turn();
  };
  EXPECT_EQ(save_source(options).source.snapshot->get_omissions().size(), 1);
  EXPECT_EQ(fetch_tree(upload), expected);
}

TEST_P(UpdateTest, FileThatChangesOrVanishesDuringTheWaitFailsTheUpdate) {
  options.should_verify = false;
  const std::vector<std::function<void()>> changes = {[&] { fs::remove(card / "new.mov"); },
                                                      [&] { write_clip(card / "new.mov", 3, 5); }};
  for (const bool is_stored : {false, true}) {
    if (is_stored) save_source(options);
    const size_t upload_count = list_names(laptop).size();
    for (const auto& apply_change : changes) {
      write_clip(card / "new.mov", 2, is_stored ? 2000 : 1000);
      PutOptions waiting_options = options;
      waiting_options.acquire_upload_turn = [&] {
        apply_change();
        return grant_turn();
      };
      const PutOutcome outcome = put_sources(laptop, waiting_options);
      EXPECT_EQ(get_outcome_name(outcome.result), "source_changed");
      EXPECT_TRUE(outcome.sources.at(0).saved_fingerprints.empty());
      EXPECT_EQ(list_names(laptop).size(), upload_count);
    }
  }
}

TEST_P(UpdateTest, FileThatAppearsDuringTheWaitIsNotCountedAsSaved) {
  options.should_verify = false;
  const TreeContent expected = read_tree(card);
  const SourceSnapshot snapshot =
      world.run_task(SourceSnapshot::scan_tree(laptop.host.loop, card)).value();
  options.acquire_upload_turn = [&] {
    write_clip(card / "CLIPS/later.mov", 2);
    return grant_turn();
  };
  const SourceOutcome outcome = save_source(options);
  EXPECT_EQ(outcome.saved_fingerprints, snapshot.list_sorted_fingerprints());
  EXPECT_EQ(outcome.update->added_file_count, expected.size());
  EXPECT_EQ(fetch_tree(upload), expected);
}

TEST_P(UpdateTest, FileThatAppearsMeanwhileDeniesOnlyTheVerdict) {
  for (const std::string name : {"first", "second"}) {
    const auto job = laptop.account->create_job();
    options.trusts_cache = true;
    auto task = laptop.account->put_sources(*job, options);
    task.start();
    ASSERT_TRUE(world.run_until([&] { return job->sample_progress().phase == "saving"; }, 1min));
    const TreeContent expected = read_tree(card);
    write_clip(card / name, 2);
    ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 10min));
    EXPECT_EQ(task.await_resume().sources.at(0).erase_check, CheckResult::kFailed);
    EXPECT_EQ(fetch_tree(upload), expected);
  }
}

TEST_P(UpdateTest, ConcurrentComputersLoseAndRepeatNoFile) {
  options.should_verify = false;
  save_source(options);
  const fs::path other_card = drive.get_path() / "other/A001";
  write_clip(card / "CLIPS/own.mov", 2);
  write_clip(other_card / "CLIPS/other.mov", 3);
  for (const fs::path& root : {card, other_card}) write_clip(root / "CLIPS/shared.mov", 4);
  Computer editor(world, kit);
  const auto job = laptop.account->create_job();
  auto task = laptop.account->put_sources(*job, options);
  task.start();
  options.paths = {other_card};
  EXPECT_TRUE(is_success(put_sources(editor, options).result));
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 10min));
  EXPECT_TRUE(is_success(task.await_resume().result));
  TreeContent expected = read_tree(card);
  expected.merge(read_tree(other_card));
  EXPECT_EQ(fetch_tree(upload), expected);
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).size(), kMiB + 4000);
}

TEST_P(UpdateTest, InterruptedUpdateResumesAfterFurtherGrowth) {
  save_source(options);
  laptop.host.link.up_bytes_per_second = 1e6;
  write_clip(card / "a.mov", 2, 4 * kMiB);
  const Amount earlier_amount = fetch_spent_amount();
  crash_during(options, "saving");
  write_clip(card / "b.mov", 3, kMiB);
  save_source(options);
  // Five of data, the parity of each run, and at most three manifests with their mirrors.
  EXPECT_LE((fetch_spent_amount() - earlier_amount).value, 100 * (5 + 2 + 6));
  EXPECT_TRUE(list_uploads(laptop).unfinished.empty());
  EXPECT_EQ(fetch_tree(upload), read_tree(card));
}

TEST_P(UpdateTest, AuditWaitsThroughAnOutageOfTheNodes) {
  options.should_verify = false;
  save_source(options);
  const auto job = laptop.account->create_job({.retry_duration = 1h});
  std::optional<PutOutcome> outcome;
  Condition ended(job->get_loop());
  auto task = store_result(laptop.account->put_sources(*job, options), outcome, ended);
  task.start();
  ASSERT_TRUE(world.run_until([&] { return job->sample_progress().phase == "probing"; }, 1min));
  for (sim::NodeHost& node : cluster.nodes) node.kill_node();
  world.run_for(10min);
  for (sim::NodeHost& node : cluster.nodes) node.start_node();
  ASSERT_TRUE(world.run_until([&] { return outcome.has_value(); }, 10min));
  ASSERT_TRUE(is_success(outcome->result));
  EXPECT_EQ(outcome->sources[0].upload->paid_chunk_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, UpdateTest, testing::Bool());

}  // namespace
}  // namespace larkspur
