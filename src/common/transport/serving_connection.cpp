#include "common/transport/serving_connection.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/condition.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::transport {
namespace {

// The frames and TLS records of a request and its response.
constexpr size_t kRequestOverheadSize = 100;
constexpr Duration kAcknowledgementTimeout = 1min;

Result<Message> validate_sizes(Result<Message> response) {
  if (!response ||
      (response->body.size() <= kMaxBodySize && response->payload.get_size() <= kMaxPayloadSize)) {
    return response;
  }
  return make_error(ErrorCode::kInternal,
                    "the response has {} body and {} payload bytes, the limits are {} and {}",
                    response->body.size(), response->payload.get_size(), kMaxBodySize,
                    kMaxPayloadSize);
}

}  // namespace

// One stream, from its RequestFrame to the last byte of its response.
class ServingConnection::Request final : public IncomingRequest {
 public:
  Request(ServingConnection& connection, const RequestFrame& head,
          RequestBudget::Reservation reservation)
      : connection_(connection),
        reservation_(std::move(reservation)),
        incoming_(head.stream_id, head.priority, head.body_size, head.payload_size,
                  head.get_inline_size()),
        payload_ended_(connection.get_context().loop),
        response_credit_(head.response_credit),
        timer_(connection.get_context().loop) {
    method = head.method;
    priority = head.priority;
    payload_size = head.payload_size;
    peer_key = *connection.get_peer_key();
    peer_endpoint = connection.get_peer_endpoint();
    if (incoming_.has_body()) start_handler();
  }

  Task<Result<Payload>> read_payload() override {
    const ScopeExit discard([this] { incoming_.discard_payload(); });
    connection_.accept_payload(incoming_);
    while (!incoming_.is_complete() && !is_payload_stalled_) co_await payload_ended_.wait();
    if (incoming_.is_complete()) co_return incoming_.take_payload();
    const TransportLimits& limits = connection_.get_context().limits;
    co_return make_error(ErrorCode::kTimeout, "the payload arrived at under {} bytes in {:.1f} s",
                         limits.min_progress_bytes, to_seconds(limits.progress_interval));
  }

  Result<> receive_data(std::string_view bytes) {
    const bool had_body = incoming_.has_body();
    RETURN_IF_ERROR(connection_.receive_data(incoming_, bytes));
    if (!had_body && incoming_.has_body()) start_handler();
    if (incoming_.is_complete()) payload_ended_.notify_all();
    return {};
  }

  const Payload& get_response_payload() const { return response_.payload; }

  void add_response_credit(size_t byte_count) {
    if (outgoing_) connection_.add_send_credit(*outgoing_, byte_count);
  }

  // Judges the request by what its whole connection moved since the previous check, because it may
  // be queued behind other requests. An error closes the connection.
  Result<> check_progress(uint64_t received_size, bool is_sending_slowly) {
    const TransportLimits& limits = connection_.get_context().limits;
    if (outgoing_ || incoming_.get_outstanding_size() > 0) {
      transfer_duration_ += limits.progress_interval;
    }
    if (transfer_duration_ > limits.max_transfer_duration) {
      return make_error(ErrorCode::kTimeout, "a transfer has lasted over {:.1f} s",
                        to_seconds(limits.max_transfer_duration));
    }
    if (outgoing_) {
      if (!std::exchange(had_response_at_check_, true) || !is_sending_slowly) return {};
      return make_error(ErrorCode::kTimeout, "the peer reads below the minimum rate");
    }
    const size_t expected_size =
        std::min(std::exchange(outstanding_size_at_check_, incoming_.get_outstanding_size()),
                 limits.min_progress_bytes);
    if (received_size >= expected_size) return {};
    if (!incoming_.has_body()) {
      return make_error(ErrorCode::kTimeout, "the peer sends below the minimum rate");
    }
    is_payload_stalled_ = true;
    payload_ended_.notify_all();
    return {};
  }

 private:
  // The handler starts from the loop, so that it never runs inside the connection's read.
  void start_handler() {
    body = incoming_.take_body();
    task_ = serve_request();
    timer_.schedule(0s, [this] { task_.start(); });
  }

