#include "testing/simulator/node_machine.hpp"

#include "common/rpc/chunk_rpc.hpp"

namespace larkspur::simulator {
namespace {

struct SilentHandler final : RequestHandler {
  Task<Result<Message>> handle_request(IncomingRequest& /*request*/) override {
    co_await std::suspend_always();
    co_return Message{};
  }
};

}  // namespace

NodeMachine::NodeMachine(sim::NodeHost& node_host, const NodeIdSet& undialable_ids,
                         bool allows_relayed_nodes)
    : host(node_host.host),
      identity(node_host.identity),
      options(node_host.options),
      has_relay_access(allows_relayed_nodes),
      node_host_(node_host),
      undialable_ids_(undialable_ids),
      allows_relayed_peers_(allows_relayed_nodes) {
  host.observer = this;
}

void NodeMachine::start_process() {
  if (is_running()) return;
  host.is_online = true;
  stable_since = host.loop.get_time();
  node_host_.start_node();
  get_node().get_membership().add_change_listener([this] { check_table(); });
}

void NodeMachine::kill_process() {
  if (!is_running()) return;
  node_host_.kill_node();
  is_silent_ = false;
  host.loop.set_paused(false);
  record_removal();
}

void NodeMachine::cut_power() {
  host.is_online = false;
  kill_process();
}

void NodeMachine::replace_disk(sim::DiskContent content) {
  kill_process();
  host.disk.content = std::move(content);
}

void NodeMachine::corrupt_replica(const ChunkAddress& address) {
  if (!has_replica(address)) return;
  host.disk.content.replicas.at(address).is_corrupt = true;
  events_.removed_addresses.push_back(address);
}

void NodeMachine::ignore_requests() {
  if (!is_running()) return;
  static SilentHandler handler;
  get_process().transport.set_handler(&handler);
  is_silent_ = true;
}

void NodeMachine::make_dishonest(sim::TransportWrapper wrapper) {
  wrap_transport(std::move(wrapper));
  is_honest_ = false;
}

bool NodeMachine::is_dialable() const {
  return host.firewall == sim::Firewall::kOpen &&
         options.routing.advertised_endpoint.value_or(sim::get_endpoint(host)) ==
             sim::get_endpoint(host);
}

bool NodeMachine::advertises_true_path() const {
  const RecordPtr record = get_record();
  if (!record->is_relayed()) return is_dialable() && record->endpoint == sim::get_endpoint(host);
  return has_relay_access &&
         get_failure_domain(*record) == get_failure_domain(host.address, record->route);
}

bool NodeMachine::is_responsive() const { return is_alive() && is_reachable(); }

bool NodeMachine::is_alive() const {
  return is_running() && host.is_online && !host.loop.is_paused() && !is_silent_;
}

bool NodeMachine::has_intact_replica(const ChunkAddress& address) const {
  const auto entry = host.disk.content.replicas.find(address);
  return is_honest_ && entry != host.disk.content.replicas.end() && !entry->second.is_corrupt;
}

bool NodeMachine::could_serve_read(const Outcome<Payload>& read) const {
  if (!has_intact_replica(read.address)) return false;
  const TimePoint write_time = host.disk.content.replicas.at(read.address).write_time;
  // A request that a relay delivers does not show the client's address.
  TimePoint deadline = is_dialable() ? read.end_time : read.start_time;
  if (const auto entry = fetch_times_.find({read.address, read.client_address});
      entry != fetch_times_.end()) {
    // A request does not name its read. One that follows the write is served and ends its read, so
    // each concurrent read accounts for at most one.
    size_t served_count = 0;
    for (const TimePoint time : entry->second) {
      if (time < read.start_time || time > read.end_time) continue;
      if (time < write_time || ++served_count > read.concurrent_read_count) deadline = time;
    }
  }
  // A read that stops asking a holder is not exempt for longer than one round of attempts.
  constexpr Duration kReadRound = 20s;
  deadline = std::max(deadline, read.end_time - kReadRound);
  return write_time <= deadline;
}

std::string NodeMachine::get_name() const {
  return fmt::format("host {} ({}, node {:.8})", host.index, host.address.to_text(),
                     identity.id.to_hex());
}

void NodeMachine::observe_request(const IncomingRequest& request) {
  observe_ticket(request, identity.key_pair.public_key);
  if (request.method != Rpc<wire::FetchChunkRequest>::kMethod) return;
  const std::pair key(parse_address<wire::FetchChunkRequest>(request.body),
                      request.peer_endpoint.address);
  if (!has_intact_replica(key.first) || fetch_times_.contains(key)) {
    fetch_times_[key].push_back(host.loop.get_time());
  }
}

void NodeMachine::observe_answer(const AnsweredCall& call) {
  TransferObserver::observe_answer(call);
  const std::string_view body = call.response_body;
  if (call.method == Rpc<wire::StoreChunkRequest>::kMethod) {
    check_receipt(parse_message<wire::StoreChunkResponse>(body).value().attestation().receipt());
  } else if (call.method == Rpc<wire::GetAttestationRequest>::kMethod) {
    check_receipt(
        parse_message<wire::GetAttestationResponse>(body).value().attestation().receipt());
  }
}

void NodeMachine::check_receipt(const wire::Signed& envelope) {
  if (envelope.body().empty() || !is_honest_) return;
  const ChunkAddress address = parse_address<wire::Receipt>(envelope.body());
  if (has_intact_replica(address)) return;
  events_.violations.push_back(
      {Check::kDurableReceipts,
       fmt::format("{} sent a receipt for chunk {} without a durable, intact copy", get_name(),
                   address.to_hex())});
}

void NodeMachine::check_table() {
  const AddressRange siblings = get_node().get_sibling_range();
  for (const RecordPtr& peer : get_node().list_peers()) {
    const uint64_t id_prefix = peer->id.get_prefix();
    const bool is_admissible = peer->is_relayed()
                                   ? allows_relayed_peers_ && siblings.contains(id_prefix)
                                   : !undialable_ids_.contains(id_prefix);
    if (is_admissible) continue;
    events_.violations.push_back(
        {Check::kAdmission, fmt::format("the table of {} holds the undialable node {:.8} at {}",
                                        get_name(), peer->id.to_hex(), peer->endpoint.to_text())});
  }
}

void NodeMachine::record_removal() {
  for (const auto& [address, replica] : host.disk.content.replicas) {
    if (!replica.is_corrupt) events_.removed_addresses.push_back(address);
  }
}

}  // namespace larkspur::simulator
