#pragma once

#include <memory>

#include "common/core/event_loop.hpp"
#include "common/core/task.hpp"

namespace boost::asio {
class io_context;
}

namespace larkspur {

struct AsioLoopOptions {
  // Each pool starts its threads when it first gets work.
  size_t compute_thread_count = 2;
  size_t blocking_io_thread_count = 4;
};

// The EventLoop of a real process. It runs on the thread that calls run_task or run_iteration, and
// must outlive every Task, Timer and transport that uses it. Its destructor waits for running
// offloaded work and discards queued work.
//
// Before it fires an expired timer it handles the sockets that are ready, so that a process that
// was paused reads the responses that arrived meanwhile instead of reporting timeouts.
class AsioLoop final : public EventLoop {
 public:
  explicit AsioLoop(AsioLoopOptions options = {});
  ~AsioLoop() override;

  TimePoint get_time() const override;
  UnixTime get_unix_time() const override;
  TimerId schedule_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override;
  void offload_work(WorkKind kind, Callback work, Callback completion) override;

  // Enlarges the pool of `kind` for good, to replace threads that are blocked.
  void add_threads(WorkKind kind, size_t count);

  // Runs the loop until `task` is done, and returns its result. It may be called repeatedly.
  template <typename T>
  T run_task(Task<T> task) {
    task.start();
    while (!task.is_done()) run_iteration();
    return task.await_resume();
  }

  // Runs callbacks that are ready, after waiting for one if there is none.
  void run_iteration();

  // Calls `callback` on the loop. Thread-safe, unlike all other methods. The callback is destroyed
  // without being called if the loop is destroyed first.
  void post(Callback callback);

  // Returns the number of the next SIGINT or SIGTERM. The two signals have their default action
  // while no such Task is waiting, so a second signal ends a process that is slow to shut down.
  Task<int> wait_for_stop_signal();

  // For Asio objects whose handlers run on this loop.
  boost::asio::io_context& get_io_context();

 private:
  friend class WatchedSocket;
  struct State;

  std::unique_ptr<State> state_;
};

// Owns a non-blocking socket and reports its readiness on an AsioLoop. No callback runs after the
// destructor, which a callback may invoke.
class WatchedSocket {
 public:
  WatchedSocket(AsioLoop& loop, int descriptor, Callback on_readable, Callback on_writable);
  WatchedSocket(const WatchedSocket&) = delete;
  WatchedSocket& operator=(const WatchedSocket&) = delete;
  ~WatchedSocket();

  int get_descriptor() const;
  // Each requests one call of its callback, as soon as the socket is ready or has failed.
  void watch_readable();
  void watch_writable();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace larkspur
