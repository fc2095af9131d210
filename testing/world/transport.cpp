#include "testing/world/transport.hpp"

#include "common/core/async.hpp"
#include "common/core/check.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kHandshakeSize = 1500;  // Each way.
constexpr double kPortCheckCost = 0.25;  // In handshakes.
constexpr size_t kMaxDialCount = 128;
constexpr size_t kMaxClientDialCount = 2048;  // As with a large --nat-entries.
constexpr uint16_t kFirstEphemeralPort = 32768;

SimulatedTransport* find_transport(Host& host, uint16_t port) {
  const auto entry = host.transports_by_port.find(port);
  return entry == host.transports_by_port.end() ? nullptr : entry->second;
}

// The sender's payload may own a pool permit, which must not reach another host's thread.
Payload copy_payload(const Payload& payload) {
  return payload.get_size() > 0 ? Payload::make_size_only(payload.get_bytes(), payload.get_size())
                                : Payload();
}

void charge_received_message(HostLoop& loop, size_t body_size) {
  loop.charge_cpu(&CpuCosts::message);
  loop.charge_cpu(&CpuCosts::received_kibibyte, static_cast<double>(body_size) / kKiB);
}

Task<Result<Semaphore::Permit>> acquire_slot(Semaphore& slots) {
  co_return co_await slots.acquire();
}

bool keeps_connection(const CallOptions& options) {
  return !options.use_fresh_connection || options.keeps_connection;
}

std::optional<Duration> find_idle_timeout(const CallOptions& options) {
  return options.is_idle_timeout ? std::optional(options.timeout) : std::nullopt;
}

void attach_flow(StreamTable& streams, const Link& link, Stream& call, auto& packet,
                 const CallOptions& options) {
  // Fixed windows are independent, which is cheaper, unless the timeout depends on the connection.
  if ((options.is_idle_timeout || link.congestion_control != CongestionControl::kFixedWindow) &&
      keeps_connection(options)) {
    packet.flow_index = options.flow_index;
  }
  if (packet.message.payload.get_size() > 0 || options.max_response_payload_size > 0) {
    streams.attach_flow(call, packet.flow_index);
  }
}

std::unexpected<Error> make_timeout_error(const auto& call, bool is_dial, bool is_accepted) {
  auto error =
      make_error(ErrorCode::kTimeout, "the request to {} timed out", call.peer.endpoint.to_text());
  const CallPhase dial_phase = is_accepted ? CallPhase::kHandshake : CallPhase::kConnect;
  error.error().timeout_phase = !is_dial || call.peer_instance ? CallPhase::kRequest : dial_phase;
  return error;
}

void handle_unanswered_call(ConnectionTable& connections, const PublicKey& key, uint8_t flow_index,
                            TimePoint start_time, bool is_acknowledged,
                            const Result<CallResult>& result) {
  if (is_acknowledged && !result && result.error().code == ErrorCode::kTimeout) {
    connections.record_silence(key, start_time);
  } else {
    connections.close_connection(key, flow_index);
  }
}

void report_payload_send(Host& host, const auto* packet) {
  if (packet != nullptr)
    host.observer->observe_payload_send(packet->destination, packet->method, packet->message);
}

bool may_reuse_connection(const Endpoint& endpoint, const Destination& destination,
                          const CallOptions& options) {
  return (endpoint == destination.endpoint || !destination.may_dial) &&
         !options.use_fresh_connection;
}

}  // namespace

struct SimulatedTransport::OutgoingCall final : Stream {
  using Stream::Stream;
  void handle_reset() override {
    fail_call({ErrorCode::kConnectionFailed, "connection reset by peer"});
  }
  void fail_call(Error error) {
    if (is_complete()) return;
    result = std::unexpected(std::move(error));
    peer_instance.reset();
    changed.notify_all();
  }
  bool is_complete() const {
    return result && (!*result || received_size >= (*result)->message.payload.get_size());
  }
  // Other streams of the flow do not notify `changed`, so report_progress needs polling.
  Duration limit_wait(Duration timeout) const {
    return progress_count ? std::min<Duration>(timeout, 1s) : timeout;
  }
  void count_progress() const {
    if (progress_count) ++*progress_count;
  }
  void report_progress(TimePoint start_time, const std::optional<Task<>>& upload) const {
    const bool is_in_transit = result || (upload && !upload->is_done());
    if (progress_count && is_in_transit && has_progressed_since(start_time)) ++*progress_count;
  }

