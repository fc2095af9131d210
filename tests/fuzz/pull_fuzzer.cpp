// Sends the input as PullPayload to a node whose forward awaits one. Its ticket_id is relative to
// that forward's. Only the receiver gets the payload, only with the ticket, and only once.

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "fuzz_target.hpp"
#include "tapped_cluster.hpp"

namespace larkspur::fuzz {
namespace {

constexpr MethodId kPullMethod = Rpc<wire::PullPayloadRequest>::kMethod;
constexpr size_t kInputsPerCluster = 200;

using Forwards = std::vector<wire::StoreChunkRequest>;

class TicketTap final : public ForwardingTransport {
 public:
  TicketTap(Transport& inner, Forwards& forwards)
      : ForwardingTransport(inner), forwards_(forwards) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::StoreChunkRequest>::kMethod) {
      const auto store = parse_message<wire::StoreChunkRequest>(request.body).value();
      if (store.has_ticket()) forwards_.push_back(store);
    }
    return ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  Forwards& forwards_;
};

// The first node forwards to the last, which is behind NAT.
struct PullCluster {
  PullCluster() {
    const auto wrapper = [this](NetworkContext context, const NodeIdentity&) {
      return std::make_unique<TicketTap>(context.transport, forwards);
    };
    cluster.register_node({.congestion_control = sim::CongestionControl::kReno}, wrapper)
        .options.uplink_bytes_per_second = 100 * kMiB;
    for (int index = 0; index < 5; ++index) cluster.register_node();
    cluster.register_node({.latency = 45ms}).host.firewall = sim::Firewall::kDrop;
    cluster.start_nodes();
  }

  Result<CallResult> call_sender(const PublicKey& caller, MethodId method, Message message) {
    sim::Process process(cluster.world, host, caller, std::nullopt);
    return cluster.world.run_task(
        process.transport.call({sim::get_endpoint(cluster.nodes[0].host), std::nullopt}, method,
                               std::move(message), {.max_response_payload_size = kMaxPayloadSize}));
  }

  // A forward has a ticket only while the receiver's first flow is busy.
  wire::StoreChunkRequest start_forward() {
    forwards.clear();
    for (int attempt = 0; forwards.empty(); ++attempt) {
      check_invariant(attempt < 8, "concurrent forwards to a relayed node use tickets");
      const std::string content = cluster.world.get_random().generate_bytes(100);
      const ChunkAddress address = compute_chunk_address(content);
      wire::StoreChunkRequest request;
      request.set_address(address.to_bytes());
      *request.mutable_proof() = cluster.world.issue_payment_proof(address, {250});
      request.set_should_forward(true);
      wire::Beacon beacon;
      beacon.set_unix_time_s(1000);
      beacon.set_node_count(cluster.nodes.size());
      beacon.set_position_count(16 * cluster.nodes.size());
      *request.mutable_beacon() = cluster.nodes[0].get_process().context.get_codec().sign(
          cluster.world.get_ledger_key_pair(), beacon);
      std::ignore = call_sender(other_key, Rpc<wire::StoreChunkRequest>::kMethod,
                                {request.SerializeAsString(), Payload::copy_from(content)});
    }
    return forwards.back();
  }

  Forwards forwards;
  sim::Cluster cluster;
  sim::Host& host = cluster.world.add_host();
  PublicKey other_key = cluster.world.generate_key_pair().public_key;
};

PullCluster& get_shared_cluster() {
  // Never destroyed, because it would outlive the static objects that it uses.
  static auto* const kShared = new std::optional<PullCluster>();
  static size_t use_count = 0;
  if (use_count++ % kInputsPerCluster == 0) kShared->emplace();
  return **kShared;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  // The second body has the explicit ticket_id 0.
  return {MessageInput().to_bytes(),
          MessageInput{.message = {"\x09" + std::string(8, '\0'), {}}}.to_bytes()};
}

bool run_input(std::string_view bytes) {
  std::optional<MessageInput> input = MessageInput::from_bytes(bytes);
  if (!input) return false;
  PullCluster& pull = get_shared_cluster();
  const sim::NodeHost& receiver = pull.cluster.nodes.back();
  receiver.host.loop.set_paused(true);
  const wire::StoreChunkRequest forward = pull.start_forward();
  auto request = parse_message<wire::PullPayloadRequest>(input->message.body);
  const bool is_receiver = input->selector % 2 == 0;
  const bool is_entitled = is_receiver && request && request->ticket_id() == 0;
  if (request) {
    request->set_ticket_id(request->ticket_id() ^ forward.ticket().id());
    input->message.body = request->SerializeAsString();
  }
  const PublicKey& caller = is_receiver ? receiver.identity.key_pair.public_key : pull.other_key;
  const Result<CallResult> result = pull.call_sender(caller, kPullMethod, input->message);
  check_invariant(result ? is_entitled : result.error().is_answer,
                  "a pull is answered, and succeeds only for the receiver's ticket");
  check_invariant(
      !result || compute_chunk_address(result->message.payload.get_bytes()).to_bytes() ==
                     forward.address(),
      "the payload is that of the ticket");
  check_invariant(!pull.call_sender(caller, kPullMethod, input->message), "a second pull fails");
  receiver.host.loop.set_paused(false);
  pull.cluster.world.run_for(2s);
  return result.has_value();
}

}  // namespace larkspur::fuzz
