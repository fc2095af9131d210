#include "client/queue/queue_fixture.hpp"
#include "client/verify/stored_challenges.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

class JobCheckTest : public UploadQueueTest {
 protected:
  // Each clip is one chunk, which all cards with that clip share.
  int64_t save_card(const fs::path& source, const std::set<int>& clips,
                    const std::string& project = "Film", bool is_update = false) {
    for (const int clip : clips) {
      const fs::path path = source / fmt::format("{}.mov", clip);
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

  Slice find_piece(const std::string& file) {
    return run_job(laptop, &Account::open_location, file).value().spans.at(0).slice;
  }

  void lose_chunk(const ChunkAddress& address) {
    for (const sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(address);
  }

  void verify_upload(Computer& computer, const std::string& upload) {
    run_job(computer, &Account::verify_upload, upload, ProbeOptions(), ProbeObserver()).value();
  }

  wire::Verdict get_listed_verdict(Computer& computer) {
    return list_uploads(computer).uploads.at(0).verdict();
  }

  void eject_card() { fs::rename(card, shelf); }
  void insert_card() { fs::rename(shelf, card); }

  const fs::path shelf = drive.get_path() / "shelf";
  const fs::path other_card = drive.get_path() / "B001";
  Computer desktop{world, kit};
};

TEST_F(JobCheckTest, SafeToEraseEndsAfter15MinutesAndTheFactStays) {
  const int64_t id = save_card(card, {1});
  const int64_t verified_unix_time_s = get_verified_unix_time_s(read_job(id));
  ASSERT_GT(verified_unix_time_s, 0);
  EXPECT_TRUE(find_safe_deadline(home, read_job(id), verified_unix_time_s + 899));
  EXPECT_FALSE(find_safe_deadline(home, read_job(id), verified_unix_time_s + 900));
  EXPECT_FALSE(find_safe_deadline(home, read_job(id), verified_unix_time_s - 1));
  world.run_for(15min);
  EXPECT_FALSE(is_shown_safe(id));
  eject_card();
  EXPECT_EQ(run_check(id), "PASSED");
  EXPECT_EQ(get_verified_unix_time_s(read_job(id)), verified_unix_time_s);
}

TEST_F(JobCheckTest, ScanOfItsPathEndsSafeToErase) {
  const int64_t id = save_card(card, {1});
  save_card(other_card, {2});
  ASSERT_TRUE(is_shown_safe(id));
  eject_card();
  save_card(card, {3});
  EXPECT_FALSE(is_shown_safe(id));
  EXPECT_TRUE(is_verified(read_job(id)));
  EXPECT_EQ(run_check(id), "OTHER_CARD");
  fs::remove_all(card);
  EXPECT_EQ(run_check(id), "PASSED");
}

TEST_F(JobCheckTest, AnyRemovalOrFailedVerificationOfTheHomeEndsSafeToErase) {
  const int64_t id = save_card(card, {1});
  save_card(other_card, {2, 3}, "Trailer");
  ASSERT_TRUE(is_shown_safe(id));
  run_job(laptop, &Account::remove_entry, "Trailer/B001/2.mov").value();
  EXPECT_FALSE(is_shown_safe(id));
  ASSERT_EQ(run_check(id), "PASSED");
  verify_upload(laptop, "Trailer");
  EXPECT_TRUE(is_shown_safe(id));
  lose_chunk(find_piece("Trailer/B001/3.mov").chunk.address);
  verify_upload(laptop, "Trailer");
  EXPECT_FALSE(is_shown_safe(id));
  ASSERT_EQ(run_check(id), "PASSED");
  run_job(laptop, &Account::forget_upload, "Trailer").value();
  EXPECT_FALSE(is_shown_safe(id));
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

TEST_F(JobCheckTest, InterruptedVerificationEndsSafeToErase) {
  const int64_t id = save_card(card, {1});
  const ChunkAddress address = find_piece("Film/A001/1.mov").chunk.address;
  lose_chunk(address);
  world.run_task(interrupt_verification(*laptop.account, "Film", address));
  EXPECT_FALSE(is_shown_safe(id));
}

TEST_F(JobCheckTest, FindsDamageThatNobodyHasReportedOnlyInItsOwnCard) {
  const int64_t id = save_card(card, {1, 2});
  const int64_t other_id = save_card(other_card, {3});
  const Slice piece = find_piece("Film/A001/1.mov");
  const auto job = laptop.account->create_job();
  const Stripe stripe =
      world.run_task(job->get_reader().get_chunk_loader().read_stripe(*piece.stripe)).value();
  for (const ChunkAddress& address : {piece.chunk.address, stripe.members.back().chunk.address}) {
    lose_chunk(address);
    EXPECT_EQ(run_check(id), "DAMAGED");
    eject_card();
    EXPECT_EQ(run_check(id), "DAMAGED");
    EXPECT_EQ(run_check(other_id), "PASSED");
    EXPECT_EQ(get_listed_verdict(desktop).result(), "damaged");
    EXPECT_TRUE(is_success(run_job(desktop, &Account::repair_upload, "Film").result));
    world.run_for(10s);
    EXPECT_EQ(run_check(id), "PASSED");
    EXPECT_NE(get_listed_verdict(laptop).result(), "damaged");
    insert_card();
  }
}

TEST_F(JobCheckTest, NeedsFiveProofsOfEachChunk) {
  const int64_t id = save_card(card, {1});
  eject_card();
  const ChunkAddress address = find_piece("Film/A001/1.mov").chunk.address;
  size_t copy_count = 0;
  for (const sim::NodeHost& node : cluster.nodes) {
    if (node.get_replicas().contains(address) && ++copy_count > 4)
      node.get_replicas().erase(address);
  }
  EXPECT_EQ(run_check(id), "UNDER_REPLICATED");
  const auto verification =
      run_job(laptop, &Account::verify_all_uploads, ProbeOptions(), UploadObserver<TreeProbe>());
  EXPECT_EQ(verification.value().failures.count, 1);
}

TEST_F(JobCheckTest, CoversTheDirectoriesThatLeadToTheCardNow) {
  const int64_t id = save_card(card, {1});
  const Link link = Link::from_text(read_job(save_card(other_card, {2})).link()).value();
  lose_chunk(link.record.mirror->address);
  EXPECT_EQ(run_check(id), "DAMAGED");
  eject_card();
  EXPECT_EQ(run_check(id), "DAMAGED");
}

TEST_F(JobCheckTest, UsesEachStoredChallengeOnceAndThenDownloads) {
  const int64_t id = save_card(card, {1, 2, 3, 4});
  const auto measure_check = [&] {
    const uint64_t received_size = laptop.account->get_received_bytes();
    EXPECT_EQ(run_check(id), "PASSED");
    return laptop.account->get_received_bytes() - received_size;
  };
  eject_card();
  for (size_t count = 0; count < kStoredChallengeCount; ++count) EXPECT_LT(measure_check(), kMiB);
  EXPECT_GT(measure_check(), 4 * kMiB);
  insert_card();
  measure_check();
  eject_card();
  EXPECT_LT(measure_check(), kMiB);

  const auto job = laptop.account->create_job();
  const ChunkAddress address = find_piece("Film/A001/1.mov").chunk.address;
  const auto take_nonce = [&] {
    return world.run_task(take_stored_challenges(*job, {address})).value().at(address).nonce;
  };
  EXPECT_NE(take_nonce(), take_nonce());
}

TEST_F(JobCheckTest, FollowsTheEditsOfAnotherHome) {
  const int64_t id = save_card(card, {1, 2}, "Film/Day01");
  const int64_t other_id = save_card(other_card, {3}, "Film/Day02");
  eject_card();
  const auto check_after = [&](const auto& edit) {
    EXPECT_TRUE(is_success(edit));
    return run_check(id);
  };
  EXPECT_EQ(check_after(run_job(desktop, &Account::move_entry, "Film/Day01", "Film/Monday")),
            "PASSED");
  EXPECT_EQ(read_job(id).last_check().listed_path(), "Film/Monday/A001");
  run_job(desktop, &Account::move_entry, "Film/Monday/A001/1.mov", "Film/best.mov").value();
  EXPECT_EQ(check_after(run_job(desktop, &Account::remove_entry, "Film/Day02/B001")), "PASSED");
  EXPECT_EQ(run_check(other_id), "REMOVED");
  EXPECT_EQ(check_after(run_job(desktop, &Account::remove_entry, "Film/best.mov")), "REMOVED");
  EXPECT_EQ(check_after(run_job(desktop, &Account::undo_edit, "Film")), "PASSED");
  EXPECT_EQ(check_after(run_job(desktop, &Account::forget_upload, "Film")), "REMOVED");
}

TEST_F(JobCheckTest, ChangedCardNeedsTheCardFromThenOn) {
  const int64_t id = save_card(card, {1});
  write_clip(card / "2.mov", 2);
  EXPECT_EQ(run_check(id), "OTHER_CARD");
  eject_card();
  EXPECT_EQ(run_check(id), "OTHER_CARD");
  insert_card();
  fs::remove(card / "2.mov");
  EXPECT_EQ(run_check(id), "PASSED");
  damage_file(card / "1.mov", 700'000);
  EXPECT_EQ(run_check(id), "OTHER_CARD");
}

TEST_F(JobCheckTest, UpdateCoversOnlyItsOwnFiles) {
  const int64_t first_id = save_card(card, {1, 2}, "Film", true);
  eject_card();
  write_clip(card / "1.mov", 3, kMiB);
  const int64_t id = save_card(card, {}, "Film", true);
  EXPECT_EQ(run_check(first_id), "OTHER_CARD");
  lose_chunk(find_piece("Film/A001/2.mov").chunk.address);
  EXPECT_EQ(run_check(id), "PASSED");
  fs::remove_all(card);
  EXPECT_EQ(run_check(id), "PASSED");
  EXPECT_EQ(run_check(first_id), "DAMAGED");
  run_job(desktop, &Account::remove_entry, "Film/A001/1 (2).mov").value();
  EXPECT_EQ(run_check(id), "REMOVED");
}

TEST_F(JobCheckTest, NeedsTheNetwork) {
  const int64_t id = save_card(card, {1});
  laptop.host.is_online = false;
  EXPECT_EQ(run_check(id), "NOT_CHECKED");
}

TEST_F(JobCheckTest, UnverifiedJobNeedsItsCard) {
  write_clip(card / "1.mov", 1, kMiB);
  wire::UploadOptions options;
  options.set_trusts_cache(true);
  const int64_t id = add_job(card, options);
  world.run_for(1min);
  eject_card();
  EXPECT_EQ(run_check(id), "NOT_CHECKED");
  insert_card();
  EXPECT_EQ(run_check(id), "PASSED");
  EXPECT_TRUE(is_verified(read_job(id)));
  eject_card();
  EXPECT_EQ(run_check(id), "NOT_CHECKED");
}

TEST_F(JobCheckTest, RepeatsItsProofsAfterASuspend) {
  const int64_t id = save_card(card, {1});
  const ChunkAddress address = find_piece("Film/A001/1.mov").chunk.address;
  eject_card();
  const auto job = laptop.account->create_job();
  auto check = check_job(*laptop.account, *job, *store, read_job(id));
  check.start();
  const auto has_all_proofs = [&] {
    const ProgressSnapshot progress = job->sample_progress();
    return progress.phase == "probing" && progress.total > 0 &&
           progress.completed == progress.total;
  };
  ASSERT_TRUE(world.run_until(has_all_proofs, 1min));
  ASSERT_TRUE(read_job(id).last_check().has_card()) << "the check has ended already";
  laptop.host.loop.set_clock_offset(8h);
  lose_chunk(address);
  world.run_for(10min);
  EXPECT_EQ(read_job(id).last_check().result(), QueuedJob::Check::DAMAGED);
}

TEST_F(JobCheckTest, JobRepeatsItsVerificationAfterASuspend) {
  write_clip(card / "1.mov", 1, kMiB);
  wire::UploadOptions options;
  options.set_should_verify(true);
  options.set_trusts_cache(true);
  const int64_t id = add_job(card, options);
  const auto has_lease = [&] {
    const fs::path directory = home.get_directory() / "check-leases";
    return !is_absent(directory) && !fs::is_empty(directory);
  };
  ASSERT_TRUE(world.run_until(has_lease, 1min));
  world.run_for(5ms);
  laptop.host.loop.set_clock_offset(8h);
  ASSERT_TRUE(world.run_until([&] { return read_job(id).has_error(); }, 5min));
  EXPECT_THAT(read_job(id).error().message(), testing::HasSubstr("suspended"));
  EXPECT_FALSE(is_verified(read_job(id)));
  EXPECT_TRUE(world.run_until([&] { return is_shown_safe(id); }, 10min));
}

TEST_F(JobCheckTest, OwnLinkOpensOnlyTheCard) {
  save_card(other_card, {2});
  EXPECT_EQ(fetch_tree(read_job(save_card(card, {1})).own_link()), read_tree(card));
}

}  // namespace
}  // namespace larkspur
