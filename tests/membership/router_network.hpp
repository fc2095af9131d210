#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "common/dht/group_finder.hpp"
#include "node/membership/router.hpp"
#include "testing/world/world.hpp"

// A simulated network of Routers without the rest of a node, and its ground truth.
namespace larkspur::membership_sim {

// A running Router. In place of replication, it publishes all positions as syncing and activates
// them once the view is complete.
class RouterProcess final : RequestHandler {
 public:
  // Replaces the answer to a request, or returns nothing to let the Router answer.
  using Interceptor = std::function<std::optional<Task<Result<Message>>>(IncomingRequest&)>;

  RouterProcess(sim::World& world, sim::Host& host, const NodeIdentity& identity,
                const RouterOptions& options);
  ~RouterProcess() override { process.transport.set_handler(nullptr); }

  sim::Process process;
  RpcServer server;
  Router router;
  Interceptor interceptor;
  bool activates_positions = true;
  // When the node first became active or unreachable.
  std::optional<TimePoint> final_state_time;

 private:
  Task<Result<Message>> handle_request(IncomingRequest& request) override;
  void handle_change();
};

struct Member {
  Member(sim::Host& member_host, NodeIdentity member_identity)
      : host(member_host),
        identity(std::move(member_identity)),
        options{.listen_endpoint = sim::get_endpoint(host)} {}

  Router& get_router() const { return running->router; }
  bool is_dialable() const;
  // Returns whether the node belongs in groups and tables.
  bool is_reachable() const;

  sim::Host& host;
  NodeIdentity identity;
  RouterOptions options;
  TimePoint start_time;
  std::unique_ptr<RouterProcess> running;
};

struct Client {
  Client(sim::World& world, sim::Link link, size_t cache_size)
      : host(world.add_host(link, sim::Firewall::kDrop)),
        process(world, host, world.generate_key_pair().public_key, std::nullopt),
        finder(process.context, cache_size) {}

  sim::Host& host;
  sim::Process process;
  GroupFinder finder;
};

std::vector<NodeId> list_ids(const std::vector<RecordPtr>& records);

class RouterNetwork {
 public:
  // The parameter relayed_nodes is off until a test turns it on.
  // The environment variable LARKSPUR_SEED_OFFSET is added to the seed.
  explicit RouterNetwork(const sim::WorldOptions& options = {});

  // The first `bootstrap_count` members are the bootstrap nodes.
  Member& add_member(sim::Firewall firewall = sim::Firewall::kOpen, sim::Link link = {});
  Member& start_new_member(sim::Firewall firewall = sim::Firewall::kOpen, sim::Link link = {});
  void start_member(Member& member);
  // Stops the process, and the host too, so that dials to it time out.
  static void power_off(Member& member);
  Client& add_client(sim::Link link = {}, size_t cache_size = 50'000);

  // Returns the current records of the reachable members.
  std::vector<RecordPtr> list_true_records() const;
  std::vector<NodeId> rank_truly(const std::vector<RecordPtr>& true_records, Position target,
                                 size_t count);

  // Returns the number of running members whose table has `member`.
  size_t count_holders(const Member& member) const;
  // Returns the number of table entries for members that are not reachable, or not by that route.
  size_t count_invalid_entries() const;
  // Returns whether each running member is active if it is reachable, and unreachable otherwise.
  bool has_final_states() const;
  // Returns the share of `sample_count` random addresses on whose holders all holders agree with
  // the ground truth.
  double measure_view_accuracy(size_t sample_count);
  // Returns the share of `lookup_count` lookups of random addresses that match the ground truth.
  double measure_lookup_accuracy(Client& client, size_t lookup_count);
  // Runs until the states are final, no entry is invalid and the views are exact.
  bool wait_until_converged(Duration timeout);

  // Returns one line per running member, for the message of a failed test.
  std::string describe_members() const;

  size_t bootstrap_count = 1;
  sim::World world;
  std::deque<Member> members;
  std::deque<Client> clients;
};

}  // namespace larkspur::membership_sim
