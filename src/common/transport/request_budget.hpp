#pragma once

#include <map>
#include <optional>

#include "common/rpc/transport.hpp"
#include "common/transport/transport_options.hpp"

namespace larkspur::transport {

// Bounds the number of inbound requests and the bytes that they buffer, in total and per peer.
// Anyone can create keys, so subnets that use little have a reserve beyond the total bounds.
class RequestBudget {
  struct Usage {
    size_t request_count = 0;
    size_t control_request_count = 0;
    size_t byte_count = 0;
  };
  using PeerMap = std::map<PublicKey, Usage>;
  using SubnetMap = std::map<IpAddress, Usage>;

 public:
  // One admitted request. The budget must outlive it.
  class Reservation {
   public:
    Reservation(Reservation&& other) noexcept
        : budget_(std::exchange(other.budget_, nullptr)),
          peer_(other.peer_),
          subnet_(other.subnet_),
          is_control_(other.is_control_),
          byte_count_(other.byte_count_) {}
    ~Reservation();

    // Changes the reserved bytes, or returns false if the budget does not allow that.
    bool try_resize(size_t byte_count);

   private:
    friend RequestBudget;
    Reservation(RequestBudget& budget, PeerMap::iterator peer, SubnetMap::iterator subnet,
                bool is_control, size_t byte_count);
    void set_byte_count(size_t byte_count);

    RequestBudget* budget_;
    PeerMap::iterator peer_;
    SubnetMap::iterator subnet_;
    bool is_control_;
    size_t byte_count_ = 0;
  };

  // Past the bounds, each peer may still have this many control requests of at most kSmallSize
  // bytes, so that its probes are answered whatever other peers do. A response of at most
  // kSmallSize bytes is never refused.
  static constexpr size_t kGuaranteedRequestCount = 2;
  static constexpr size_t kSmallSize = 2 * kKiB;

  explicit RequestBudget(const TransportLimits& limits)
      : max_request_count_(limits.max_request_count), max_byte_count_(limits.max_buffered_bytes) {}

  std::optional<Reservation> try_reserve(const PublicKey& key, const IpAddress& address,
                                         Priority priority, size_t byte_count);

 private:
  bool has_room(const Usage& peer, const Usage& subnet, size_t request_count,
                size_t byte_count) const;

  size_t max_request_count_;
  size_t max_byte_count_;
  Usage total_;
  PeerMap peers_;
  SubnetMap subnets_;
};

}  // namespace larkspur::transport
