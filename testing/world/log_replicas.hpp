#pragma once

#include <deque>

#include "ledger/log/replica_service.hpp"
#include "testing/world/world.hpp"

namespace larkspur::sim {

// A node's log replica without the rest of the node.
class LogReplica {
 public:
  // Both start the replica.
  LogReplica(World& world, Host& replica_host, uint16_t port)
      : host(replica_host),
        key(World::get_signatures().derive_key_pair(host.random.generate_id<KeySeed>()).public_key),
        world_(world),
        port_(port) {
    start_replica();
  }
  explicit LogReplica(World& world, Link link = {})
      : LogReplica(world, world.add_host(link), kListenPort) {}

  void start_replica() {
    kill_replica();
    process_ = std::make_unique<ReplicaProcess>(world_, host, key, port_);
  }
  // Also a power loss.
  void kill_replica() { process_.reset(); }
  bool is_running() const { return process_ != nullptr; }
  bool is_admitted() const { return process_ && process_->service.is_admitted(); }
  MemoryLog& get_log() const { return host.disk.content.ledger_log; }
  ledger_log::Replica get_replica() const { return {key, {host.address.to_text(), port_}}; }

  Host& host;
  const PublicKey key;

 private:
  struct ReplicaProcess : Process {
    ReplicaProcess(World& world, Host& host, const PublicKey& key, uint16_t port)
        : Process(world, host, key, port) {
      transport.set_handler(&server);
    }
    ~ReplicaProcess() { transport.set_handler(nullptr); }

    RpcServer server;
    ledger_log::ReplicaService service{context, context.network.ledger_key, store, server};
  };

  World& world_;
  uint16_t port_;
  std::unique_ptr<ReplicaProcess> process_;
};

struct LogReplicas : std::deque<LogReplica> {
  explicit LogReplicas(World& world, size_t count = 3, Link link = {}) {
    for (size_t index = 0; index < count; ++index) emplace_back(world, link);
  }

  std::vector<HostPort> get_addresses() const {
    std::vector<HostPort> addresses;
    for (const LogReplica& replica : *this) addresses.push_back(replica.get_replica().address);
    return addresses;
  }
};

}  // namespace larkspur::sim
