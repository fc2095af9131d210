#pragma once

#include "common/transport/connection_pool.hpp"
#include "common/transport/punched_connection.hpp"

namespace larkspur::transport {

// Opens the punched connections, and bounds their number. They are apart from the ConnectionPool,
// so that no test of reachability can use one.
class PunchedPool {
 public:
  // `observer` receives the results of is_punched.
  PunchedPool(ConnectionContext& context, ConnectionPool& pool, ConnectionObserver observer)
      : context_(context), pool_(pool), observer_(std::move(observer)) {}

  // These implement the methods of Transport.
  Task<Result<>> punch_hole(HolePunch punch);
  Task<Result<CallResult>> call(PublicKey key, MethodId method, Message request,
                                CallOptions options);
  bool is_punched(const PublicKey& key) const { return find_connection(key) != nullptr; }
  void disconnect(const PublicKey& key);
  void cancel_requests();
  void close_connections(const Error& error);

 private:
  using ConnectionPointer = std::shared_ptr<PunchedConnection>;

  ConnectionPointer find_connection(const PublicKey& key) const;
  // Closes an idle connection at the limit. Returns whether another one may be opened.
  bool make_room();
  void handle_change(const PunchedConnection& connection);

  ConnectionContext& context_;
  ConnectionPool& pool_;
  ConnectionObserver observer_;
  std::vector<ConnectionPointer> connections_;  // Oldest first, including those that are dialling.
};

}  // namespace larkspur::transport
