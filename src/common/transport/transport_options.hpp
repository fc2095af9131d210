#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>

#include "common/core/endpoint.hpp"
#include "common/core/signature.hpp"
#include "common/core/time.hpp"
#include "common/protocol/network_config.hpp"
#include "common/protocol/types.hpp"
#include "common/rpc/dial_budget.hpp"

namespace larkspur {

// What a home router can spare for one node.
inline constexpr size_t kDefaultNatEntryCount = 4000;
inline constexpr int kMinNatEntryCount = 200;
inline constexpr int kMaxNatEntryCount = 1'000'000;

// The bounds of one TlsTransport. The defaults are those of a storage node.
struct TransportLimits {
  static TransportLimits make_for_client(size_t nat_entry_count = kAssumedNatEntryCount);
  static TransportLimits make_for_node(size_t nat_entry_count = kDefaultNatEntryCount);
  static TransportLimits make_for_ledger();
  // Lowers a node's limits to what `entry_count` NAT entries permit.
  void limit_nat_entries(size_t entry_count);

  // At either bound the least recently used idle connection is closed.
  size_t max_outbound_connection_count = 640;
  size_t max_inbound_connection_count = 1000;
  // Above this many outbound connections, a dial closes one that has been idle for some seconds.
  size_t preferred_outbound_connection_count = 1024;
  // With more connections than this, in both directions, none outlasts the idle timeout.
  size_t max_kept_connection_count = 1000;
  // At this bound new connections wait in the kernel, until a handshake ends or is 2 s old. After
  // 2 s of that, they replace the handshakes of the subnet that has the most.
  size_t max_inbound_handshake_count = 128;
  size_t max_concurrent_dial_count = 128;
  size_t max_punched_connection_count = 32;
  // The arguments of the DialBudget. Without the first, dials are not paced.
  std::optional<size_t> nat_entry_count;
  size_t reserved_nat_entry_count = 0;

  // Inbound requests, and the bytes of their bodies, inline payloads and unsent response bodies,
  // over all connections. One key gets at most a quarter of each. Requests past a bound are
  // answered with kBusy, unless RequestBudget has a reserve for their subnet.
  size_t max_request_count = 2048;
  size_t max_buffered_bytes = 8 * kMiB;

  // For connecting and the TLS handshake together.
  Duration handshake_timeout = 10s;
  // The dialling side closes a connection without requests after this time; the listening side
  // after twice this time. See Transport::set_keep_policy for the exception.
  Duration idle_timeout = 60s;
  // A connection whose peer acknowledges requests but answers none is reused for this long.
  Duration max_silence_duration = 30s;
  // Enables the PathMonitor. Nodes do without it, because their failure detector judges silence.
  bool monitors_paths = false;
  // A request fails if its connection moves fewer bytes than this in an interval in which the
  // request or its response is in transit. The rate is low because many transfers share a link.
  size_t min_progress_bytes = 32 * kKiB;
  Duration progress_interval = 15s;
  // It also fails once it has been in transit for this long, whatever else the connection moves.
  Duration max_transfer_duration = 10min;
};

// Receives a key and the new result of Transport::is_connected for it, possibly unchanged.
using ConnectionObserver = std::function<void(const PublicKey& key, bool is_connected)>;

class Proxy;
class RateBucket;

// In bytes per second.
struct RateLimits {
  std::optional<uint64_t> upload;
  std::optional<uint64_t> download;

  bool operator==(const RateLimits&) const = default;
};
// Any thread may call it.
using RateSchedule = std::function<RateLimits(UnixTime)>;

struct TransportOptions {
  KeyPair key_pair;
  NetworkId network_id;
  NetworkParameters network_parameters;
  // Port 0 selects a free port. The address :: accepts IPv4 too.
  std::optional<Endpoint> listen_endpoint;
  // The source of dials to its address family. Defaults to the listen address if that is specific.
  std::optional<IpAddress> source_address;
  std::shared_ptr<Proxy> proxy;  // Null for direct dials.
  // In bytes per second, over all connections. Control messages count, but are never delayed.
  std::optional<uint64_t> upload_rate_limit;
  std::optional<uint64_t> download_rate_limit;
  RateSchedule rate_schedule;  // If set, it replaces those two each second.
  // Transports on several threads share a limit through these. Null is a bucket of its own.
  std::shared_ptr<RateBucket> upload_bucket;
  std::shared_ptr<RateBucket> download_bucket;
  TransportLimits limits;
  // Receives the result of DialStallMonitor::take_detection.
  std::function<void(size_t used_entry_count)> on_dials_stalled;
  ConnectionObserver on_connection_changed;
  ConnectionObserver on_punched_connection_changed;  // For Transport::is_punched.
};

inline TransportLimits TransportLimits::make_for_client(size_t nat_entry_count) {
  const size_t connection_count = compute_client_connection_count(nat_entry_count);
  return {.max_outbound_connection_count = connection_count,
          .max_inbound_connection_count = 0,
          .max_inbound_handshake_count = 0,
          .max_concurrent_dial_count = connection_count / 2,
          .max_punched_connection_count = connection_count / 4,
          .nat_entry_count = nat_entry_count,
          .reserved_nat_entry_count = connection_count,
          .monitors_paths = true};
}

inline TransportLimits TransportLimits::make_for_node(size_t nat_entry_count) {
  TransportLimits limits;
  limits.limit_nat_entries(nat_entry_count);
  return limits;
}

inline void TransportLimits::limit_nat_entries(size_t entry_count) {
  nat_entry_count = entry_count;
  // Open connections get a quarter of the entries in each direction, and closed ones the rest.
  for (size_t* count : {&max_outbound_connection_count, &max_inbound_connection_count,
                        &max_kept_connection_count, &max_concurrent_dial_count}) {
    *count = std::min(*count, entry_count / 4);
  }
  max_punched_connection_count = std::min(max_punched_connection_count, entry_count / 32);
}

inline TransportLimits TransportLimits::make_for_ledger() {
  return {.max_outbound_connection_count = 1024,
          .max_inbound_connection_count = 8192,
          .max_inbound_handshake_count = 1024,
          .max_concurrent_dial_count = 256,
          .max_request_count = 16384,
          .max_buffered_bytes = 256 * kMiB};
}

}  // namespace larkspur
