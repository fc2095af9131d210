// Writers whose changed clients publish manifests that are withheld, or that lie about their files.

#include <ranges>

#include "client/account_api/changed_client_fixture.hpp"
#include "client/archive/same_content.hpp"
#include "client/archive/tree_editor.hpp"
#include "common/core/hash.hpp"
#include "common/rpc/team_rpc.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/payments.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

class WithholdingSink final : public ChunkSink {
 public:
  Task<Semaphore::Permit> reserve_chunk() override { co_return Semaphore::Permit(); }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback /*on_paid*/) override {
    chunks[address] = std::move(chunk);
    co_return ChunkReference{address, 0};
  }

  std::map<ChunkAddress, Payload> chunks;
};

class TeamForgeryTest : public ChangedClientTest {
 protected:
  TeamForgeryTest() {
    admit_member(colleague, wire::TEAM_ROLE_WRITER);
    // The ledger's census finds the nodes.
    world.run_for(1min);
  }

  CipherKey get_archive_key() {
    return get_known_team(writer).get_secrets().secret.derive_archive_key();
  }

  // Returns a version of "Film" that adds `file` as CARD/CLIPS/clip.mov. Only `sink` has its
  // chunks.
  Link write_version(const std::string& card, const Entry& file) {
    const std::string link = fetch_entry(writer.get_team()).link();
    const auto job = writer.get_team().create_job();
    const Entry root =
        world.run_task(job->get_reader().open_entry(LinkPath::from_text(link).value())).value();
    TreeEditor editor(job->get_reader(), EditedEntry::from_stored(root));
    const std::vector<std::string> path{card, "CLIPS", "clip.mov"};
    EXPECT_TRUE(is_success(world.run_task(editor.set_entry(path, EditedEntry::from_stored(file)))));
    return world.run_task(editor.write_tree({job->get_loop(), sink, get_archive_key()})).value();
  }

  ChunkReference save_chunk(const Payload& chunk) {
    const auto job = writer.get_team().create_job();
    return world
        .run_task(job->get_client().save_chunk(compute_chunk_address(chunk.get_bytes()), chunk))
        .value()
        .reference;
  }

  std::shared_ptr<Slice> save_stripe_block(const Stripe& stripe) {
    const EncryptedBlock encrypted = encrypt_stripe_block(get_archive_key(), stripe);
    return std::make_shared<Slice>(Slice{.chunk = save_chunk(Payload::copy_from(encrypted.bytes)),
                                         .length = static_cast<uint32_t>(encrypted.bytes.size()),
                                         .key = encrypted.key});
  }

  void release_chunks() {
    for (const auto& [address, chunk] : std::exchange(sink.chunks, {}))
      EXPECT_EQ(save_chunk(chunk).address, address);
  }

  void publish_file(const std::string& card, const Entry& file) {
    const Link link = write_version(card, file);
    release_chunks();
    ASSERT_TRUE(is_success(replace_project(writer, link.to_text())));
    ASSERT_EQ(fetch_entry(reader.get_team()).link(), link.to_text());
  }

