#include "common/transport/transport_thread.hpp"

#include "common/core/condition.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kDialBudgetRefreshInterval = 100ms;

}  // namespace

// The thread reads only `id`. It sets the rest by posting to the caller's loop.
struct TransportThread::PendingCall {
  uint64_t id;
  Condition finished;
  std::optional<Result<CallResult>> result{};
};

Result<std::unique_ptr<TransportThread>> TransportThread::start(AsioLoop& caller_loop,
                                                                TransportOptions options) {
  std::unique_ptr<TransportThread> thread(new TransportThread(caller_loop));
  options.on_connection_changed = std::bind_front(&TransportThread::publish_connection_state,
                                                  thread.get(), &thread->published_connected_keys_);
  options.on_punched_connection_changed = std::bind_front(
      &TransportThread::publish_connection_state, thread.get(), &thread->published_punched_keys_);
  ASSIGN_OR_RETURN(thread->transport_, TlsTransport::create(thread->loop_, std::move(options)));
  thread->thread_ = std::jthread(std::bind_front(&TransportThread::run_loop, thread.get()));
  return thread;
}

TransportThread::~TransportThread() {
  loop_.post([this] { is_stopped_ = true; });
}

Task<Result<CallResult>> TransportThread::call(Destination destination, MethodId method,
                                               Message request, CallOptions options) {
  return run_on_thread([this, destination = std::move(destination), method,
                        request = std::move(request), options]() mutable {
    return transport_->call(std::move(destination), method, std::move(request), options);
  });
}

Task<Result<>> TransportThread::punch_hole(HolePunch punch) {
  CO_RETURN_IF_ERROR(
      co_await run_on_thread(std::bind_front(&TransportThread::run_punch, this, punch)));
  co_return {};
}

Task<Result<CallResult>> TransportThread::run_on_thread(
    std::function<Task<Result<CallResult>>()> start) {
  const auto pending = std::make_shared<PendingCall>(next_call_id_++, Condition(caller_loop_));
  loop_.post([this, pending, start = std::move(start)] {
    Task<>& task = running_calls_[pending->id];
    task = run_call(pending, start());
    task.start();
  });
  const ScopeExit cancel_if_running([&] {
    if (!pending->result) loop_.post([this, id = pending->id] { running_calls_.erase(id); });
  });
  co_await pending->finished.wait();
  co_return std::move(*pending->result);
}

bool TransportThread::is_connected(const PublicKey& key) const {
  const std::scoped_lock lock(published_mutex_);
  return published_connected_keys_.contains(key);
}

bool TransportThread::is_punched(const PublicKey& key) const {
  const std::scoped_lock lock(published_mutex_);
  return published_punched_keys_.contains(key);
}

double TransportThread::get_dial_budget() const {
  const std::scoped_lock lock(published_mutex_);
  return published_dial_budget_;
}

void TransportThread::disconnect(const PublicKey& key) {
  loop_.post([this, key] { transport_->disconnect(key); });
}

TransportStatistics TransportThread::get_statistics() const {
  const std::scoped_lock lock(published_mutex_);
  return published_statistics_;
}

void TransportThread::set_parameters(const NetworkParameters& parameters) {
  loop_.post([this, parameters] { transport_->follow_parameters(parameters_ = parameters); });
}

void TransportThread::set_limits(const TransportLimits& limits) {
  loop_.post([this, limits] { transport_->set_limits(limits); });
}

void TransportThread::run_loop() {
  Timer refresh_timer(loop_);
  while (!is_stopped_) {
    // The budget also recovers while there are no events.
    if (get_dial_budget() < 1) refresh_timer.schedule(kDialBudgetRefreshInterval, [] {});
    loop_.run_iteration();
    publish_counters();
  }
}

Task<> TransportThread::run_call(PendingCallPointer pending, Task<Result<CallResult>> call) {
  Result<CallResult> result = co_await call;
  // The caller may read the statistics as soon as it has the result.
  publish_counters();
  // A task cannot destroy itself.
  loop_.schedule_timer(0s, [this, id = pending->id] { running_calls_.erase(id); });
  caller_loop_.post([pending, result = std::move(result)]() mutable {
    pending->result = std::move(result);
    pending->finished.notify_all();
  });
}

Task<Result<CallResult>> TransportThread::run_punch(HolePunch punch) {
  CO_RETURN_IF_ERROR(co_await transport_->punch_hole(punch));
  co_return CallResult();
}

void TransportThread::publish_connection_state(std::set<PublicKey>* keys, const PublicKey& key,
                                               bool is_connected) {
  const std::scoped_lock lock(published_mutex_);
  if (is_connected) {
    keys->insert(key);
  } else {
    keys->erase(key);
  }
}

void TransportThread::publish_counters() {
  const std::scoped_lock lock(published_mutex_);
  published_statistics_ = transport_->get_statistics();
  published_dial_budget_ = transport_->get_dial_budget();
}

}  // namespace larkspur::transport
