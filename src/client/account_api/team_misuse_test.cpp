// Members whose changed clients skip every check, and use every secret that they have had.

#include "client/account_api/changed_client_fixture.hpp"
#include "common/core/hash.hpp"
#include "common/rpc/team_rpc.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

class TeamMisuseTest : public ChangedClientTest {
 protected:
  Result<SavedChunk> pay_random_chunk(Account& account) {
    const Payload chunk = Payload::copy_from(world.get_random().generate_bytes(100));
    const auto job = account.create_job();
    return world.run_task(
        job->get_client().save_chunk(compute_chunk_address(chunk.get_bytes()), chunk));
  }

  // Pays for a random chunk, and binds to it the team's tag of the file content `piece`.
  wire::PayRequest bind_tag(Account& payer, const std::string& piece) {
    const Secret secret = get_known_team(owner).get_secrets().secret;
    const CipherKey key = derive_content_key(derive_piece_key(secret.derive_archive_key()), piece);
    const ChunkAddress address = compute_chunk_address(apply_keystream(key, piece).get_bytes());
    wire::PayRequest request;
    request.set_batch_id(world.get_random().generate_bytes(32));
    wire::ChunkPayment& chunk = *request.add_chunks();
    chunk.set_address(pay_random_chunk(payer).value().reference.address.to_bytes());
    chunk.set_base_address(address.to_bytes());
    chunk.set_tag(
        derive_key(derive_key(secret.derive_variant_key(), "payment tags"), address.get_view())
            .to_bytes());
    EXPECT_TRUE(is_success(call_ledger(payer, request)));
    chunk.set_address(address.to_bytes());
    EXPECT_NE(call_ledger(payer, request).value().results(0).paid_address(), "");
    return request;
  }

  void expect_no_administration(Member& member) {
    Team team = get_known_team(owner);
    ASSERT_TRUE(team.set_member(member.get_id(), wire::TEAM_ROLE_OWNER, {}));
    wire::UpdateTeamRequest update;
    *update.mutable_roster() = team.get_roster();
    EXPECT_EQ(get_outcome_name(call_ledger(member.get_account(), update)), "permission_denied");
    EXPECT_EQ(get_outcome_name(run_as(member.get_team(), transfer_funds, member.get_id().to_text(),
                                      Amount{1}, "theft")),
              "permission_denied");
    wire::SyncCatalogRequest unsigned_append;
    wire::TeamRecord record;
    record.set_role(wire::TEAM_ROLE_OWNER);
    unsigned_append.add_values(record.SerializeAsString());
    EXPECT_EQ(get_outcome_name(call_ledger(member.get_team(), unsigned_append)),
              "permission_denied");
    Computer impostor(world, {{team.get_secrets().secret.key}});
    EXPECT_EQ(get_outcome_name(pay_random_chunk(*impostor.account)), "permission_denied");
    EXPECT_EQ(get_outcome_name(call_ledger(*impostor.account, wire::SyncCatalogRequest())),
              "permission_denied");
  }

  void expect_no_write(Member& member) {
    const Amount spending = fetch_team_spending();
    expect_no_administration(member);
    EXPECT_EQ(get_outcome_name(pay_random_chunk(member.get_team())), "permission_denied");
    EXPECT_EQ(get_outcome_name(append_ciphertext(member, "record")), "permission_denied");
    wire::SyncCatalogRequest lease;
    lease.set_lease_id(1);
    EXPECT_EQ(get_outcome_name(call_ledger(member.get_team(), lease)), "permission_denied");
    EXPECT_EQ(fetch_team_spending(), spending);
  }
};

TEST_F(TeamMisuseTest, ReaderNeitherSpendsNorWrites) { expect_no_write(reader); }

TEST_F(TeamMisuseTest, WriterSpendsAtMostBudget) {
  admit_member(writer, wire::TEAM_ROLE_WRITER, Amount{250});
  expect_no_administration(writer);
  for (const char* expected : {"success", "success", "spending_limit"})
    EXPECT_EQ(get_outcome_name(pay_random_chunk(writer.get_team())), expected);
}

