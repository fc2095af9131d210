#pragma once

#include "node/membership/discovery.hpp"

namespace larkspur::membership {

// Keeps the connections of a node behind NAT to a few dialable nodes in distinct failure domains,
// and replaces a relay that no longer delivers a request to this node.
class RelayLinks {
 public:
  RelayLinks(LocalView& view, Discovery& discovery, const SeedList& seeds);

  // Is called after each renewal of the relays.
  std::function<void()> on_renewal;

  // Once disabled, the node keeps its reservations until its siblings have dialled its new route.
  void set_enabled(bool is_enabled);
  // Returns whether a sibling's record of this node can name `key` as a relay.
  bool is_relay(const PublicKey& key) const;
  // Renews the relays now, as after a change of the node's address.
  void expedite_renewal() { expedited_.notify_all(); }
  // Records the address from which a peer got a connection of this node.
  void record_observed_address(const IpAddress& address);

  // Has no relays unless the node is reachable through them.
  const RelayRoute& get_route() const { return route_; }
  // Returns the node's public address, which determines its failure domain.
  const IpAddress& get_address() const { return address_; }
  // Returns whether the first search for relays is still running.
  bool is_searching() const { return is_searching_; }

 private:
  struct Link {
    RecordPtr relay;
    IpAddress observed_address;
    TimePoint renewal_time;
  };

  Task<> run_renewals();
  Task<> keep_former_relays();
  // Both return whether the relays were replaced. The second does not return otherwise.
  Task<bool> renew_links();
  Task<bool> replace_silent_relays();
  Task<> renew_link(Link link, std::vector<Link>& slow_links);
  // These three succeed once no relay is missing.
  Task<Result<>> replace_lost_relays();
  Task<Result<>> try_options(std::vector<RecordPtr> options);
  Task<Result<>> add_link(RecordPtr relay);
  Task<> check_handshakes();
  // Returns whether the last handshake with a relay has failed, and not for lack of CPU.
  bool needs_dial() const;
  bool share_failure_domain(const NodeRecord& left, const NodeRecord& right) const;
  bool has_link_in_domain_of(const NodeRecord& relay) const;
  std::vector<RecordPtr> select_relays(std::vector<RecordPtr> options) const;
  // Returns the address at which the relay sees this node.
  Task<Result<IpAddress>> request_reservation(Destination destination, bool use_fresh_connection,
                                              bool needs_handshake = false);
  Task<Result<Link>> reserve_relay(RecordPtr relay, bool use_fresh_connection);
  void update_route();

  LocalView& view_;
  Discovery& discovery_;
  const SeedList& seeds_;
  std::vector<Link> links_;
  std::vector<RelayAddress> former_relays_;
  PeerHealthTable<PublicKey> relay_health_;
  RelayRoute route_;
  IpAddress address_;
  IpAddress last_observed_address_;
  TimePoint address_pool_end_time_;
  bool is_enabled_ = false;
  bool is_searching_ = false;
  bool has_failed_dial_ = false;
  Condition expedited_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
