#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/core/endpoint.hpp"
#include "common/core/random.hpp"
#include "common/rpc/transport.hpp"
#include "testing/world/congestion_window.hpp"
#include "testing/world/disk.hpp"
#include "testing/world/scheduler.hpp"

namespace larkspur::sim {

class SimulatedTransport;
class StreamTable;

// How a host treats a new inbound connection. Open connections are not affected.
enum class Firewall {
  kOpen,
  kDrop,
  kReject,
  kStatefulNat,  // Drops it unless the host contacted the dialler's address within nat_timeout.
  kStall,  // Accepts it but never answers the handshake, as a process with a long accept queue.
};

struct Link {
  // From the host to the core. The delay between two hosts is the sum, and at least kLookahead.
  Duration latency = 5ms;
  double loss_fraction = 0;
  double up_bytes_per_second = 125e6;
  double down_bytes_per_second = 125e6;
  // Of the payloads that the host sends.
  CongestionControl congestion_control = CongestionControl::kFixedWindow;
  // A burst that waits for longer counts as lost for its sender's window, but still arrives.
  Duration queue_limit = 100ms;
  // Lets small packets pass the queued payload bytes.
  bool has_fair_queueing = true;
};

// Sees the requests of a host, on the thread of that host.
class RequestObserver {
 public:
  virtual ~RequestObserver() = default;
  virtual void observe_request(const IncomingRequest& /*request*/) {}
  virtual void observe_response(const IncomingRequest& /*request*/, const Message& /*response*/) {}
  // Called when the peer has admitted the payload of one of this host's own requests.
  virtual void observe_payload_send(const Destination& /*destination*/, MethodId /*method*/,
                                    const Message& /*request*/) {}
};

// One machine. Change its public members only while the world is not running.
struct Host {
  Host(size_t host_index, HostLoop& host_loop, uint64_t seed)
      : index(host_index), loop(host_loop), random(seed) {}

  const size_t index;
  HostLoop& loop;
  SeededRandom random;
  Disk disk;
  Link link;
  Firewall firewall = Firewall::kOpen;
  Duration nat_timeout = 2min;     // At most 10 minutes.
  bool has_symmetric_nat = false;  // It defeats every hole punch.
  // What the host's processes see as the address of each caller, as in some containers.
  std::optional<IpAddress> rewritten_source_address;
  // An offline host neither sends nor receives. An online host without a process refuses dials.
  bool is_online = true;
  RequestObserver* observer = nullptr;

  // The remaining members belong to Network, SimulatedTransport and StreamTable.
  IpAddress address;
  TimePoint uplink_free_time;
  TimePoint downlink_free_time;
  uint32_t transport_count = 0;
  // When a kStatefulNat host last sent to each address, from any of its processes.
  std::map<uint32_t, TimePoint> nat_mapping_times;
  std::map<uint16_t, SimulatedTransport*> transports_by_port;
  std::map<uint16_t, StreamTable*> stream_tables_by_port;
};

// Carries packets between hosts, over first-in first-out access links.
class Network {
 public:
  // Returns whether packets from the first host to the second are lost. It must be thread-safe.
  using Partition = std::function<bool(const Host&, const Host&)>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  Host& add_host(uint64_t seed);
  std::deque<Host>& get_hosts() { return hosts_; }
  // Gives `host` an unused IPv4 address in a /24 of its own. Packets to the old address are lost.
  void assign_new_address(Host& host);
  // The same, but in the /24 of `neighbor`.
  void assign_address_in_subnet(Host& host, const Host& neighbor);
  bool is_partitioned() const { return partition_ != nullptr; }
  // An empty function heals the partition.
  void set_partition(Partition partition) { partition_ = std::move(partition); }

  // The same for new connections only, from the first host to the second.
  void set_dial_filter(Partition filter) { dial_filter_ = std::move(filter); }
  bool drops_dial(const Host& source, const IpAddress& address) const;
  // Such connections are accepted, but their TLS handshakes are dropped.
  void set_handshake_filter(Partition filter) { handshake_filter_ = std::move(filter); }
  bool blocks_handshake(const IpAddress& source_address, const Host& target) const;

  // Returns whether the kernel at `address` would accept a TCP connection from `source` now. It
  // does so for a paused process too. A NAT mapping does not count.
  bool accepts_connection(const Host& source, const Endpoint& endpoint) const;
  // The same for the acknowledgement of bytes on an open connection, which no firewall stops.
  bool acknowledges_bytes(const Host& source, const Endpoint& endpoint) const;

  // Sends `size` bytes after `round_trip_count` round trips of set-up. A bulk packet waits for the
  // packets before it on both links; any other passes them on a fair-queueing link. A loss
  // costs a retransmission delay. `deliver(target, downlink_delay)` runs on the target's loop, with
  // the time that the packet still needs to cross the downlink.
  template <typename Deliver>
  void send_packet(Host& source, const IpAddress& address, size_t size, bool is_bulk,
                   int round_trip_count, Deliver deliver) {
    Host* target = find_route(source, address);
    Duration uplink_delay = is_bulk ? 0s : get_small_packet_delay(source, source.uplink_free_time);
    uplink_delay += occupy_link(source.loop.get_time(), source.uplink_free_time,
                                source.link.up_bytes_per_second, size, is_bulk);
    if (target == nullptr) return;
    source.loop.send_event(
        target->loop, uplink_delay + draw_path_delay(source, *target, size, round_trip_count),
        [target, size, is_bulk, deliver = std::move(deliver)]() mutable {
          if (!target->is_online) return;
          const Duration queue_delay =
              is_bulk ? 0s : get_small_packet_delay(*target, target->downlink_free_time);
          const Duration downlink_delay =
              occupy_link(target->loop.get_time(), target->downlink_free_time,
                          target->link.down_bytes_per_second, size, is_bulk);
          if (queue_delay == 0s) return deliver(*target, downlink_delay);
          target->loop.schedule_timer(
              queue_delay,
              [target, deliver = std::move(deliver)]() mutable { deliver(*target, 0s); });
        });
  }

 private:
  Host* find_route(const Host& source, const IpAddress& address) const;
  static Duration get_small_packet_delay(const Host& host, TimePoint free_time) {
    if (host.link.has_fair_queueing) return 0s;
    return std::clamp<Duration>(free_time - host.loop.get_time(), 0s, host.link.queue_limit);
  }
  static Duration occupy_link(TimePoint now, TimePoint& free_time, double bytes_per_second,
                              size_t size, bool is_bulk);
  static Duration draw_path_delay(Host& source, const Host& target, size_t size,
                                  int round_trip_count);

  Scheduler& scheduler_;
  std::deque<Host> hosts_;
  std::map<uint32_t, Host*> hosts_in_shared_subnets_;  // All but the first of each, by address.
  std::vector<Host*> hosts_by_subnet_;
  Partition partition_;
  Partition dial_filter_;
  Partition handshake_filter_;
};

// Returns the low 32 bits, which identify a simulated host's address.
inline uint32_t get_v4_bits(const IpAddress& address) {
  return decode_big_endian<uint32_t>(&address.bytes[12]);
}

}  // namespace larkspur::sim
