// Sends the input as a request to a node or the ledger of a running simulated network. The request
// is answered, and the accounts still balance.

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/punch_rpc.hpp"
#include "common/rpc/team_rpc.hpp"
#include "fuzz_target.hpp"
#include "request_seeds.hpp"
#include "tapped_cluster.hpp"

namespace larkspur::fuzz {
namespace {

constexpr size_t kInputsPerCluster = 1000;
constexpr MethodId kFirstLedgerMethod = Rpc<wire::AttestAbsenceRequest>::kMethod;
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

// The sender does not listen, so a dial-back passes every check and then fails to connect.
bool is_accepted(MethodId method, const Result<CallResult>& result) {
  return result || (method == Rpc<wire::RequestDialBackRequest>::kMethod &&
                    (result.error().code == ErrorCode::kTimeout ||
                     result.error().code == ErrorCode::kUnavailable));
}

}  // namespace

// Returns recorded, empty and constructed requests, each with a selector for which it succeeds.
std::vector<std::string> generate_seeds() {
  TappedCluster tapped;
  std::vector<std::string> seeds;
  std::vector<std::string> samples = list_samples(tapped.tap.requests);
  for (uint8_t method = 1; method <= kLastPublicMethod; ++method) {
    samples.push_back(MessageInput{.method = method}.to_bytes());
  }
  std::ranges::copy(construct_requests(tapped), std::back_inserter(samples));
  // A node accepts these only from its relay, for a RequestDialBack or a RequestPunch, or with the
  // random id of its own running forward, which pull_fuzzer has.
  std::map<MethodId, bool> has_seed = {{Rpc<wire::DialBackRequest>::kMethod, true},
                                       {Rpc<wire::PunchRequest>::kMethod, true},
                                       {Rpc<wire::PullPayloadRequest>::kMethod, true}};
  for (const std::string& sample : samples) {
    MessageInput input = *MessageInput::from_bytes(sample);
    for (input.selector = 0; input.selector < 128; ++input.selector) {
      const Result<CallResult> result = send_request(tapped, input);
      const bool is_served = result || result.error().code != ErrorCode::kUnsupportedVersion;
      if (is_served) has_seed[input.method] |= is_accepted(input.method, result);
      if (!is_accepted(input.method, result)) continue;
      seeds.push_back(input.to_bytes());
      break;
    }
  }
  for (const auto& [method, is_seeded] : has_seed)
    check_invariant(is_seeded, fmt::format("the served method {} has a seed", method));
  return seeds;
}

bool run_input(std::string_view bytes) {
  const std::optional<MessageInput> input = MessageInput::from_bytes(bytes);
  if (!input) return false;
  TappedCluster& tapped = TappedCluster::get_shared(kInputsPerCluster);
  const Result<CallResult> result = send_request(tapped, *input);
  check_invariant(result || result.error().is_answer, result ? "" : result.error().message);
  if (result && input->method >= kFirstLedgerMethod) tapped.check_accounts();
  return is_accepted(input->method, result);
}

}  // namespace larkspur::fuzz