  Task<> serve_request() {
    send_response(
        validate_sizes(co_await connection_.get_context().handler->handle_request(*this)));
  }

  void send_response(Result<Message> result) {
    std::string().swap(body);
    incoming_.discard_payload();
    ResponseFrame head{.stream_id = incoming_.get_stream_id()};
    if (result) {
      response_ = std::move(*result);
    } else {
      const Error& error = result.error();
      response_.body = error.message.substr(0, RequestBudget::kSmallSize);
      head.error_code = error.code;
      head.retry_delay_ms = std::clamp<int64_t>(error.retry_delay / 1ms, 0, UINT32_MAX);
    }
    if (!reservation_.try_resize(response_.body.size()) ||
        !connection_.try_charge_throttle(incoming_.get_priority(), response_.body.size())) {
      return refuse_response();
    }
    head.body_size = response_.body.size();
    head.payload_size = response_.payload.get_bytes().size();
    connection_.send_message(outgoing_.emplace(head, response_, priority, response_credit_));
  }

  void refuse_response() {
    const StreamId stream_id = incoming_.get_stream_id();
    response_ = {};
    connection_.send_control_frame(ResetFrame{stream_id, ResetReason::kRequestLimit});
    // A running coroutine cannot be destroyed, so the loop removes the request.
    timer_.schedule(0s, [this, stream_id] { connection_.remove_request(stream_id); });
  }

  ServingConnection& connection_;
  RequestBudget::Reservation reservation_;
  IncomingMessage incoming_;
  Duration transfer_duration_{};
  size_t outstanding_size_at_check_ = 0;
  bool is_payload_stalled_ = false;
  Condition payload_ended_;

  size_t response_credit_;
  Message response_;
  std::optional<OutgoingMessage> outgoing_;
  bool had_response_at_check_ = false;

  Timer timer_;
  Task<> task_;
};

ServingConnection::ServingConnection(ConnectionContext& context, const Endpoint& peer_endpoint)
    : Connection(context, peer_endpoint), check_timer_(context.loop) {}

ServingConnection::~ServingConnection() = default;

void ServingConnection::cancel_requests() {
  while (!requests_.empty()) {
    const StreamId stream_id = requests_.begin()->first;
    send_control_frame(ResetFrame{stream_id});
    remove_request(stream_id);
  }
}

Result<> ServingConnection::receive_request_frame(const Frame& frame) {
  if (const auto* head = std::get_if<RequestFrame>(&frame)) return begin_request(*head);
  if (std::holds_alternative<ResponseFrame>(frame)) {
    return make_error(ErrorCode::kProtocolError, "the caller sent a response");
  }
  // The frames of a request that was refused or answered early may still be in transit.
  const auto entry = requests_.find(get_stream_id(frame));
  if (entry == requests_.end()) return {};
  if (const auto* data = std::get_if<DataFrame>(&frame)) {
    return entry->second->receive_data(data->bytes);
  }
  if (const auto* credit = std::get_if<CreditFrame>(&frame)) {
    entry->second->add_response_credit(credit->byte_count);
  } else {
    remove_request(entry->first);
  }
  return {};
}

Result<> ServingConnection::begin_request(const RequestFrame& head) {
  if (requests_.contains(head.stream_id)) {
    return make_error(ErrorCode::kProtocolError, "stream {} is already open", head.stream_id);
  }
  const auto refuse_request = [&](ResetReason reason) {
    send_control_frame(ResetFrame{head.stream_id, reason});
    return Result<>();
  };
  if (!try_admit()) return refuse_request(ResetReason::kConnectionLimit);
  if (get_context().handler == nullptr) return refuse_request(ResetReason::kNoHandler);
  if (!counters_at_check_) schedule_check();
  const size_t request_size = kRequestOverheadSize + head.body_size + head.get_inline_size();
  if (!try_charge_throttle(head.priority, request_size)) {
    throttled_bytes_ += request_size;
    if (throttled_bytes_ <= RequestThrottle::kBurstSize)
      return refuse_request(ResetReason::kRequestLimit);
    return make_busy_error("the peer's refused requests exceed the rate limit");
  }
  auto reservation =
      get_context().budget.try_reserve(*get_peer_key(), get_peer_endpoint().address, head.priority,
                                       head.body_size + head.get_inline_size());
  if (!reservation) return refuse_request(ResetReason::kRequestLimit);
  // An inline payload needs no credit, so this is where it counts toward the download limit.
  get_context().download_limiter.charge_bytes(static_cast<int64_t>(head.get_inline_size()));
  has_served_ = true;
  requests_.emplace(head.stream_id,
                    std::make_unique<Request>(*this, head, std::move(*reservation)));
  return {};
}

