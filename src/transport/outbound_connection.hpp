#pragma once

#include <functional>
#include <map>

#include "core/condition.hpp"
#include "transport/connection.hpp"

namespace larkspur::transport {

// A connection that this side dials, and the calls on it. Calls may begin before the dial does.
class OutboundConnection final : public Connection {
 public:
  struct Outcome {
    Result<CallResult> result;
    // The connection was open before the call and failed before the peer reacted to it, as when the
    // peer restarted or closed it as idle. A new connection may succeed.
    bool was_stale = false;
  };

  // Is called when the connection is established, becomes idle, or closes.
  using Observer = std::function<void(OutboundConnection&)>;

  OutboundConnection(ConnectionContext& context, const Destination& destination, Observer observer);

  void start_dial(std::optional<IpAddress> source_address);
  // The caller keeps this connection and `request` alive until the Task ends.
  Task<Outcome> run_call(MethodId method, const Message& request, CallOptions options);
  // Takes no further calls, and closes after the running ones.
  void retire() { is_retired_ = true; }
  // Closes, and fails the calls such that they are not repeated.
  void abort_calls(const Error& error);

  const Destination& get_destination() const { return destination_; }
  // Requires an established connection.
  bool is_acknowledged() const { return count_acknowledged_bytes() == get_counters().sent_bytes; }
  bool is_reusable() const { return !is_retired_ && !is_closed(); }
  bool is_dialling() const { return dial_time_ && !get_peer_key(); }
  bool is_idle() const { return calls_.empty(); }

 private:
  struct Call;

  Result<> on_established() override;
  Result<> on_frame(const Frame& frame) override;
  void on_message_sent(StreamId) override {}
  void on_closed(const Error& error) override;

  Result<> begin_response(Call& call, const ResponseFrame& head);
  void complete_response(Call& call);
  // Tells the peer that the caller no longer waits.
  void cancel_call(Call& call, const Error& error, bool has_timed_out);
  // Retires the connection after the unanswered `call`, unless its peer is only slow: a new
  // connection would then be no faster, and cost that peer another handshake.
  void handle_silence(const Call& call);
  void finish_call(Call& call, Result<CallResult> result);
  void handle_idle_state();
  CallPhase get_timeout_phase(Duration timeout) const;
  Error describe_timeout(Duration timeout) const;
  std::unexpected<Error> name_peer(Error error) const;

  Destination destination_;
  Observer observer_;
  std::map<StreamId, Call*> calls_;
  StreamId next_stream_id_ = 0;
  std::optional<TimePoint> dial_time_;
  TimePoint handshake_end_time_;
  // The start of the first call that went unanswered since the last received frame.
  std::optional<TimePoint> silence_start_time_;
  bool is_retired_ = false;
  // The handshake timeout, and later the idle timeout.
  Timer timer_;
};

}  // namespace larkspur::transport
