#include "common/transport/calling_connection.hpp"

#include <algorithm>
#include <array>

#include "common/core/async.hpp"
#include "common/core/housekeeping.hpp"
#include "common/core/scope_exit.hpp"
#include "common/rpc/peer_error.hpp"

namespace larkspur::transport {
namespace {

// A caller with a timeout of its own cancels instead of timing out. After this much silence that
// counts as a timeout.
constexpr Duration kMaxSilenceBeforeCancel = 5s;
constexpr Duration kProgressReportInterval = 1s;
// Below the delay after which a probe is hedged.
constexpr Duration kOverdueTime = 2s;
// Below the 4 minutes after which the strictest common NATs forget an idle connection.
constexpr Duration kKeepaliveInterval = 220s;

Error describe_reset(ResetReason reason) {
  constexpr std::array<std::string_view, 4> kCauses = {
      "cancelled the request", "is not serving requests", "is at its connection limit",
      "is at its request limit"};
  return {ErrorCode::kBusy, fmt::format("the peer {}", kCauses.at(std::to_underlying(reason))),
          kBusyRetryDelay, true};
}

}  // namespace

struct CallingConnection::Call {
  RequestFrame request_head;
  size_t max_response_payload_size;
  TimePoint start_time;
  Counters counters_at_start;
  OutgoingMessage request;
  Condition finished;

  bool has_peer_reacted = false;
  ResponseFrame response_head{};
  std::optional<IncomingMessage> response{};
  std::optional<Outcome> outcome{};
};

CallingConnection::CallingConnection(ConnectionContext& context, const Endpoint& peer_endpoint,
                                     TlsRole role)
    : ServingConnection(context, peer_endpoint),
      own_stream_bit_(role == TlsRole::kListener ? kListenerStreamBit : 0) {}

Task<CallingConnection::Outcome> CallingConnection::run_call(MethodId method,
                                                             const Message& request,
                                                             CallOptions options) {
  ConnectionContext& context = get_context();
  const size_t max_response_size = std::min(options.max_response_payload_size, kMaxPayloadSize);
  const RequestFrame head{.stream_id = allocate_stream_id(),
                          .method = method,
                          .priority = options.priority,
                          .body_size = static_cast<uint32_t>(request.body.size()),
                          .payload_size = static_cast<uint32_t>(request.payload.get_bytes().size()),
                          .response_credit = context.download_limiter.is_limited()
                                                 ? 0
                                                 : static_cast<uint32_t>(max_response_size)};
  Call call{.request_head = head,
            .max_response_payload_size = max_response_size,
            .start_time = context.loop.get_time(),
            .counters_at_start = get_counters(),
            .request{head, request, options.priority, head.get_inline_size()},
            .finished = Condition(context.loop)};
  const bool was_established = get_peer_key().has_value();
  calls_.emplace(head.stream_id, &call);
  send_message(call.request);

  const ScopeExit cancel_if_running([&] {
    if (!call.outcome) cancel_call(call, {}, false);
  });
  Task<> reporter;
  if (request.progress_count) {
    reporter = report_progress(call, *request.progress_count);
    reporter.start();
  }
  while (true) {
    const uint64_t payload_bytes = get_counters().payload_bytes;
    const bool was_sending = call.request.has_unsent_payload();
    const bool was_queued = options.is_idle_timeout && has_preceding_call(call);
    co_await call.finished.wait_for(options.timeout);
    if (call.outcome || !options.is_idle_timeout || get_counters().payload_bytes == payload_bytes ||
        context.loop.get_time() - call.start_time >= kMaxCallDuration) {
      break;
    }
    const bool is_in_transit = call.response || (was_sending && call.has_peer_reacted);
    if (!is_in_transit && !was_queued && !has_preceding_call(call)) break;
  }
  if (!call.outcome) cancel_call(call, describe_timeout(options.timeout), true);
  call.outcome->was_stale &= was_established;
  co_return std::move(*call.outcome);
}

bool CallingConnection::has_preceding_call(const Call& call) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) {
    const Call& other = *entry.second;
    return other.request_head.payload_size + other.max_response_payload_size > 0 &&
           (other.request_head.stream_id < call.request_head.stream_id ||
            other.request_head.priority < call.request_head.priority);
  });
}

