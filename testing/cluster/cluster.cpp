#include "testing/cluster/cluster.hpp"

#include <algorithm>

#include "testing/cluster/test_accounting.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kBootstrapNodeCount = 3;
constexpr int64_t kInvitationUseCount = 100'000;
constexpr Duration kLedgerTimeout = 1min;
constexpr Duration kStartTimeout = 10min;
// The time for the last node's record to reach its neighbors.
constexpr Duration kSettleDuration = 5s;

template <typename T>
T get_value_or_abort(Result<T> result) {
  check_invariant(result.has_value(), result ? "" : result.error().message);
  return std::move(result).value();
}

int64_t get_unix_seconds(const Host& host) { return to_unix_seconds(host.loop.get_unix_time()); }

template <typename Request>
ResponseOf<Request> call_ledger(World& world, Host& host, const PublicKey& key, Request request) {
  Process process(world, host, key, std::nullopt);
  LedgerClient ledger(process.context, process.transport, world.get_config());
  return get_value_or_abort(world.run_task(ledger.call(std::move(request), kLedgerTimeout)));
}

}  // namespace

NodeHost::NodeHost(World& world, Host& machine, NodeIdentity node_identity,
                   TransportWrapper node_wrapper)
    : host(machine),
      identity(std::move(node_identity)),
      options{.routing = {.listen_endpoint = {IpAddress::from_v4(0), kListenPort}},
              .replication = {.position_count = world.get_config().parameters.position_count}},
      wrapper(std::move(node_wrapper)),
      world_(world) {}

void NodeHost::start_node() {
  kill_node();
  process_ = std::make_unique<WrappedProcess>(world_, host, identity, kListenPort, wrapper);
  SimulatedStore& store = process_->process.store;
  node_ = std::make_unique<Node>(process_->context, identity, store, store, store, options);
}

void NodeHost::kill_node() {
  node_.reset();
  process_.reset();
}

bool NodeHost::is_active() const {
  if (!node_) return false;
  const RecordPtr record = node_->get_membership().get_own_record();
  return record->state == NodeState::kActive && record->syncing_mask == 0;
}

Cluster::Cluster(const WorldOptions& options) : world(options), ledger_host_(world.add_host()) {
  world.get_config().ledger_endpoints = {get_host_port(ledger_host_)};
  database_ = get_value_or_abort(open_ledger_database("sqlite::memory:", world.get_config().id));
  start_ledger();
  invitation_token_ = get_value_or_abort(create_invitation(
      *database_, world.get_random(), get_unix_seconds(ledger_host_), kInvitationUseCount));
}

NodeHost& Cluster::register_node(Link link, TransportWrapper wrapper) {
  Host& host = world.add_host(link);
  if (nodes.size() < kBootstrapNodeCount) {
    world.get_config().bootstrap_endpoints.push_back(get_host_port(host));
  }
  const KeyPair key_pair = world.generate_key_pair();
  call_ledger(world, host, key_pair.public_key, wire::OpenAccountRequest());
  wire::RegisterNodeRequest request;
  request.set_invitation_token(invitation_token_);
  request.set_payout_account(key_pair.public_key.to_bytes());
  const wire::Signed envelope =
      call_ledger(world, host, key_pair.public_key, request).certificate();
  const NodeCertificate certificate = get_value_or_abort(
      verify_certificate({World::get_signatures(), world.get_config()}, envelope));
  return nodes.emplace_back(
      world, host, NodeIdentity{certificate.id, key_pair, certificate.position_limit, envelope},
      std::move(wrapper));
}

void Cluster::start_nodes() {
  for (NodeHost& node : nodes) {
    if (node.get_node() == nullptr) node.start_node();
  }
  const auto are_all_active = [&] { return std::ranges::all_of(nodes, &NodeHost::is_active); };
  check_invariant(world.run_until(are_all_active, kStartTimeout), "all nodes become active");
  world.run_for(kSettleDuration);
}

void Cluster::add_nodes(size_t count) {
  for (size_t index = 0; index < count; ++index) register_node();
  start_nodes();
}

User Cluster::add_user(Link link, Amount balance) {
  const User user{world.add_host(link, Firewall::kStatefulNat), world.generate_key_pair()};
  const AccountId account{user.account_key.public_key};
  call_ledger(world, user.host, account.key, wire::OpenAccountRequest());
  if (balance > Amount{0}) {
    get_value_or_abort(fund_account(*database_, get_unix_seconds(ledger_host_), account, balance));
  }
  return user;
}

std::unique_ptr<ClientProcess> Cluster::start_client(const User& user, ClientOptions options,
                                                     const TransportWrapper& wrapper) {
  return std::make_unique<ClientProcess>(world, user, std::move(options), wrapper);
}

Amount Cluster::fetch_balance(const User& user) {
  return {call_ledger(world, user.host, user.account_key.public_key, wire::OpenAccountRequest())
              .balance()};
}

void Cluster::start_ledger() {
  const KeyPair& key_pair = world.get_ledger_key_pair();
  ledger_process_ = std::make_unique<Process>(world, ledger_host_, key_pair.public_key);
  ledger_ = std::make_unique<Ledger>(
      ledger_process_->context, key_pair, database_,
      LedgerOptions{.initial_replicas = {log_replica_.get_replica().address}});
}

void Cluster::kill_ledger() {
  ledger_.reset();
  ledger_process_.reset();
}

std::vector<NodeHost*> Cluster::rank_holders(const ChunkAddress& address) {
  std::vector<RecordPtr> records;
  std::map<NodeId, NodeHost*> nodes_by_id;
  for (NodeHost& node : nodes) {
    if (node.get_node() == nullptr) continue;
    records.push_back(node.get_node()->get_membership().get_own_record());
    nodes_by_id[node.identity.id] = &node;
  }
  const NetworkParameters& parameters = world.get_config().parameters;
  std::vector<NodeHost*> holders;
  for (const RecordPtr& record : rank_nodes(
           records, address.get_prefix(), parameters.get_copy_count(), parameters.failure_domain)) {
    holders.push_back(nodes_by_id.at(record->id));
  }
  return holders;
}

}  // namespace larkspur::sim
