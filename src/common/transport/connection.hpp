#pragma once

#include <map>
#include <memory>
#include <optional>

#include "common/transport/asio_loop.hpp"
#include "common/transport/contact_log.hpp"
#include "common/transport/incoming_message.hpp"
#include "common/transport/nat_table_monitor.hpp"
#include "common/transport/path_monitor.hpp"
#include "common/transport/rate_limiter.hpp"
#include "common/transport/request_budget.hpp"
#include "common/transport/request_throttle.hpp"
#include "common/transport/send_queue.hpp"
#include "common/transport/socket.hpp"
#include "common/transport/tls_stream.hpp"
#include "common/transport/transport_options.hpp"

namespace larkspur::transport {

class CallingConnection;

// The inbound connections over which each peer serves requests, oldest first.
using OfferedConnections = std::multimap<PublicKey, std::weak_ptr<CallingConnection>>;

// The open connections on which both ends serve requests, by the peer's address.
using SharedConnections = std::multimap<IpAddress, CallingConnection*>;

// What all connections of one transport share.
struct ConnectionContext {
  ConnectionContext(AsioLoop& event_loop, const TransportOptions& options)
      : loop(event_loop),
        limits(options.limits),
        proxy(options.proxy),
        tls(options.key_pair, options.network_id, options.network_parameters),
        upload_limiter(event_loop, options.upload_rate_limit, options.upload_bucket),
        download_limiter(event_loop, options.download_rate_limit, options.download_bucket),
        budget(options.limits),
        on_dials_stalled(options.on_dials_stalled) {
    if (limits.monitors_paths) path_monitor.emplace(loop, options.source_address);
  }

  AsioLoop& loop;
  TransportLimits limits;
  std::shared_ptr<Proxy> proxy;
  TlsContext tls;
  TlsBuffers buffers;
  RateLimiter upload_limiter;
  RateLimiter download_limiter;
  RequestThrottle throttle{loop, upload_limiter, download_limiter};
  RequestBudget budget;
  RequestHandler* handler = nullptr;
  bool is_offline = false;  // See TlsTransport::set_rate_limits.
  OfferedConnections offered_connections;
  SharedConnections shared_connections;
  KeepPolicy keep_policy;
  ContactLog contacts;
  NatTableMonitor nat_table;
  Callback on_nat_table_full = [] {};
  DialStallMonitor dial_stalls;
  std::function<void(size_t)> on_dials_stalled;
  TransportStatistics statistics;
  std::optional<PathMonitor> path_monitor;
  // The established inbound connections, by their peer and TlsStream::get_connection_id.
  std::map<std::pair<PublicKey, uint32_t>, Connection*> accepted_connections;
};

inline Error make_offline_error() {
  return {ErrorCode::kConnectionFailed, "the local traffic limit is exhausted"};
}

// Moves frames over one TLS connection within the rate limits. Its subclasses give the frames their
// meaning. It is owned by a shared_ptr, which its owner may release in on_closed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  virtual ~Connection() = default;

  // Has no effect on a closed connection.
  void close(const Error& error);

  bool is_closed() const { return is_closed_; }
  // Returns whether the PathMonitor has closed the connection, so that a new one may succeed.
  bool has_lost_path() const { return has_lost_path_; }
  virtual bool has_calls() const = 0;
  const Endpoint& get_peer_endpoint() const { return peer_endpoint_; }
  // Requires an open connection.
  Endpoint get_source_endpoint() const { return get_local_endpoint(socket_->get_descriptor()); }
  // Is set once the handshake has finished.
  const std::optional<PublicKey>& get_peer_key() const { return peer_key_; }
  // Returns when the connection was created or last finished a request.
  TimePoint get_last_use_time() const { return last_use_time_; }

 protected:
  // Totals since the connection was opened.
  struct Counters {
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    // The body and payload bytes of open streams.
    uint64_t received_message_bytes = 0;
    uint64_t payload_bytes = 0;  // In both directions.
    uint64_t upload_limiter_wait_count = 0;
    uint32_t lost_syn_count = 0;
  };

  Connection(ConnectionContext& context, const Endpoint& peer_endpoint);

  // Is called while TLS has not started, and returns whether it may. An error closes the
  // connection.
  virtual Result<bool> inspect_first_bytes() { return true; }
  // An error of on_established or on_frame closes the connection.
  virtual Result<> on_established() = 0;
  virtual Result<> on_frame(const Frame& frame) = 0;
  virtual void on_message_sent(StreamId stream_id) = 0;
  virtual void on_closed(const Error& error) = 0;

  // Takes ownership of `descriptor`. TLS starts once the TCP connection is established, so a dial
  // that is refused or dropped costs no cryptography.
  void open(int descriptor, TlsRole role);
  // Returns the proxy through which the peer is dialled, or null.
  const Proxy* find_proxy() const;

