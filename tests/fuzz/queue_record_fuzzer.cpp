// A job's and a watch's record in queue.sqlite, which has no checksum.

#include "client/queue/queue_store.hpp"
#include "fuzz_target.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {
namespace {

struct Harness {
  Harness() {
    store->add_job({}).value();
    store->add_watch({}, 0).value();
  }

  TemporaryDirectory home;
  std::shared_ptr<QueueStore> store =
      QueueStore::open(Home::locate(home.get_path()).value()).value();
  sqlite::Database database = sqlite::Database::open(home.get_path() / "queue.sqlite").value();
};

}  // namespace

std::vector<std::string> generate_seeds() {
  QueuedJob job;
  job.set_id(1);
  job.set_source("/media/CARD_A");
  job.mutable_options()->set_project_path("Film");
  job.set_state(QueuedJob::RUNNING);
  job.set_clip_range("A001 to A002");
  job.add_warnings("warning");
  job.add_copies()->set_path("/media/SSD");
  *job.mutable_error() = encode_error({ErrorCode::kBusy, "message"});
  *job.mutable_progress() = encode_progress({.phase = "saving"});
  wire::Watch watch;
  watch.set_id(1);
  watch.set_directory("/srv/Ingest");
  watch.set_settle_duration_ms(15'000);
  return {job.SerializeAsString(), watch.SerializeAsString()};
}

bool run_input(std::string_view input) {
  static Harness harness;
  for (const char* sql : {"UPDATE jobs SET record = ?", "UPDATE watches SET record = ?"})
    harness.database.execute(sql, {sqlite::Blob{input}}).value();
  const auto watches = harness.store->list_watches();
  if (watches)
    check_invariant(Json::accept(format_json(format_watch(watches->at(0)))),
                    "a watch's text is JSON");
  Result<QueuedJob> job = harness.store->read_job(1);
  if (!job) return watches.has_value();
  for (const JobCommand command : {JobCommand::kPause, JobCommand::kResume, JobCommand::kCancel}) {
    check_invariant(Json::accept(format_json(format_job(*job))), "a job's text is JSON");
    std::ignore = apply_command(*job, command, 0);
  }
  return true;
}

}  // namespace larkspur::fuzz
