#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/core/signature.hpp"
#include "common/rpc/transport.hpp"
#include "testing/world/network.hpp"

namespace larkspur::sim {

// The outbound connections of one simulated process, and the addresses that it has contacted.
class ConnectionTable {
 public:
  struct Connection {
    Endpoint endpoint;
    IpAddress local_address;
    uint32_t peer_instance = 0;
    bool is_shared = false;  // Both ends serve requests on it.
    // The keep policy is applied on demand, in place of a timer.
    mutable bool is_kept = false;
    mutable TimePoint expiry_time{};
    std::optional<TimePoint> silence_start_time{};
  };

  explicit ConnectionTable(Host& host) : host_(host) {}
  ConnectionTable(const ConnectionTable&) = delete;

  // Opens the connection to `key`, or restarts its idle timeout.
  void record_use(const PublicKey& key, const Endpoint& endpoint, uint32_t peer_instance,
                  bool is_shared, uint8_t flow_index = 0);
  // For a call that the peer's kernel acknowledged, but that got no answer. Closes the connection
  // once all calls have been unanswered for long.
  void record_silence(const PublicKey& key, TimePoint call_start_time);
  void close_connection(const PublicKey& key, uint8_t flow_index = 0);
  // Returns null unless a connection to `key` is open.
  const Connection* find_connection(const PublicKey& key, uint8_t flow_index = 0) const;
  size_t count_connections() const;

  // Any packet to `address` opens a NAT mapping, but only one on an established connection is a
  // contact.
  void record_packet(const IpAddress& address);
  void record_contact(const IpAddress& address);
  std::optional<TimePoint> find_contact_time(const IpAddress& address) const;
  // Returns whether a kStatefulNat host admits a dial from `address`.
  bool has_nat_mapping(const IpAddress& address) const;

  KeepPolicy keep_policy;

 private:
  bool is_open(const std::pair<const uint64_t, Connection>& entry) const;

  Host& host_;
  TimePoint next_prune_time_;
  boost::unordered_flat_map<uint32_t, TimePoint> contact_times_;
  // The flow index is added to the prefix.
  boost::unordered_flat_map<uint64_t, Connection> connections_by_key_prefix_;
};

}  // namespace larkspur::sim