TEST_F(TeamMisuseTest, WriterHidesNoCard) {
  // This project has the same names with other content.
  ASSERT_TRUE(is_success(
      put_sources(laptop, {.paths = {write_card("x/A001", 2)}, .project_path = "Film"}).result));
  ASSERT_TRUE(is_success(replace_project(writer, fetch_entry(*laptop.account).link())));
  const wire::CatalogEntry first_version = fetch_entry(owner.get_team());
  ASSERT_TRUE(is_success(put_card(owner, write_card("A002", 3))));
  ASSERT_TRUE(is_success(replace_project(writer, first_version.link())));
  ASSERT_TRUE(is_success(append_entry(writer, first_version)));

  const wire::CatalogEntry expected = fetch_entry(owner.get_team());
  const std::vector<std::function<void(wire::CatalogEntry&)>> changes = {
      [](auto& entry) { entry.set_is_forgotten(true); },
      [](auto& entry) { entry.set_name("Hidden"); }, [](auto& entry) { entry.set_link("no link"); },
      [](auto& entry) { entry.set_lost_record_address(std::string(32, 'a')); }};
  for (const auto& apply_change : changes) {
    wire::CatalogEntry entry = expected;
    entry.set_revision(std::numeric_limits<uint64_t>::max());
    apply_change(entry);
    ASSERT_TRUE(is_success(append_entry(writer, entry)));
  }
  ASSERT_TRUE(is_success(append_ciphertext(writer, std::string(300, 'x'))));

  owner.recover_home(world);
  for (Member* member : {&owner, &reader}) {
    EXPECT_EQ(fetch_entry(member->get_team()).link(), expected.link());
    EXPECT_THAT(list_files(*member),
                ElementsAre("Film/A001/CLIPS/clip.mov", "Film/A002/CLIPS/clip.mov"));
    EXPECT_EQ(
        run_as(member->get_team(), describe_members).value()["members"][1]["rejected_record_count"],
        8);
  }
}

TEST_F(TeamMisuseTest, WriterExhaustsOnlyOwnCatalogQuota) {
  Member colleague(world);
  admit_member(colleague, wire::TEAM_ROLE_WRITER);
  Result<> result;
  for (size_t size = 1900; size > 0; size /= 4) {
    do {
      result = append_ciphertext(writer, world.get_random().generate_bytes(size));
    } while (result);
  }
  EXPECT_EQ(get_outcome_name(result), "spending_limit");

  EXPECT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  EXPECT_TRUE(is_success(put_card(owner, write_card("A003", 3))));
  EXPECT_EQ(run_as(owner.get_team(), remove_member, writer.get_id()), true);
  EXPECT_THAT(list_files(reader), testing::SizeIs(3));
}

TEST_F(TeamMisuseTest, VariantsOfRecordsUseNoQuota) {
  const auto get_used_bytes = [&] {
    int64_t bytes = 0;
    const auto read_bytes = [&](sql::Connection& connection) -> Result<> {
      ASSIGN_OR_RETURN(
          bytes, connection.query_integer("SELECT entry_bytes FROM accounts WHERE account = $1",
                                          {team_id.to_text()}));
      return {};
    };
    EXPECT_TRUE(is_success(cluster.get_database().run_transaction(sql::Access::kRead, read_bytes)));
    return bytes;
  };
  const int64_t used_bytes = get_used_bytes();
  EXPECT_GT(used_bytes, 0);
  wire::SyncCatalogRequest request;
  const auto page = call_ledger(reader.get_team(), request).value();
  for (const wire::CatalogRecord& record : page.records()) {
    for (const std::string& variant : list_team_record_variants(record.value()))
      request.add_values(variant);
  }
  EXPECT_EQ(call_ledger(reader.get_team(), request).value().records_size(), request.values_size());
  EXPECT_EQ(get_used_bytes(), used_bytes);
}

