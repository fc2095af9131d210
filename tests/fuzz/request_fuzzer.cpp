// Sends the input as a request to a node or the ledger of a running simulated network. The request
// is answered, and the books still balance.

#include "fuzz_target.hpp"
#include "rpc/chunk_rpc.hpp"
#include "rpc/ledger_rpc.hpp"
#include "tapped_cluster.hpp"

namespace larkspur::fuzz {
namespace {

constexpr size_t kInputsPerCluster = 1000;
constexpr MethodId kFirstLedgerMethod = Rpc<wire::GetBeaconRequest>::kMethod;
constexpr MethodId kLastPublicMethod = 79;

// Some methods are only for an account, for a node or for the ledger.
PublicKey select_sender_key(TappedCluster& tapped, size_t index) {
  std::vector keys = {tapped.user->account_key.public_key,
                      tapped.cluster.world.get_config().ledger_key};
  for (const sim::NodeHost& node : tapped.cluster.nodes) {
    keys.push_back(node.identity.key_pair.public_key);
  }
  return keys[index % keys.size()];
}

Endpoint select_receiver(sim::Cluster& cluster, MethodId method, size_t index) {
  // Nodes also serve some methods in the ledger's range.
  if (method < kFirstLedgerMethod || index % 2 == 1) {
    index %= cluster.nodes.size();
    return sim::get_endpoint(
        cluster.nodes[index == TappedCluster::kRelayedNodeIndex ? 0 : index].host);
  }
  const HostPort& ledger = cluster.world.get_config().ledger_endpoints.front();
  return {IpAddress::from_text(ledger.host).value(), ledger.port};
}

Result<CallResult> send_request(TappedCluster& tapped, const MessageInput& input) {
  sim::World& world = tapped.cluster.world;
  sim::Process sender(world, tapped.user->host, select_sender_key(tapped, input.selector / 16),
                      std::nullopt);
  const Endpoint receiver = select_receiver(tapped.cluster, input.method, input.selector % 16);
  return world.run_task(
      sender.transport.call({receiver, std::nullopt}, input.method, input.message,
                            {.timeout = 10min, .max_response_payload_size = kMaxPayloadSize}));
}

}  // namespace

// Returns recorded and empty requests, each with a selector for which it succeeds.
std::vector<std::string> generate_seeds() {
  TappedCluster tapped;
  std::vector<std::string> seeds;
  std::vector<std::string> samples = list_samples(tapped.tap.requests);
  for (uint8_t method = 1; method <= kLastPublicMethod; ++method) {
    samples.push_back(MessageInput{.method = method}.to_bytes());
  }
  for (const std::string& sample : tapped.tap.requests.at(Rpc<wire::StoreChunkRequest>::kMethod)) {
    // Protocol Buffers merge concatenated messages, so this is the same request with a range.
    wire::StoreChunkRequest range;
    range.set_chunk_size(MessageInput::from_bytes(sample)->message.payload.get_size());
    range.set_is_urgent(true);
    samples.push_back(sample + range.SerializeAsString());
  }
  for (const std::string& sample : samples) {
    MessageInput input = *MessageInput::from_bytes(sample);
    for (input.selector = 0; input.selector < 128; ++input.selector) {
      if (!send_request(tapped, input)) continue;
      seeds.push_back(input.to_bytes());
      break;
    }
  }
  return seeds;
}

bool run_input(std::string_view bytes) {
  const std::optional<MessageInput> input = MessageInput::from_bytes(bytes);
  if (!input) return false;
  TappedCluster& tapped = TappedCluster::get_shared(kInputsPerCluster);
  const Result<CallResult> result = send_request(tapped, *input);
  check_invariant(result || result.error().is_answer, result ? "" : result.error().message);
  if (result && input->method >= kFirstLedgerMethod) tapped.check_books();
  return result.has_value();
}

}  // namespace larkspur::fuzz