  // Returns a file of one piece, as the honest client describes it. Its chunk is not saved.
  Entry describe_file(const std::string& content) {
    Slice piece{.length = static_cast<uint32_t>(content.size()),
                .key = derive_content_key(derive_piece_key(get_archive_key()), content)};
    piece.chunk.address = compute_chunk_address(apply_keystream(piece.key, content).get_bytes());
    return {.metadata = {.mode = 0700, .modification_time = FileTime{1'000'000'000}},
            .spans = {{piece, {content.size()}, ""}}};
  }

  Result<std::string> read_file(const std::string& location) {
    const auto job = reader.get_team().create_job();
    ASSIGN_OR_RETURN(const Entry file,
                     world.run_task(reader.get_team().open_location(*job, location)));
    return world.run_task(read_stored_file(job->get_reader(), file));
  }

  // Returns the count of the files that it has added.
  uint64_t update_card(const std::string& card) {
    const PutOutcome outcome =
        run_as(colleague.get_team(), &Account::put_sources,
               PutOptions{.paths = {card}, .project_path = "Film", .is_update = true});
    EXPECT_TRUE(is_success(outcome.result));
    return outcome.sources.at(0).update.value().added_file_count;
  }

  // The team pays for `address`, and a member reports that chunk as saved.
  void add_reported_payment(const ChunkAddress& address) {
    const accounting::PaymentBatch batch{
        .payer = team_id,
        .reference = address.to_hex(),
        .unix_time_s = to_unix_seconds(laptop.host.loop.get_unix_time()),
        .orders = {{address, Amount{100}}}};
    const auto pay_and_report = [&](sql::Connection& connection) -> Result<> {
      RETURN_IF_ERROR(accounting::charge_batches(connection, {&batch, 1}).value().front());
      const accounting::SavedChunkReport report{team_id, true, {address}};
      ASSIGN_OR_RETURN(const auto payments,
                       accounting::find_unconfirmed_payments(connection, {&report, 1}));
      return accounting::confirm_payments(connection, payments.front());
    };
    cluster.get_database().run_transaction(sql::Access::kWrite, pay_and_report).value();
  }

  Result<bool> request_attestation(int64_t sequence, const std::vector<ChunkAddress>& addresses) {
    wire::AttestAbsenceRequest request;
    request.mutable_absence()->set_sequence(sequence);
    for (const ChunkAddress& address : addresses)
      request.mutable_absence()->add_addresses(address.to_bytes());
    ASSIGN_OR_RETURN(const auto response, call_ledger(writer.get_team(), request));
    return response.is_appended();
  }

  // Adds an honest writer's card, and kills the nodes that have the new root or its mirror.
  wire::CatalogEntry start_outage() {
    cluster.add_nodes(32);
    world.run_for(20min);
    EXPECT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
    const wire::CatalogEntry entry = fetch_entry(colleague.get_team());
    const Slice root = Link::from_text(entry.link()).value().record;
    world.run_for(10s);
    for (sim::NodeHost& node : cluster.nodes) {
      if (node.has_chunk(root.chunk.address) || node.has_chunk(root.mirror->address))
        node.kill_node();
    }
    // The other nodes have formed new groups, which lack the chunks.
    world.run_for(20min);
    return entry;
  }

  Member colleague{world};
  WithholdingSink sink;
};

TEST_F(TeamForgeryTest, WithheldManifestStopsNeitherReadersNorWriters) {
  const wire::CatalogEntry expected = fetch_entry(owner.get_team());
  ASSERT_TRUE(is_success(replace_project(writer, write_version("B001", {}).to_text())));
  EXPECT_EQ(read_file("Film/A001/CLIPS/clip.mov"), SeededRandom(1).generate_bytes(1000));
  EXPECT_EQ(fetch_entry(reader.get_team()).link(), expected.link());
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));

  // The late manifest must not turn the later card into a fork.
  release_chunks();
  owner.recover_home(world);
  for (Member* member : {&owner, &reader}) {
    EXPECT_THAT(
        list_files(*member),
        ElementsAre("Film (detached)/A001/CLIPS/clip.mov", "Film (detached)/B001/CLIPS/clip.mov",
                    "Film/A001/CLIPS/clip.mov", "Film/A002/CLIPS/clip.mov"));
    EXPECT_EQ(
        run_as(member->get_team(), describe_members).value()["members"][1]["detached_record_count"],
        1);
    EXPECT_EQ(
        run_as(member->get_team(), describe_members).value()["members"][1]["rejected_record_count"],
        0);
  }
}

