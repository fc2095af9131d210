#pragma once

#include "client/account_api/offload_fixture.hpp"
#include "client/account_api/statement.hpp"
#include "client/queue/directory_watcher.hpp"
#include "client/queue/job_check.hpp"
#include "client/queue/queue_requests.hpp"
#include "client/queue/upload_queue.hpp"

namespace larkspur {

class UploadQueueTest : public OffloadTest {
 protected:
  UploadQueueTest() { start_queue(); }

  void start_queue() { tasks.spawn(queue.emplace(loop, *laptop.account, *store).run_jobs()); }

  void start_watcher() {
    tasks.spawn(watcher.emplace(loop, *laptop.account, *store).run_watches());
  }

  void crash_daemon() {
    tasks.cancel_all();
    queue.reset();
    watcher.reset();
    laptop.open_account();
  }

  int64_t add_job(const std::string& path, const wire::UploadOptions& options = {}) {
    return store->add_job(world.run_task(prepare_job(loop, home, path, options)).value())
        .value()
        .id();
  }

  std::vector<QueuedJob::State> list_states() {
    const std::vector<QueuedJob> jobs = store->list_jobs(100).value();
    std::vector<QueuedJob::State> states;
    std::ranges::transform(jobs, std::back_inserter(states), &QueuedJob::state);
    return states;
  }

  QueuedJob read_job(int64_t id) { return store->read_job(id).value(); }

  bool is_shown_safe(int64_t id) {
    return find_safe_deadline(home, read_job(id), to_unix_seconds(loop.get_unix_time()))
        .has_value();
  }

  // Returns the name of the result.
  std::string run_check(int64_t id) {
    const auto job = laptop.account->create_job();
    const JobCheckReport report =
        world.run_task(check_job(*laptop.account, *job, *store, read_job(id)));
    EXPECT_EQ(is_shown_safe(id), report.result.has_value());
    return QueuedJob::Check::Result_Name(read_job(id).last_check().result());
  }

  void set_balance(int64_t amount) {
    const Computer computer(world, {{world.get_random().generate_id<CipherKey>()}});
    world.run_task(Account::fetch_balance(*computer.account->create_job())).value();
    const AccountId other = computer.account->get_id();
    world
        .run_task(transfer_funds(*laptop.account->create_job(), other.to_text(),
                                 fetch_balance() - Amount{amount}, "test"))
        .value();
  }

  EventLoop& loop = laptop.host.loop;
  Home home = laptop.account->get_home();
  std::shared_ptr<QueueStore> store = QueueStore::open(home).value();
  std::optional<UploadQueue> queue;
  std::optional<DirectoryWatcher> watcher;
  TaskScope tasks{loop};
};

}  // namespace larkspur