TEST_F(TeamMisuseTest, BoundTagRedirectsNoContent) {
  const wire::PayRequest first_query =
      bind_tag(writer.get_team(), SeededRandom(2).generate_bytes(kMiB));
  const wire::PayRequest second_query =
      bind_tag(*laptop.account, SeededRandom(3).generate_bytes(kMiB));
  EXPECT_FALSE(call_ledger(owner.get_team(), second_query).value().results(0).has_proof());
  ASSERT_TRUE(is_success(put_card(owner, write_card("A003", 3, kMiB))));
  EXPECT_TRUE(call_ledger(owner.get_team(), second_query).value().results(0).has_proof());
  ASSERT_TRUE(is_success(put_card(owner, write_card("A002", 2, kMiB))));
  EXPECT_TRUE(call_ledger(*laptop.account, first_query).value().results(0).has_proof());
}

// The parameter tells whether the log is lost too.
class TeamRestoreTest : public TeamMisuseTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LogLoss, TeamRestoreTest, testing::Bool());

TEST_P(TeamRestoreTest, RemovedMemberReadsNoLaterRecord) {
  admit_member(writer, wire::TEAM_ROLE_OWNER);
  EXPECT_THAT(list_files(writer), testing::SizeIs(1));
  const Team kept_team = get_known_team(writer);
  const auto backup = ledger::copy_database(cluster.get_database());
  ASSERT_EQ(run_as(owner.get_team(), remove_member, writer.get_id()), true);
  restore_ledger(*backup, GetParam());

  // The removed owner is the first to reach the restored ledger.
  EXPECT_FALSE(run_as(writer.get_team(), remove_member, owner.get_id()));
  EXPECT_FALSE(
      run_as(writer.get_team(), transfer_funds, writer.get_id().to_text(), Amount{1}, "theft"));
  ASSERT_TRUE(is_success(put_card(owner, write_card("A002", 2))));
  expect_no_write(writer);
  EXPECT_EQ(get_outcome_name(call_ledger(writer.get_team(), wire::SyncCatalogRequest())),
            "permission_denied");
  EXPECT_FALSE(Team::from_roster(get_known_team(owner).get_envelope(), writer.kit.secret));

  // A node's operator has the records without the ledger.
  std::vector<uint64_t> readable_sizes;
  const auto page = call_ledger(owner.get_team(), wire::SyncCatalogRequest()).value();
  for (const wire::CatalogRecord& stored : page.records()) {
    const auto record = parse_message<wire::TeamRecord>(stored.value()).value();
    for (const Secret& secret : kept_team.get_secrets().list_secrets()) {
      if (const auto entry =
              decrypt_catalog_entry(secret.derive_catalog_key(), record.ciphertext()))
        readable_sizes.push_back(entry->size());
    }
  }
  EXPECT_THAT(readable_sizes, ElementsAre(1000));
  EXPECT_THAT(list_files(reader), testing::SizeIs(2));
}

TEST_P(TeamRestoreTest, SpentBudgetStaysSpent) {
  admit_member(writer, wire::TEAM_ROLE_WRITER, Amount{650});
  const auto backup = ledger::copy_database(cluster.get_database());
  ASSERT_TRUE(is_success(put_card(writer, write_card("A002", 2))));
  wire::CatalogEntry entry = fetch_entry(owner.get_team());
  entry.set_is_forgotten(true);
  ASSERT_TRUE(is_success(append_entry(writer, entry)));
  EXPECT_THAT(list_files(writer), testing::SizeIs(2));
  restore_ledger(*backup, GetParam());
  EXPECT_THAT(list_files(reader), testing::SizeIs(2));
  EXPECT_EQ(get_outcome_name(pay_random_chunk(writer.get_team())), "spending_limit");
  expect_no_write(reader);
}

}  // namespace
}  // namespace larkspur
