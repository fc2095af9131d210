#include "common/transport/asio_loop.hpp"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <map>
#include <stop_token>
#include <thread>
#include <vector>

#include "common/core/condition.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/timer_queue.hpp"
#include "common/platform/process.hpp"
#include "common/platform/socket.hpp"
#include "common/transport/timer_tick.hpp"

namespace larkspur {
namespace {

namespace asio = boost::asio;

// Marks the id of a timer without delay. TimerQueue keeps a slot index in the low 32 bits.
constexpr uint64_t kImmediateTimerBit = uint64_t{1} << 31;
// Callbacks that keep scheduling each other must not starve the sockets.
constexpr size_t kMaxImmediateBatchSize = 256;
constexpr Duration kMinRoundedDelay = 25 * transport::kTimerTick;
constexpr Duration kMinPollDuration = 200us;
constexpr Duration kMaxPollDuration = 1s;
constexpr size_t kHostLookupThreadCount = 4;

// Returns to the loop, so that `work` is destroyed there.
struct OffloadedWork {
  Callback work;
  Callback completion;
  void operator()() { completion(); }
};

// Creates its own threads, because the constructor of asio::thread_pool deadlocks if it cannot
// create all of them.
struct WorkerPool {
  explicit WorkerPool(size_t thread_count) { add_threads(thread_count); }

  void add_threads(size_t thread_count) {
    std::generate_n(std::back_inserter(threads), thread_count, [this] {
      return std::jthread([this](const std::stop_token& stop_token) {
        const std::stop_callback stop_queue(stop_token, [this] { queue.stop(); });
        queue.attach();
      });
    });
  }

  asio::thread_pool queue{0};
  std::vector<std::jthread> threads;
};

}  // namespace

struct AsioLoop::State {
  void run_immediate_timers() {
    for (size_t count = 0; count < kMaxImmediateBatchSize && has_immediate_timer(); ++count) {
      immediate_timers.pop_callback()();
    }
  }

  bool has_immediate_timer() const { return immediate_timers.get_next_deadline().has_value(); }

  // A wait with a timeout would set a hardware timer each time, and Asio ends it after a second.
  void schedule_wake_up(TimePoint time) {
    if (time >= wake_up_time) return;
    wake_up_timer.expires_at(wake_up_time = time);
    wake_up_timer.async_wait([this](const boost::system::error_code& error) {
      if (!error) wake_up_time = TimePoint::max();
    });
  }

  size_t get_thread_count(WorkKind kind) const {
    if (kind == WorkKind::kCompute) return options.compute_thread_count;
    if (kind == WorkKind::kBlockingIo) return options.blocking_io_thread_count;
    return kind == WorkKind::kHostLookup ? kHostLookupThreadCount : 1;
  }

  WorkerPool& get_pool(WorkKind kind) {
    return pools.try_emplace(kind, get_thread_count(kind)).first->second;
  }