void ServingConnection::remove_request(StreamId stream_id) {
  const auto self = shared_from_this();
  record_use();
  if (const auto entry = requests_.find(stream_id);
      !is_closed() && entry != requests_.end() && entry->second->priority > Priority::kClient &&
      entry->second->get_response_payload().get_size() > 0) {
    sent_payloads_.emplace_back(entry->second->get_response_payload(),
                                get_context().loop.get_time());
    acknowledgement_timer_.schedule(0s, [this] { release_acknowledged_payloads(); });
  }
  // The handler's destructors run after the request has left the map.
  std::ignore = requests_.extract(stream_id);
  if (requests_.empty() && throttled_bytes_ == 0) {
    check_timer_.cancel();
    counters_at_check_.reset();
  }
  on_stream_ended();
}

void ServingConnection::release_acknowledged_payloads() {
  const TimePoint now = get_context().loop.get_time();
  const uint64_t acknowledged_bytes = count_acknowledged_bytes();
  for (SentPayload& sent : sent_payloads_)
    sent.end_offset = sent.end_offset.value_or(get_counters().sent_bytes);
  // A peer that does not read occupies no link.
  const bool is_window_closed = platform::is_peer_window_closed(get_descriptor());
  std::erase_if(sent_payloads_, [&](const SentPayload& sent) {
    return sent.end_offset <= acknowledged_bytes || is_window_closed ||
           now - sent.send_time >= kAcknowledgementTimeout;
  });
  if (sent_payloads_.empty()) return;
  acknowledgement_timer_.schedule(2ms + (now - sent_payloads_.front().send_time) / 8,
                                  [this] { release_acknowledged_payloads(); });
}

void ServingConnection::stop_serving() {
  acknowledgement_timer_.cancel();
  sent_payloads_.clear();
  check_timer_.cancel();
  while (!requests_.empty()) remove_request(requests_.begin()->first);
}

void ServingConnection::schedule_check() {
  // Rounding lets the checks of many connections share one wake-up of the process.
  constexpr int kStepCount = 5;
  const Duration interval = get_context().limits.progress_interval;
  const Duration step = interval / kStepCount;
  const Duration offset = (get_context().loop.get_time().time_since_epoch() + step / 2) % step;
  counters_at_check_ = get_counters();
  check_timer_.schedule(interval + step / 2 - offset, [this] {
    if (const Result<> result = check_progress(); !result) close(result.error());
  });
}

Result<> ServingConnection::check_progress() {
  const TransportLimits& limits = get_context().limits;
  throttled_bytes_ = 0;
  const Counters& current = get_counters();
  const Counters previous = *std::exchange(counters_at_check_, std::nullopt);
  if (has_requests()) schedule_check();
  // After a drop of the rate, the kernel may need a whole interval for the bytes of one write.
  const uint64_t previous_bytes =
      std::exchange(acknowledged_bytes_at_check_, count_acknowledged_bytes());
  const bool is_sending_slowly =
      std::max(current.sent_bytes - previous.sent_bytes,
               acknowledged_bytes_at_check_ - previous_bytes) < limits.min_progress_bytes &&
      !was_upload_throttled_since(previous);
  for (const auto& [stream_id, request] : requests_) {
    RETURN_IF_ERROR(request->check_progress(
        current.received_message_bytes - previous.received_message_bytes, is_sending_slowly));
  }
  return {};
}

}  // namespace larkspur::transport
