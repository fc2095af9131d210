#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "node/replication/faulty_holder.hpp"
#include "testing/cluster/cluster.hpp"

namespace larkspur::replication {

// A Cluster whose stores a test fills directly, and the ground truth about their replicas.
class TestNetwork : public sim::Cluster {
 public:
  using Machine = sim::NodeHost;

  // Returns when all nodes are active.
  explicit TestNetwork(size_t node_count, sim::WorldOptions options = {}, sim::Link link = {})
      : Cluster(options), link_(link) {
    spdlog::set_level(spdlog::level::off);
    start_new_nodes(node_count);
    const TimePoint start_time = world.get_time();
    EXPECT_TRUE(wait_until_active(60s));
    startup_duration = world.get_time() - start_time;
    world.run_for(30s);
  }

  Machine& register_machine() {
    HolderControl& control = controls.emplace_back();
    Machine& machine =
        register_node(link_, [&control](NetworkContext context, const NodeIdentity&) {
          return std::make_unique<FaultyHolderTransport>(context, control);
        });
    machine.options.routing.listen_endpoint = sim::get_endpoint(machine.host);
    return machine;
  }
  // Starts the nodes at the same instant, and does not wait for them.
  void start_new_nodes(size_t node_count) {
    for (size_t index = 0; index < node_count; ++index) register_machine();
    for (size_t index = nodes.size() - node_count; index < nodes.size(); ++index) {
      start_node(nodes[index]);
    }
  }

  static void start_node(Machine& machine) {
    machine.host.is_online = true;
    machine.start_node();
  }
  // The host goes silent, which takes longer to detect than a refused connection.
  static void kill_node(Machine& machine) {
    machine.host.is_online = false;
    machine.kill_node();
  }

  struct Chunk {
    ChunkAddress address;
    wire::Signed proof;
    Payload payload;
  };

  Chunk make_chunk(size_t size = kMiB) {
    const Payload payload = Payload::make_size_only(world.get_random().generate_bytes(8), size);
    const ChunkAddress address = compute_chunk_address(payload.get_bytes());
    if (!chunk_range.contains(address.get_prefix())) return make_chunk(size);
    return {address, world.issue_payment_proof(address, Amount{100}), payload};
  }

  // Writes new chunks directly to the stores of the holders with ranks below `copy_count`.
  void seed_chunks(size_t chunk_count, size_t copy_count = SIZE_MAX) {
    std::vector<Task<Result<>>> puts;
    for (size_t index = 0; index < chunk_count; ++index) {
      const Chunk chunk = make_chunk();
      addresses.push_back(chunk.address);
      std::vector<Machine*> holders = rank_holders(chunk.address);
      holders.resize(std::min(holders.size(), copy_count));
      for (Machine* holder : holders) {
        puts.push_back(holder->get_process().store.put_chunk(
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
      const std::vector<Machine*> holders = rank_holders(address);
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
    for (const Machine& machine : nodes) {
      if (machine.get_node() != nullptr) replica_count += machine.get_replicas().size();
    }
    for (const ChunkAddress& address : addresses) {
      for (const Machine* holder : rank_holders(address)) {
        replica_count -= holder->get_replicas().count(address);
      }
    }
    return replica_count;
  }

  // Returns the payloads that the running processes have received, in chunks.
  uint64_t count_transfers() const {
    uint64_t byte_count = 0;
    for (const Machine& machine : nodes) {
      if (machine.get_node() != nullptr) {
        byte_count += machine.get_process().transport.get_statistics().received_payload_bytes;
      }
    }
    return byte_count / kMiB;
  }

  // Returns how many requests of this type the nodes have received.
  template <typename Request>
  size_t count_requests() {
    size_t request_count = 0;
    for (HolderControl& control : controls) {
      request_count += control.request_counts[Rpc<Request>::kMethod];
    }
    return request_count;
  }

  bool wait_until(const std::function<bool()>& predicate, Duration timeout) {
    return world.run_until(predicate, timeout, std::min<Duration>(timeout / 100, 2s));
  }
  bool wait_until_active(Duration timeout) {
    const auto is_ready = [](const Machine& machine) {
      return machine.get_node() == nullptr || machine.is_active();
    };
    return wait_until([&] { return std::ranges::all_of(nodes, is_ready); }, timeout);
  }
  bool wait_until_repaired(Duration timeout = 120s) {
    return wait_until([&] { return count_missing_member_replicas() == 0; }, timeout);
  }
  const NetworkParameters& get_parameters() { return world.get_config().parameters; }

  std::deque<HolderControl> controls;  // One per node.
  std::vector<ChunkAddress> addresses;
  AddressRange chunk_range;  // Of the chunks of make_chunk.
  Duration startup_duration{};

 private:
  sim::Link link_;
};

// Sets the capacity so that the stored chunks take the share `fullness` of it.
inline void set_fullness(const sim::NodeHost& machine, double fullness) {
  machine.host.disk.capacity_bytes =
      static_cast<uint64_t>(static_cast<double>(machine.get_replicas().size() * kMiB) / fullness);
}

inline ReplicationCounters get_counters(const sim::NodeHost& machine) {
  return machine.get_replicator().get_status().counters;
}

inline bool is_safe_to_switch_off(const sim::NodeHost& machine) {
  return machine.get_replicator().get_status().is_safe_to_switch_off;
}

}  // namespace larkspur::replication
