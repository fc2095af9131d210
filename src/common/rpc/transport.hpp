#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/payload.hpp"
#include "common/core/result.hpp"
#include "common/core/signature.hpp"
#include "common/core/task.hpp"
#include "common/protocol/relay_route.hpp"
#include "common/protocol/types.hpp"

namespace larkspur {

struct NodeRecord;

using MethodId = uint16_t;

inline constexpr size_t kMaxBodySize = 512 * kKiB;
inline constexpr size_t kMaxPayloadSize = kMaxChunkSize;
inline constexpr Duration kMaxCallDuration = 10min;

// The class of a request and of its response. Bodies are sent before any queued payload bytes;
// client and urgent repair payloads share a link, and background payloads yield to both.
enum class Priority : uint8_t { kControl, kClient, kUrgentRepair, kBackground };

struct Message {
  std::string body;  // A serialized Protocol Buffers message of at most kMaxBodySize bytes.
  Payload payload;   // At most kMaxPayloadSize bytes.
  // Optional, and only of a request. The transport increments it, on any thread, if the connection
  // moves payload bytes while a payload of this call is in transit or queued on it.
  std::shared_ptr<std::atomic<uint64_t>> progress_count{};
};

struct Destination {
  Endpoint endpoint;
  // The key that the peer must prove, or kWrongPeer. Absent only for a bootstrap endpoint.
  std::optional<PublicKey> key;
  // The peer's record, if a client may send the request through a relay.
  std::shared_ptr<const NodeRecord> record{};
  // Without it, a call fails with kConnectionFailed unless the peer has dialled this side.
  bool may_dial = true;
  RelayRoute route{};  // For PeerTransport.
  // The call takes the punched connection to `key`, or fails with kConnectionFailed.
  bool is_punched = false;
  // A dial for this call neither waits for the dial budget nor counts toward it.
  bool is_dial_exempt = false;

  bool is_relayed() const { return !route.relays.empty(); }
};

// One end of a TCP simultaneous open.
struct HolePunch {
  Endpoint endpoint;  // At which the relay sees the peer.
  PublicKey key;
  PublicKey relay_key;        // The dial leaves from the port of the open connection to this node.
  bool is_initiator = false;  // Exactly one end is, and starts the handshake.
};

struct CallOptions {
  // Covers everything: waiting for a dial slot, dialling, the handshake and both transfers.
  Duration timeout = 10s;
  Priority priority = Priority::kControl;
  // The caller has reserved this much memory. A larger response payload is kProtocolError.
  size_t max_response_payload_size = 0;
  // Dials a new connection for this call alone, to test reachability.
  bool use_fresh_connection = false;
  // Keeps that connection for later calls, in place of the current one. If both ends serve requests
  // on the current one, the dial is only a port check without TLS, and the call then uses that one.
  bool keeps_connection = false;
  // Calls with different indexes use different connections, because packet loss limits the rate of
  // each one.
  uint8_t flow_index = 0;
  // Renews `timeout` whenever the call's connection has moved payload bytes during it, up to
  // kMaxCallDuration in all. Until the peer reacts, only the transfers ahead of the call count.
  bool is_idle_timeout = false;
};

struct CallResult {
  Message message;
  PublicKey peer_key;
  Endpoint peer_endpoint{};  // Of the connection. Unspecified if a relay carried the call.
};

class IncomingRequest {
 public:
  virtual ~IncomingRequest() = default;

  // Lets the peer send the payload and returns it. Until then it occupies no memory here, and if
  // the handler returns without calling this, a large payload is never sent. Call it at most once.
  // Fails with kTimeout if the peer sends below the minimum rate.
  virtual Task<Result<Payload>> read_payload() = 0;

  MethodId method = 0;
  Priority priority = Priority::kControl;
  std::string body;
  size_t payload_size = 0;
  PublicKey peer_key;      // Authenticated.
  Endpoint peer_endpoint;  // As observed; its port is not the peer's listening port.
};

class RequestHandler {
 public:
  virtual ~RequestHandler() = default;
  // The transport cancels the Task if the caller cancels or the connection closes. It keeps the
  // response's Payload until the last byte is sent, so the payload's owner can hold a pool permit.
  virtual Task<Result<Message>> handle_request(IncomingRequest& request) = 0;
};

struct TransportStatistics {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_payload_bytes = 0;
  uint64_t received_payload_bytes = 0;
  uint64_t dial_count = 0;
  uint64_t port_check_count = 0;  // The dials among them that had no TLS handshake.
  size_t connection_count = 0;
  // Accepted connections whose handshake waited for the dialler for seconds, and never finished.
  uint64_t blocked_handshake_count = 0;
  uint64_t punched_connection_count = 0;
};

// Returns whether the idle connection to the peer whose key has `key_prefix` stays open.
using KeepPolicy = std::function<bool(uint64_t key_prefix)>;

// Authenticated, encrypted and multiplexed requests under one key. Requests flow in both directions
// of a connection, so only an answer on a fresh one proves that the destination is dialable. The
// transport reuses connections, closes idle ones and bounds their number.
class Transport {
 public:
  virtual ~Transport() = default;

  // An error of the peer's handler has `is_answer` set. The local errors are kTimeout,
  // kConnectionFailed, kWrongPeer, kUnsupportedVersion, kInvalidNetworkFile, kProtocolError, and
  // kBusy when a local bound prevented the attempt, which says nothing about the peer. Cancelling
  // the Task resets the request.
  virtual Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                        CallOptions options) = 0;

  // Returns at least one endpoint, or kConnectionFailed. An IP address needs no name lookup.
  virtual Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port) = 0;

  // Replaces the handler and cancels the running requests of the previous one. Without a handler,
  // requests are answered with kBusy.
  virtual void set_handler(RequestHandler* handler) = 0;

  // Replaces the policy, which may be empty. It applies to connections on which both ends serve
  // requests, at their idle timeout and every few minutes after it.
  virtual void set_keep_policy(const KeepPolicy& /*policy*/) {}

  // Returns whether a call to `key` would reuse an open connection.
  virtual bool is_connected(const PublicKey& key) const = 0;
  // Returns whether the kernel of `key` is known to have received all that was sent over that
  // connection. If an answer is then missing, the peer's process is slow or stopped.
  virtual bool is_acknowledged(const PublicKey& /*key*/) const { return false; }
  // Returns the share of a burst of dials that could start now: 1 without a limit on the rate of
  // dials, and 0 or less if a dial would wait.
  virtual double get_dial_budget() const = 0;
  // Closes the outbound connections to `key`. All calls to it fail with kConnectionFailed.
  virtual void disconnect(const PublicKey& key) = 0;
  // Closes the connections that `key` has dialled and offered, once their streams have ended.
  virtual void release_connection(const PublicKey& /*key*/) {}
  // Returns when an established connection last sent to `address`, if within the last 10 minutes.
  // The kernel sends keepalives on a kept connection, which therefore counts as sending now.
  virtual std::optional<TimePoint> get_last_contact_time(const IpAddress& address) const = 0;

  // Opens a punched connection, if the peer does the same at about the same time. Only calls with
  // Destination::is_punched use it, and is_connected ignores it.
  virtual Task<Result<>> punch_hole(HolePunch /*punch*/) {
    co_return make_error(ErrorCode::kUnavailable, "this transport cannot punch holes");
  }
  virtual bool is_punched(const PublicKey& /*key*/) const { return false; }

  virtual TransportStatistics get_statistics() const = 0;
};

}  // namespace larkspur
