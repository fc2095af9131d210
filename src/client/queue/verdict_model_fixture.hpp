#pragma once

#include "client/archive/same_content.hpp"
#include "client/queue/queue_fixture.hpp"

namespace larkspur {

// Two homes of one account exchange cards, edit, damage and restore. The oracle is the true content
// of the cards and of the nodes, and what a third computer gets back by name.
class VerdictModelTest : public OffloadTest, public testing::WithParamInterface<uint64_t> {
 protected:
  using Check = QueuedJob::Check;
  using Hashes = std::set<std::string>;

  struct KnownJob {
    TreeContent content;  // Of the card that was added.
    int64_t verified_unix_time_s = 0;
    std::optional<int64_t> safe_since_s{};  // Absent once the home has done what ends that.
  };

  // A computer with its queue and its card reader.
  struct Station {
    Station(Computer& owner, std::filesystem::path reader_path)
        : computer(owner), reader(std::move(reader_path)) {
      std::filesystem::create_directories(reader.parent_path());
    }

    Computer& computer;
    std::filesystem::path reader;
    Home home = computer.account->get_home();
    std::shared_ptr<QueueStore> store = QueueStore::open(home).value();
    std::optional<size_t> card_index;
    std::map<int64_t, KnownJob> jobs;
  };

  static constexpr size_t kCardCount = 3;
  static constexpr std::array kProjects = {"Film", "Trailer"};

  VerdictModelTest() {
    for (size_t index = 0; index < kCardCount; ++index) fill_card(get_shelf_path(index));
  }

  void run_steps(size_t step_count) {
    std::string history;
    for (size_t step = 0; step < step_count && !HasFailure(); ++step) {
      SCOPED_TRACE(history);
      Station& station = stations.at(choose_index(stations.size()));
      const std::string action = run_step(station);
      history += fmt::format("home {}: {}\n", &station - stations.data(), action);
      SCOPED_TRACE(action);
      for (Station& other : stations) check_labels(other);
    }
    EXPECT_GT(passed_count, 0);
    EXPECT_GT(failed_count, 0);
  }

  size_t choose_index(size_t count) { return random() % count; }
  auto choose_item(const auto& items) {
    return *std::next(std::begin(items), static_cast<ptrdiff_t>(choose_index(std::size(items))));
  }
  int64_t get_unix_time_s() { return to_unix_seconds(laptop.host.loop.get_unix_time()); }
  std::filesystem::path get_shelf_path(size_t index) const {
    return drive.get_path() / fmt::format("shelf{}", index);
  }

