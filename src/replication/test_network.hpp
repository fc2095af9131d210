#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "replication/test_node.hpp"

namespace larkspur::replication {

// Nodes with real routing and replication in a simulated world, and the ground truth about them.
class TestNetwork {
 public:
  struct Machine {
    sim::Host& host;
    NodeIdentity identity;
    std::unique_ptr<TestNode> node;  // Null while it is down.

    auto& get_replicas() const { return host.disk.content.replicas; }
    bool is_active() const {
      return node && host.is_online && node->get_record()->state == NodeState::kActive &&
             node->get_record()->syncing_mask == 0;
    }
  };

  // Returns when all nodes are active.
  explicit TestNetwork(size_t node_count, sim::WorldOptions options = {}, sim::Link link = {})
      : world(options), link_(link) {
    spdlog::set_level(spdlog::level::off);
    add_nodes(node_count);
    EXPECT_TRUE(wait_until_active(60s));
    startup_duration = world.get_time().time_since_epoch();
    world.run_for(30s);
  }

  // The first position of each node lies in `range`.
  void add_nodes(size_t node_count, AddressRange range = {}) {
    constexpr size_t kBootstrapCount = 3;
    for (size_t index = 0; index < node_count; ++index) {
      machines.push_back({world.add_host(link_), issue_identity(range), nullptr});
      if (machines.size() <= kBootstrapCount) {
        world.get_config().bootstrap_endpoints.push_back(sim::get_host_port(machines.back().host));
      }
    }
    for (size_t index = machines.size() - node_count; index < machines.size(); ++index) {
      start_node(machines[index]);
    }
  }

  void start_node(Machine& machine) {
    machine.host.is_online = true;
    machine.node = std::make_unique<TestNode>(world, machine.host, machine.identity);
  }
  // The host goes silent, which takes longer to detect than a refused connection.
  static void kill_node(Machine& machine) {
    machine.host.is_online = false;
    machine.node.reset();
  }

  // Returns the members and then the standbys among the running nodes, by brute force.
  std::vector<Machine*> rank_machines(const ChunkAddress& address) {
    std::vector<std::pair<uint64_t, size_t>> distances;
    for (size_t index = 0; index < machines.size(); ++index) {
      if (!machines[index].node || !machines[index].host.is_online) continue;
      const RecordPtr record = machines[index].node->get_record();
      if (const auto distance =
              compute_distance(*record, address.get_prefix(), PositionSet::kActive)) {
        distances.emplace_back(*distance, index);
      }
    }
    std::ranges::sort(distances);
    std::vector<Machine*> ranking;
    for (const auto& [distance, index] : distances) {
      if (ranking.size() < get_parameters().get_copy_count()) ranking.push_back(&machines[index]);
    }
    return ranking;
  }

  struct Chunk {
    ChunkAddress address;
    wire::Signed proof;
    Payload payload;
  };

  Chunk make_chunk() {
    const Payload payload = Payload::make_size_only(world.get_random().generate_bytes(8), kMiB);
    const ChunkAddress address = compute_chunk_address(payload.get_bytes());
    return {address, world.issue_payment_proof(address, Amount{100}), payload};
  }

  // Writes new chunks directly to the stores of the holders with ranks below `copy_count`.
  void seed_chunks(size_t chunk_count, size_t copy_count = SIZE_MAX) {
    std::vector<Task<Result<>>> puts;
    for (size_t index = 0; index < chunk_count; ++index) {
      const Chunk chunk = make_chunk();
      addresses.push_back(chunk.address);
      std::vector<Machine*> holders = rank_machines(chunk.address);
      holders.resize(std::min(holders.size(), copy_count));
      for (Machine* holder : holders) {
        puts.push_back(holder->node->process.store.put_chunk(
            chunk.address, {chunk.payload, chunk.proof.SerializeAsString()}));
        puts.back().start();
      }
    }
    EXPECT_TRUE(
        wait_until([&] { return std::ranges::all_of(puts, &Task<Result<>>::is_done); }, 9s));
  }

  // Returns how many replicas the holders with ranks below `copy_count` lack.
  size_t count_missing_replicas(size_t copy_count) {
    size_t missing_count = 0;
    for (const ChunkAddress& address : addresses) {
      const std::vector<Machine*> holders = rank_machines(address);
      for (size_t rank = 0; rank < std::min(holders.size(), copy_count); ++rank) {
        missing_count += holders[rank]->get_replicas().contains(address) ? 0 : 1;
      }
    }
    return missing_count;
  }
  size_t count_missing_member_replicas() {
    return count_missing_replicas(get_parameters().group_size);
  }

  // Returns how many replicas are on running nodes that are not among their holders.
  size_t count_surplus_replicas() {
    size_t replica_count = 0;
    for (const Machine& machine : machines) {
      if (machine.node) replica_count += machine.get_replicas().size();
    }
    for (const ChunkAddress& address : addresses) {
      for (const Machine* holder : rank_machines(address)) {
        replica_count -= holder->get_replicas().count(address);
      }
    }
    return replica_count;
  }

  // Returns the payloads that the running processes have received, in chunks.
  uint64_t count_transfers() const {
    uint64_t byte_count = 0;
    for (const Machine& machine : machines) {
      if (machine.node) {
        byte_count += machine.node->process.transport.get_statistics().received_payload_bytes;
      }
    }
    return byte_count / kMiB;
  }

  // Returns how many requests of this type the running processes have received.
  template <typename Request>
  size_t count_requests() const {
    size_t request_count = 0;
    for (const Machine& machine : machines) {
      if (machine.node) request_count += machine.node->request_counts[Rpc<Request>::kMethod];
    }
    return request_count;
  }

  bool wait_until(const std::function<bool()>& predicate, Duration timeout) {
    return world.run_until(predicate, timeout, std::min<Duration>(timeout / 100, 2s));
  }
  bool wait_until_active(Duration timeout) {
    const auto is_ready = [](const Machine& machine) {
      return !machine.node || machine.is_active();
    };
    return wait_until([&] { return std::ranges::all_of(machines, is_ready); }, timeout);
  }
  bool wait_until_repaired(Duration timeout = 120s) {
    return wait_until([&] { return count_missing_member_replicas() == 0; }, timeout);
  }
  const NetworkParameters& get_parameters() { return world.get_config().parameters; }

  sim::World world;
  std::deque<Machine> machines;
  std::vector<ChunkAddress> addresses;
  Duration startup_duration{};

 private:
  NodeIdentity issue_identity(AddressRange range) {
    while (true) {
      NodeIdentity identity = world.issue_identity();
      if (range.contains(BandLayout(identity.id.get_prefix(), 0, 16).list_positions(1).front()))
        return identity;
    }
  }

  sim::Link link_;
};

}  // namespace larkspur::replication