  std::shared_ptr<std::atomic<uint64_t>> progress_count;
  std::optional<PublicKey> expected_key;
  std::optional<uint32_t> peer_instance;  // Set once the peer's process has answered.
  std::optional<Semaphore::Permit> dial_slot;
  bool is_payload_requested = false;
  std::optional<Result<CallResult>> result;
};

struct SimulatedTransport::RequestPacket {
  StreamAddress caller;
  PublicKey caller_key;
  Destination destination;
  std::optional<uint32_t> connected_instance;  // Absent on a new connection.
  MethodId method = 0;
  Priority priority = Priority::kControl;
  Message message;
  TimePoint deadline{};
  std::optional<uint8_t> flow_index{};  // See StreamTable::attach_flow.
  bool shares_dial = false;             // An earlier call pays for the handshake.
  // Set if the caller serves requests over the same connection.
  std::optional<uint32_t> serving_caller_instance{};
  // Set if the dial is a port check of the connection to this process.
  std::optional<uint32_t> checked_instance{};

  bool may_check_port(const ConnectionTable::Connection* connection) const {
    return connection != nullptr && connection->endpoint == destination.endpoint &&
           serving_caller_instance;
  }
  void charge_dial(HostLoop& loop) const {
    if (has_handshake()) loop.charge_cpu(&CpuCosts::handshake);
    if (checked_instance) loop.charge_cpu(&CpuCosts::handshake, kPortCheckCost);
  }
  bool has_handshake() const { return !connected_instance && !shares_dial && !checked_instance; }
};

struct SimulatedTransport::ServedRequest final : Stream, IncomingRequest {
  explicit ServedRequest(SimulatedTransport& owner)
      : Stream(owner.streams_), transport(owner), close_timer(owner.host_.loop) {}
  void handle_reset() override {
    is_closed = true;
    transport.close_request(id);
  }
  bool is_served() const override { return true; }
  Task<Result<Payload>> read_payload() override;
  // Tells the caller the id of this end, which it needs to cancel or to send the payload.
  void announce_stream(bool is_payload_requested);

  SimulatedTransport& transport;
  Payload payload;
  std::optional<uint8_t> flow_index;
  Timer close_timer;
  Task<> task;
};

void SimulatedTransport::ServedRequest::announce_stream(bool is_payload_requested) {
  table.send_to_peer(
      *this, kHeaderSize, false,
      [is_payload_requested, instance = transport.instance_](Stream& stream, Duration) {
        auto& call = static_cast<OutgoingCall&>(stream);
        call.peer_instance = instance;
        call.dial_slot.reset();
        call.is_payload_requested |= is_payload_requested;
        call.changed.notify_all();
      });
}

Task<Result<Payload>> SimulatedTransport::ServedRequest::read_payload() {
  EventLoop& loop = transport.host_.loop;
  table.attach_flow(*this, flow_index);
  if (payload_size > 0) announce_stream(true);
  while (received_size < payload_size) {
    if (!co_await changed.wait_for(kStallTimeout) &&
        !has_progressed_since(loop.get_time() - kStallTimeout)) {
      co_return make_error(ErrorCode::kTimeout, "the payload arrives below the minimum rate");
    }
  }
  co_await sleep_for(loop, receive_end_time - loop.get_time());
  co_return std::move(payload);
}

SimulatedTransport::SimulatedTransport(Network& network, Host& host, PublicKey key,
                                       std::optional<uint16_t> listen_port)
    : network_(network),
      host_(host),
      key_(key),
      instance_(++host.transport_count),
      port_(listen_port.value_or(kFirstEphemeralPort + instance_ % kFirstEphemeralPort)),
      dial_slots_(host.loop, listen_port ? kMaxDialCount : kMaxClientDialCount),
      connections_(host),
      streams_(network, host, port_, instance_, statistics_) {
  check_invariant(host.transports_by_port.emplace(port_, this).second, "a port has one transport");
}

SimulatedTransport::~SimulatedTransport() {
  set_handler(nullptr);
  host_.transports_by_port.erase(port_);
}

