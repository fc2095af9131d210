// Homes that cannot validate a writer's version, because of an outage or of a lost manifest.

#include "client/account_api/changed_client_fixture.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

// "Film" has the owner's card A001, and then the writer's B001, which `colleague` has not
// validated.
class TeamOutageTest : public ChangedClientTest {
 protected:
  TeamOutageTest() {
    admit_member(colleague, wire::TEAM_ROLE_OWNER);
    // The ledger's census finds the nodes.
    world.run_for(1min);
    first_link = fetch_entry(colleague.get_team()).link();
    EXPECT_TRUE(is_success(put_card(writer, write_card("B001", 2))));
  }

  // Calls a method as `colleague`, who reaches no node for its first two minutes.
  auto run_across_outage(auto method, auto... arguments) {
    colleague.get_faults().is_cut_from_nodes = true;
    Timer recovery(colleague.computer->host.loop);
    recovery.schedule(2min, [this] { colleague.get_faults().is_cut_from_nodes = false; });
    const auto job = colleague.get_team().create_job({.retry_duration = 10min});
    return world.run_task(std::invoke(method, colleague.get_team(), *job, std::move(arguments)...));
  }

  void lose_root(const std::string& link) {
    const Slice root = Link::from_text(link).value().record;
    world.run_for(1min);
    for (sim::NodeHost& node : cluster.nodes) {
      node.get_replicas().erase(root.chunk.address);
      node.get_replicas().erase(root.mirror->address);
    }
  }

  Member colleague{world};
  std::string first_link;
};