TEST_F(TeamForgeryTest, SuccessorOfAttestedVersionKeepsProject) {
  wire::CatalogEntry entry = fetch_entry(owner.get_team());
  const Link withheld_link = write_version("B001", {});
  sink.chunks.clear();
  const Link link = write_version("C001", {});
  release_chunks();
  for (const Link& version : {withheld_link, link}) {
    entry.set_replaced_link(entry.link());
    entry.set_link(version.to_text());
    ASSERT_TRUE(is_success(append_entry(writer, entry)));
  }
  for (Member* member : {&colleague, &owner}) {
    EXPECT_EQ(fetch_entry(member->get_team()).link(), link.to_text());
    EXPECT_EQ(fetch_entry(member->get_team(), "Film (detached)").link(), withheld_link.to_text());
  }
}

TEST_F(TeamForgeryTest, ForgedMirrorOfWithheldManifestMakesNoFork) {
  Link link = write_version("B001", {});
  link.record.mirror = save_chunk(Payload::copy_from("no mirror"));
  ASSERT_TRUE(is_success(replace_project(writer, link.to_text())));
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  release_chunks();
  reader.recover_home(world);
  EXPECT_EQ(read_file("Film/A002/CLIPS/clip.mov"), SeededRandom(2).generate_bytes(1000));
}

TEST_F(TeamForgeryTest, SeriesOfWithheldManifestsIsDecidedConcurrently) {
  wire::CatalogEntry entry = fetch_entry(owner.get_team());
  entry.set_replaced_link(entry.link());
  Link link = Link::from_text(entry.link()).value();
  for (int index = 0; index < 12; ++index) {
    link.record.chunk.address = world.get_random().generate_id<ChunkAddress>();
    link.record.mirror->address = world.get_random().generate_id<ChunkAddress>();
    entry.set_link(link.to_text());
    ASSERT_TRUE(is_success(append_entry(writer, entry)));
  }
  const TimePoint start_time = laptop.host.loop.get_time();
  EXPECT_EQ(fetch_entry(reader.get_team()).link(), entry.replaced_link());
  EXPECT_LT(laptop.host.loop.get_time() - start_time, 3min);
}

TEST_F(TeamForgeryTest, FalseReportDetachesNoVersion) {
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const wire::CatalogEntry expected = fetch_entry(colleague.get_team());
  const auto sequence = static_cast<int64_t>(expected.revision());
  const Slice root = Link::from_text(expected.link()).value().record;
  const ChunkAddress unrelated_address = compute_chunk_address("absent");
  EXPECT_EQ(request_attestation(sequence, {root.chunk.address, root.mirror->address}), false);
  EXPECT_EQ(request_attestation(sequence, {root.chunk.address, unrelated_address}), true);
  // A writer can compute the chunks of a version that is still to come.
  EXPECT_EQ(get_outcome_name(request_attestation(sequence + (1 << 30), {unrelated_address})),
            "invalid_argument");
  EXPECT_THAT(list_files(reader),
              ElementsAre("Film/A001/CLIPS/clip.mov", "Film/A002/CLIPS/clip.mov"));
}

TEST_F(TeamForgeryTest, OutageGivesNoStaleVersionAndDetachesNone) {
  ASSERT_TRUE(is_success(put_card(owner, write_card("B001", 3), "Trailer")));
  const wire::CatalogEntry expected = start_outage();
  const Slice root = Link::from_text(expected.link()).value().record;
  EXPECT_EQ(request_attestation(static_cast<int64_t>(expected.revision()),
                                {root.chunk.address, root.mirror->address}),
            false);
  EXPECT_EQ(get_outcome_name(run_as(reader.get_team(), &Account::resolve_location, "Film")),
            "unavailable");
  EXPECT_TRUE(is_success(run_as(reader.get_team(), &Account::resolve_location, "Trailer")));
  EXPECT_EQ(run_as(reader.get_team(), &Account::list_uploads, UploadState::kListed)->uploads.size(),
            2);
  cluster.start_nodes();
  EXPECT_EQ(fetch_entry(reader.get_team()).link(), expected.link());
}

