#include "tapped_cluster.hpp"

#include "common/rpc/catalog_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/team_rpc.hpp"
#include "testing/cluster/test_accounting.hpp"

namespace larkspur::fuzz {
namespace {

constexpr size_t kNodeCount = 6;
constexpr size_t kMaxSampleCount = 3;
constexpr size_t kHeaderSize = 3;

class TappingTransport final : public ForwardingTransport {
 public:
  TappingTransport(Transport& inner, Tap& tap) : ForwardingTransport(inner), tap_(tap) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    auto result = co_await ForwardingTransport::call(destination, method, request, options);
    if (!result) co_return result;
    add_sample(tap_.requests[method], method, request);
    add_sample(tap_.responses[method], method, result->message);
    const std::optional<MessageInput>& forged = tap_.forged_response;
    if (forged && forged->method == method && tap_.dishonest_keys.contains(result->peer_key)) {
      result->message.body = forged->message.body;
      // The real transport refuses a larger payload.
      if (forged->message.payload.get_size() <= options.max_response_payload_size) {
        result->message.payload = forged->message.payload;
      }
    }
    co_return result;
  }

 private:
  static void add_sample(std::set<std::string>& samples, MethodId method, const Message& message) {
    if (samples.size() == kMaxSampleCount) return;
    samples.insert(MessageInput{static_cast<uint8_t>(method), 0, message}.to_bytes());
  }

  Tap& tap_;
};

}  // namespace

std::optional<MessageInput> MessageInput::from_bytes(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return std::nullopt;
  const std::string_view payload = bytes.substr(kHeaderSize, static_cast<uint8_t>(bytes[2]));
  return MessageInput{
      static_cast<uint8_t>(bytes[0]),
      static_cast<uint8_t>(bytes[1]),
      {std::string(bytes.substr(kHeaderSize + payload.size())), Payload::copy_from(payload)}};
}

std::string MessageInput::to_bytes() const {
  const std::string_view payload = message.payload.get_bytes();
  const std::string header = {static_cast<char>(method), static_cast<char>(selector),
                              static_cast<char>(payload.size())};
  return header + std::string(payload) + message.body;
}

std::vector<std::string> list_samples(const std::map<MethodId, std::set<std::string>>& samples) {
  std::vector<std::string> inputs;
  for (const auto& [method, encoded] : samples) {
    inputs.insert(inputs.end(), encoded.begin(), encoded.end());
  }
  return inputs;
}

// Few positions make catching up cheap.
TappedCluster::TappedCluster()
    : cluster({.parameters{.position_count = 2, .failure_domain = FailureDomain::kNode}}) {
  const sim::TransportWrapper wrapper = [this](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<TappingTransport>(context.transport, tap);
  };
  for (size_t index = 0; index < kNodeCount; ++index) cluster.register_node({}, wrapper);
  cluster.nodes[kRelayedNodeIndex].host.firewall = sim::Firewall::kDrop;
  cluster.start_nodes();
  user.emplace(cluster.add_user());
  // A second funded account can rotate its key, and the user's requests stay valid.
  sim::fund_account(cluster.get_database(), 0, {cluster.nodes.back().identity.key_pair.public_key},
                    sim::Cluster::kDefaultBalance)
      .value();
  client_ = cluster.start_client(*user, {}, wrapper);
  create_team();
  run_client_workload();
  run_leaving_workload();
  run_restart_workload();
  cluster.start_nodes();
}

void TappedCluster::create_team() {
  sim::World& world = cluster.world;
  const KeyPair team_key = world.generate_key_pair();
  wire::UpdateTeamRequest request;
  request.mutable_roster()->set_team(team_key.public_key.to_bytes());
  wire::TeamMember& owner = *request.mutable_roster()->add_members();
  owner.set_account(user->account_key.public_key.to_bytes());
  owner.set_role(wire::TEAM_ROLE_OWNER);
  wire::TeamMember& writer = *request.mutable_roster()->add_members();
  writer.set_account(cluster.nodes.back().identity.key_pair.public_key.to_bytes());
  writer.set_role(wire::TEAM_ROLE_WRITER);
  writer.set_budget(1000);
  wire::KeyAcceptance acceptance;
  acceptance.set_account(owner.account());
  *request.mutable_acceptance() = client_->context.get_codec().sign(team_key, acceptance);
  const Destination ledger{sim::get_endpoint(cluster.get_ledger_host()), std::nullopt};
  const auto reply = world.run_task(call_rpc(client_->context.transport, ledger, request));
  team_roster = reply.value().body.state().roster();
  sim::fund_account(cluster.get_database(), 0, {team_key.public_key}, sim::Cluster::kDefaultBalance)
      .value();
}

TappedCluster& TappedCluster::get_shared(size_t max_use_count) {
  // Never destroyed, because it would outlive the static objects that it uses.
  static auto* const kShared = new std::optional<TappedCluster>();
  static size_t use_count = 0;
  if (use_count++ % max_use_count == 0) kShared->emplace();
  return **kShared;
}

void TappedCluster::run_client_workload() {
  sim::World& world = cluster.world;
  Client& client = client_->client;
  const Payload payload = Payload::copy_from(fmt::format("chunk {}", workload_count_++));
  const ChunkAddress address = compute_chunk_address(payload.get_bytes());

  std::ignore = world.run_task(client.save_chunk(address, payload));
  const Result<Payload> fetched = world.run_task(client.fetch_chunk(address));
  check_invariant(!fetched || fetched->get_bytes() == payload.get_bytes(),
                  "a read returns the chunk's bytes or an error");
  std::ignore = world.run_task(client.probe_chunk(address));
}

void TappedCluster::run_leaving_workload() {
  Replicator& replicator = cluster.nodes[kRelayedNodeIndex + 1].get_replicator();
  for (auto& [address, replica] : cluster.nodes.front().get_replicas()) replica.is_corrupt = true;
  replicator.start_leaving();
  cluster.world.run_for(8s);
  replicator.cancel_leaving();
  cluster.world.run_for(3s);
}

void TappedCluster::run_restart_workload() {
  sim::NodeHost& node = cluster.nodes.back();
  node.kill_node();
  node.host.disk.content = {};
  node.start_node();
  cluster.world.run_for(3s);
}

void TappedCluster::check_accounts() {
  const Result<> result = sim::check_accounts(cluster.get_database());
  check_invariant(result.has_value(), result ? "" : result.error().message);
}

}  // namespace larkspur::fuzz
