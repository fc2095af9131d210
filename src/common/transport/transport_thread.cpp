#include "common/transport/transport_thread.hpp"

#include <variant>

#include "common/core/condition.hpp"
#include "common/core/scope_exit.hpp"
#include "common/transport/timer_tick.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kDialBudgetRefreshInterval = 100ms;
// Waking the caller's loop costs more than its work for a block. So the results of slower payload
// calls wait for the next tick of the timers, which all threads share.
constexpr Duration kMinBatchedCallDuration = 50 * kTimerTick;

}  // namespace

struct TransportThread::PendingCall {
  struct Request {
    Destination destination;
    MethodId method;
    Message message;
    CallOptions options;
  };

  uint64_t id;
  // The thread takes `work`, and sets `result`.
  std::variant<Request, HolePunch> work;
  std::optional<Result<CallResult>> result{};
  // Only the caller's loop uses these.
  Condition finished;
  bool is_delivered = false;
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
  return run_on_thread(std::make_shared<PendingCall>(
      next_call_id_++,
      PendingCall::Request{std::move(destination), method, std::move(request), options},
      std::nullopt, Condition(caller_loop_)));
}

Task<Result<>> TransportThread::punch_hole(HolePunch punch) {
  CO_RETURN_IF_ERROR(co_await run_on_thread(std::make_shared<PendingCall>(
      next_call_id_++, punch, std::nullopt, Condition(caller_loop_))));
  co_return {};
}

Task<Result<CallResult>> TransportThread::run_on_thread(PendingCallPointer pending) {
  loop_.post([this, pending] {
    Task<>& task = running_calls_[pending->id];
    task = run_call(pending);
    task.start();
  });
  const ScopeExit cancel_if_running([&] {
    if (!pending->is_delivered) loop_.post([this, id = pending->id] { running_calls_.erase(id); });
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

double TransportThread::get_dial_budget() const { return published_dial_budget_; }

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

Task<> TransportThread::run_call(PendingCallPointer pending) {
  const TimePoint start_time = loop_.get_time();
  bool has_payload = false;
  if (auto* request = std::get_if<PendingCall::Request>(&pending->work)) {
    has_payload =
        request->message.payload.get_size() + request->options.max_response_payload_size > 0;
    pending->result = co_await transport_->call(std::move(request->destination), request->method,
                                                std::move(request->message), request->options);
  } else {
    const Result<> result = co_await transport_->punch_hole(std::get<HolePunch>(pending->work));
    pending->result = result ? Result<CallResult>(CallResult()) : std::unexpected(result.error());
  }
  finished_calls_.push_back(std::move(pending));
  const TimePoint now = loop_.get_time();
  const bool may_wait = has_payload && now - start_time >= kMinBatchedCallDuration;
  if (may_wait && finished_calls_.size() > 1) co_return;
  // Even without a delay this is a timer, because a task cannot destroy itself.
  delivery_timer_.schedule(may_wait ? round_up_to_tick(now) - now : 0s,
                           [this] { deliver_results(); });
}

void TransportThread::deliver_results() {
  // The caller may read the statistics as soon as it has a result.
  publish_counters();
  for (const PendingCallPointer& pending : finished_calls_) running_calls_.erase(pending->id);
  caller_loop_.post([calls = std::exchange(finished_calls_, {})] {
    for (const PendingCallPointer& pending : calls) {
      pending->is_delivered = true;
      pending->finished.notify_all();
    }
  });
}

void TransportThread::publish_connection_state(std::unordered_set<PublicKey>* keys,
                                               const PublicKey& key, bool is_connected) {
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
