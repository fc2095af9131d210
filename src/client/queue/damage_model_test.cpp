#include "client/queue/queue_fixture.hpp"
#include "client/queue/verdict_review.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur {
namespace {

using Addresses = std::set<ChunkAddress>;

Task<> add_pieces(Addresses& addresses, const TreeEntry& /*file*/,
                  const std::vector<Slice>& pieces) {
  for (const Slice& piece : pieces) addresses.insert(piece.chunk.address);
  co_return;
}

class DamageTest : public UploadQueueTest {
 protected:
  // Each clip is one chunk, which all cards with that clip share.
  int64_t save_card(const std::filesystem::path& source, const std::set<int>& clips,
                    const std::string& project, bool is_update = false) {
    for (const int clip : clips) {
      const std::filesystem::path path = source / fmt::format("{}.mov", clip);
      if (is_absent(path)) write_clip(path, clip, kMiB);
    }
    wire::UploadOptions options;
    options.set_project_path(project);
    options.set_should_verify(true);
    options.set_trusts_cache(true);
    options.set_is_update(is_update);
    const int64_t id = add_job(source, options);
    EXPECT_TRUE(world.run_until([&] { return has_ended(read_job(id).state()); }, 30min));
    world.run_for(10s);
    return id;
  }

  Addresses list_data(const std::string& upload, Addresses* all_chunks = nullptr) {
    const auto job = laptop.account->create_job();
    const LinkPath location = run_job(laptop, &Account::resolve_location, upload).value();
    Addresses data;
    const ChunkList list = world
                               .run_task(list_chunks(loop, *job, location,
                                                     std::bind_front(add_pieces, std::ref(data))))
                               .value();
    if (all_chunks != nullptr) all_chunks->insert(list.addresses.begin(), list.addresses.end());
    return data;
  }

  void lose_chunk(const ChunkAddress& address) {
    for (const sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(address);
  }
  bool is_lost(const ChunkAddress& address) {
    return std::ranges::none_of(cluster.nodes, [&](const sim::NodeHost& node) {
      return node.get_replicas().contains(address);
    });
  }

  void verify_upload(Computer& computer, const std::string& upload) {
    run_job(computer, &Account::verify_upload, upload, ProbeOptions(), ProbeObserver()).value();
  }

  QueuedJob review_job(int64_t id) {
    QueuedJob job = read_job(id);
    std::ignore = world.run_task(review_verdicts(*laptop.account, *store, std::span(&job, 1)));
    return job;
  }

  std::string get_listed_verdict(Computer& computer, const std::string& name) {
    const auto uploads = list_uploads(computer).uploads;
    return std::ranges::find(uploads, name, &wire::CatalogEntry::name)->verdict().result();
  }

  static uint64_t get_last_revision(Computer& computer) {
    return computer.account->get_catalog().get_index().get_last_revision();
  }

  // Writes the verdict as release 0.4.0 does.
  void write_earlier_verdict(const std::string& link, const std::string& result, int64_t time_s) {
    const auto job = desktop.account->create_job();
    Catalog& catalog = desktop.account->get_catalog();
    world.run_task(catalog.synchronize(*job)).value();
    const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
      entry.clear_verdict();
      entry.mutable_verdict()->set_result(result);
      entry.mutable_verdict()->set_unix_time_s(time_s);
      return {};
    };
    world.run_task(catalog.modify_upload(*job, link, set_verdict)).value();
  }