  // All cards have the same names, sizes and times, and some share a clip.
  void fill_card(const std::filesystem::path& path) {
    std::filesystem::remove_all(path);
    write_clip(path / "CLIPS/1.mov", choose_index(4), kMiB);
    write_clip(path / "CLIPS/2.mov", random(), 20'000);
    for (const char* name : {"CLIPS/1.mov", "CLIPS/2.mov"})
      std::filesystem::last_write_time(path / name, clip_time);
  }

  void exchange_card(Station& station, std::optional<size_t> index) {
    if (station.card_index)
      std::filesystem::rename(station.reader, get_shelf_path(*station.card_index));
    station.card_index = index && !is_absent(get_shelf_path(*index)) ? index : std::nullopt;
    if (station.card_index) std::filesystem::rename(get_shelf_path(*index), station.reader);
  }

  static void end_safe_labels(Station& station) {
    for (auto& [id, job] : station.jobs) job.safe_since_s.reset();
  }

  std::string run_step(Station& station) {
    const size_t kind = station.jobs.empty() ? 0 : choose_index(24);
    if (kind < 3) return save_card(station);
    if (kind < 11) return check_job_of(station, choose_item(station.jobs).first);
    if (kind < 14) {
      exchange_card(station, kind < 13 ? std::nullopt : std::optional(choose_index(kCardCount)));
      return fmt::format("the reader gets card {}", station.card_index.value_or(kCardCount));
    }
    if (kind < 15) return change_card(station);
    if (kind < 19) return edit_project(station);
    if (kind < 20) return lose_copies(station);
    if (kind < 22) return restore_chunks(station);
    if (kind < 23) return verify_project(station);
    world.run_for(8min);
    return "8 minutes pass";
  }

  std::string save_card(Station& station) {
    while (!station.card_index) exchange_card(station, choose_index(kCardCount));
    EventLoop& loop = station.computer.host.loop;
    wire::UploadOptions options;
    options.set_project_path(fmt::format("{}/Day{}", choose_item(kProjects), choose_index(2)));
    options.set_should_verify(true);
    options.set_trusts_cache(true);
    options.set_is_update(choose_index(4) == 0);
    const bool is_copied = choose_index(3) == 0;
    if (is_copied) options.add_copy_directories(drive.get_path() / std::to_string(random()));
    const QueuedJob request =
        world.run_task(prepare_job(loop, station.home, station.reader, options)).value();
    const int64_t id = station.store->add_job(request).value().id();
    end_safe_labels(station);
    KnownJob known{read_tree(station.reader)};
    // A clone that differs between the samples takes the card's place before the job reads it.
    const bool is_cloned = choose_index(8) == 0;
    if (is_cloned) damage_file(station.reader / "CLIPS/1.mov", 300'000);
    run_job_to_end(station, id, is_copied);

    const QueuedJob job = station.store->read_job(id).value();
    known.verified_unix_time_s = get_verified_unix_time_s(job);
    if (is_verified(job) && !is_cloned) {
      EXPECT_GE(known.verified_unix_time_s, job.add_unix_time_s());
      check_comes_back(job, known.content);
      known.safe_since_s = known.verified_unix_time_s;
    }
    if (job.state() == QueuedJob::SAVED) station.jobs[id] = known;
    if (is_cloned) cloned_jobs.emplace(&station, id);
    return fmt::format("job {} (update: {}, copy: {}, clone: {}) into {}: {}", id,
                       options.is_update(), is_copied, is_cloned, options.project_path(),
                       job.error().message());
  }

  // Exchanges the card once it is copied. A job that cannot end is cancelled.
  void run_job_to_end(Station& station, int64_t id, bool is_copied) {
    EventLoop& loop = station.computer.host.loop;
    const auto read_job = [&] { return station.store->read_job(id).value(); };
    {
      UploadQueue queue(loop, *station.computer.account, *station.store);
      TaskScope tasks(loop);
      tasks.spawn(queue.run_jobs());
      if (is_copied && world.run_until([&] { return read_job().is_copied(); }, 1min))
        exchange_card(station, choose_index(kCardCount));
      world.run_until([&] { return has_ended(read_job().state()); }, 3min);
    }
    std::ignore = station.store->control_job(id, JobCommand::kCancel, get_unix_time_s());
    station.computer.open_account();
    world.run_for(10s);
  }

  std::string check_job_of(Station& station, int64_t id) {
    Account& account = *station.computer.account;
    const QueuedJob before = station.store->read_job(id).value();
    KnownJob& known = station.jobs.at(id);
    const TreeContent in_reader = station.card_index ? read_tree(station.reader) : TreeContent();
    const JobCheckReport report =
        world.run_task(check_job(account, *account.create_job(), *station.store, before));
    const Check& check = report.record.last_check();
    // The check stores its result after its end.
    EXPECT_THAT(get_unix_time_s() - check.unix_time_s(), testing::AnyOf(0, 1));
    if (!report.result || station.card_index) end_safe_labels(station);
    ++(report.result ? passed_count : failed_count);
    if (report.result) {
      if (!station.card_index) EXPECT_FALSE(cloned_jobs.contains({&station, id}));
      if (!cloned_jobs.contains({&station, id}) && station.card_index)
        EXPECT_EQ(in_reader, known.content);
      check_comes_back(report.record, station.card_index ? in_reader : known.content);
      known.safe_since_s = check.unix_time_s();
      if (station.card_index) known.verified_unix_time_s = check.unix_time_s();
    } else if (check.result() == Check::REMOVED) {
      EXPECT_TRUE(has_removed_files);
    } else if (check.result() == Check::OTHER_CARD) {
      EXPECT_TRUE(cloned_jobs.contains({&station, id}) || before.has_other_instance() ||
                  (station.card_index ? in_reader != known.content : before.has_other_card()));
    } else {
      EXPECT_TRUE(has_lost_copies()) << report.result.error().message;
    }
    return fmt::format("check of job {}: {} {}", id, Check::Result_Name(check.result()),
                       check.error().message());
  }

  std::string change_card(Station& station) {
    if (!station.card_index) return "nothing";
    const size_t kind = choose_index(3);
    if (kind == 0) fill_card(station.reader);
    if (kind == 1) write_clip(station.reader / "CLIPS/3.mov", random());
    if (kind == 2) damage_file(station.reader / "CLIPS/1.mov", 700'000);
    return std::array{"the card is refilled", "a clip is added", "a byte changes"}.at(kind);
  }

  std::string edit_project(Station& station) {
    const std::string project = choose_item(kProjects);
    const auto choose_path = [&] {
      constexpr std::array kPaths = {"", "/CARD", "/CARD (2)", "/CARD/CLIPS/1.mov",
                                     "/CARD/CLIPS/2.mov"};
      return fmt::format("{}/Day{}{}", project, choose_index(2), choose_item(kPaths));
    };
    const std::string path = choose_path();
    Computer& computer = station.computer;
    const size_t kind = choose_index(8);
    bool is_removed = false;
    if (kind < 3) is_removed = run_job(computer, &Account::remove_entry, path).has_value();
    if (kind == 3) is_removed = run_job(computer, &Account::forget_upload, project).has_value();
    if (kind == 4 || kind == 5) {
      std::ignore = run_job(computer, &Account::move_entry, path,
                            fmt::format("{}/Moved{}", project, choose_index(100)));
    }
    if (kind > 5) std::ignore = run_job(computer, &Account::undo_edit, project);
    if (is_removed) end_safe_labels(station);
    has_removed_files |= is_removed;
    world.run_for(10s);
    return fmt::format(
        "{} {}", std::array{"rm", "rm", "rm", "forget", "mv", "mv", "undo", "undo"}.at(kind), path);
  }

  std::vector<ChunkAddress> list_addresses(const std::string& upload) {
    const auto job = observer.account->create_job();
    const auto location = world.run_task(observer.account->resolve_location(*job, upload));
    if (!location) return {};
    const auto list = world.run_task(list_chunks(observer.host.loop, *job, *location));
    return list ? list->addresses : std::vector<ChunkAddress>();
  }

  size_t count_copies(const ChunkAddress& address) {
    return std::ranges::count_if(cluster.nodes, [&](const sim::NodeHost& node) {
      return node.get_replicas().contains(address);
    });
  }

  bool has_lost_copies() {
    return std::ranges::any_of(lost_copies,
                               [&](const auto& copy) { return count_copies(copy.address) < 5; });
  }

  // The chunk is data, parity or manifest, and keeps no copy or four.
  std::string lose_copies(Station& station) {
    const QueuedJob job = station.store->read_job(choose_item(station.jobs).first).value();
    const auto addresses = list_addresses(choose_index(3) == 0 ? choose_item(kProjects)
                                                               : job.link() + "/" + job.path());
    if (addresses.empty()) return "nothing";
    const ChunkAddress address = choose_item(addresses);
    const size_t kept_count = choose_index(3) == 0 ? 4 : 0;
    for (const sim::NodeHost& node : cluster.nodes) {
      if (count_copies(address) <= kept_count) break;
      if (auto copy = node.get_replicas().extract(address))
        lost_copies.push_back({&node, address, std::move(copy.mapped())});
    }
    return fmt::format("a chunk keeps {} copies", kept_count);
  }

  std::string restore_chunks(Station& station) {
    if (choose_index(2) == 0) {
      std::ignore = run_job(station.computer, &Account::repair_upload, choose_item(kProjects));
      world.run_for(10s);
      return "repair";
    }
    for (LostCopy& copy : std::exchange(lost_copies, {}))
      copy.node->get_replicas().emplace(copy.address, std::move(copy.replica));
    return "the lost disks return";
  }

  std::string verify_project(Station& station) {
    const std::string project = choose_item(kProjects);
    const int64_t start_unix_time_s = get_unix_time_s();
    const auto verification = run_job(station.computer, &Account::verify_upload, project,
                                      ProbeOptions(), ProbeObserver());
    if (!verification) return "verify finds no " + project;
    if (!verification->result) end_safe_labels(station);
    size_t min_copy_count = 5;
    for (const ChunkAddress& address : list_addresses(project))
      min_copy_count = std::min(min_copy_count, count_copies(address));
    if (verification->result) EXPECT_EQ(min_copy_count, 5);
    const auto uploads = list_uploads(station.computer).uploads;
    const auto upload = std::ranges::find(uploads, project, &wire::CatalogEntry::name);
    const wire::Verdict& verdict = upload->verdict();
    EXPECT_GE(verdict.unix_time_s(), start_unix_time_s);
    EXPECT_EQ(verdict.result() == "damaged", min_copy_count == 0);
    EXPECT_EQ(verdict.result() == "intact", verification->result.has_value());
    return fmt::format("verify {}: {}", project, verdict.result());
  }

  // Each file of `content` is below a name in the catalog, and has five copies of each data chunk.
  void check_comes_back(const QueuedJob& job, const TreeContent& content) {
    const std::string directory = job.last_check().listed_path();
    const auto reader_job = observer.account->create_job();
    ArchiveReader& reader = reader_job->get_reader();
    Result<Entry> root = world.run_task(observer.account->open_location(*reader_job, directory));
    ASSERT_TRUE(is_success(root)) << directory;
    Hashes hashes;
    TreeCursor cursor(reader, *std::move(root));
    while (true) {
      const auto item = world.run_task(cursor.read_next());
      if (!item) continue;
      if (!*item) break;
      const Entry& entry = (*item)->entry;
      const auto has_copies = [&](const Span& span) {
        return count_copies(span.slice.chunk.address) >= 5;
      };
      if (entry.metadata.type != EntryType::kFile || !std::ranges::all_of(entry.spans, has_copies))
        continue;
      if (const auto bytes = world.run_task(read_stored_file(reader, entry)))
        hashes.insert(compute_sha256({*bytes}).to_hex());
    }
    for (const auto& [path, hash] : content) EXPECT_TRUE(hashes.contains(hash)) << path;
  }

  void check_labels(Station& station) {
    const int64_t unix_time_s = get_unix_time_s();
    for (const auto& [id, known] : station.jobs) {
      const QueuedJob job = station.store->read_job(id).value();
      EXPECT_EQ(get_verified_unix_time_s(job), known.verified_unix_time_s) << id;
      if (!find_safe_deadline(station.home, job, unix_time_s)) continue;
      ASSERT_TRUE(known.safe_since_s) << id;
      EXPECT_LT(unix_time_s - *known.safe_since_s, 900) << id;
    }
  }

  struct LostCopy {
    const sim::NodeHost* node;
    ChunkAddress address;
    std::remove_cvref_t<decltype(std::declval<sim::NodeHost>().get_replicas())>::mapped_type
        replica;
  };

  SeededRandom random{GetParam()};
  const std::filesystem::file_time_type clip_time =
      std::filesystem::file_time_type::clock::now() - 1h;
  Computer desktop{world, kit};
  Computer observer{world, kit};
  std::array<Station, 2> stations{Station(laptop, drive.get_path() / "laptop/CARD"),
                                  Station(desktop, drive.get_path() / "desktop/CARD")};
  std::set<std::pair<const Station*, int64_t>> cloned_jobs;
  std::vector<LostCopy> lost_copies;
  bool has_removed_files = false;
  int passed_count = 0;
  int failed_count = 0;
};

}  // namespace larkspur
