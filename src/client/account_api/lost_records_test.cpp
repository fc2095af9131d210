
#include "client/account_api/account_fixture.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

// The catalog lists the upload D, and the project Film with card A.
class LostRecordsTest : public AccountTest {
 protected:
  LostRecordsTest() {
    put_sources(laptop, {.paths = {card_a}, .project_path = "Film"}).result.value();
    put_sources(laptop, {.paths = {card_d}}).result.value();
    list_uploads(editor);
  }

  // `reader` cannot get the records that only `writer` has, from the ledger or from a node.
  void lose_records(Computer& writer, Computer& reader) {
    world.run_for(1min);
    const auto known =
        reader.account->get_catalog().get_snapshot().get_index().get_decrypted_addresses();
    const CatalogSnapshot written = writer.account->get_catalog().get_snapshot();
    for (const ChunkAddress& address : written.get_index().get_decrypted_addresses()) {
      if (known.contains(address)) continue;
      reader.transports.absent_records.insert(address);
      for (sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(address);
    }
    ASSERT_FALSE(list_uploads(reader).status.completeness);
  }

  void accept_loss(Computer& computer) {
    ASSERT_TRUE(is_success(
        run_job(computer, &Account::repair_all_uploads, true, UploadObserver<UploadRepair>())
            .result));
  }

  // Appends `record` as a computer with another secret would.
  void append_foreign_record(const std::string& record) {
    wire::SyncCatalogRequest request;
    request.add_values(record);
    ASSERT_TRUE(is_success(world.run_task(laptop.account->create_job()->call_ledger(request))));
  }

  void rotate_key() {
    run_job(laptop, &Account::rotate_key, drive.get_path()).value().finish_rotation().value();
    laptop.open_account();
  }

  std::string card_a = write_card("A", 1);
  std::string card_d = write_card("D", 2);
  Computer editor{world, kit};
  Secret foreign_secret{kit.secret.key, derive_key({}, "foreign")};
};

TEST_F(LostRecordsTest, NameOfPutOverridesMissingRename) {
  ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "D", "Earlier"));
  lose_records(laptop, editor);
  ASSERT_TRUE(is_success(put_sources(editor, {.paths = {card_d}, .name = "D"}).result));
  EXPECT_THAT(list_names(laptop), ElementsAre("D", "Film"));
}

TEST_F(LostRecordsTest, ForgetFromAfterAnEarlierLossOverridesNoLaterEntry) {
  // While these are lost, each entry of the editor skips their revisions.
  for (int index = 0; index < 4; ++index)
    ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "D", "D"));
  lose_records(laptop, editor);
  accept_loss(editor);
  list_uploads(laptop);
  ASSERT_TRUE(run_job(editor, &Account::rename_upload, "D", "E"));
  ASSERT_TRUE(run_job(editor, &Account::forget_upload, "E"));

  lose_records(editor, laptop);
  accept_loss(laptop);
  ASSERT_TRUE(is_success(put_sources(laptop, {.paths = {card_d}, .should_verify = true}).result));
  laptop.transports.absent_records.clear();
  EXPECT_THAT(list_names(laptop), ElementsAre("D", "Film"));
  EXPECT_EQ(list_uploads(laptop).status.unreadable_count, 0);
}

TEST_F(LostRecordsTest, VerdictDoesNotForkProjectWhoseAdditionReturns) {
  ASSERT_TRUE(put_sources(laptop, {.paths = {write_card("B", 3)}, .project_path = "Film"}).result);
  lose_records(laptop, editor);
  accept_loss(editor);
  ASSERT_TRUE(
      put_sources(editor, {.paths = {card_a}, .project_path = "Film", .should_verify = true})
          .result);
  editor.transports.absent_records.clear();
  EXPECT_THAT(list_names(editor), ElementsAre("D", "Film"));
  EXPECT_TRUE(is_success(run_job(editor, &Account::open_location, "Film/B")));
}

TEST_F(LostRecordsTest, MissingForgetDeniesVerdictOnEntryOfEarlierJob) {
  ASSERT_TRUE(run_job(editor, &Account::forget_upload, "D"));
  lose_records(editor, laptop);
  const PutOutcome outcome = put_sources(laptop, {.paths = {card_d}, .should_verify = true});
  EXPECT_EQ(get_outcome_name(outcome.result), "unavailable");
}

