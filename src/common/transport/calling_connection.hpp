#pragma once

#include <map>

#include "common/core/condition.hpp"
#include "common/transport/port_check.hpp"
#include "common/transport/serving_connection.hpp"

namespace larkspur::transport {

inline constexpr Duration kBusyRetryDelay = 500ms;
// A retired connection that serves requests stays open for this long once it is idle, because
// closing it discards the end of a response that is still in the kernel, or a request in flight.
inline constexpr Duration kLingerDuration = 3s;

// Adds the streams that this side opens: its calls. They may begin before the dial does.
class CallingConnection : public ServingConnection {
 public:
  struct Outcome {
    Result<CallResult> result;
    // The connection was open before the call and failed before the peer reacted to it, as when the
    // peer restarted or closed it as idle. A new connection may succeed.
    bool was_stale = false;
  };

  static Error make_timeout_error(CallPhase phase, Duration timeout);

  // The caller keeps this connection and `request` alive until the Task ends.
  Task<Outcome> run_call(MethodId method, const Message& request, CallOptions options);
  // Takes no further calls, and closes after the running streams.
  void retire() { is_retired_ = true; }
  // The same, but also closes an idle connection.
  void release();
  // Closes, and fails the calls such that they are not repeated.
  void abort_calls(const Error& error);

  // Requires an established connection.
  bool is_acknowledged() const { return count_acknowledged_bytes() == get_counters().sent_bytes; }
  bool is_reusable() const { return !is_retired_ && !is_closed(); }
  bool has_calls() const final { return !calls_.empty(); }
  bool is_idle() const { return !has_calls() && !has_requests(); }

  // Returns the next port check, or nullopt if only a handshake can tell whether the peer is
  // dialable: it supports no port check, or an earlier check or call on this connection is overdue.
  std::optional<PortCheckKey::Exchange> begin_port_check();
  void confirm_port_check() { port_check_time_.reset(); }
  std::optional<std::string> answer_port_check(std::string_view challenge) const {
    return port_check_key_ && is_reusable() ? port_check_key_->answer_challenge(challenge)
                                            : std::nullopt;
  }
  bool has_keepalives() const { return has_keepalives_; }

 protected:
  CallingConnection(ConnectionContext& context, const Endpoint& peer_endpoint, TlsRole role);

  // Records that both ends serve requests on this established connection.
  void share_connection();
  // Is called at the idle timeout. Returns how much longer the connection stays open, if it does.
  std::optional<Duration> try_keep();
  // Adds up to a sixth to `timeout` of a shared connection, so that many checks share one wake-up.
  Duration align_idle_timeout(Duration timeout) const;

  virtual Error describe_timeout(Duration timeout) const;

  Result<> on_frame(const Frame& frame) override;
  void on_message_sent(StreamId stream_id) override;
  void on_closed(const Error& error) override;

 private:
  struct Call;

  StreamId allocate_stream_id() { return own_stream_bit_ | (call_count_++ & ~kListenerStreamBit); }
  bool is_own_stream(StreamId stream_id) const {
    return (stream_id & kListenerStreamBit) == own_stream_bit_;
  }
  // Returns whether the peer may serve another call's payload before it answers `call`.
  bool has_preceding_call(const Call& call) const;
  // Maintains Message::progress_count until it is cancelled.
  Task<> report_progress(const Call& call, std::atomic<uint64_t>& progress_count);
  Result<> receive_response_frame(const Frame& frame);
  Result<> begin_response(Call& call, const ResponseFrame& head);
  void complete_response(Call& call);
  // Tells the peer that the caller no longer waits.
  void cancel_call(Call& call, const Error& error, bool has_timed_out);
  // Retires the connection after the unanswered `call`, unless its peer is only slow: a new
  // connection would then be no faster, and cost that peer another handshake.
  void handle_silence(const Call& call);
  void finish_call(Call& call, Result<CallResult> result);
  std::unexpected<Error> name_peer(Error error) const;

  std::map<StreamId, Call*> calls_;
  StreamId own_stream_bit_;
  StreamId call_count_ = 0;
  // The start of the first call that went unanswered since the last received frame.
  std::optional<TimePoint> silence_start_time_;
  bool is_retired_ = false;
  bool has_keepalives_ = false;
  std::optional<SharedConnections::iterator> shared_entry_;
  std::optional<PortCheckKey> port_check_key_;
  std::optional<TimePoint> port_check_time_;  // Of the first check since the last confirmed one.
};

}  // namespace larkspur::transport
