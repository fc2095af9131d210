#include "client/s3/batch_spool.hpp"

#include "client/account_api/account_fixture.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::s3 {
namespace {

class BatchSpoolTest : public AccountTest {
 protected:
  static constexpr size_t kObjectSize = 700'000;

  // Pays for a commit of `object_count` objects, and interrupts it before its catalog record.
  // Returns whether the repetition of one object gets the chunks of that commit.
  bool repeat_interrupted_object(int object_count) {
    const auto job = laptop.account->create_job();
    BatchSpool spool(*job, job->get_reader(), {});
    spool.open_directory(drive.get_path());
    BatchSpool::Objects objects;
    TreeEditor editor(job->get_reader(), EditedEntry::make_directory("film"));
    for (int index = 0; index < object_count; ++index) {
      const std::vector names{fmt::format("{}.dng", index)};
      EditedEntry file{{.metadata = {.mode = 0644}}};
      file.content = Payload::copy_from(SeededRandom(index).generate_bytes(kObjectSize));
      objects[names.front()] = *file.content;
      world.run_task(editor.set_entry(names, std::move(file))).value();
    }
    world.run_task(spool.begin_batch("film", objects));
    const auto sink = world.run_task(StreamSink::open(*job, "film", "film", {})).value();
    world.run_task(editor.write_tree(sink->make_write_context())).value();
    spool.end_batch(true);
    return world.run_task(spool.save_interrupted_object("film", "1.dng", objects.at("1.dng")))
        .value()
        .has_value();
  }
};

TEST_F(BatchSpoolTest, LargeInterruptedCommitIsNotPaidAgain) {
  EXPECT_TRUE(repeat_interrupted_object(5));
}

TEST_F(BatchSpoolTest, SmallInterruptedCommitIsNotPaidAgain) {
  const bool is_reused = repeat_interrupted_object(4);
  EXPECT_KNOWN_BUG(is_reused);
}

}  // namespace
}  // namespace larkspur::s3
