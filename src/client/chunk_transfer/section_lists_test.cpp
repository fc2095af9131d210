#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

// Counts the targets of a client's lookup queries, and its requests for section lists.
class CountingTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::FindNodesRequest>::kMethod)
      answer_count += parse_message<wire::FindNodesRequest>(request.body)->targets_size();
    if (method == Rpc<wire::ListSectionRequest>::kMethod) ++list_count;
    return ForwardingTransport::call(std::move(destination), method, std::move(request), options);
  }

  size_t answer_count = 0;
  size_t list_count = 0;
};

class SectionListsTest : public ClusterTest {
 protected:
  static constexpr size_t kSectionCount = 4;

  void SetUp() override {
    world.get_config().parameters.section_depth = 2;
    cluster.add_nodes(20 * kSectionCount);
    start_client();
  }

  void start_client() {
    process = cluster.start_client(user, {}, [this](NetworkContext context, const NodeIdentity&) {
      auto transport = std::make_unique<CountingTransport>(context.transport);
      counts = transport.get();
      return transport;
    });
  }

  void fetch_chunks(const Chunks& chunks) {
    ASSERT_TRUE(
        world.run_task(download_file(user.host.loop, process->client, list_addresses(chunks))));
  }

  std::unique_ptr<ClientProcess> process;
  CountingTransport* counts = nullptr;
};

TEST_F(SectionListsTest, AShortTransferFetchesNoList) {
  const Chunks chunks = upload(*process, {"short", 7});
  EXPECT_EQ(counts->list_count, 0);
  start_client();
  fetch_chunks(chunks);
  EXPECT_EQ(counts->list_count, 0);
}

TEST_F(SectionListsTest, ListsReplaceTheLookupsOfBothDirections) {
  const Chunks first = upload(*process, {"first", 80});
  counts->answer_count = 0;
  const Chunks second = upload(*process, {"second", 200});
  EXPECT_EQ(counts->answer_count, 0);
  EXPECT_EQ(counts->list_count, 2 * kSectionCount);

  world.run_for(30s);
  start_client();
  fetch_chunks(first);
  counts->answer_count = 0;
  fetch_chunks(second);
  EXPECT_EQ(counts->answer_count, 0);
  EXPECT_EQ(counts->list_count, 2 * kSectionCount);
}

TEST_F(SectionListsTest, LookupsCorrectAListThatChurnHasOutdated) {
  upload(*process, {"first", 80});
  for (size_t index = 10; index < 18; ++index) cluster.nodes[index].kill_node();
  cluster.register_node().start_node();
  world.run_for(100s);
  // The first chunks meet the changes, and their lookups correct the lists.
  for (const char* name : {"second", "third"}) {
    counts->answer_count = 0;
    for (const UploadedChunk& chunk : upload(*process, {name, 100})) {
      const std::vector<NodeHost*> holders = cluster.rank_holders(chunk.address);
      for (const NodeStatement& receipt : chunk.saved.receipts) {
        EXPECT_TRUE(std::ranges::any_of(std::span(holders).first(5), [&](const NodeHost* member) {
          return member->identity.id == receipt.signer->id;
        }));
      }
    }
  }
  EXPECT_LT(counts->answer_count, 10);
}

TEST_F(SectionListsTest, AListInUseIsRenewedBeforeItExpires) {
  const Chunks chunks = upload(*process, {"file", 80});
  counts->answer_count = 0;
  for (int round = 0; round < 12; ++round) {
    world.run_for(1min);
    fetch_chunks(chunks);
  }
  // Each renewal takes one lookup.
  EXPECT_LT(counts->answer_count, 4 * 4 * kSectionCount);
}

}  // namespace
}  // namespace larkspur::sim