  // These send from the loop, so that the frames of one iteration share a system call.
  void send_control_frame(const Frame& frame);
  void send_message(OutgoingMessage& message);
  void add_send_credit(OutgoingMessage& message, size_t byte_count);
  // Gives the peer credit for the rest of the payload, as fast as the download limit allows.
  void accept_payload(IncomingMessage& message);
  Result<> receive_data(IncomingMessage& message, std::string_view bytes);

  ConnectionContext& get_context() const { return context_; }
  bool has_socket() const { return socket_.has_value(); }
  int get_descriptor() const { return socket_->get_descriptor(); }
  std::optional<PortCheckKey> get_port_check_key() const { return stream_->get_port_check_key(); }
  bool has_tcp_connection() const {
    return socket_ && !(stream_ && stream_->is_awaiting_tunnel()) &&
           is_established(socket_->get_descriptor());
  }
  bool has_unread_bytes() const {
    return platform::wait_for_socket(socket_->get_descriptor(), platform::Readiness::kReadable, 0);
  }
  // Returns how many of the sent bytes the peer's kernel has, whatever its process does.
  uint64_t count_acknowledged_bytes() const {
    return counters_.sent_bytes - count_unacknowledged_bytes(socket_->get_descriptor());
  }
  const Counters& get_counters() const { return counters_; }
  // Returns whether the local upload limit delayed a payload since the counters were `previous`.
  bool was_upload_throttled_since(const Counters& previous) const {
    return upload_waiter_.is_linked() ||
           counters_.upload_limiter_wait_count > previous.upload_limiter_wait_count;
  }
  // Lasts until the next send. The keepalives continue after that.
  void enter_keepalive_mode(Duration interval);
  void record_use() { last_use_time_ = context_.loop.get_time(); }

 private:
  friend class PathMonitor;

  // Messages that have not been given all their credit, in the order in which they get it.
  struct CreditQueue {
    explicit CreditQueue(Connection& connection)
        : waiter([this, &connection] { connection.grant_credit(*this); }) {}
    IntrusiveList<IncomingMessage> messages;
    RateLimiter::Waiter waiter;
  };

  // Returns a callback that runs `step` and closes the connection if that fails.
  Callback bind_step(Result<> (Connection::*step)());
  void schedule_send();

  // Returns the endpoint of the peer or of its proxy.
  Result<Endpoint> get_dialled_endpoint() const;
  // A ping is a credit of 0 bytes, which gets no answer but the kernel's acknowledgement. It may
  // name a connection that the sender has closed.
  void send_ping(uint32_t lost_connection_id = 0);
  void receive_ping(uint32_t lost_connection_id);
  void close_after_path_loss();

  Result<> start_tls();
  Result<> receive_batch();
  Result<> continue_handshake();
  Result<> dispatch_frames(std::string_view plaintext);
  void grant_credit(CreditQueue& queue);

  Result<> send_batch();
  void encrypt_bulk_items();
  size_t encrypt_item(const SendItem& item);
  Result<> send_ciphertext();

  ConnectionContext& context_;
  Endpoint peer_endpoint_;
  std::optional<PublicKey> peer_key_;
  bool is_closed_ = false;
  bool has_lost_path_ = false;
  bool is_in_keepalive_mode_ = false;
  TimePoint last_use_time_;
  Counters counters_;

  std::optional<WatchedSocket> socket_;
  TlsRole role_ = TlsRole::kDialler;
  std::optional<TlsStream> stream_;
  FrameParser parser_;
  Timer receive_timer_{context_.loop};
  CreditQueue client_credit_queue_{*this};
  CreditQueue repair_credit_queue_{*this};

  SendQueue send_queue_;
  SendWindow send_window_;
  RateLimiter::Waiter upload_waiter_;
  Timer send_timer_;
};

// Returns the least recently used of `connections` that satisfies `predicate`, or null.
template <typename Range, typename Predicate>
auto find_least_recently_used(const Range& connections, Predicate predicate) {
  typename Range::value_type::element_type* found = nullptr;
  for (const auto& connection : connections) {
    if (predicate(*connection) &&
        (found == nullptr || connection->get_last_use_time() < found->get_last_use_time())) {
      found = connection.get();
    }
  }
  return found;
}

// Closes idle connections, each of which then leaves `connections`, until `max_count` remain.
template <typename Range>
void close_surplus_connections(const Range& connections, size_t max_count) {
  while (connections.size() > max_count) {
    auto* idle =
        find_least_recently_used(connections, [](const auto& other) { return other.is_idle(); });
    if (idle == nullptr) return;
    idle->close({ErrorCode::kConnectionFailed, "evicted"});
  }
}

}  // namespace larkspur::transport