Task<> CallingConnection::report_progress(const Call& call, std::atomic<uint64_t>& progress_count) {
  while (true) {
    const uint64_t payload_bytes = get_counters().payload_bytes;
    co_await sleep_for(get_context().loop, kProgressReportInterval);
    if ((call.request.has_unsent_payload() || call.response) &&
        get_counters().payload_bytes > payload_bytes) {
      ++progress_count;
    }
  }
}

void CallingConnection::share_connection() {
  shared_entry_ = get_context().shared_connections.emplace(get_peer_endpoint().address, this);
  port_check_key_ = get_port_check_key();
}

Duration CallingConnection::align_idle_timeout(Duration timeout) const {
  return shared_entry_ ? timeout + get_housekeeping_delay(get_context().loop, timeout / 6)
                       : timeout;
}

std::optional<Duration> CallingConnection::try_keep() {
  const ConnectionContext& context = get_context();
  if (!shared_entry_ || !is_reusable() || !context.keep_policy ||
      context.statistics.connection_count > context.limits.max_kept_connection_count ||
      !context.keep_policy(get_peer_key()->get_prefix())) {
    return std::nullopt;
  }
  // If two peers have dialled each other, both choose the same connection by its key.
  const auto [first, end] = context.shared_connections.equal_range(get_peer_endpoint().address);
  for (const auto& [address, other] : std::ranges::subrange(first, end)) {
    if (other->get_peer_key() == get_peer_key() && other->is_reusable() &&
        other->own_stream_bit_ != own_stream_bit_ && other->port_check_key_ < port_check_key_) {
      return std::nullopt;
    }
  }
  // The dialler's keepalives serve both ends, so the listener's only find a vanished peer.
  has_keepalives_ = true;
  enter_keepalive_mode((own_stream_bit_ == 0 ? 1 : 4) * kKeepaliveInterval);
  // Rounding lets all kept connections share one wake-up of the process.
  return 2 * kKeepaliveInterval - context.loop.get_time().time_since_epoch() % kKeepaliveInterval;
}

std::optional<PortCheckKey::Exchange> CallingConnection::begin_port_check() {
  const TimePoint now = get_context().loop.get_time();
  const auto is_overdue = [&](const auto& entry) {
    const Call& call = *entry.second;
    return now - call.start_time >= kOverdueTime &&
           count_acknowledged_bytes() <= call.counters_at_start.sent_bytes;
  };
  if (!port_check_key_ || now - port_check_time_.value_or(now) >= kOverdueTime ||
      std::ranges::any_of(calls_, is_overdue)) {
    return std::nullopt;
  }
  port_check_time_ = port_check_time_.value_or(now);
  return port_check_key_->make_exchange(allocate_stream_id());
}

void CallingConnection::abort_calls(const Error& error) {
  for (const auto& [stream_id, call] : calls_) call->has_peer_reacted = true;
  close(error);
}

void CallingConnection::release() {
  retire();
  on_stream_ended();
}

Result<> CallingConnection::on_frame(const Frame& frame) {
  return is_own_stream(get_stream_id(frame)) ? receive_response_frame(frame)
                                             : receive_request_frame(frame);
}

void CallingConnection::on_message_sent(StreamId stream_id) {
  if (!is_own_stream(stream_id)) remove_request(stream_id);
}

Result<> CallingConnection::receive_response_frame(const Frame& frame) {
  if (std::holds_alternative<RequestFrame>(frame)) {
    return make_error(ErrorCode::kProtocolError,
                      "the peer sent a request on a stream of this side");
  }
  silence_start_time_.reset();
  // The frames of a cancelled call may still be in transit.
  const auto entry = calls_.find(get_stream_id(frame));
  if (entry == calls_.end()) return {};
  Call& call = *entry->second;
  call.has_peer_reacted = true;

  if (const auto* credit = std::get_if<CreditFrame>(&frame)) {
    add_send_credit(call.request, credit->byte_count);
  } else if (const auto* reset = std::get_if<ResetFrame>(&frame)) {
    finish_call(call, name_peer(describe_reset(reset->reason)));
  } else if (const auto* head = std::get_if<ResponseFrame>(&frame)) {
    RETURN_IF_ERROR(begin_response(call, *head));
  } else if (call.response) {
    RETURN_IF_ERROR(receive_data(*call.response, std::get<DataFrame>(frame).bytes));
  } else {
    return make_error(ErrorCode::kProtocolError, "the peer sent data before a response");
  }
  if (call.response && call.response->is_complete()) complete_response(call);
  return {};
}

