#pragma once

#include <memory>
#include <optional>

#include "common/protocol/state_store.hpp"
#include "common/rpc/network_context.hpp"
#include "common/rpc/rpc.hpp"
#include "node/membership/membership.hpp"

namespace larkspur {

struct RouterOptions {
  // With a wildcard address, the node advertises the address that its peers observe.
  Endpoint listen_endpoint;
  // Overrides `listen_endpoint` in the node's record. A wildcard address is again the observed one.
  std::optional<Endpoint> advertised_endpoint;
};

struct RoutingStatistics {
  size_t peer_count = 0;
  uint64_t admission_count = 0;
  // Peers that were removed because they failed, not because they withdrew.
  uint64_t eviction_count = 0;
  uint64_t lookup_count = 0;
  uint64_t query_count = 0;
  size_t relayed_node_count = 0;  // The nodes behind NAT whose relay this one is.
  uint64_t relayed_payload_bytes = 0;
};

// Returns a permit to buffer `byte_count` relayed payload bytes of `caller`, or null if none is
// free.
using TransitReserver = std::function<Task<std::shared_ptr<const void>>(
    PublicKey caller, uint64_t byte_count, bool may_wait)>;

// The routing part of a node. From its construction until its destruction it joins the network,
// checks its own reachability, maintains its peer table and answers routing requests on `server`.
// The node enters other tables only after publish_positions. `state_store` must outlive the Router,
// and the transport's handler must be reset before the Router is destroyed.
class Router final : public Membership {
 public:
  Router(NetworkContext context, NodeIdentity identity, StateStore& state_store, RpcServer& server,
         RouterOptions options);
  ~Router() override;

  // Returns the context for the node's other parts, whose transport also reaches relayed nodes.
  NetworkContext get_context() const;

  RecordPtr get_own_record() const override;
  Reachability get_reachability() const override;
  std::string get_reachability_reason() const override;
  Result<> check_mutual_admission() const override;
  void publish_positions(NodeState state, const Bands& bands) override;
  BandMask announce_activation(BandMask mask) override;
  void renew_record() override;
  bool has_complete_view() const override;
  AddressRange get_known_range() const override;
  std::vector<RecordPtr> rank_nearest(Position target, size_t count,
                                      PositionSet set) const override;
  bool may_be_outranked(Position target) const override;
  Task<Result<std::vector<RecordPtr>>> find_nearest(Position target, size_t count,
                                                    PositionSet set) override;
  Task<Result<std::vector<RecordPtr>>> find_section(Position target) override;
  Task<Result<std::vector<RecordPtr>>> find_directories(AddressRange section) override;
  void start_table() override;
  RecordPtr find_peer(const NodeId& id) const override;
  std::vector<RecordPtr> list_peers() const override;
  std::vector<RecordPtr> list_undialable_callers() const override;
  std::vector<NodeId> list_suspended() const override;
  std::vector<NodeId> list_withdrawn() const override;
  void report_failure(const NodeId& id) override;
  void report_caller(const PublicKey& key) override;
  void add_change_listener(std::function<void()> listener) override;

  // Replaces RouterOptions::advertised_endpoint, as after a port mapping, and repeats the
  // self-check if that changes the endpoint.
  void set_advertised_endpoint(std::optional<Endpoint> endpoint);
  // Withdraws all positions for the rest of this process, and tells the section. It takes at most
  // a second.
  Task<> announce_shutdown();
  // Repeats the self-check now.
  void recheck_reachability();
  // Offers a record as a candidate, as a third party's listing does. Tests inject unverified
  // reports with it.
  void nominate_candidate(RecordPtr record);
  void set_transit_reserver(TransitReserver reserver);

  // Returns the ids that the table keeps without a limit. All other peers are in its buckets.
  AddressRange get_sibling_range() const;
  RoutingStatistics get_statistics() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace larkspur
