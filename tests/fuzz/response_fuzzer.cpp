// Dishonest nodes of a running simulated network answer one method with the input, while the client
// saves and reads a chunk or a node catches up or leaves. The selector's bits choose the honest
// nodes.

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "fuzz_target.hpp"
#include "tapped_cluster.hpp"

namespace larkspur::fuzz {
namespace {

constexpr size_t kInputsPerCluster = 40;
// Leaves the first two nodes dishonest, which a group tolerates.
constexpr uint8_t kSeedSelector = 0xfc;

bool is_chunk_method(MethodId method) {
  return Rpc<wire::FetchChunkRequest>::kMethod <= method &&
         method < Rpc<wire::GetRepairStatusRequest>::kMethod;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  std::vector<std::string> seeds;
  for (const std::string& sample : list_samples(TappedCluster().tap.responses)) {
    MessageInput input = *MessageInput::from_bytes(sample);
    input.selector = kSeedSelector;
    // The ledger is trusted.
    if (input.method < Rpc<wire::GetBeaconRequest>::kMethod) seeds.push_back(input.to_bytes());
  }
  return seeds;
}

bool run_input(std::string_view bytes) {
  const std::optional<MessageInput> input = MessageInput::from_bytes(bytes);
  if (!input) return false;
  TappedCluster& tapped = TappedCluster::get_shared(kInputsPerCluster);
  if (!tapped.tap.responses.contains(input->method)) return false;
  tapped.tap.forged_response = input;
  tapped.tap.dishonest_keys.clear();
  for (size_t index = 0; index < tapped.cluster.nodes.size(); ++index) {
    if ((input->selector >> index) % 2 == 1) continue;
    tapped.tap.dishonest_keys.insert(tapped.cluster.nodes[index].identity.key_pair.public_key);
  }
  if (is_chunk_method(input->method)) {
    tapped.run_client_workload();
    tapped.check_accounts();
  } else if (input->method >= Rpc<wire::OfferChunksRequest>::kMethod) {
    tapped.run_leaving_workload();
  } else {
    tapped.run_restart_workload();
  }
  return true;
}

}  // namespace larkspur::fuzz
