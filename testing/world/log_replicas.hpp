#pragma once

#include <deque>

#include "ledger_log/replica_service.hpp"
#include "testing/world/world.hpp"

namespace larkspur::sim {

// A host that runs a node's log replica and nothing else.
class LogReplica {
 public:
  // Starts the replica.
  explicit LogReplica(World& world, Link link = {})
      : host(world.add_host(link)), key(world.generate_key_pair().public_key), world_(world) {
    start_replica();
  }

  void start_replica() {
    kill_replica();
    process_ = std::make_unique<ReplicaProcess>(world_, host, key);
  }
  // Also a power loss.
  void kill_replica() { process_.reset(); }
  bool is_running() const { return process_ != nullptr; }
  bool is_admitted() const { return process_ && process_->service.is_admitted(); }
  MemoryLog& get_log() const { return host.disk.content.ledger_log; }
  ledger_log::Replica get_replica() const { return {key, get_host_port(host)}; }

  Host& host;
  const PublicKey key;

 private:
  struct ReplicaProcess : Process {
    ReplicaProcess(World& world, Host& host, const PublicKey& key) : Process(world, host, key) {
      transport.set_handler(&server);
    }
    ~ReplicaProcess() { transport.set_handler(nullptr); }

    RpcServer server;
    ledger_log::ReplicaService service{context, context.network.ledger_key, store, server};
  };

  World& world_;
  std::unique_ptr<ReplicaProcess> process_;
};

struct LogReplicas : std::deque<LogReplica> {
  explicit LogReplicas(World& world, size_t count = 3, Link link = {}) {
    for (size_t index = 0; index < count; ++index) emplace_back(world, link);
  }

  std::vector<HostPort> get_addresses() const {
    std::vector<HostPort> addresses;
    for (const LogReplica& replica : *this) addresses.push_back(get_host_port(replica.host));
    return addresses;
  }
};

}  // namespace larkspur::sim