Task<Result<CallResult>> SimulatedTransport::call(Destination destination, MethodId method,
                                                  Message request, CallOptions options) {
  check_invariant(
      request.body.size() <= kMaxBodySize && request.payload.get_size() <= kMaxPayloadSize,
      "a request is within the size limits");
  const TimePoint deadline = host_.loop.get_time() + options.timeout;
  if (destination.is_punched) options.flow_index = kPunchedFlowIndex;
  OutgoingCall call(streams_);
  call.peer.endpoint = destination.endpoint;
  call.expected_key = destination.key;
  RequestPacket packet{
      streams_.get_address(call),
      key_,
      destination,
      std::nullopt,
      method,
      options.priority,
      {std::move(request.body), copy_payload(request.payload), request.progress_count}};
  attach_flow(streams_, host_.link, call, packet, options);

  const auto* connection = destination.key
                               ? connections_.find_connection(*destination.key, options.flow_index)
                               : nullptr;
  const bool is_pooled = destination.key && keeps_connection(options);
  if (is_pooled && options.flow_index == 0 && handler_ != nullptr)
    packet.serving_caller_instance = instance_;
  if (connection != nullptr && may_reuse_connection(connection->endpoint, destination, options)) {
    packet.connected_instance = connection->peer_instance;
    call.peer.endpoint = packet.destination.endpoint = destination.endpoint = connection->endpoint;
  } else if (!destination.may_dial) {
    co_return make_error(ErrorCode::kConnectionFailed, "the peer has no open connection");
  } else if (packet.may_check_port(connection)) {
    packet.checked_instance = connection->peer_instance;
  } else if (call.flow && call.flow->stream_count > 1) {
    packet.shares_dial = true;
  } else if (call.dial_slot = dial_slots_.try_acquire(); !call.dial_slot) {
    auto slot = co_await run_with_timeout(host_.loop, options.timeout, acquire_slot(dial_slots_));
    if (!slot)
      co_return make_error(ErrorCode::kBusy, "all {} dial slots are in use",
                           dial_slots_.get_capacity());
    call.dial_slot = std::move(*slot);
  }

  const bool is_acknowledged =
      packet.connected_instance && network_.acknowledges_bytes(host_, destination.endpoint);
  const IpAddress address = packet.destination.endpoint.address;
  const bool is_shared = packet.serving_caller_instance.has_value();
  auto result =
      co_await exchange_messages(call, std::move(packet), deadline, find_idle_timeout(options));
  if (call.peer_instance) connections_.record_contact(address);
  if (is_pooled && call.peer_instance) {
    connections_.record_use(*destination.key, destination.endpoint, *call.peer_instance, is_shared,
                            options.flow_index);
  } else if (is_pooled && !options.use_fresh_connection) {
    handle_unanswered_call(connections_, *destination.key, options.flow_index,
                           deadline - options.timeout, is_acknowledged, result);
  }
  if (result) result->peer_endpoint = destination.endpoint;
  if (result && result->message.payload.get_size() > options.max_response_payload_size) {
    co_return make_error(ErrorCode::kProtocolError,
                         "the response payload exceeds max_response_payload_size");
  }
  co_return result;
}

Task<Result<CallResult>> SimulatedTransport::exchange_messages(
    OutgoingCall& call, RequestPacket packet, TimePoint deadline,
    std::optional<Duration> idle_timeout) {
  const TimePoint final_deadline = host_.loop.get_time() + kMaxCallDuration;
  const bool has_handshake = packet.has_handshake();
  const bool is_dial = !packet.connected_instance;
  const size_t payload_size = packet.message.payload.get_size();
  call.progress_count = std::move(packet.message.progress_count);
  const bool is_accepted = is_dial && network_.accepts_connection(host_, call.peer.endpoint);
  const auto observed = host_.observer != nullptr && payload_size > 0
                            ? std::make_unique<RequestPacket>(packet)
                            : nullptr;
  packet.deadline = deadline;
  if (is_accepted) packet.charge_dial(host_.loop);
  send_request(call.peer.endpoint.address, std::move(packet));
  EventLoop& loop = host_.loop;
  std::optional<Task<>> upload;
  while (!call.is_complete() && loop.get_time() < deadline) {
    if (std::exchange(call.is_payload_requested, false)) {
      report_payload_send(host_, observed.get());
      upload.emplace(streams_.send_blocks(call, payload_size)).start();
      // A socket takes the first bytes at once.
      call.count_progress();
    }
    const TimePoint wait_time = loop.get_time();
    co_await call.changed.wait_for(call.limit_wait(deadline - wait_time));
    call.report_progress(wait_time, upload);
    if (idle_timeout && call.has_progressed_since(deadline - *idle_timeout)) {
      deadline = std::min(call.flow->progress_time + *idle_timeout, final_deadline);
    }
  }
  if (call.result && *call.result)
    charge_received_message(host_.loop, (*call.result)->message.body.size());
  if (has_handshake && call.peer_instance) statistics_.received_bytes += kHandshakeSize;
  call.is_closed = call.is_complete();
  if (call.is_closed && call.receive_end_time > loop.get_time()) {
    co_await sleep_for(loop, std::min(call.receive_end_time, deadline) - loop.get_time());
  }
  if (call.is_closed && call.receive_end_time <= loop.get_time()) co_return std::move(*call.result);
  co_return make_timeout_error(call, is_dial, is_accepted);
}