  AsioLoopOptions options;
  // Timers without delay continue work that is in progress, so they precede expired timeouts.
  TimerQueue immediate_timers;
  TimerQueue delayed_timers;
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  asio::steady_timer wake_up_timer{context};
  TimePoint wake_up_time = TimePoint::max();
  std::map<WorkKind, WorkerPool> pools;
};

AsioLoop::AsioLoop(AsioLoopOptions options) : state_(std::make_unique<State>(options)) {}

AsioLoop::~AsioLoop() = default;

TimePoint AsioLoop::get_time() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

UnixTime AsioLoop::get_unix_time() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

TimerId AsioLoop::schedule_timer(Duration delay, Callback callback) {
  if (delay > 0s) {
    const TimePoint time = get_time() + delay;
    return state_->delayed_timers.add_timer(
        delay >= kMinRoundedDelay ? transport::round_up_to_tick(time) : time, std::move(callback));
  }
  const TimerId id = state_->immediate_timers.add_timer({}, std::move(callback));
  return TimerId{std::to_underlying(id) | kImmediateTimerBit};
}

void AsioLoop::cancel_timer(TimerId id) {
  const uint64_t value = std::to_underlying(id);
  TimerQueue& timers =
      (value & kImmediateTimerBit) != 0 ? state_->immediate_timers : state_->delayed_timers;
  timers.cancel_timer(TimerId{value & ~kImmediateTimerBit});
}

void AsioLoop::offload_work(WorkKind kind, Callback work, Callback completion) {
  asio::post(state_->get_pool(kind).queue,
             [&context = state_->context,
              offloaded = OffloadedWork{std::move(work), std::move(completion)}]() mutable {
               offloaded.work();
               asio::post(context, std::move(offloaded));
             });
}

void AsioLoop::add_threads(WorkKind kind, size_t count) {
  state_->get_pool(kind).add_threads(count);
}

void AsioLoop::post(Callback callback) { asio::post(state_->context, std::move(callback)); }

asio::io_context& AsioLoop::get_io_context() { return state_->context; }

Task<int> AsioLoop::wait_for_stop_signal() {
  struct Delivery {
    explicit Delivery(EventLoop& loop) : arrived(loop) {}
    Condition arrived;
    int signal_number = 0;
  };
  const auto delivery = std::make_shared<Delivery>(*this);
  // The destruction of the last signal_set restores the default actions.
  const ScopeExit restore_handlers([] { platform::emulate_default_stop_signals(); });
  asio::signal_set signals(state_->context, SIGINT, SIGTERM);
  signals.async_wait([delivery](const boost::system::error_code&, int signal_number) {
    delivery->signal_number = signal_number;
    delivery->arrived.notify_all();
  });
  co_await delivery->arrived.wait();
  co_return delivery->signal_number;
}

void AsioLoop::run_iteration() {
  State& state = *state_;
  const TimePoint start_time = get_time();
  const auto get_deadline = [&] {
    return state.delayed_timers.get_next_deadline().value_or(start_time + 1h);
  };
  if (get_deadline() <= start_time) {
    // The later the timer, the more input has accumulated. The bound keeps a saturated process
    // from starving its timers.
    const TimePoint poll_end_time = start_time + std::clamp((start_time - get_deadline()) / 2,
                                                            kMinPollDuration, kMaxPollDuration);
    do {
      state.run_immediate_timers();
    } while (state.context.poll_one() > 0 && get_time() < poll_end_time);
    state.run_immediate_timers();
    while (get_deadline() <= start_time) {
      state.delayed_timers.pop_callback()();
      state.run_immediate_timers();
    }
  } else if (state.has_immediate_timer()) {
    state.context.poll_one();
  } else {
    state.schedule_wake_up(get_deadline());
    state.context.run_one();
  }
  state.run_immediate_timers();
}

struct WatchedSocket::State {
  struct Watch {
    Callback callback;
    bool is_pending = false;
  };

  static void start_watch(const std::shared_ptr<State>& state, Watch& watch,
                          asio::socket_base::wait_type type) {
    if (std::exchange(watch.is_pending, true)) return;
    state->descriptor.async_wait(type, [state, &watch](const boost::system::error_code&) {
      watch.is_pending = false;
      if (state->descriptor.is_open()) watch.callback();
    });
  }

  // Only waits and closes, so its protocol version is arbitrary.
  asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type> descriptor;
  Watch readable;
  Watch writable;
  Watch failed;
};

WatchedSocket::WatchedSocket(AsioLoop& loop, int descriptor, Callback on_readable,
                             Callback on_writable)
    : state_(
          new State{.descriptor{loop.state_->context, asio::ip::tcp::v4(),
                                static_cast<asio::ip::tcp::socket::native_handle_type>(descriptor)},
                    .readable{std::move(on_readable)},
                    .writable{std::move(on_writable)}}) {
  if (!platform::is_failed_dial_exceptional()) return;
  state_->failed.callback = [&writable = state_->writable] {
    if (writable.is_pending) writable.callback();
  };
  State::start_watch(state_, state_->failed, asio::socket_base::wait_error);
}

WatchedSocket::~WatchedSocket() {
  boost::system::error_code ignored_error;
  std::ignore = state_->descriptor.close(ignored_error);
}

int WatchedSocket::get_descriptor() const { return state_->descriptor.native_handle(); }

void WatchedSocket::watch_readable() {
  State::start_watch(state_, state_->readable, asio::socket_base::wait_read);
}

void WatchedSocket::watch_writable() {
  State::start_watch(state_, state_->writable, asio::socket_base::wait_write);
}

}  // namespace larkspur
