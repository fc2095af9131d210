#pragma once

#include <list>
#include <map>
#include <vector>

#include "common/transport/outbound_connection.hpp"

namespace larkspur::transport {

// Chooses the connection of each call: an outbound one, one that the peer has offered, or a new
// one. It bounds the number of outbound connections and the dial rate.
class ConnectionPool {
 public:
  ConnectionPool(ConnectionContext& context, std::optional<IpAddress> source_address,
                 ConnectionObserver observer);

  // These implement the methods of Transport.
  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options);
  bool is_connected(const PublicKey& key) const { return find_open_connection(key) != nullptr; }
  bool is_acknowledged(const PublicKey& key) const;
  double get_dial_budget() const;
  void disconnect(const PublicKey& key);
  void release_connection(const PublicKey& key);
  // Cancels the requests that the outbound connections serve.
  void cancel_requests();
  void close_connections(const Error& error);

  // Is called after a change of ConnectionContext::limits.
  void apply_limits();
  void exhaust_dial_budget();
  const CallingConnection* find_open_connection(const PublicKey& key) const;
  // Charges the dial budget for a dial that bypasses the queue, unless it would have to wait.
  bool try_charge_dial();

 private:
  using ConnectionPointer = std::shared_ptr<OutboundConnection>;
  using CallerPointer = std::shared_ptr<CallingConnection>;

  // Returns the newest first.
  std::vector<CallerPointer> list_offered_connections(const PublicKey& key) const;
  CallerPointer find_reusable_connection(const Destination& destination, uint8_t flow_index) const;
  // Returns whether a port check has shown that the peer of an open connection accepts dials at
  // `destination`. After false, only a handshake can tell.
  Task<Result<bool>> check_port(const Destination& destination, Duration timeout);
  Result<CallerPointer> find_or_queue_connection(const Destination& destination,
                                                 const CallOptions& options);
  void handle_change(OutboundConnection& connection);
  void make_current(OutboundConnection& connection);
  Duration get_dial_delay() const;
  void schedule_dials(Duration delay);
  void start_dials();
  // Closes an idle connection if a bound requires that. Returns whether a dial may start.
  bool make_room_for_dial();

  ConnectionContext& context_;
  std::optional<IpAddress> source_address_;
  ConnectionObserver observer_;
  std::optional<DialBudget> dial_budget_;
  // Each connection is in one of these two lists.
  std::list<ConnectionPointer> queued_connections_;
  std::vector<ConnectionPointer> dialled_connections_;
  std::vector<const OutboundConnection*> dialling_connections_;  // Those still in their handshake.
  // The connection that the next call to each destination and flow index uses, unless it is
  // retired.
  std::map<std::tuple<std::optional<PublicKey>, Endpoint, uint8_t>, ConnectionPointer>
      current_connections_;
  Timer dial_timer_;
};

}  // namespace larkspur::transport