TEST_F(TeamOutageTest, AdditionWaitsForDeferredRename) {
  ASSERT_TRUE(run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie"));
  EXPECT_TRUE(is_success(
      run_across_outage(&Account::put_sources,
                        PutOptions{.paths = {write_card("C001", 3)}, .project_path = "Movie"})
          .result));
  EXPECT_THAT(list_cards(owner), ElementsAre("Movie/A001", "Movie/B001", "Movie/C001"));
}

TEST_F(TeamOutageTest, NamesOfDeferredRecordsFailTemporarily) {
  ASSERT_TRUE(is_success(put_card(owner, write_card("C001", 3), "Trailer")));
  ASSERT_TRUE(run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie"));
  colleague.get_faults().is_cut_from_nodes = true;
  for (const char* name : {"Film", "movie", "Movie@12345678", "Film (detached)"}) {
    EXPECT_EQ(get_outcome_name(run_as(colleague.get_team(), &Account::resolve_location, name)),
              "unavailable");
  }
  EXPECT_EQ(
      get_outcome_name(run_as(colleague.get_team(), &Account::rename_upload, "Trailer", "Movie")),
      "unavailable");
  EXPECT_TRUE(is_success(run_as(colleague.get_team(), &Account::resolve_location, "Trailer")));
  EXPECT_TRUE(is_success(run_across_outage(&Account::resolve_location, "Movie")));
}

TEST_F(TeamOutageTest, NumberThatDependsOnDeferredRenameFailsTemporarily) {
  ASSERT_TRUE(run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie"));
  for (const uint64_t seed : {3, 4})
    ASSERT_TRUE(is_success(put_card(writer, write_card("Film", seed), std::nullopt)));
  colleague.get_faults().is_cut_from_nodes = true;
  EXPECT_EQ(get_outcome_name(run_as(colleague.get_team(), &Account::resolve_location, "Film (2)")),
            "unavailable");
}

TEST_F(TeamOutageTest, AcceptanceDetachesNoLatestVersionThatHomeHasValidated) {
  const std::string link = fetch_entry(owner.get_team()).link();
  lose_root(link);
  EXPECT_EQ(accept_losses(owner).lost_record_count, 0);
  EXPECT_EQ(fetch_entry(owner.get_team()).link(), link);
}

TEST_F(TeamOutageTest, ChangeAfterCancelledValidationForksNoProject) {
  const auto job = colleague.get_team().create_job();
  Catalog& catalog = colleague.get_team().get_catalog();
  colleague.get_faults().is_cut_from_nodes = true;
  ASSERT_FALSE(world.run_task(run_with_timeout(job->get_loop(), 2s, catalog.load_snapshot(*job))));
  colleague.get_faults().is_cut_from_nodes = false;
  const auto set_name = [](wire::CatalogEntry& entry) -> Result<> {
    entry.set_name("Movie");
    return {};
  };
  ASSERT_TRUE(is_success(
      world.run_task(catalog.apply_operation(*job, make_modification(first_link, set_name)))));
  EXPECT_THAT(list_cards(owner), ElementsAre("Movie/A001", "Movie/B001"));
}

TEST_F(TeamOutageTest, DeferredRemovalDeniesVerdictOnEarlierLink) {
  ASSERT_TRUE(is_success(run_as(owner.get_team(), &Account::remove_entry, "Film/A001")));
  const auto report = run_across_outage(
      &Account::verify_source, first_link + "/A001",
      EraseCheckOptions{.source_path = drive.get_path() / "A001", .trusts_cache = true},
      ProbeObserver());
  EXPECT_EQ(get_outcome_name(report.value().outcome.require_passed()), "not_found");
}

TEST_F(TeamOutageTest, PlainPutListsUploadThatDeferredRecordHasForgotten) {
  const std::string card = write_card("C001", 3);
  ASSERT_TRUE(is_success(put_card(colleague, card, std::nullopt)));
  ASSERT_TRUE(is_success(put_card(writer, write_card("D001", 4), "C001")));
  ASSERT_TRUE(run_as(owner.get_team(), &Account::forget_upload, "C001"));
  ASSERT_TRUE(
      is_success(run_across_outage(&Account::put_sources, PutOptions{.paths = {card}}).result));
  EXPECT_THAT(list_cards(owner), testing::Contains("C001"));
}

TEST_F(TeamOutageTest, OutageNeitherRejectsNorDetaches) {
  colleague.get_faults().is_cut_from_nodes = true;
  const Json member = run_as(colleague.get_team(), describe_members).value()["members"][1];
  EXPECT_EQ(member["rejected_record_count"], 0);
  EXPECT_EQ(member["undecided_record_count"], 1);
  EXPECT_FALSE(accept_losses(colleague).result);
  EXPECT_THAT(list_cards(reader), ElementsAre("Film/A001", "Film/B001"));
}

TEST_F(TeamOutageTest, ListingInOutageTakesNoTimePerRecord) {
  wire::CatalogEntry entry = fetch_entry(owner.get_team());
  Link link = Link::from_text(entry.link()).value();
  for (int index = 0; index < 200; ++index) {
    link.record.chunk.address = world.get_random().generate_id<ChunkAddress>();
    entry.set_replaced_link(entry.link());
    entry.set_link(link.to_text());
    ASSERT_TRUE(is_success(append_entry(writer, entry)));
  }
  colleague.get_faults().is_cut_from_nodes = true;
  const auto job = colleague.get_team().create_job();
  EXPECT_FALSE(world.run_task(colleague.get_team().list_uploads(*job))->status.completeness);
  EXPECT_LT(job->get_elapsed_time(), 1min);
}

TEST_F(TeamOutageTest, OwnerAcceptsLossOfEarlierManifestWithoutDetachment) {
  ASSERT_THAT(list_cards(owner), testing::SizeIs(2));
  lose_root(first_link);
  EXPECT_EQ(get_outcome_name(run_as(reader.get_team(), &Account::resolve_location, "Film")),
            "unavailable");
  EXPECT_THAT(list_cards(owner), ElementsAre("Film/A001", "Film/B001"));
  EXPECT_EQ(accept_losses(owner).lost_record_count, 2);
  EXPECT_THAT(list_cards(reader), ElementsAre("Film/A001", "Film/B001"));
}

TEST_F(TeamOutageTest, LaterVersionsKeepProjectOfDetachedOne) {
  const std::string lost_link = fetch_entry(writer.get_team()).link();
  ASSERT_TRUE(run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie"));
  ASSERT_TRUE(is_success(run_as(writer.get_team(), &Account::put_sources,
                                PutOptions{.paths = {drive.get_path() / "B001"},
                                           .project_path = "Movie",
                                           .should_verify = true,
                                           .trusts_cache = true})
                             .result));
  ASSERT_TRUE(is_success(put_card(writer, write_card("C001", 3), "Movie")));
  ASSERT_TRUE(is_success(put_card(owner, write_card("D001", 4), "Movie")));
  const std::string expected_link = fetch_entry(owner.get_team(), "Movie").link();
  lose_root(lost_link);
  ASSERT_EQ(accept_losses(colleague).lost_record_count, 1);
  for (Member* member : {&colleague, &owner}) {
    EXPECT_EQ(fetch_entry(member->get_team(), "Movie").link(), expected_link);
    EXPECT_THAT(list_unique_names(
                    member->get_team().get_catalog().get_snapshot().get_index().list_uploads()),
                testing::UnorderedElementsAre("Film (detached)", "Movie"));
  }
}

TEST_F(TeamOutageTest, WritersVerdictProtectsNameOfCard) {
  ASSERT_TRUE(is_success(run_as(writer.get_team(), &Account::put_sources,
                                PutOptions{.paths = {drive.get_path() / "B001"},
                                           .project_path = "Film",
                                           .should_verify = true,
                                           .trusts_cache = true})
                             .result));
  const std::string link = fetch_entry(owner.get_team()).link();
  EXPECT_TRUE(
      owner.get_team().get_catalog().get_snapshot().get_index().was_safe_to_erase(link, "B001"));
}

}  // namespace
}  // namespace larkspur