TEST_F(TeamForgeryTest, LedgerWithoutPeerCacheDetachesNoVersionInOutage) {
  const wire::CatalogEntry expected = start_outage();
  cluster.kill_ledger();
  cluster.start_ledger();
  world.run_for(20min);
  EXPECT_EQ(get_outcome_name(run_as(reader.get_team(), &Account::resolve_location, "Film")),
            "unavailable");
  cluster.start_nodes();
  EXPECT_EQ(fetch_entry(reader.get_team()).link(), expected.link());
}

TEST_F(TeamForgeryTest, NodesThatJoinAfterRecordReplaceNoSilentNode) {
  const auto sequence = static_cast<int64_t>(fetch_entry(owner.get_team()).revision());
  for (sim::NodeHost& node : cluster.nodes | std::views::drop(5)) node.kill_node();
  for (int count = 0; count < 32; ++count) cluster.register_node().start_node();
  world.run_for(20min);
  const auto is_early_node = [&](const sim::NodeHost* node) {
    return std::ranges::any_of(cluster.nodes | std::views::take(8),
                               [&](const sim::NodeHost& early) { return &early == node; });
  };
  ChunkAddress address;
  do {
    address = world.get_random().generate_id<ChunkAddress>();
  } while (std::ranges::any_of(cluster.rank_holders(address), is_early_node));
  add_reported_payment(address);
  EXPECT_EQ(request_attestation(sequence, {address}), false);
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const auto later_sequence = static_cast<int64_t>(fetch_entry(owner.get_team()).revision());
  EXPECT_EQ(request_attestation(later_sequence, {address}), true);
}

TEST_F(TeamForgeryTest, LedgerAttestsNothingAfterItsClockHasGoneBack) {
  const auto advance_sequence = [](sql::Connection& connection) {
    return connection.execute(
        "UPDATE team_counters SET last_sequence = last_sequence + 1000000000");
  };
  cluster.get_database().run_transaction(sql::Access::kWrite, advance_sequence).value();
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const auto sequence = static_cast<int64_t>(fetch_entry(owner.get_team()).revision());
  EXPECT_EQ(request_attestation(sequence, {compute_chunk_address("absent")}), false);
}

TEST_F(TeamForgeryTest, UnreadableCopiesAreNotAttestedAsAbsent) {
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const wire::CatalogEntry entry = fetch_entry(colleague.get_team());
  const ChunkAddress address = Link::from_text(entry.link()).value().record.chunk.address;
  world.run_for(10s);
  for (sim::NodeHost& node : cluster.nodes) {
    if (node.has_chunk(address)) node.get_replicas().at(address).is_unreadable = true;
  }
  EXPECT_EQ(request_attestation(static_cast<int64_t>(entry.revision()), {address}), false);
}

// Release 0.4.0 does not ask the ledger to look for the manifest before its record.
TEST_F(TeamForgeryTest, UnlistedCopiesOfUnseenManifestAreNotAttestedAsAbsent) {
  // The census is idle.
  world.run_for(5min);
  const Link link = write_version("B001", {});
  release_chunks();
  const ChunkAddress& address = link.record.chunk.address;
  ASSERT_TRUE(is_success(replace_project(writer, link.to_text())));
  const auto sequence = static_cast<int64_t>(fetch_entry(writer.get_team()).revision());
  world.run_for(2s);
  for (sim::NodeHost& node : cluster.nodes) {
    if (node.has_chunk(address)) node.get_replicas().at(address).is_corrupt = true;
  }
  // The first challenge makes each node unlist its copy.
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(request_attestation(sequence, {address}), false);
}

TEST_F(TeamForgeryTest, WithheldManifestIsDecidedAfterRestartOfLedger) {
  ASSERT_TRUE(is_success(replace_project(writer, write_version("B001", {}).to_text())));
  cluster.kill_ledger();
  cluster.start_ledger();
  world.run_for(5min);
  const auto location = run_as(reader.get_team(), &Account::resolve_location, "Film");
  EXPECT_TRUE(is_success(location));
}

