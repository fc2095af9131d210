#include "common/transport/connection.hpp"

#include <algorithm>

namespace larkspur::transport {
namespace {

// Urgent items are encrypted without asking the kernel for room, so this bounds what a peer that
// does not read leaves in this process.
constexpr size_t kMaxUrgentBatchSize = 8 * kKiB;
// Only a peer that provokes refusals and does not read them reaches this.
constexpr size_t kMaxQueuedControlSize = 32 * kKiB;
// Bounds how long received bytes stay in the kernel, unseen by the checks of a transfer's progress.
constexpr Duration kMaxReceiveDelay = 900ms;

}  // namespace

Connection::Connection(ConnectionContext& context, const Endpoint& peer_endpoint)
    : context_(context),
      peer_endpoint_(peer_endpoint),
      last_use_time_(context.loop.get_time()),
      upload_waiter_(bind_step(&Connection::send_batch)),
      send_timer_(context.loop) {}

void Connection::open(int descriptor, TlsRole role) {
  socket_.emplace(context_.loop, descriptor, bind_step(&Connection::receive_batch),
                  bind_step(&Connection::send_batch));
  role_ = role;
  ++context_.statistics.connection_count;
  if (role == TlsRole::kDialler) {
    socket_->watch_writable();
    if (context_.path_monitor) context_.path_monitor->add_connection(weak_from_this());
  } else {
    socket_->watch_readable();
  }
}

const Proxy* Connection::find_proxy() const {
  const auto& proxy = context_.proxy;
  return proxy && proxy->is_used_for(peer_endpoint_.address) ? proxy.get() : nullptr;
}

Result<Endpoint> Connection::get_dialled_endpoint() const {
  const Proxy* proxy = find_proxy();
  return proxy ? proxy->get_endpoint() : peer_endpoint_;
}

void Connection::send_ping(uint32_t lost_connection_id) {
  send_control_frame(CreditFrame{lost_connection_id, 0});
}

void Connection::receive_ping(uint32_t lost_connection_id) {
  const auto lost = context_.accepted_connections.find({*peer_key_, lost_connection_id});
  if (lost != context_.accepted_connections.end())
    lost->second->close({ErrorCode::kConnectionFailed, "the peer has lost the connection"});
}

void Connection::close_after_path_loss() {
  has_lost_path_ = true;
  close({ErrorCode::kConnectionFailed, "the connection's packets no longer arrive"});
}

void Connection::enter_keepalive_mode(Duration interval) {
  if (!std::exchange(is_in_keepalive_mode_, true))
    platform::enter_keepalive_mode(get_descriptor(), static_cast<int>(interval / 1s));
}

Result<> Connection::start_tls() {
  RETURN_IF_ERROR(take_socket_error(socket_->get_descriptor()));
  if (role_ == TlsRole::kDialler)
    counters_.lost_syn_count = platform::count_retransmissions(get_descriptor());
  stream_.emplace(context_.tls, context_.buffers, socket_->get_descriptor(), role_);
  if (const Proxy* proxy = role_ == TlsRole::kDialler ? find_proxy() : nullptr) {
    stream_->set_tunnel({proxy->get_settings(), proxy->get_target(peer_endpoint_)});
  }
  socket_->watch_readable();
  return role_ == TlsRole::kDialler ? continue_handshake() : Result<>();
}

void Connection::close(const Error& error) {
  if (std::exchange(is_closed_, true)) return;
  const auto self = shared_from_this();
  if (socket_) --context_.statistics.connection_count;
  if (peer_key_ && role_ == TlsRole::kListener) {
    context_.accepted_connections.erase({*peer_key_, stream_->get_connection_id()});
  } else if (peer_key_ && context_.path_monitor && (has_lost_path_ || has_calls())) {
    context_.path_monitor->record_loss(*peer_key_, stream_->get_connection_id());
  }
  stream_.reset();
  socket_.reset();
  client_credit_queue_.waiter.unlink();
  repair_credit_queue_.waiter.unlink();
  upload_waiter_.unlink();
  send_timer_.cancel();
  receive_timer_.cancel();
  on_closed(error);
}

Callback Connection::bind_step(Result<> (Connection::*step)()) {
  return [this, step] {
    const auto self = shared_from_this();
    if (const Result<> result = (this->*step)(); !result) close(result.error());
  };
}

void Connection::send_control_frame(const Frame& frame) {
  send_queue_.add_control_frame(frame);
  schedule_send();
}

void Connection::send_message(OutgoingMessage& message) {
  send_queue_.add_message(message);
  if (context_.path_monitor) context_.path_monitor->resume_checks();
  schedule_send();
}

void Connection::add_send_credit(OutgoingMessage& message, size_t byte_count) {
  send_queue_.add_credit(message, byte_count);
  schedule_send();
}

void Connection::schedule_send() {
  if (peer_key_ && !is_closed_) send_timer_.schedule(0s, bind_step(&Connection::send_batch));
}

Result<> Connection::receive_batch() {
  // The kernel still delivers the flights of a dialler that has given up.
  if (!peer_key_ && role_ == TlsRole::kListener && !has_tcp_connection()) {
    return make_error(ErrorCode::kConnectionFailed, "the peer abandoned the handshake");
  }
  if (!stream_) {
    ASSIGN_OR_RETURN(const bool may_start, inspect_first_bytes());
    if (!may_start) {
      socket_->watch_readable();
      return {};
    }
    RETURN_IF_ERROR(start_tls());
  }
  ASSIGN_OR_RETURN(const size_t size, stream_->receive());
  counters_.received_bytes += size;
  context_.statistics.received_bytes += size;
  const uint64_t previous_payload_size = context_.statistics.received_payload_bytes;
  if (!peer_key_) RETURN_IF_ERROR(continue_handshake());
  while (peer_key_ && !is_closed_) {
    ASSIGN_OR_RETURN(const std::string_view plaintext, stream_->decrypt());
    if (plaintext.empty()) break;
    RETURN_IF_ERROR(dispatch_frames(plaintext));
  }
  // Payload bytes were charged when the peer got credit for them.
  const uint64_t payload_size = context_.statistics.received_payload_bytes - previous_payload_size;
  context_.download_limiter.charge_bytes(static_cast<int64_t>(size - payload_size));

  if (send_queue_.get_control_size() > kMaxQueuedControlSize && !is_closed_) {
    RETURN_IF_ERROR(send_batch());
    if (send_queue_.get_control_size() > kMaxQueuedControlSize) {
      return make_error(ErrorCode::kProtocolError, "the peer sends requests but does not read");
    }
  }
  if (is_closed_) return {};
  // The PathMonitor would take the wait for a whole batch for silence.
  if (stream_->expect_plaintext(parser_.get_remaining_data_size(), !context_.path_monitor)) {
    receive_timer_.schedule(kMaxReceiveDelay, bind_step(&Connection::receive_batch));
  } else {
    receive_timer_.cancel();
  }
  socket_->watch_readable();
  return {};
}

Result<> Connection::continue_handshake() {
  const Result<std::optional<PublicKey>> peer_key = stream_->continue_handshake();
  // After a failure this sends the alert that tells the peer the cause.
  if (!peer_key || !*peer_key) {
    const Result<> sent = send_ciphertext();
    RETURN_IF_ERROR(peer_key);
    return sent;
  }
  peer_key_ = *peer_key;
  // The dialler's last flight shares a packet with its first requests.
  stream_->retain_ciphertext();
  if (role_ == TlsRole::kListener) {
    context_.accepted_connections[{*peer_key_, stream_->get_connection_id()}] = this;
  } else if (context_.path_monitor) {
    context_.path_monitor->report_losses(*this);
  }
  RETURN_IF_ERROR(on_established());
  schedule_send();
  return {};
}

Result<> Connection::dispatch_frames(std::string_view plaintext) {
  while (!is_closed_) {
    ASSIGN_OR_RETURN(const std::optional<Frame> frame, parser_.parse_frame(plaintext));
    if (!frame) break;
    if (const auto* credit = std::get_if<CreditFrame>(&*frame); credit && credit->byte_count == 0) {
      receive_ping(credit->stream_id);
    } else {
      RETURN_IF_ERROR(on_frame(*frame));
    }
  }
  return {};
}

Result<> Connection::receive_data(IncomingMessage& message, std::string_view bytes) {
  ASSIGN_OR_RETURN(const size_t payload_size, message.append_bytes(bytes));
  counters_.received_message_bytes += bytes.size();
  counters_.payload_bytes += payload_size;
  context_.statistics.received_payload_bytes += payload_size;
  return {};
}

void Connection::accept_payload(IncomingMessage& message) {
  if (message.get_uncredited_size() == 0) return;
  CreditQueue& queue =
      message.get_priority() > Priority::kClient ? repair_credit_queue_ : client_credit_queue_;
  const auto position = std::ranges::find_if(queue.messages, [&](const auto& queued) {
    return queued.get_priority() == Priority::kBackground &&
           message.get_priority() != Priority::kBackground;
  });
  queue.messages.insert(position, message);
  grant_credit(queue);
}

void Connection::grant_credit(CreditQueue& queue) {
  while (!queue.messages.empty()) {
    IncomingMessage& message = queue.messages.front();
    const size_t allowance =
        context_.download_limiter.request_allowance(queue.waiter, message.get_priority());
    if (allowance == 0) break;
    const auto size = static_cast<uint32_t>(std::min(allowance, message.get_uncredited_size()));
    context_.download_limiter.charge_bytes(size);
    message.add_credit(size);
    send_control_frame(CreditFrame{message.get_stream_id(), size});
    if (message.get_uncredited_size() == 0) message.unlink();
  }
}

Result<> Connection::send_batch() {
  if (!stream_) return start_tls();
  if (stream_->has_unsent_bytes()) RETURN_IF_ERROR(send_ciphertext());
  if (stream_->has_unsent_bytes() || !peer_key_) return {};

  for (size_t size = 0; size < kMaxUrgentBatchSize && send_queue_.has_urgent();) {
    size += encrypt_item(send_queue_.take_urgent());
  }
  if (!send_queue_.has_urgent()) encrypt_bulk_items();
  const uint64_t previous_sent_bytes = counters_.sent_bytes;
  RETURN_IF_ERROR(send_ciphertext());
  send_window_.lower_watermark(get_descriptor());
  if (counters_.sent_bytes > previous_sent_bytes) {
    context_.contacts.record_contact(peer_endpoint_.address, context_.loop.get_time());
  }
  // Returning to the loop between batches lets other connections and this one's input run.
  if (send_queue_.has_urgent() || send_queue_.has_long_body() ||
      (send_queue_.has_payload() && !upload_waiter_.is_linked())) {
    socket_->watch_writable();
  }
  return {};
}

void Connection::encrypt_bulk_items() {
  if (!send_queue_.has_long_body() && !send_queue_.has_payload()) return;
  size_t capacity = std::min(
      send_window_.measure_capacity(socket_->get_descriptor(), send_queue_.has_bulk_payload()),
      kMaxBatchSize);
  while (capacity > 0 && send_queue_.has_long_body()) {
    capacity -= std::min(capacity, encrypt_item(send_queue_.take_long_body(capacity)));
  }
  if (capacity == 0 || !send_queue_.has_payload()) return;

  const size_t allowance = context_.upload_limiter.request_allowance(
      upload_waiter_, send_queue_.get_top_payload_priority());
  if (allowance == 0) ++counters_.upload_limiter_wait_count;
  capacity = std::min(capacity, allowance);
  while (capacity > 0 && send_queue_.has_payload()) {
    const SendItem item = send_queue_.take_payload(capacity);
    capacity -= item.content.size();
    counters_.payload_bytes += item.content.size();
    context_.statistics.sent_payload_bytes += item.content.size();
    encrypt_item(item);
  }
}

size_t Connection::encrypt_item(const SendItem& item) {
  stream_->encrypt(item.prefix);
  stream_->encrypt(item.content);
  if (item.completed_stream_id) on_message_sent(*item.completed_stream_id);
  return item.prefix.size() + item.content.size();
}

Result<> Connection::send_ciphertext() {
  if (std::exchange(is_in_keepalive_mode_, false)) platform::leave_keepalive_mode(get_descriptor());
  ASSIGN_OR_RETURN(const size_t size, stream_->send());
  counters_.sent_bytes += size;
  context_.statistics.sent_bytes += size;
  context_.upload_limiter.charge_bytes(static_cast<int64_t>(size));
  if (stream_->has_unsent_bytes()) socket_->watch_writable();
  return {};
}

}  // namespace larkspur::transport
