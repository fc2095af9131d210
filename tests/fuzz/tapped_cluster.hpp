#pragma once

#include <map>
#include <optional>
#include <set>

#include "testing/cluster/cluster.hpp"

namespace larkspur::fuzz {

// A request or response as a fuzz input: the method, a selector, the payload's size, the payload
// and the body.
struct MessageInput {
  static std::optional<MessageInput> from_bytes(std::string_view bytes);
  std::string to_bytes() const;

  uint8_t method = 0;
  // Selects the sender and the receiver.
  uint8_t selector = 0;
  Message message;
};

// What a TappedCluster's nodes and client send and receive.
struct Tap {
  // Successful calls as encoded MessageInputs, a few of each method.
  std::map<MethodId, std::set<std::string>> requests;
  std::map<MethodId, std::set<std::string>> responses;
  // Replaces the responses to its method from the nodes in `dishonest_keys`.
  std::optional<MessageInput> forged_response;
  std::set<PublicKey> dishonest_keys;
};

std::vector<std::string> list_samples(const std::map<MethodId, std::set<std::string>>& samples);

// A small simulated network of production nodes, a ledger and a client, with a saved chunk.
class TappedCluster {
 public:
  // This node is behind NAT.
  static constexpr size_t kRelayedNodeIndex = 3;

  TappedCluster();

  // Returns a cluster that earlier inputs may have used, because starting one costs as much as
  // hundreds of inputs. It is replaced after `max_use_count` uses.
  static TappedCluster& get_shared(size_t max_use_count);

  // Saves, reads and probes a new chunk. Each step may fail, but it must end, and a read must not
  // return wrong bytes.
  void run_client_workload();
  // Lets a node ask for proofs and offer its chunks, and then stay after all.
  void run_leaving_workload();
  // Restarts a node with an empty disk, and lets it begin to catch up.
  void run_restart_workload();
  void check_accounts();

  Tap tap;
  sim::Cluster cluster;
  std::optional<sim::User> user;
  // The ledger's roster of a funded team that `user` owns, and in which the last node is a writer.
  wire::Signed team_roster;

 private:
  void create_team();

  std::unique_ptr<sim::ClientProcess> client_;
  size_t workload_count_ = 0;
};

}  // namespace larkspur::fuzz