TEST_F(TeamForgeryTest, ManifestThatIsPaidAndReportedButWithheldIsDecidedAfterRestart) {
  const Link link = write_version("B001", {});
  for (const ChunkAddress& address : std::views::keys(sink.chunks)) add_reported_payment(address);
  ASSERT_TRUE(is_success(replace_project(writer, link.to_text())));
  cluster.kill_ledger();
  cluster.start_ledger();
  world.run_for(15min);
  // A census has asked these nodes since the record.
  for (sim::NodeHost& node : cluster.nodes | std::views::drop(5)) node.kill_node();
  world.run_for(15min);
  EXPECT_TRUE(is_success(run_as(reader.get_team(), &Account::resolve_location, "Film")));
}

// The group was offline only at the record, so other nodes have signed the receipts.
TEST_F(TeamForgeryTest, VersionThatLedgerHasSeenIsNotDetached) {
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const Slice root = Link::from_text(fetch_entry(colleague.get_team()).link()).value().record;
  world.run_for(1min);
  for (sim::NodeHost& node : cluster.nodes) {
    node.get_replicas().erase(root.chunk.address);
    node.get_replicas().erase(root.mirror->address);
  }
  EXPECT_EQ(get_outcome_name(run_as(reader.get_team(), &Account::resolve_location, "Film")),
            "unavailable");
}

TEST_F(TeamForgeryTest, LedgerSeesManifestBeforeItsRecord) {
  // The census is idle.
  world.run_for(5min);
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const wire::CatalogEntry entry = fetch_entry(colleague.get_team());
  const ChunkAddress address = Link::from_text(entry.link()).value().record.chunk.address;
  const auto check_payment = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const auto payments, accounting::find_payments(connection, {&address, 1}));
    EXPECT_EQ(payments.at(address).unconfirmed_journal_id, 0);
    return {};
  };
  cluster.get_database().run_transaction(sql::Access::kRead, check_payment).value();
}

TEST_F(TeamForgeryTest, ChunkIsNotAttestedWhileItsPossibleHoldersAreOffline) {
  cluster.add_nodes(8);
  world.run_for(20min);
  const ChunkAddress address = compute_chunk_address("on the nodes after the group");
  add_reported_payment(address);
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const auto sequence = static_cast<int64_t>(fetch_entry(owner.get_team()).revision());
  const std::vector<sim::NodeHost*> holders = cluster.rank_holders(address);
  auto others = cluster.nodes | std::views::filter([&](const sim::NodeHost& node) {
                  return std::ranges::count(holders, &node) == 0;
                });
  for (sim::NodeHost& node : others | std::views::take(3)) node.kill_node();
  world.run_for(20min);
  EXPECT_EQ(request_attestation(sequence, {address}), false);
  cluster.start_nodes();
  world.run_for(20min);
  EXPECT_EQ(request_attestation(sequence, {address}), true);
}

// The 13 nearer nodes are online throughout, so the three last in rank cannot have the chunk.
TEST_F(TeamForgeryTest, WithheldChunkIsAttestedWhileDistantNodesAreOffline) {
  cluster.add_nodes(8);
  world.run_for(20min);
  const ChunkAddress address = compute_chunk_address("withheld");
  add_reported_payment(address);
  ASSERT_TRUE(is_success(put_card(colleague, write_card("A002", 2))));
  const auto sequence = static_cast<int64_t>(fetch_entry(owner.get_team()).revision());
  std::vector<RecordPtr> records;
  records.reserve(cluster.nodes.size());
  for (sim::NodeHost& node : cluster.nodes)
    records.push_back(node.get_node()->get_membership().get_own_record());
  records = rank_nodes(records, address.get_prefix(), records.size(),
                       world.get_config().parameters.failure_domain);
  ASSERT_EQ(records.size(), 16);
  for (sim::NodeHost& node : cluster.nodes) {
    if (std::ranges::count(records | std::views::drop(13), node.identity.id, &NodeRecord::id) > 0)
      node.kill_node();
  }
  world.run_for(20min);
  const auto is_attested = request_attestation(sequence, {address});
  ASSERT_TRUE(is_success(is_attested));
  EXPECT_KNOWN_BUG(*is_attested);
}

