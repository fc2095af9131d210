#pragma once

#include <map>
#include <memory>

#include "common/core/semaphore.hpp"
#include "common/rpc/transport.hpp"
#include "testing/world/connection_table.hpp"
#include "testing/world/stream_table.hpp"

namespace larkspur::sim {

// The Transport of one simulated process. Destroying it resets its open requests, as a killed
// process does; take the host offline first for a silent failure.
//
// A dial costs two round trips and the bytes of a TLS handshake.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, Host& host, PublicKey key,
                     std::optional<uint16_t> listen_port);
  ~SimulatedTransport() override;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;
  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port) override;
  void set_handler(RequestHandler* handler) override;
  void set_keep_policy(const KeepPolicy& policy) override { connections_.keep_policy = policy; }
  bool is_connected(const PublicKey& key) const override;
  bool is_acknowledged(const PublicKey& key) const override;
  double get_dial_budget() const override { return 1; }
  void disconnect(const PublicKey& key) override;
  void release_connection(const PublicKey& key) override { connections_.close_connection(key); }
  std::optional<TimePoint> get_last_contact_time(const IpAddress& address) const override;
  Task<Result<>> punch_hole(HolePunch punch) override;
  bool is_punched(const PublicKey& key) const override;
  TransportStatistics get_statistics() const override;

 private:
  struct OutgoingCall;
  struct ServedRequest;
  struct RequestPacket;
  struct PendingPunch;

  static constexpr uint8_t kPunchedFlowIndex = UINT8_MAX;

  void send_punch_packet(const HolePunch& punch, bool is_handshake);

  Task<Result<CallResult>> exchange_messages(OutgoingCall& call, RequestPacket packet,
                                             TimePoint deadline,
                                             std::optional<Duration> idle_timeout);
  void send_request(const IpAddress& address, RequestPacket packet);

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
  ConnectionTable connections_;
  StreamTable streams_;
  std::multimap<PublicKey, PendingPunch*> pending_punches_;
  std::map<uint64_t, std::unique_ptr<ServedRequest>> served_requests_;
};

}  // namespace larkspur::sim
