#pragma once

#include <algorithm>
#include <list>
#include <map>

#include "common/core/condition.hpp"
#include "common/rpc/address_scope.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/hole_puncher.hpp"
#include "common/rpc/peer_health.hpp"
#include "common/rpc/relayed_call.hpp"

namespace larkspur {

// Calls nodes as their records describe. A relayed node is asked to dial back if this participant
// is dialable; otherwise one of its relays carries the call, or a punched connection a transfer.
// With use_fresh_connection, only an answer to a new nonce that went through an advertised relay
// counts.
//
// Any node can put any address in its record. So a call to an address of a narrower scope than all
// bootstrap endpoints have, such as one of the caller's LAN, fails with kConnectionFailed.
class PeerTransport final : public ForwardingTransport {
 public:
  // `context.transport` dials. With its `key_pair`, relayed nodes see the caller's key.
  explicit PeerTransport(const NetworkContext& context, std::optional<KeyPair> key_pair = {});

  // Returns the context whose transport is this one.
  NetworkContext make_context() { return {context_, context_.network, *this, context_.records}; }

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;
  Task<Result<>> punch_hole(HolePunch punch) override;

  // Is called with the address of each direct call, before it starts.
  std::function<void(const IpAddress&)> on_call;

  // Returns stored and learned records. The widest scope of their addresses stands in for that of a
  // bootstrap name that does not resolve.
  std::function<std::vector<RecordPtr>()> list_known_records = [] {
    return std::vector<RecordPtr>();
  };

  // A relay for whose key it returns true is not called.
  std::function<bool(const PublicKey&)> is_revoked = [](const PublicKey&) { return false; };

  // While it returns true, no call tries a second relay unless the first has failed.
  std::function<bool()> is_congested = [] { return false; };

  // Sets the port at which this participant is dialable, if it is.
  void set_dial_back_port(std::optional<uint16_t> port) { dial_back_port_ = port; }
  // Returns whether the last dial-back of `key` came from a local address, as through a container's
  // published port. It then has not confirmed the subnet in that node's record.
  bool is_source_hidden(const PublicKey& key) const {
    return std::ranges::count(hidden_sources_, key) > 0;
  }
  // Lets relays carry the calls to `key`, which cannot dial this participant, as behind one router
  // without hairpin NAT. A dial-back for a fresh connection that succeeds ends that.
  void waive_dial_back(const PublicKey& key);
  bool is_dial_back_waived(const PublicKey& key) const {
    return std::ranges::count(waived_keys_, key) > 0;
  }
  // Handles a CompleteDialBack request.
  void accept_dial_back(uint64_t nonce, const IncomingRequest& incoming);

 private:
  struct Attempts;
  struct PendingDialBack {
    uint64_t nonce;
    Condition arrived;
    std::optional<IpAddress> source_address{};
  };

  Task<> update_network_scope();
  Task<Result<>> check_scope(Endpoint endpoint);
  Task<Result<CallResult>> call_after_scope_check(RelayedCall call);
  Task<Result<CallResult>> call_relayed_node(RelayedCall call);
  Task<Result<CallResult>> call_connected_node(const RelayedCall& call, TimePoint deadline);
  Task<Result<>> request_dial_back(const RelayedCall& call, TimePoint deadline);
  // Hedges over the relays of the destination. With `dial_back`, it only asks for that.
  Task<Delivery> try_relays(const RelayedCall& call, TimePoint deadline,
                            PendingDialBack* dial_back);
  Task<Delivery> run_attempts(const RelayedCall& call, const std::vector<RelayAddress>& relays,
                              Duration hedge_delay, Attempts& attempts);
  Task<Delivery> try_relay(RelayAddress relay, RelayedCall call, Attempts& attempts);
  Task<Delivery> send_dial_back_request(Destination relay, RelayedCall call,
                                        PendingDialBack& dial_back);

  NetworkContext context_;
  std::optional<KeyPair> key_pair_;
  AddressScope network_scope_ = AddressScope::kGlobal;
  bool has_network_scope_ = false;
  std::optional<uint16_t> dial_back_port_;
  std::multimap<PublicKey, PendingDialBack*> dial_backs_;
  std::list<PublicKey> hidden_sources_;  // The oldest first.
  std::list<PublicKey> waived_keys_;     // The oldest first.
  Condition dial_back_ended_;
  PeerHealthTable<PublicKey> relay_health_;
  RttEstimator delivery_duration_;
  HolePuncher puncher_{make_context()};
};

}  // namespace larkspur
