#pragma once

#include <vector>

#include "common/transport/handshake_budget.hpp"
#include "common/transport/inbound_connection.hpp"

namespace larkspur::transport {

// Accepts connections and bounds their number.
class Listener final : InboundConnection::Owner {
 public:
  // Takes ownership of the listening socket `descriptor`.
  Listener(ConnectionContext& context, int descriptor);

  Endpoint get_endpoint() const { return get_local_endpoint(socket_.get_descriptor()); }
  // Is called after a change of ConnectionContext::limits.
  void apply_limits() {
    close_surplus_connections(admitted_connections_, context_.limits.max_inbound_connection_count);
  }
  void cancel_requests();
  void close_connections(const Error& error);

 private:
  // Contiguous, because each closed connection is searched for.
  using ConnectionList = std::vector<std::shared_ptr<InboundConnection>>;

  bool admit_connection(InboundConnection& connection) override;
  void remove_connection(InboundConnection& connection) override;

  // Returns the connection that gives way to `newcomer` at the connection limit, or null.
  InboundConnection* select_eviction(const InboundConnection& newcomer) const;
  // Returns the connection that gives way to a waiting dial at the handshake limit, or null.
  InboundConnection* select_handshake_eviction() const;
  void accept_connection();
  void pause_accepting(Duration duration);

  ConnectionContext& context_;
  WatchedSocket socket_;
  Timer resume_timer_;
  // The period in which dials have kept arriving at the handshake limit.
  TimePoint backlog_start_time_;
  TimePoint last_backlog_time_;
  HandshakeBudget handshake_budget_;
  // In the handshake or not admitted, oldest first.
  ConnectionList pending_connections_;
  ConnectionList admitted_connections_;
};

}  // namespace larkspur::transport