void SimulatedTransport::send_request(const IpAddress& address, RequestPacket packet) {
  const bool is_dial = !packet.connected_instance;
  const bool has_handshake = packet.has_handshake();
  const size_t size =
      kHeaderSize + packet.message.body.size() + (has_handshake ? kHandshakeSize : 0);
  statistics_.dial_count += is_dial && !packet.shares_dial ? 1 : 0;
  statistics_.port_check_count += packet.checked_instance ? 1 : 0;
  host_.loop.charge_cpu(&CpuCosts::message);
  statistics_.sent_bytes += size;
  connections_.record_packet(address);
  if (is_dial && network_.drops_dial(host_, address)) return;
  network_.send_packet(
      host_, address, size, false, is_dial ? 2 : 0,
      [&network = network_, packet = std::move(packet)](Host& host, Duration) mutable {
        receive_request(network, host, std::move(packet));
      });
}

void SimulatedTransport::receive_request(Network& network, Host& host, RequestPacket packet) {
  SimulatedTransport* server = find_transport(host, packet.destination.endpoint.port);
  const auto refuse = [&](ErrorCode code, const char* message) {
    network.send_packet(host, packet.caller.endpoint.address, kHeaderSize, false, 0,
                        [caller = packet.caller, code, message](Host& caller_host, Duration) {
                          if (Stream* stream = StreamTable::find_stream(caller_host, caller)) {
                            static_cast<OutgoingCall*>(stream)->fail_call({code, message});
                          }
                        });
  };
  // A caller whose connection was to an earlier process has seen it close, and dials again.
  const bool is_dial = server == nullptr || packet.connected_instance != server->instance_;
  const bool is_port_check = server != nullptr && packet.checked_instance == server->instance_;
  if (is_dial && !packet.destination.may_dial)
    return refuse(ErrorCode::kConnectionFailed, "connection reset by peer");
  if (is_dial) {
    const bool has_mapping =
        server != nullptr && server->connections_.has_nat_mapping(packet.caller.endpoint.address);
    if (host.firewall == Firewall::kDrop || host.firewall == Firewall::kStall ||
        (host.firewall == Firewall::kStatefulNat && !has_mapping))
      return;
    if (server == nullptr || host.firewall == Firewall::kReject) {
      return refuse(ErrorCode::kConnectionFailed, "connection refused");
    }
    // The real listener skips the handshake of a connection that its dialler has closed.
    if (host.loop.get_time() >= packet.deadline) return;
    if (!is_port_check && network.blocks_handshake(packet.caller.endpoint.address, host)) {
      ++server->statistics_.blocked_handshake_count;
      return;
    }
  }
  if (is_port_check) {
    host.loop.charge_cpu(&CpuCosts::handshake, kPortCheckCost);
  } else if (is_dial && !packet.shares_dial) {
    host.loop.charge_cpu(&CpuCosts::handshake);
    server->statistics_.sent_bytes += kHandshakeSize;
    server->statistics_.received_bytes += kHandshakeSize;
  }
  if (packet.destination.key.value_or(server->key_) != server->key_) {
    return refuse(ErrorCode::kWrongPeer, "the peer has another key");
  }
  server->accept_request(std::move(packet));
}

