// Time dilation, as a preloaded library: the clocks of a process advance more slowly than the real
// ones, and its waits last longer. dilation.py writes the file that TESTBED_DILATION_FILE names.
// Each `hook_NAME` is exported as NAME.

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <chrono>
#include <cmath>
#include <cstdlib>
#include <cstring>

namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

// From the real monotonic time `start_ns`, at which the dilated clocks are `lag_ns` behind.
struct Segment {
  std::int64_t start_ns;
  std::int64_t lag_ns;
  double factor;
};

struct State {
  std::atomic<std::uint8_t> last_index;
  double max_factor;
  std::array<Segment, 256> segments;
};

// The controller lowers the factor no faster than an exponential decay with this time constant.
constexpr nanoseconds kFactorDecayTime = 4s;
// If the factor falls during a wait, that ends at most this late in real time.
constexpr nanoseconds kMaxWaitLateness = 5ms;

template <typename Function>
Function* find_next(const char* name) {
  return std::bit_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

const State& get_state() {
  static const State* const state = [] {
    const char* path = ::secure_getenv("TESTBED_DILATION_FILE");
    const int descriptor = path == nullptr ? -1 : ::open(path, O_RDONLY | O_CLOEXEC);
    const void* mapping = ::mmap(nullptr, sizeof(State), PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) std::abort();
    ::close(descriptor);
    return static_cast<const State*>(mapping);
  }();
  return *state;
}

double get_factor() { return get_state().segments.at(get_state().last_index).factor; }

nanoseconds to_duration(const timespec& time) {
  return std::chrono::seconds(std::min<time_t>(time.tv_sec, UINT32_MAX)) +
         nanoseconds(time.tv_nsec);
}

timespec to_timespec(nanoseconds time) {
  return {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
}

template <typename Value>
Value multiply(Value value, double factor) {
  return static_cast<Value>(static_cast<double>(value) * factor);
}

int read_real_clock(clockid_t clock, timespec* time) {
  static auto* const next = find_next<decltype(::clock_gettime)>("clock_gettime");
  return next(clock, time);
}

nanoseconds get_real_time(clockid_t clock) {
  timespec time{};
  read_real_clock(clock, &time);
  return to_duration(time);
}

nanoseconds dilate_time(clockid_t clock, nanoseconds real_time) {
  if (clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID || clock < 0) {
    // The processor seems faster. A constant divisor keeps these clocks monotonic.
    return nanoseconds(multiply(real_time.count(), 1 / get_state().max_factor));
  }
  const auto now_ns =
      (clock == CLOCK_MONOTONIC ? real_time : get_real_time(CLOCK_MONOTONIC)).count();
  const State& state = get_state();
  std::uint8_t index = state.last_index;
  while (state.segments.at(index).start_ns > now_ns) --index;
  const Segment& segment = state.segments.at(index);
  return real_time - nanoseconds(segment.lag_ns +
                                 multiply(now_ns - segment.start_ns, 1 - (1 / segment.factor)));
}

nanoseconds get_dilated_time(clockid_t clock) { return dilate_time(clock, get_real_time(clock)); }

// The result may be too short for `duration`, so the caller must check the clock afterwards.
nanoseconds compute_real_wait(nanoseconds duration) {
  if (duration <= 0ns) return 0ns;
  const std::chrono::duration<double> at_present_factor = duration * get_factor();
  const std::chrono::duration<double> at_falling_factor =
      kFactorDecayTime * std::log1p(at_present_factor / kFactorDecayTime) + kMaxWaitLateness;
  return std::max(duration,
                  std::chrono::ceil<nanoseconds>(std::min(at_present_factor, at_falling_factor)));
}

// Calls `wait` with real deadlines until it returns false for "no timeout", or `deadline` is over.
template <typename Wait>
void wait_until(clockid_t clock, nanoseconds deadline, Wait wait) {
  while (wait(to_timespec(get_real_time(clock) +
                          compute_real_wait(deadline - get_dilated_time(clock)))) &&
         get_dilated_time(clock) < deadline) {
  }
}

template <typename Poll>
int poll_with_timeout(int timeout_ms, Poll poll) {
  if (timeout_ms <= 0) return poll(timeout_ms);
  int result = 0;
  const auto deadline = get_dilated_time(CLOCK_MONOTONIC) + std::chrono::milliseconds(timeout_ms);
  wait_until(CLOCK_MONOTONIC, deadline, [&](const timespec& real_deadline) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        to_duration(real_deadline) - get_real_time(CLOCK_MONOTONIC));
    result = poll(static_cast<int>(std::clamp<std::int64_t>(timeout.count(), 0, INT32_MAX)));
    return result == 0;
  });
  return result;
}

void dilate_tcp_info(tcp_info& info) {
  const double factor = get_factor();
  for (auto* duration :
       {&info.tcpi_rto, &info.tcpi_rtt, &info.tcpi_rttvar, &info.tcpi_rcv_rtt, &info.tcpi_min_rtt,
        &info.tcpi_last_data_sent, &info.tcpi_last_data_recv, &info.tcpi_last_ack_recv}) {
    *duration = multiply(*duration, 1 / factor);
  }
  info.tcpi_delivery_rate = multiply(info.tcpi_delivery_rate, factor);
}

}  // namespace

