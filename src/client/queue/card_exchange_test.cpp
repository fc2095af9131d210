// Ejects, exchanges and refills cards with equal names, sizes and times below jobs and a watch.

#include "client/queue/queue_fixture.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCardCount = 3;
constexpr size_t kNoCard = kCardCount;
constexpr int kStepCount = 60;

class QueueCardExchangeTest : public UploadQueueTest, public testing::WithParamInterface<int> {
 protected:
  QueueCardExchangeTest() {
    fs::create_directory(reader.parent_path());
    for (size_t index = 0; index < kCardCount; ++index) fill_card(index);
  }

  size_t choose_index(size_t count) { return random() % count; }
  fs::path get_shelf_path(size_t index) const { return drive.get_path() / std::to_string(index); }

  void fill_card(size_t index) {
    write_card(std::to_string(index), ++fill_count, 20'000);
    contents.at(index) = read_tree(get_shelf_path(index));
  }

  void insert_card(size_t index) {
    if (inserted_index != kNoCard) fs::rename(reader, get_shelf_path(inserted_index));
    if (index != kNoCard) fs::rename(get_shelf_path(index), reader);
    inserted_index = index;
  }

  // A user reuses a card once its jobs have ended.
  void refill_card(size_t index) {
    for (const auto& [id, content] : expected_contents) {
      if (content == contents.at(index) && !has_ended(read_job(id).state())) return;
    }
    insert_card(kNoCard);
    fill_card(index);
  }

  void add_card_job() {
    if (inserted_index == kNoCard) return;
    wire::UploadOptions options;
    options.set_project_path(fmt::format("Film{}", expected_contents.size()));
    options.set_is_update(choose_index(2) == 0);
    options.set_should_verify(choose_index(2) == 0);
    options.set_trusts_cache(true);
    if (choose_index(2) == 0)
      options.add_copy_directories(drive.get_path() / options.project_path());
    const auto job = world.run_task(prepare_job(loop, home, reader, options));
    expected_contents[store->add_job(job.value())->id()] = contents.at(inserted_index);
  }

  void restart_daemon() {
    crash_daemon();
    start_queue();
    start_watcher();
  }

  void take_step() {
    const size_t action = choose_index(10);
    if (action < 4) insert_card(choose_index(kCardCount + 1));
    if (action == 4) refill_card(choose_index(kCardCount));
    if (action == 5 || action == 6) add_card_job();
    if (action == 7) restart_daemon();
    if (action == 8) laptop.host.is_online = choose_index(3) > 0;
    world.run_for((1 << choose_index(14)) * 1ms);
  }

  TreeContent fetch_clips(const std::string& upload) {
    TreeContent content = fetch_tree(upload);
    std::erase_if(content, [](const auto& file) { return file.first.starts_with("ascmhl/"); });
    return content;
  }

  SeededRandom random{static_cast<uint64_t>(GetParam())};
  const fs::path reader = drive.get_path() / "Ingest/CARD";
  size_t inserted_index = kNoCard;
  uint64_t fill_count = 0;
  std::array<TreeContent, kCardCount> contents;
  std::map<int64_t, TreeContent> expected_contents;  // By job.
};

TEST_P(QueueCardExchangeTest, EachSavedJobHasItsOwnCard) {
  wire::UploadOptions options;
  options.set_project_path("Watched");
  ASSERT_TRUE(store->add_watch(prepare_watch(home, reader.parent_path(), options, 1s).value(), 0));
  start_watcher();
  for (int step = 0; step < kStepCount; ++step) take_step();
  laptop.host.is_online = true;
  for (size_t index = 0; index < kCardCount; ++index) {
    insert_card(index);
    world.run_for(7min);
  }

  for (const auto& [id, content] : expected_contents) {
    const QueuedJob job = read_job(id);
    ASSERT_EQ(job.state(), QueuedJob::SAVED) << id << ": " << job.error().message();
    EXPECT_EQ(job.is_safe_to_erase(), job.options().should_verify()) << id;
    EXPECT_EQ(fetch_clips(job.options().project_path() + "/CARD"), content) << id;
    for (const QueuedJob::Copy& copy : job.copies())
      EXPECT_EQ(read_tree(copy.path(), false), content) << id;
  }
  const TreeContent watched = fetch_tree("Watched");
  for (const TreeContent& content : contents)
    EXPECT_THAT(watched, testing::Contains(testing::Pair(testing::_, content.begin()->second)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueueCardExchangeTest, testing::Range(1, 7));

}  // namespace
}  // namespace larkspur