void SimulatedTransport::accept_request(RequestPacket packet) {
  statistics_.received_bytes += kHeaderSize + packet.message.body.size();
  charge_received_message(host_.loop, packet.message.body.size());
  connections_.record_contact(packet.caller.endpoint.address);
  if (packet.serving_caller_instance) {
    connections_.record_use(packet.caller_key, packet.caller.endpoint,
                            *packet.serving_caller_instance, true);
  }
  auto owner = std::make_unique<ServedRequest>(*this);
  ServedRequest& request = *owner;
  served_requests_.emplace(request.id, std::move(owner));
  request.peer = packet.caller;
  request.flow_index = packet.flow_index;
  request.method = packet.method;
  request.priority = packet.priority;
  request.body = std::move(packet.message.body);
  request.payload_size = packet.message.payload.get_size();
  request.payload = std::move(packet.message.payload);
  request.peer_key = packet.caller_key;
  request.peer_endpoint = packet.caller.endpoint;
  if (host_.rewritten_source_address)
    request.peer_endpoint.address = *host_.rewritten_source_address;
  request.task = serve_request(request);
  request.task.start();
  if (!request.task.is_done()) request.announce_stream(false);
}

Task<> SimulatedTransport::serve_request(ServedRequest& request) {
  Result<Message> response = make_error(ErrorCode::kBusy, "no request handler");
  if (host_.observer != nullptr) host_.observer->observe_request(request);
  if (handler_ != nullptr) response = co_await handler_->handle_request(request);
  Result<CallResult> result;
  if (response) {
    check_invariant(response->body.size() <= kMaxBodySize, "a response is within the size limit");
    if (host_.observer != nullptr) host_.observer->observe_response(request, *response);
    result = {{std::move(response->body), copy_payload(response->payload)}, key_};
  } else {
    response.error().is_answer = true;
    result = std::unexpected(std::move(response.error()));
  }
  const size_t size =
      kHeaderSize + (result ? result->message.body.size() : result.error().message.size());
  host_.loop.charge_cpu(&CpuCosts::message);
  streams_.send_to_peer(
      request, size, false,
      [result = std::move(result), instance = instance_](Stream& stream, Duration) mutable {
        auto& call = static_cast<OutgoingCall&>(stream);
        call.peer_instance = instance;
        call.dial_slot.reset();
        if (!call.result) call.result = std::move(result);
        call.changed.notify_all();
      });
  if (response && response->payload.get_size() > 0) {
    streams_.attach_flow(request, request.flow_index);
    co_await streams_.send_blocks(request, response->payload.get_size());
  }
  // The payload, and any pool permit that it owns, is held until its blocks have left the link.
  while (request.unacknowledged_size > 0 && co_await request.changed.wait_for(kStallTimeout)) {
  }
  request.is_closed = request.unacknowledged_size == 0;
  request.close_timer.schedule(0s, [this, id = request.id] { close_request(id); });
}

void SimulatedTransport::close_request(uint64_t stream_id) {
  // The request is destroyed outside the map, because its destructor runs the handler's.
  const auto entry = served_requests_.extract(stream_id);
}

Task<Result<std::vector<Endpoint>>> SimulatedTransport::resolve_host(HostPort host_port) {
  const auto address = IpAddress::from_text(host_port.host);
  if (!address)
    co_return make_error(ErrorCode::kConnectionFailed, "host '{}' is unknown", host_port.host);
  co_return std::vector{Endpoint{*address, host_port.port}};
}

void SimulatedTransport::set_handler(RequestHandler* handler) {
  handler_ = handler;
  while (!served_requests_.empty()) close_request(served_requests_.begin()->first);
}

bool SimulatedTransport::is_connected(const PublicKey& key) const {
  return connections_.find_connection(key) != nullptr;
}

bool SimulatedTransport::is_acknowledged(const PublicKey& key) const {
  const auto* connection = connections_.find_connection(key);
  return connection != nullptr && network_.acknowledges_bytes(host_, connection->endpoint);
}

void SimulatedTransport::disconnect(const PublicKey& key) {
  connections_.close_connection(key);
  connections_.close_connection(key, kPunchedFlowIndex);
  for (const auto& [id, stream] : streams_.get_streams()) {
    auto* call = dynamic_cast<OutgoingCall*>(stream);
    if (call != nullptr && call->expected_key == key) call->handle_reset();
  }
}

std::optional<TimePoint> SimulatedTransport::get_last_contact_time(const IpAddress& address) const {
  return connections_.find_contact_time(address);
}

TransportStatistics SimulatedTransport::get_statistics() const {
  TransportStatistics statistics = statistics_;
  statistics.sent_payload_bytes -= streams_.count_queued_payload_bytes();
  statistics.connection_count = connections_.count_connections();
  return statistics;
}

}  // namespace larkspur::sim
