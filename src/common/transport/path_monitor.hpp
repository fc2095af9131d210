#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "common/core/endpoint.hpp"
#include "common/core/signature.hpp"
#include "common/core/task_scope.hpp"
#include "common/transport/asio_loop.hpp"

namespace larkspur::transport {

class Connection;

// Closes the connections whose packets no longer arrive, because this machine has changed its
// network or a NAT has forgotten them. TCP alone would retransmit for half a minute.
//
// A connection is stalled while its peer's kernel acknowledges nothing. That is also so in an
// outage of the link, which the connection survives. So it is closed only once a dial that began
// during its stall has succeeded.
//
// The peer never sees that close, and would keep the memory of the connection's transfers from
// those that repeat them. So the other connections to that peer report the loss.
class PathMonitor {
 public:
  PathMonitor(AsioLoop& loop, std::optional<IpAddress> source_address);

  // Is called when the dial starts.
  void add_connection(std::weak_ptr<Connection> connection);
  // Is called for each sent message. The checks end while no connection awaits anything.
  void resume_checks();
  // Is called for a connection that has closed during calls, perhaps unnoticed by its peer.
  void record_loss(const PublicKey& peer_key, uint32_t connection_id);
  // Is called for a connection that has just been established.
  void report_losses(Connection& connection);

 private:
  struct Entry {
    std::weak_ptr<Connection> connection;
    TimePoint dial_time;
    // When the peer last sent or acknowledged bytes, or the connection began to wait for that.
    TimePoint progress_time = dial_time;
    TimePoint probe_time{};
    Duration handshake_duration{};  // Until its last check.
    uint64_t received_bytes = 0;
    uint64_t acknowledged_bytes = 0;
    bool awaits_acknowledgement = true;
    int ping_count = 0;  // Since the last received byte.

    bool is_stalled_at(TimePoint time) const;
  };

  struct Loss {
    TimePoint time;
    PublicKey peer_key;
    uint32_t connection_id;
  };

  void check_connections();
  // Returns whether the connection needs further checks.
  bool update_entry(Entry& entry, Connection& connection) const;
  Task<> probe_endpoint(Endpoint endpoint);

  AsioLoop& loop_;
  std::optional<IpAddress> source_address_;
  std::list<Entry> entries_;
  std::deque<Loss> losses_;  // The oldest first.
  TimePoint next_probe_time_;
  bool is_checking_ = false;
  Timer timer_;
  TaskScope probes_;
};

}  // namespace larkspur::transport
