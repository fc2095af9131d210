#include "common/dht/find_nodes.hpp"
#include "common/dht/section_listing.hpp"
#include "common/protocol/agreement.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

// Gives a client the answers of five nodes that claim to be their whole section, and so the group
// of each of its addresses. Toward other nodes they are honest. The test fails if the client offers
// the ledger the quote of one that is not in the true group. A member may quote what it likes.
class CollusionTransport final : public ForwardingTransport {
 public:
  CollusionTransport(const NetworkContext& context, Cluster& cluster,
                     std::vector<NodeHost*> colluders)
      : ForwardingTransport(context.transport),
        context_(context),
        cluster_(cluster),
        colluders_(std::move(colluders)) {
    for (const NodeHost* colluder : colluders_) records_.push_back(colluder->get_record());
  }

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    for (const std::string& quote : outsider_quotes_)
      EXPECT_FALSE(request.body.contains(quote)) << "method " << method;
    auto result = co_await ForwardingTransport::call(destination, method, request, options);
    const auto responder = std::ranges::find(records_, destination.endpoint, &NodeRecord::endpoint);
    if (responder == records_.end()) co_return result;
    const auto body = forge_response(*responder, method, request.body);
    if (!body) co_return result;
    co_return CallResult{{*body, {}}, (*responder)->key};
  }

 private:
  std::optional<std::string> forge_response(const RecordPtr& responder, MethodId method,
                                            std::string_view body) {
    if (method == Rpc<wire::FindNodesRequest>::kMethod) {
      const auto request = *parse_message<wire::FindNodesRequest>(body);
      const std::vector<dht::NodeListing> listings(request.targets_size(),
                                                   {responder, records_, true});
      return dht::encode_listings(request, listings).SerializeAsString();
    }
    if (method == Rpc<wire::ListSectionRequest>::kMethod) {
      return dht::encode_section(*parse_message<wire::ListSectionRequest>(body),
                                 responder->section_depth, records_)
          ->SerializeAsString();
    }
    if (method != Rpc<wire::CollectAttestationsRequest>::kMethod) return std::nullopt;
    const auto address =
        *ChunkAddress::from_bytes(parse_message<wire::CollectAttestationsRequest>(body)->address());
    wire::Quote quote;
    quote.set_address(address.to_bytes());
    quote.set_price(context_.get_parameters().price_floor.value);
    quote.set_expiry_unix_time_s(
        to_unix_seconds(context_.loop.get_unix_time() + kQuoteLifetime / 2));
    for (const RecordPtr& member :
         rank_nodes(records_, address.get_prefix(), 5, FailureDomain::kNode))
      quote.add_group(member->id.to_bytes());
    std::vector<NodeHost*> true_group = cluster_.rank_holders(address);
    true_group.resize(5);
    wire::CollectAttestationsResponse response;
    for (const NodeHost* colluder : colluders_) {
      quote.set_node_id(colluder->identity.id.to_bytes());
      wire::Attestation& attestation = *response.add_attestations();
      attestation.set_record(colluder->get_record()->encoded);
      *attestation.mutable_quote() = context_.get_codec().sign(colluder->identity.key_pair, quote);
      if (std::ranges::count(true_group, colluder) == 0)
        outsider_quotes_.push_back(attestation.quote().body());
    }
    return response.SerializeAsString();
  }

  NetworkContext context_;
  Cluster& cluster_;
  std::vector<NodeHost*> colluders_;
  std::vector<RecordPtr> records_;
  std::vector<std::string> outsider_quotes_;
};

// The client's cache has every node outside the first section, and only the colluders inside it.
class CollusionTest : public ClusterTest {
 protected:
  void start_network(int section_depth) {
    world.get_config().parameters.section_depth = section_depth;
    section = AddressRange::from_prefix(0, section_depth);
    cluster.add_nodes(size_t{40} << section_depth);
    std::vector<NodeHost*> colluders;
    std::vector<RecordPtr> cached_records;
    // The first nodes are the bootstrap nodes.
    for (size_t index = cluster.nodes.size(); index-- > 0;) {
      NodeHost& node = cluster.nodes[index];
      if (section.contains(node.identity.id.get_prefix())) {
        if (colluders.size() == 5) continue;
        colluders.push_back(&node);
      }
      cached_records.push_back(node.get_record());
    }
    process =
        cluster.start_client(user, {}, [=, this](NetworkContext context, const NodeIdentity&) {
          return std::make_unique<CollusionTransport>(context, cluster, colluders);
        });
    process->client.import_peer_cache(
        dht::make_snapshot(process->context, cached_records).SerializeAsString());
  }

  // Saves 30 chunks in turn, inside or outside the colluders' section.
  void expect_true_groups(bool is_in_section) {
    for (size_t index = 0, saved_count = 0; saved_count < 30; ++index) {
      const Payload payload = Payload::copy_from(std::to_string(index));
      const ChunkAddress address = compute_chunk_address(payload.get_bytes());
      if (section.contains(address.get_prefix()) != is_in_section) continue;
      const auto saved = world.run_task(process->client.save_chunk(address, payload));
      ASSERT_TRUE(saved) << saved.error().message;
      const std::vector<NodeHost*> holders = cluster.rank_holders(saved->reference.address);
      ASSERT_GE(std::count_if(holders.begin(), holders.begin() + 5,
                              [&](const NodeHost* node) {
                                return node->has_chunk(saved->reference.address);
                              }),
                3);
      ++saved_count;
    }
  }

  AddressRange section;
  std::unique_ptr<ClientProcess> process;
};

TEST_F(CollusionTest, CachedColludersDoNotAnswerTheLookupsOfTheOnlySection) {
  start_network(0);
  expect_true_groups(true);
}

TEST_F(CollusionTest, CachedColludersDoNotAnswerTheLookupsOfTheirSection) {
  start_network(1);
  expect_true_groups(true);
}

TEST_F(CollusionTest, ColludersQuotesDoNotConfirmAGuess) {
  start_network(1);
  expect_true_groups(false);
  expect_true_groups(true);
}

}  // namespace
}  // namespace larkspur::sim