TEST_F(LostRecordsTest, MissingForgetFailsRepeatedPut) {
  ASSERT_TRUE(run_job(editor, &Account::forget_upload, "D"));
  lose_records(editor, laptop);
  EXPECT_EQ(get_outcome_name(put_sources(laptop, {.paths = {card_d}}).result), "unavailable");
  accept_loss(laptop);
  ASSERT_TRUE(is_success(put_sources(laptop, {.paths = {card_d}}).result));
  EXPECT_THAT(list_names(editor), ElementsAre("D", "Film"));
}

TEST_F(LostRecordsTest, ReturningRemovalKeepsCardThatWasSavedAgain) {
  ASSERT_TRUE(run_job(laptop, &Account::remove_entry, "Film/A"));
  lose_records(laptop, editor);
  accept_loss(editor);
  ASSERT_TRUE(is_success(put_sources(editor, {.paths = {card_a}, .project_path = "Film"}).result));
  EXPECT_THAT(run_job(laptop, &Account::find_files, "clip.mov")->matches, testing::SizeIs(2));
}

TEST_F(LostRecordsTest, EntryFollowsSeveralThatLedgerHasLostWithoutTrace) {
  const uint64_t revision = list_uploads(laptop).uploads.at(0).revision();
  world.run_for(1min);
  ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "D", "E"));
  EXPECT_GT(laptop.account->get_catalog().get_snapshot().get_index().get_last_revision(),
            revision + 1000);
}

TEST_F(LostRecordsTest, MissingRecordIsRequestedForTheRetryDurationOnly) {
  ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "D", "E"));
  lose_records(laptop, editor);
  const auto job = editor.account->create_job({.retry_duration = 1min});
  EXPECT_EQ(get_outcome_name(world.run_task(editor.account->resolve_location(*job, "E"))),
            "unavailable");
  EXPECT_GT(job->get_elapsed_time(), 50s);
  EXPECT_LT(job->get_elapsed_time(), 90s);

  auto task = editor.account->resolve_location(*job, "E");
  task.start();
  world.run_for(30s);
  EXPECT_TRUE(job->sample_progress().delay_reason);
  editor.transports.absent_records.clear();
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 15s));
  EXPECT_TRUE(is_success(task.await_resume()));
}

TEST_F(LostRecordsTest, UndecryptedEntryBlocksNamesUntilItsLossIsAccepted) {
  const wire::CatalogEntry entry = list_uploads(laptop).uploads.at(0);
  wire::CatalogEntry shortest;
  shortest.set_link(entry.link());
  append_foreign_record(encrypt_catalog_entry(foreign_secret.derive_catalog_key(), shortest));
  rotate_key();
  EXPECT_EQ(get_outcome_name(run_job(laptop, &Account::resolve_location, "Film")), "corrupt_data");
  EXPECT_EQ(
      get_outcome_name(put_sources(laptop, {.paths = {card_d}, .project_path = "Film"}).result),
      "corrupt_data");
  EXPECT_EQ(
      get_outcome_name(put_sources(laptop, {.paths = {card_d}, .should_verify = true}).result),
      "corrupt_data");
  EXPECT_TRUE(is_success(run_job(laptop, &Account::open_location, entry.link())));
  EXPECT_TRUE(is_success(
      put_sources(laptop, {.paths = {write_card("New", 3)}, .should_verify = true}).result));
  accept_loss(laptop);
  EXPECT_TRUE(is_success(run_job(laptop, &Account::resolve_location, "Film")));
}

TEST_F(LostRecordsTest, UndecryptedRecordsThatAreNoEntriesBlockNothing) {
  append_foreign_record(encrypt_key_record(foreign_secret, kit.secret));
  const std::array keys{foreign_secret.derive_catalog_key()};
  append_foreign_record(list_record_variants(keys, encrypt_loss_record(keys[0], {})).back());
  rotate_key();
  EXPECT_TRUE(is_success(run_job(laptop, &Account::resolve_location, "Film")));
}

}  // namespace

}  // namespace larkspur