  Computer desktop{world, kit};
};

TEST_F(DamageTest, LostParityConcernsOnlyItsCardUntilItIsRepaired) {
  const int64_t first_id = save_card(card, {1, 2}, "Film");
  const int64_t second_id = save_card(drive.get_path() / "B001", {3}, "Film");
  const auto job = laptop.account->create_job();
  const Entry clip = world.run_task(laptop.account->open_location(*job, "Film/A001/1.mov")).value();
  const Stripe stripe = world
                            .run_task(job->get_reader().get_chunk_loader().read_stripe(
                                *clip.spans.at(0).slice.stripe))
                            .value();
  for (Computer* finder : {&laptop, &desktop}) {
    lose_chunk(stripe.members.back().chunk.address);
    verify_upload(*finder, "Film");
    EXPECT_TRUE(is_damaged(review_job(first_id)));
    EXPECT_TRUE(has_verdict(review_job(second_id)));
    EXPECT_TRUE(is_success(run_job(desktop, &Account::repair_upload, "Film").result));
    EXPECT_TRUE(has_verdict(review_job(first_id)));
    world.run_for(10s);
  }
}

TEST_F(DamageTest, EarlierReleaseReportsDamageThatOnlyAFullVerificationClears) {
  const int64_t id = save_card(card, {1}, "Film");
  const std::string link = read_job(id).link();
  // No time of a verdict orders the findings.
  write_earlier_verdict(link, "damaged", 4'000'000'000);
  write_earlier_verdict(link, "safe_to_erase", 4'000'000'001);
  EXPECT_TRUE(is_damaged(review_job(id)));
  EXPECT_EQ(get_listed_verdict(desktop, "Film"), "damaged");
  write_earlier_verdict(link, "intact", 5);
  EXPECT_TRUE(has_verdict(review_job(id)));
  write_earlier_verdict(link, "damaged", 4);
  EXPECT_TRUE(is_damaged(review_job(id)));
  verify_upload(desktop, "Film");
  EXPECT_TRUE(has_verdict(review_job(id)));
}

TEST_F(DamageTest, FindingsOutlastTheAbsenceOfTheirManifest) {
  const int64_t id = save_card(card, {1}, "Film");
  const std::string link = read_job(save_card(drive.get_path() / "B001", {2}, "Film")).link();
  const Slice root = Link::from_text(link).value().record;
  const auto review_without_root = [&] {
    std::map<const sim::NodeHost*,
             std::remove_cvref_t<decltype(cluster.nodes.front().get_replicas())>>
        replicas;
    for (const sim::NodeHost& node : cluster.nodes) replicas[&node] = node.get_replicas();
    lose_chunk(root.chunk.address);
    lose_chunk(root.mirror->address);
    laptop.open_account();
    EXPECT_FALSE(has_verdict(review_job(id)));
    for (const sim::NodeHost& node : cluster.nodes) node.get_replicas() = replicas.at(&node);
  };
  lose_chunk(*list_data("Film/A001").begin());
  crash_daemon();
  verify_upload(desktop, "Film");
  review_without_root();
  verify_upload(laptop, "Film/B001");
  EXPECT_TRUE(is_damaged(review_job(id)));

  ASSERT_TRUE(is_success(run_job(desktop, &Account::repair_upload, "Film").result));
  world.run_for(10s);
  review_without_root();
  EXPECT_TRUE(has_verdict(review_job(id)));
}

TEST_F(DamageTest, KnownDamageWithdrawsAVerdictWithoutTheNetwork) {
  const int64_t id = save_card(card, {1}, "Film");
  lose_chunk(*list_data("Film").begin());
  verify_upload(laptop, "Film");
  laptop.host.is_online = false;
  EXPECT_FALSE(has_verdict(review_job(id)));
  EXPECT_EQ(get_listed_verdict(laptop, "Film"), "damaged");
}

TEST_F(DamageTest, FindingWhoseRecordFailsIsPublishedOnceByALaterCommand) {
  const int64_t id = save_card(card, {1}, "Film");
  const int64_t intact_id = save_card(drive.get_path() / "B001", {2}, "Film");
  lose_chunk(*list_data("Film/A001").begin());
  desktop.transports.faults.drops_appends = true;
  verify_upload(desktop, "Film");
  EXPECT_EQ(get_listed_verdict(desktop, "Film"), "damaged");
  EXPECT_TRUE(has_verdict(review_job(id)));

  desktop.transports.faults.drops_appends = false;
  desktop.open_account();
  list_uploads(desktop);
  EXPECT_TRUE(is_damaged(review_job(id)));
  EXPECT_TRUE(has_verdict(review_job(intact_id)));
  const uint64_t revision = get_last_revision(desktop);
  list_uploads(desktop);
  EXPECT_EQ(get_last_revision(desktop), revision);

  ASSERT_TRUE(is_success(run_job(laptop, &Account::repair_upload, "Film").result));
  EXPECT_NE(get_listed_verdict(desktop, "Film"), "damaged");
}

TEST_F(DamageTest, PendingFindingOmitsRepairedChunks) {
  const int64_t id = save_card(card, {1}, "Film");
  lose_chunk(*list_data("Film").begin());
  desktop.transports.faults.drops_appends = true;
  verify_upload(desktop, "Film");
  ASSERT_TRUE(is_success(run_job(desktop, &Account::repair_upload, "Film").result));
  desktop.transports.faults.drops_appends = false;
  list_uploads(desktop);
  EXPECT_TRUE(has_verdict(review_job(id)));
}

TEST_F(DamageTest, PendingFindingOmitsChunksThatAnotherHomeHasRepaired) {
  const int64_t id = save_card(card, {1}, "Film");
  lose_chunk(*list_data("Film").begin());
  desktop.transports.faults.drops_appends = true;
  verify_upload(desktop, "Film");
  ASSERT_TRUE(is_success(run_job(laptop, &Account::repair_upload, "Film").result));
  desktop.transports.faults.drops_appends = false;
  EXPECT_NE(get_listed_verdict(desktop, "Film"), "damaged");
  EXPECT_TRUE(has_verdict(review_job(id)));
}

TEST_F(DamageTest, UnprobedPendingFindingOmitsRepairedChunks) {
  const int64_t id = save_card(card, {1}, "Film");
  lose_chunk(*list_data("Film").begin());
  desktop.transports.faults.drops_appends = true;
  verify_upload(desktop, "Film");
  // This stores the search's result, so the publication needs no node.
  ASSERT_EQ(get_listed_verdict(desktop, "Film"), "damaged");
  ASSERT_TRUE(is_success(run_job(laptop, &Account::repair_upload, "Film").result));
  desktop.transports.faults = {.is_cut_from_nodes = true};
  list_uploads(desktop);
  EXPECT_KNOWN_BUG(has_verdict(review_job(id)));
}

// Cancels the verification of `upload` after the probe of `address`.
Task<> interrupt_verification(Account& account, std::string upload, ChunkAddress address) {
  const auto job = account.create_job();
  Condition probed(job->get_loop());
  const auto on_probed = [&](const ChunkAddress& probed_address, const ChunkProbe&) {
    if (probed_address == address) probed.notify_all();
  };
  auto verification = account.verify_upload(*job, upload, {}, {.on_probed = on_probed});
  verification.start();
  co_await probed.wait_for(30min);
}

TEST_F(DamageTest, FindingOfInterruptedCommandReachesOtherHomes) {
  const int64_t id = save_card(card, {1}, "Film");
  const ChunkAddress lost_address = *list_data("Film").begin();
  lose_chunk(lost_address);
  world.run_task(interrupt_verification(*desktop.account, "Film", lost_address));
  world.run_for(10s);
  ASSERT_EQ(get_listed_verdict(desktop, "Film"), "damaged");
  EXPECT_KNOWN_BUG(is_damaged(review_job(id)));
}

// "Trailer" has the card A001, which was removed from "Film".
class RemovedCardTest : public DamageTest {
 protected:
  void SetUp() override {
    DamageTest::SetUp();
    save_card(card, {1}, "Film");
    present_id = save_card(drive.get_path() / "B001", {2}, "Film");
    earlier_link = read_job(present_id).link();
    // "Film" is then the older upload, which a repair takes first.
    run_job(desktop, &Account::remove_entry, "Film/A001").value();
    world.run_for(10s);
    shared_id = save_card(card, {1}, "Trailer");
    removed_chunk = *list_data("Trailer").begin();
  }

  void verify_all_uploads() {
    run_job(desktop, &Account::verify_all_uploads, ProbeOptions(), UploadObserver<TreeProbe>())
        .value();
  }
  void repair_all_uploads() {
    run_job(desktop, &Account::repair_all_uploads, false, UploadObserver<UploadRepair>())
        .result.value();
    world.run_for(10s);
  }

  int64_t present_id = 0;
  int64_t shared_id = 0;
  std::string earlier_link;
  ChunkAddress removed_chunk;
};

TEST_F(RemovedCardTest, RepairReportsNoDamageThatItHasRemoved) {
  lose_chunk(removed_chunk);
  repair_all_uploads();
  EXPECT_TRUE(has_verdict(review_job(shared_id)));
}

TEST_F(RemovedCardTest, RepairClearsReportedDamageOnce) {
  lose_chunk(removed_chunk);
  verify_upload(desktop, earlier_link);
  EXPECT_TRUE(is_damaged(review_job(shared_id)));
  repair_all_uploads();
  EXPECT_TRUE(has_verdict(review_job(shared_id)));
  const uint64_t revision = get_last_revision(desktop);
  verify_all_uploads();
  EXPECT_EQ(get_last_revision(desktop), revision);
}

TEST_F(RemovedCardTest, DamageIsPublishedDespiteALostRootCopyAndAFailedRecord) {
  run_job(desktop, &Account::forget_upload, "Trailer").value();
  lose_chunk(removed_chunk);
  lose_chunk(Link::from_text(earlier_link).value().record.mirror->address);
  desktop.transports.faults.drops_appends = true;
  verify_all_uploads();
  desktop.transports.faults.drops_appends = false;
  list_uploads(desktop);
  EXPECT_TRUE(has_verdict(review_job(present_id)));
  run_job(desktop, &Account::undo_edit, "Film").value();
  EXPECT_EQ(get_listed_verdict(laptop, "Film"), "damaged");
}

TEST_F(RemovedCardTest, EarlierReleaseDamagesItOnlyIfItLacksAChunk) {
  const std::string link = run_job(desktop, &Account::resolve_location, "Film")->link.to_text();
  write_earlier_verdict(link, "damaged", 1);
  write_earlier_verdict(link, "intact", 2);
  EXPECT_TRUE(has_verdict(review_job(shared_id)));
  lose_chunk(removed_chunk);
  write_earlier_verdict(link, "damaged", 3);
  write_earlier_verdict(link, "intact", 4);
  EXPECT_TRUE(is_damaged(review_job(shared_id)));
  EXPECT_TRUE(has_verdict(review_job(present_id)));
}

// The oracle is the true state of the chunks, and which of them the verifications have covered.
class DamageModelTest : public DamageTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int kClipCount = 5;

  template <typename Range>
  auto choose_item(const Range& items) {
    return *std::next(std::begin(items), static_cast<ptrdiff_t>(random() % std::size(items)));
  }

  void record_probes(const Addresses& addresses, bool is_laptop = true, bool is_listed = true) {
    for (const ChunkAddress& address : addresses) {
      if (is_lost(address)) {
        found.insert(address);
        if (!is_listed) unpublished.insert(address);
      } else {
        found.erase(address);
        if (is_laptop) unpublished.erase(address);
        if (!unpublished.contains(address)) unproved.erase(address);
      }
    }
  }

  std::string save_random_card(bool is_update) {
    const auto choose_clip = [&] { return static_cast<int>(random() % kClipCount); };
    const std::set<int> clips{choose_clip(), choose_clip()};
    const std::filesystem::path source =
        drive.get_path() / std::to_string(card_count++) / choose_item(kNames);
    const QueuedJob job = read_job(save_card(source, clips, choose_item(kProjects), is_update));
    if (job.is_safe_to_erase()) {
      Addresses& addresses = job_data[job.id()];
      for (const int clip : clips)
        addresses.merge(list_data(fmt::format("{}/{}/{}.mov", job.link(), job.path(), clip)));
      record_probes(addresses);
    }
    return fmt::format("job {} (update: {}) saves clips {} as {}/{}: {}", job.id(), is_update,
                       fmt::join(clips, ","), job.options().project_path(), job.path(),
                       job.error().message());
  }

  // Returns its description. The first three save a card, lose a chunk and find that.
  std::string run_step(size_t step) {
    constexpr std::array kFirstKinds = {0U, 4U, 7U};
    const bool is_fixed = step < kFirstKinds.size();
    const uint64_t kind = is_fixed ? kFirstKinds.at(step) : random() % 16;
    if (kind < 4) return save_random_card(kind == 3);
    const auto [job_id, addresses] = choose_item(job_data);
    if (kind < 7) {
      const ChunkAddress address = choose_item(addresses);
      lose_chunk(address);
      unproved.insert(address);
      return fmt::format("a chunk of job {} is lost", job_id);
    }
    const bool is_laptop = random() % 2 == 0;
    Computer& computer = is_laptop ? laptop : desktop;
    const std::string project = choose_item(kProjects);
    const std::string path = project + "/" + choose_item(kNames);
    const std::string link = read_job(job_id).link();
    const std::string upload = is_fixed ? link : choose_item(std::array{project, path, link});
    if (kind < 12) {
      const auto location = run_job(laptop, &Account::resolve_location, upload);
      const auto job = laptop.account->create_job();
      if (!location || !world.run_task(job->get_reader().open_entry(*location))) return "nothing";
      // No catalog entry carries the finding about a forgotten upload.
      const bool is_listed =
          laptop.account->get_catalog().get_index().find_link(location->link.to_text()).has_value();
      Computer& verifier = is_listed ? computer : laptop;
      if (kind == 11) run_job(verifier, &Account::repair_upload, upload);
      if (kind != 11) verify_upload(verifier, upload);
      record_probes(list_data(upload), &verifier == &laptop, is_listed);
      world.run_for(10s);
      return fmt::format("{} of {} (laptop: {})", kind == 11 ? "repair" : "verify", upload,
                         is_laptop);
    }
    if (kind == 12) std::ignore = run_job(computer, &Account::remove_entry, path);
    if (kind == 13)
      std::ignore =
          run_job(computer, &Account::move_entry, path, project + "/" + choose_item(kNames));
    if (kind == 14) std::ignore = run_job(computer, &Account::undo_edit, project);
    if (kind == 15) std::ignore = run_job(computer, &Account::forget_upload, project);
    return fmt::format("{} {}", std::array{"rm", "mv", "undo", "forget"}.at(kind - 12), path);
  }

  void check_verdict(const Addresses& addresses, bool is_shown_damaged, const std::string& name) {
    const auto has_any = [&](const auto& predicate) {
      return std::ranges::any_of(addresses, predicate);
    };
    if (has_any([&](const auto& address) { return found.contains(address) && is_lost(address); })) {
      EXPECT_TRUE(is_shown_damaged) << name;
      ++damaged_count;
    } else if (!has_any([&](const auto& address) { return unproved.contains(address); })) {
      EXPECT_FALSE(is_shown_damaged) << name;
    }
  }

  static constexpr std::array kProjects = {"Film", "Trailer"};
  static constexpr std::array kNames = {"A", "B", "C"};
  SeededRandom random{GetParam()};
  int card_count = 0;
  int damaged_count = 0;
  std::map<int64_t, Addresses> job_data;
  Addresses found;        // Their latest probe has found them lost.
  Addresses unpublished;  // Only `laptop` knows their damage, so only its proof clears them.
  Addresses unproved;     // They were lost since their latest proof.
};

TEST_P(DamageModelTest, VerdictsFollowTheChunks) {
  std::string history;
  for (size_t step = 0; step < 60 && !HasFailure(); ++step) {
    history += run_step(step) + "\n";
    SCOPED_TRACE(history);
    std::vector<QueuedJob> jobs = store->list_jobs(100).value();
    ASSERT_TRUE(is_success(world.run_task(review_verdicts(*laptop.account, *store, jobs))));
    for (const QueuedJob& job : jobs) {
      if (!job_data.contains(job.id()) || is_removed(job.review())) continue;
      EXPECT_NE(has_verdict(job), is_damaged(job)) << job.id();
      check_verdict(job_data.at(job.id()), is_damaged(job), fmt::format("job {}", job.id()));
    }
    for (const wire::CatalogEntry& upload : list_uploads(laptop).uploads) {
      EXPECT_NE(upload.verdict().result(), "not_checked");
      check_verdict(list_data(upload.link()), upload.verdict().result() == "damaged",
                    upload.name());
    }
  }
  EXPECT_GT(damaged_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, DamageModelTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace larkspur