TEST_F(TeamForgeryTest, UpdateAddsParityThatWriterHasOmitted) {
  const std::string content = SeededRandom(2).generate_bytes(kMiB);
  Entry file = describe_file(content);
  file.spans[0].slice.chunk = save_chunk(apply_keystream(file.spans[0].slice.key, content));
  publish_file("B001", file);
  const uint64_t added_count = update_card(write_card("B001", 2, kMiB));
  ASSERT_TRUE(read_file("Film/B001/CLIPS/clip.mov") == content);
  EXPECT_EQ(added_count, 1);
  EXPECT_TRUE(read_file("Film/B001/CLIPS/clip (2).mov") == content);
  EXPECT_EQ(update_card(drive.get_path() / "B001"), 0);
}

TEST_F(TeamForgeryTest, PlainPutAddsParityThatWriterHasOmitted) {
  const std::string card = write_card("B001", 2, kMiB);
  ASSERT_TRUE(is_success(put_card(writer, card, "Trailer")));
  const auto job = writer.get_team().create_job();
  Entry file =
      world.run_task(writer.get_team().open_location(*job, "Trailer/B001/CLIPS/clip.mov")).value();
  file.spans[0].slice.stripe = nullptr;
  publish_file("B001", file);
  // The directories get the mode of those that write_version makes.
  for (const std::string& path : {card, card + "/CLIPS"})
    std::filesystem::permissions(path, std::filesystem::perms{0755});
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(is_success(put_card(colleague, card)));
    EXPECT_THAT(list_cards(reader),
                ElementsAre("Film/A001", "Film/B001", "Film/B001 (2)", "Trailer/B001"));
  }
}

TEST_F(TeamForgeryTest, PlainPutAcceptsCardThatWasSavedInParts) {
  const std::string card = write_card("B001", 2, kMiB + 1000);
  ASSERT_TRUE(is_success(put_card(writer, card)));
  std::ofstream(card + "/CLIPS/second.mov") << SeededRandom(3).generate_bytes(kMiB + 1000);
  ASSERT_EQ(update_card(card), 1);
  ASSERT_TRUE(is_success(put_card(owner, card)));
  EXPECT_THAT(list_cards(reader), ElementsAre("Film/A001", "Film/B001"));
}

TEST_F(TeamForgeryTest, UpdateAddsParityBesideStripeOfUnsavedChunks) {
  const std::string content = SeededRandom(2).generate_bytes(kMiB);
  Entry file = describe_file(content);
  Slice& piece = file.spans[0].slice;
  piece.chunk = save_chunk(apply_keystream(piece.key, content));
  Stripe stripe{.data_count = 2};
  stripe.members.push_back({piece.chunk, kMiB});
  for (int index = 0; index < 2; ++index)
    stripe.members.push_back({{world.get_random().generate_id<ChunkAddress>()}, kMiB});
  piece.stripe = save_stripe_block(stripe);
  publish_file("B001", file);
  const std::string card = write_card("B001", 2, kMiB);
  update_card(card);
  EXPECT_TRUE(read_file("Film/B001/CLIPS/clip (2).mov") == content);
  EXPECT_EQ(update_card(card), 0);
}

