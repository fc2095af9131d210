#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "core/semaphore.hpp"
#include "protocol/transport.hpp"
#include "sim/network.hpp"

namespace larkspur::sim {

// The Transport of one simulated process. Destroying it resets its open requests, as a killed
// process does; take the host offline first for a silent failure.
//
// A dial costs two round trips and the bytes of a TLS handshake. A payload moves in blocks, with a
// window of unacknowledged blocks, so that transfers share both access links.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, Host& host, PublicKey key,
                     std::optional<uint16_t> listen_port);
  ~SimulatedTransport() override;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;
  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port) override;
  void set_handler(RequestHandler* handler) override;
  bool is_connected(const PublicKey& key) const override;
  double get_dial_budget() const override { return 1; }
  void disconnect(const PublicKey& key) override;
  std::optional<TimePoint> get_last_contact_time(const IpAddress& address) const override;
  TransportStatistics get_statistics() const override;

 private:
  struct Stream;
  struct OutgoingCall;
  struct ServedRequest;
  struct RequestPacket;
  struct Connection {
    Endpoint endpoint;
    IpAddress local_address;
    uint32_t peer_instance = 0;
    TimePoint last_used_time;
  };
  // Identifies one end of a stream.
  struct StreamAddress {
    Endpoint endpoint;
    uint64_t stream_id = 0;
  };

  uint64_t create_stream_id() { return uint64_t{instance_} << 40 | ++stream_count_; }
  StreamAddress get_stream_address(uint64_t stream_id) const {
    return {{host_.address, port_}, stream_id};
  }
  static Stream* find_stream(Host& host, const StreamAddress& address);
  bool is_open(const Connection& connection) const;
  const Connection* find_connection(const PublicKey& key) const;
  void record_contact(const IpAddress& address);
  Task<Result<CallResult>> exchange_messages(OutgoingCall& call, RequestPacket packet,
                                             TimePoint deadline);

  // Runs `action(stream, downlink_delay)` at the other end. If a caller is gone, its server is
  // reset.
  template <typename Action>
  void send_to_stream(const Stream& sender, size_t size, bool is_bulk, Action action);
  void send_reset(const StreamAddress& target);
  void send_acknowledgement(const Stream& receiver, Duration delay);
  Task<> send_blocks(Stream& stream, size_t size);

  static void receive_request(Network& network, Host& host, RequestPacket packet);
  void accept_request(RequestPacket packet);
  Task<> serve_request(ServedRequest& request);
  void close_request(uint64_t stream_id);

  Network& network_;
  Host& host_;
  PublicKey key_;
  uint32_t instance_;
  uint16_t port_;
  RequestHandler* handler_ = nullptr;
  TransportStatistics statistics_;
  Semaphore dial_slots_;
  uint64_t stream_count_ = 0;
  TimePoint next_prune_time_;
  boost::unordered_flat_map<uint32_t, TimePoint> contact_times_;
  boost::unordered_flat_map<uint64_t, Connection> connections_by_key_prefix_;
  boost::unordered_flat_map<uint64_t, Stream*> streams_;
  std::map<uint64_t, std::unique_ptr<ServedRequest>> served_requests_;
};

}  // namespace larkspur::sim
