#pragma once

#include "common/rpc/ledger_rpc.hpp"
#include "testing/world/world.hpp"

namespace larkspur::membership_sim {

// A ledger that serves only revocations, and each of them to one caller, so that gossip must
// spread it. Construct it before the first node starts.
class RevokingLedger {
 public:
  explicit RevokingLedger(sim::World& world)
      : world_(world),
        host_(world.add_host()),
        process_(world, host_, world.get_ledger_key_pair().public_key) {
    world.get_config().ledger_endpoints = {sim::get_host_port(host_)};
    server_.add_method(this, &RevokingLedger::list_revocations);
    process_.transport.set_handler(&server_);
  }

  void revoke_node(const NodeId& id) {
    wire::Revocation revocation;
    revocation.set_node_id(id.to_bytes());
    revocation.set_sequence(++sequence_);
    *response_.add_revocations() =
        process_.context.get_codec().sign(world_.get_ledger_key_pair(), revocation);
  }

 private:
  Task<Result<wire::ListRevocationsResponse>> list_revocations(
      const wire::ListRevocationsRequest& /*request*/, IncomingRequest& /*incoming*/) {
    co_return std::exchange(response_, {});
  }

  sim::World& world_;
  sim::Host& host_;
  RpcServer server_;
  sim::Process process_;
  uint64_t sequence_ = 0;
  wire::ListRevocationsResponse response_;
};

}  // namespace larkspur::membership_sim
