#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "client/chunk_transfer/client.hpp"
#include "ledger/services/ledger.hpp"
#include "node/services/node.hpp"
#include "testing/world/log_replicas.hpp"

// A whole network for tests: production nodes, clients and ledger in a simulated World.
//
//   sim::Cluster cluster;
//   cluster.add_nodes(10);
//   const auto client = cluster.start_client(cluster.add_user());
//   cluster.world.run_task(client->client.save_chunk(address, payload));
namespace larkspur::sim {

// Returns the transport that a process uses in place of `context.transport`.
using TransportWrapper =
    std::function<std::unique_ptr<Transport>(NetworkContext context, const NodeIdentity& identity)>;

// A Process whose transport may be wrapped.
struct WrappedProcess {
  WrappedProcess(World& world, Host& host, const NodeIdentity& identity,
                 std::optional<uint16_t> listen_port, const TransportWrapper& wrapper)
      : process(world, host, identity.key_pair.public_key, listen_port),
        transport(wrapper ? wrapper(process.context, identity) : nullptr),
        context(world.make_context(host, transport ? *transport : process.transport)) {}

  Process process;
  std::unique_ptr<Transport> transport;
  NetworkContext context;
};

// A volunteer's machine.
class NodeHost {
 public:
  NodeHost(World& world, Host& machine, NodeIdentity node_identity, TransportWrapper node_wrapper);

  // Makes the store report `percent` of its capacity as used, before the first start.
  void set_fullness(uint64_t percent) {
    host.disk.ballast_bytes = host.disk.capacity_bytes / 100 * percent;
  }
  void start_node();
  // Also a power loss.
  void kill_node();
  // Returns null while the node is not running.
  Node* get_node() const { return node_.get(); }
  // These three require a running node.
  RecordPtr get_record() const { return node_->get_membership().get_own_record(); }
  Replicator& get_replicator() const { return node_->get_replicator(); }
  Process& get_process() const { return process_->process; }
  bool is_active() const;
  auto& get_replicas() const { return host.disk.content.replicas; }
  bool has_chunk(const ChunkAddress& address) const {
    return host.disk.content.replicas.contains(address);
  }

  Host& host;
  const NodeIdentity identity;
  // Both are read by start_node.
  NodeOptions options;
  TransportWrapper wrapper;

 private:
  World& world_;
  std::unique_ptr<WrappedProcess> process_;
  std::unique_ptr<Node> node_;
};

// A filmmaker's machine and account.
struct User {
  Host& host;
  KeyPair account_key;
};

// One run of a client. Destroying it, after its Tasks, kills it.
struct ClientProcess : WrappedProcess {
  ClientProcess(World& world, const User& user, ClientOptions options,
                const TransportWrapper& wrapper)
      : WrappedProcess(world, user.host, {.key_pair = user.account_key}, std::nullopt, wrapper),
        ledger(context, context.transport, context.network),
        client(context, ledger, std::move(options)) {}

  LedgerClient ledger;
  Client client;
};

class Cluster {
 public:
  static constexpr Amount kDefaultBalance{1'000'000'000};

  explicit Cluster(const WorldOptions& options = {});

  // Registers a node at the ledger without starting it. The first three are the bootstrap nodes.
  NodeHost& register_node(Link link = {}, TransportWrapper wrapper = {});
  // Starts the nodes that are not running, and waits until all are active and agree on the groups.
  void start_nodes();
  void add_nodes(size_t count);

  User add_user(Link link = {}, Amount balance = kDefaultBalance);
  std::unique_ptr<ClientProcess> start_client(const User& user, ClientOptions options = {},
                                              const TransportWrapper& wrapper = {});
  Amount fetch_balance(const User& user);

  void start_ledger();
  void kill_ledger();
  Host& get_ledger_host() { return ledger_host_; }
  LogReplica& get_log_replica() { return log_replica_; }
  Database& get_database() { return *database_; }

  // Returns the true members and standbys among the running nodes, nearest first.
  std::vector<NodeHost*> rank_holders(const ChunkAddress& address);

  World world;
  std::deque<NodeHost> nodes;

 private:
  Host& ledger_host_;
  // On the ledger's host, so that a fault or a partition may hit any node.
  LogReplica log_replica_{world, ledger_host_, kListenPort + 1};
  std::shared_ptr<Database> database_;
  std::unique_ptr<Process> ledger_process_;
  std::unique_ptr<Ledger> ledger_;
  std::string invitation_token_;
};

}  // namespace larkspur::sim