Result<> CallingConnection::begin_response(Call& call, const ResponseFrame& head) {
  if (call.response) return make_error(ErrorCode::kProtocolError, "the peer responded twice");
  if (head.payload_size > call.max_response_payload_size) {
    cancel_call(call,
                {ErrorCode::kProtocolError,
                 fmt::format("the response payload has {} bytes, above the limit of {}",
                             head.payload_size, call.max_response_payload_size)},
                false);
    return {};
  }
  // The handler has returned, so it no longer reads the request.
  call.request.unlink();
  call.response_head = head;
  accept_payload(call.response.emplace(head.stream_id, call.request_head.priority, head.body_size,
                                       head.payload_size, call.request_head.response_credit));
  return {};
}

void CallingConnection::complete_response(Call& call) {
  const ResponseFrame& head = call.response_head;
  Message message{call.response->take_body(), call.response->take_payload()};
  if (head.error_code) {
    finish_call(call, make_peer_error(*head.error_code, message.body, head.retry_delay_ms * 1ms));
  } else {
    finish_call(call, CallResult{std::move(message), *get_peer_key(), get_peer_endpoint()});
  }
}

void CallingConnection::cancel_call(Call& call, const Error& error, bool has_timed_out) {
  const bool was_silent =
      !get_peer_key() || get_counters().received_bytes == call.counters_at_start.received_bytes;
  const Duration elapsed = get_context().loop.get_time() - call.start_time;
  if (has_socket() && was_silent && (has_timed_out || elapsed >= kMaxSilenceBeforeCancel)) {
    handle_silence(call);
  }
  if (call.request.has_started()) send_control_frame(ResetFrame{call.request_head.stream_id});
  finish_call(call, name_peer(error));
}

void CallingConnection::handle_silence(const Call& call) {
  if (!has_tcp_connection()) return retire();
  // The handshake has its own timeout.
  if (!get_peer_key()) return;
  if (!silence_start_time_) silence_start_time_ = call.start_time;
  const Duration silence_duration = get_context().loop.get_time() - *silence_start_time_;
  if (count_acknowledged_bytes() <= call.counters_at_start.sent_bytes ||
      silence_duration >= get_context().limits.max_silence_duration) {
    retire();
  }
}

void CallingConnection::finish_call(Call& call, Result<CallResult> result) {
  calls_.erase(call.request_head.stream_id);
  call.request.unlink();
  call.response.reset();
  const bool was_stale =
      !result && result.error().code == ErrorCode::kConnectionFailed && !call.has_peer_reacted;
  if (result) get_context().throttle.record_answer(get_peer_endpoint().address);
  call.outcome.emplace(std::move(result), was_stale);
  call.finished.notify_all();
  record_use();
  on_stream_ended();
}

void CallingConnection::on_closed(const Error& error) {
  ConnectionContext& context = get_context();
  if (shared_entry_) context.shared_connections.erase(*std::exchange(shared_entry_, std::nullopt));
  if (has_keepalives_)
    context.contacts.record_contact(get_peer_endpoint().address, context.loop.get_time());
  stop_serving();
  while (!calls_.empty()) finish_call(*calls_.begin()->second, name_peer(error));
}

Error CallingConnection::describe_timeout(Duration timeout) const {
  return make_timeout_error(CallPhase::kRequest, timeout);
}

Error CallingConnection::make_timeout_error(CallPhase phase, Duration timeout) {
  constexpr std::array kPhaseNames = {"connection", "TLS handshake", "request"};
  return {.code = ErrorCode::kTimeout,
          .message = fmt::format("{} timed out after {:.1f} s",
                                 kPhaseNames.at(std::to_underlying(phase)), to_seconds(timeout)),
          .timeout_phase = phase};
}

std::unexpected<Error> CallingConnection::name_peer(Error error) const {
  error.message = fmt::format("{}: {}", get_peer_endpoint().to_text(), error.message);
  return std::unexpected(std::move(error));
}

}  // namespace larkspur::transport
