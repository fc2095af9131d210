#include "node/services/node.hpp"

#include "ledger/log/replica_service.hpp"
#include "node/services/attestation_service.hpp"
#include "node/services/checkpoint_service.hpp"
#include "node/services/chunk_service.hpp"
#include "node/services/inspection_service.hpp"
#include "node/services/network_file_gossip.hpp"

namespace larkspur {

struct Node::Components {
  Components(NetworkContext network_context, NodeIdentity node_identity, ChunkStore& chunk_store,
             StateStore& state_store, ledger_log::LogStore& log_store, const NodeOptions& options)
      : identity(std::move(node_identity)),
        router(network_context, identity, state_store, server, options.routing),
        replicator(router.get_context(), router, chunk_store, state_store, server,
                   options.replication),
        uplink(network_context.loop, options.uplink_bytes_per_second,
               {[&transport = network_context.transport] {
                  return transport.get_statistics().sent_payload_bytes;
                },
                std::bind_front(&Replicator::set_spare_uplink_bytes, &replicator)}),
        context{router.get_context(), identity,   router, replicator,
                chunk_store,          statistics, uplink, options.is_metered},
        inspection_service(
            router.get_context(), router, replicator.get_store(), state_store,
            [this] { return replicator.get_price(); }, options.uplink_bytes_per_second,
            options.contact, server),
        checkpoint_service(router.get_context(), state_store, server),
        log_replica(network_context, network_context.network.ledger_key, log_store, server),
        network_file_gossip(router.get_context(), router, options.on_network_update, server,
                            [this] { return !replicator.is_in_majority(); }) {}

  NodeIdentity identity;
  RpcServer server;
  Router router;
  Replicator replicator;
  ChunkServiceStatistics statistics;
  node::Uplink uplink;
  node::ServiceContext context;
  node::Attester attester{context};
  node::AttestationService attestation_service{context, attester, server};
  node::ChunkService chunk_service{context, attester, server};
  node::InspectionService inspection_service;
  node::CheckpointService checkpoint_service;
  ledger_log::ReplicaService log_replica;
  node::NetworkFileGossip network_file_gossip;
};

Node::Node(NetworkContext context, NodeIdentity identity, ChunkStore& chunk_store,
           StateStore& state_store, ledger_log::LogStore& log_store, NodeOptions options)
    : components_(std::make_unique<Components>(context, std::move(identity), chunk_store,
                                               state_store, log_store, options)) {
  components_->router.set_transit_reserver(
      std::bind_front(&Replicator::reserve_transit, &components_->replicator));
  context.transport.set_handler(&components_->server);
}

Node::~Node() { components_->context.transport.set_handler(nullptr); }

NodeStatus Node::get_status() {
  const StoreUsage usage = components_->context.store.get_usage();
  const ReplicationStatus replication = components_->replicator.get_status();
  const bool is_reachable = components_->router.get_reachability() == Reachability::kReachable;
  return {.record = components_->router.get_own_record(),
          .state_reason = is_reachable ? replication.state_reason
                                       : components_->router.get_reachability_reason(),
          .undialable_reason = components_->router.get_reachability_reason(),
          .has_one_way_admission = !components_->router.check_mutual_admission(),
          .is_log_replica = components_->log_replica.is_in_use(),
          .price = components_->replicator.get_price(),
          .usage = usage,
          .replication = replication,
          .routing = components_->router.get_statistics(),
          .chunk_service = components_->statistics,
          .transport = components_->context.transport.get_statistics()};
}

std::vector<RecordPtr> Node::list_peers() const { return components_->router.list_peers(); }

Membership& Node::get_membership() { return components_->router; }

Replicator& Node::get_replicator() { return components_->replicator; }

void Node::set_advertised_endpoint(std::optional<Endpoint> endpoint) {
  components_->router.set_advertised_endpoint(endpoint);
}

AddressRange Node::get_sibling_range() const { return components_->router.get_sibling_range(); }

void Node::recheck_reachability() { components_->router.recheck_reachability(); }

Task<> Node::announce_shutdown() { return components_->router.announce_shutdown(); }

void Node::start_leaving() { components_->replicator.start_leaving(); }

void Node::cancel_leaving() { components_->replicator.cancel_leaving(); }

}  // namespace larkspur
