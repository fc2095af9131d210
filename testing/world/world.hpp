#pragma once

#include <deque>
#include <functional>

#include "common/core/check.hpp"
#include "common/core/task.hpp"
#include "common/rpc/network_context.hpp"
#include "testing/world/disk.hpp"
#include "testing/world/network.hpp"
#include "testing/world/scheduler.hpp"
#include "testing/world/transport.hpp"

// A deterministic world of hosts on virtual time, for production protocol code.
//
//   sim::World world({.seed = 1});
//   sim::Host& host = world.add_host();
//   world.get_config().bootstrap_endpoints = {sim::get_host_port(host)};
//   const NodeIdentity identity = world.issue_identity();
//   sim::Process process(world, host, identity.key_pair.public_key);
//   Service service(process.context, identity, process.store);
//   world.run_for(60s);
//
// Destroying the service and then the process kills it; the host keeps its disk. Code that runs on
// a host touches only that host. Everything else is inspected or changed between runs.
namespace larkspur::sim {

inline constexpr uint16_t kListenPort = 7000;

inline Endpoint get_endpoint(const Host& host) { return {host.address, kListenPort}; }
inline HostPort get_host_port(const Host& host) { return {host.address.to_text(), kListenPort}; }

struct WorldOptions {
  uint64_t seed = 1;
  // Threads pay off from a few thousand hosts. They do not change the result.
  size_t thread_count = 1;
  NetworkParameters parameters{.failure_domain = FailureDomain::kNode};
};

class World {
 public:
  explicit World(const WorldOptions& options);

  Host& add_host(Link link = {}, Firewall firewall = Firewall::kOpen);
  Processor& add_processor(const CpuCosts& costs) { return scheduler_.add_processor(costs); }
  Network& get_network() { return network_; }
  // Set the ledger and bootstrap endpoints here before the first process starts.
  NetworkConfig& get_config() { return config_; }
  // The generator for a scenario's own choices.
  Random& get_random() { return random_; }
  // A cheap scheme with signatures of the real size. It detects changed bytes, not forgery.
  static const SignatureScheme& get_signatures();

  KeyPair generate_key_pair();
  const KeyPair& get_ledger_key_pair() const { return ledger_key_pair_; }
  // Both sign with the ledger's key, for tests that run no ledger.
  NodeIdentity issue_identity();
  wire::Signed issue_payment_proof(const ChunkAddress& address, Amount price) const;

  NetworkContext make_context(Host& host, Transport& transport);

  TimePoint get_time() const { return scheduler_.get_time(); }
  uint64_t get_trace_digest() const { return scheduler_.get_trace_digest(); }
  void run_for(Duration duration);
  // Tests `predicate` every `interval`. Returns false if it is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout,
                 Duration interval = 100ms);

  // Runs the world until `task`, which belongs to one host, is done. Aborts after `timeout`.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 24h) {
    const TimePoint deadline = get_time() + timeout;
    task.start();
    while (!task.is_done()) {
      check_invariant(get_time() < deadline, "the task finishes within the timeout");
      scheduler_.run_window(deadline);
    }
    return task.await_resume();
  }

 private:
  SeededRandom random_;
  KeyPair ledger_key_pair_;
  NetworkConfig config_;
  Scheduler scheduler_;
  Network network_;
  // Hosts share caches so that they share records; several caches limit lock contention.
  std::deque<RecordVerifier> verifiers_;
};

// The resources of one process. Without `listen_port` it only dials, as a client does.
struct Process {
  Process(World& world, Host& host, const PublicKey& key,
          std::optional<uint16_t> listen_port = kListenPort)
      : transport(world.get_network(), host, key, listen_port),
        store(host.loop, host.random, host.disk),
        context(world.make_context(host, transport)) {}

  SimulatedTransport transport;
  SimulatedStore store;
  NetworkContext context;
};

}  // namespace larkspur::sim
