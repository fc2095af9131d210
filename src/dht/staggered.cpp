#include "dht/staggered.hpp"

#include "core/task_scope.hpp"

namespace larkspur::dht {
namespace {

struct Progress {
  Condition changed;
  size_t failure_count = 0;
  bool has_succeeded = false;
};

Task<> run_attempt(Task<bool> attempt, Progress& progress) {
  if (co_await attempt) {
    progress.has_succeeded = true;
  } else {
    ++progress.failure_count;
  }
  progress.changed.notify_all();
}

}  // namespace

Task<bool> run_staggered(EventLoop& loop, Duration delay, std::vector<Task<bool>> attempts) {
  Progress progress{Condition(loop)};
  TaskScope scope(loop);
  for (Task<bool>& attempt : attempts) {
    scope.spawn(run_attempt(std::move(attempt), progress));
    co_await progress.changed.wait_for(delay);
    if (progress.has_succeeded) co_return true;
  }
  while (!progress.has_succeeded && progress.failure_count < attempts.size()) {
    co_await progress.changed.wait();
  }
  co_return progress.has_succeeded;
}

}  // namespace larkspur::dht