TEST_F(TeamForgeryTest, UpdateAddsParityThatWriterHasForged) {
  const std::string card = write_card("B001", 2, 2 * kMiB + 1000);
  ASSERT_TRUE(is_success(put_card(writer, card, "Trailer")));
  const auto job = writer.get_team().create_job();
  const Entry honest_file =
      world.run_task(writer.get_team().open_location(*job, "Trailer/B001/CLIPS/clip.mov")).value();
  const Slice block = *honest_file.spans[0].slice.stripe;
  Stripe stripe = world.run_task(job->get_reader().get_chunk_loader().read_stripe(block)).value();
  stripe.members.back().chunk = save_chunk(Payload::copy_from(std::string(kMiB, 'x')));
  const std::shared_ptr<Slice> forged_block = save_stripe_block(stripe);
  Entry file = honest_file;
  for (Span& span : file.spans) span.slice.stripe = forged_block;
  publish_file("B001", file);
  publish_file("C001", honest_file);
  EXPECT_EQ(update_card(card), 1);
  EXPECT_EQ(update_card(card), 0);
  EXPECT_EQ(update_card(write_card("C001", 2, 2 * kMiB + 1000)), 0);
}

TEST_F(TeamForgeryTest, VersionThatOwnerDetachesInOutageStaysListed) {
  const wire::CatalogEntry earlier = fetch_entry(owner.get_team());
  start_outage();
  EXPECT_EQ(get_outcome_name(accept_losses(writer).result), "permission_denied");
  EXPECT_EQ(accept_losses(owner).lost_record_count, 1);
  EXPECT_EQ(fetch_entry(reader.get_team()).link(), earlier.link());
  cluster.start_nodes();
  EXPECT_EQ(read_file("Film (detached)/A002/CLIPS/clip.mov"), SeededRandom(2).generate_bytes(1000));
}

TEST_F(TeamForgeryTest, UpdateSavesFileWhoseKeyNamesOtherBytes) {
  for (const size_t size : {size_t{kMiB}, size_t{1000}}) {
    const std::string card = fmt::format("B{}", size);
    const std::string expected = SeededRandom(size).generate_bytes(size);
    Entry file = describe_file(expected);
    file.spans[0].slice.chunk = save_chunk(Payload::copy_from(std::string(size, 'x')));
    publish_file(card, file);
    EXPECT_EQ(update_card(write_card(card, size, size)), 1);
    EXPECT_TRUE(read_file("Film/" + card + "/CLIPS/clip (2).mov") == expected);
    EXPECT_EQ(update_card(drive.get_path() / card), 0);
  }
}

TEST_F(TeamForgeryTest, UpdateSavesFileWhoseChunksAreWithheld) {
  const std::string expected = SeededRandom(2).generate_bytes(kMiB);
  publish_file("B001", describe_file(expected));
  EXPECT_EQ(update_card(write_card("B001", 2, kMiB)), 1);
  EXPECT_TRUE(read_file("Film/B001/CLIPS/clip.mov") == expected);
}

TEST_F(TeamForgeryTest, CardIsAddedBesideCopyWithItsChunksButWrongHeight) {
  const std::string expected = SeededRandom(2).generate_bytes(kMiB);
  Entry file = describe_file(expected);
  file.height = 1;
  file.spans[0].slice.chunk = save_chunk(apply_keystream(file.spans[0].slice.key, expected));
  publish_file("B001", file);
  EXPECT_EQ(update_card(write_card("B001", 2, kMiB)), 1);
  EXPECT_TRUE(read_file("Film/B001/CLIPS/clip (2).mov") == expected);
}

TEST_F(TeamForgeryTest, UpdateOfCardThatAnotherMemberHasSavedPaysNothing) {
  const std::string card = write_card("B001", 2, 3 * kMiB + 1000);
  ASSERT_TRUE(is_success(put_card(writer, card)));
  const Amount spending = fetch_team_spending();
  EXPECT_EQ(update_card(card), 0);
  EXPECT_EQ(fetch_team_spending(), spending);
}

TEST_F(TeamForgeryTest, WritersVerdictIsListedAsItsReport) {
  wire::CatalogEntry entry = fetch_entry(owner.get_team());
  entry.mutable_verdict()->set_result("safe_to_erase");
  ASSERT_TRUE(is_success(append_entry(writer, entry)));
  EXPECT_EQ(fetch_verdict(owner), "writer_reports_verified");
}

}  // namespace
}  // namespace larkspur