extern "C" {

int hook_clock_gettime(clockid_t clock, timespec* time) {
  const int result = read_real_clock(clock, time);
  if (result == 0) *time = to_timespec(dilate_time(clock, to_duration(*time)));
  return result;
}

int hook_gettimeofday(timeval* time, void* /*zone*/) {
  const nanoseconds now = get_dilated_time(CLOCK_REALTIME);
  *time = {.tv_sec = now / 1s, .tv_usec = now % 1s / 1us};
  return 0;
}

time_t hook_time(time_t* result) {
  const time_t now = get_dilated_time(CLOCK_REALTIME) / 1s;
  if (result != nullptr) *result = now;
  return now;
}

int hook_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* remainder) {
  static auto* const next = find_next<decltype(::clock_nanosleep)>("clock_nanosleep");
  const nanoseconds deadline =
      to_duration(*time) + (flags == TIMER_ABSTIME ? 0ns : get_dilated_time(clock));
  int result = 0;
  wait_until(clock, deadline, [&](const timespec& real_deadline) {
    result = next(clock, TIMER_ABSTIME, &real_deadline, nullptr);
    return result == 0;
  });
  if (result != 0 && remainder != nullptr) {
    *remainder = to_timespec(std::max(0ns, deadline - get_dilated_time(clock)));
  }
  return result;
}

int hook_nanosleep(const timespec* duration, timespec* remainder) {
  const int error = hook_clock_nanosleep(CLOCK_MONOTONIC, 0, duration, remainder);
  if (error == 0) return 0;
  errno = error;
  return -1;
}

int hook_sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  static auto* const next = find_next<decltype(::sem_clockwait)>("sem_clockwait");
  int result = 0;
  wait_until(clock, to_duration(*deadline), [&](const timespec& real_deadline) {
    result = next(semaphore, clock, &real_deadline);
    return result != 0 && errno == ETIMEDOUT;
  });
  return result;
}

int hook_pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                const timespec* deadline) {
  static auto* const next = find_next<decltype(::pthread_cond_clockwait)>("pthread_cond_clockwait");
  const timespec real_deadline = to_timespec(
      get_real_time(clock) + compute_real_wait(to_duration(*deadline) - get_dilated_time(clock)));
  const int result = next(condition, mutex, clock, &real_deadline);
  // Waiting again could miss a notification, so an early timeout becomes a spurious wakeup.
  return result == ETIMEDOUT && get_dilated_time(clock) < to_duration(*deadline) ? 0 : result;
}

int hook_pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                const timespec* deadline) {
  // The condition's clock cannot be queried. No uptime is as long as the Unix time.
  const clockid_t clock = deadline->tv_sec > 1'000'000'000 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  return hook_pthread_cond_clockwait(condition, mutex, clock, deadline);
}

int hook_poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  static auto* const next = find_next<decltype(::poll)>("poll");
  return poll_with_timeout(timeout_ms,
                           [&](int real_ms) { return next(descriptors, count, real_ms); });
}

int hook_epoll_wait(int descriptor, epoll_event* events, int count, int timeout_ms) {
  static auto* const next = find_next<decltype(::epoll_wait)>("epoll_wait");
  return poll_with_timeout(timeout_ms,
                           [&](int real_ms) { return next(descriptor, events, count, real_ms); });
}

// Asio reads the clock when the timer fires, and uses an absolute time only for one that is due.
int hook_timerfd_settime(int descriptor, int flags, const itimerspec* value, itimerspec* previous) {
  static auto* const next = find_next<decltype(::timerfd_settime)>("timerfd_settime");
  itimerspec real_value = *value;
  if (flags == 0)
    real_value.it_value = to_timespec(compute_real_wait(to_duration(value->it_value)));
  return next(descriptor, flags, &real_value, previous);
}

// A connection outlives changes of the factor, and its kernel timeouts must never be too short.
int hook_setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  static auto* const next = find_next<decltype(::setsockopt)>("setsockopt");
  if (level != IPPROTO_TCP ||
      (name != TCP_USER_TIMEOUT && name != TCP_KEEPIDLE && name != TCP_KEEPINTVL)) {
    return next(descriptor, level, name, value, size);
  }
  const int timeout = multiply(*static_cast<const int*>(value), get_state().max_factor);
  return next(descriptor, level, name, &timeout, size);
}

int hook_getsockopt(int descriptor, int level, int name, void* value, socklen_t* size) {
  static auto* const next = find_next<decltype(::getsockopt)>("getsockopt");
  const int result = next(descriptor, level, name, value, size);
  if (result == 0 && level == IPPROTO_TCP && name == TCP_INFO) {
    tcp_info info{};
    const std::size_t known_size = std::min<std::size_t>(*size, sizeof info);
    std::memcpy(&info, value, known_size);
    dilate_tcp_info(info);
    std::memcpy(value, &info, known_size);
  }
  return result;
}

}  // extern "C"
