#pragma once

#include "common/block_transfer/chunk_push.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {

class NodeTest : public ClusterTest {
 protected:
  void SetUp() override {
    cluster.add_nodes(10);
    holders = cluster.rank_holders(address);
    beacon = sign_beacon(10);
  }

  wire::Signed sign_beacon(uint64_t node_count) {
    wire::Beacon body;
    body.set_unix_time_s(1000);
    body.set_node_count(node_count);
    body.set_position_count(16 * node_count);
    return codec.sign(world.get_ledger_key_pair(), body);
  }

  template <typename Request>
  auto call_node(const NodeHost& node, Request request, Payload request_payload = {}) {
    request.set_address(address.to_bytes());
    if constexpr (requires { request.beacon(); }) *request.mutable_beacon() = beacon;
    return world.run_task(call_rpc(
        process.transport, {get_endpoint(node.host), node.identity.key_pair.public_key}, request,
        {.max_response_payload_size = kMaxChunkSize}, std::move(request_payload)));
  }

  auto store(const NodeHost& node, const wire::Signed& chunk_proof, const Payload& chunk_payload) {
    wire::StoreChunkRequest request;
    *request.mutable_proof() = chunk_proof;
    request.set_should_forward(true);
    return call_node(node, request, chunk_payload);
  }

  auto store_block(const NodeHost& node, size_t index, const Payload& source) {
    wire::StoreChunkRequest request;
    *request.mutable_proof() = proof;
    request.set_chunk_size(kMaxChunkSize);
    request.set_offset(index * block_transfer::kBlockSize);
    return call_node(
        node, request,
        block_transfer::slice_payload(source, request.offset(), block_transfer::kBlockSize));
  }

  Result<wire::StoreChunkResponse> push_ranges(const NodeHost& node) {
    block_transfer::PushOptions options{
        .receiver = node.get_node()->get_membership().get_own_record(),
        .request = {},
        .uses_ranges = true};
    options.request.set_address(address.to_bytes());
    *options.request.mutable_beacon() = beacon;
    *options.request.mutable_proof() = proof;
    block_transfer::FlowTable flows(process.transport);
    block_transfer::PartialChunk chunk(user.host.loop, payload);
    return world.run_task(block_transfer::push_chunk(process.context, flows, chunk, options));
  }

  void expect_no_copy() {
    world.run_for(5s);
    for (const NodeHost& node : cluster.nodes) EXPECT_FALSE(node.has_chunk(address));
  }

  Process process{world, user.host, user.account_key.public_key, std::nullopt};
  StatementCodec codec = process.context.get_codec();
  Payload payload = Payload::make_size_only("chunk", kMaxChunkSize);
  ChunkAddress address = compute_chunk_address("chunk");
  wire::Signed proof = world.issue_payment_proof(address, {250});
  wire::Signed beacon;
  std::vector<NodeHost*> holders;
};

}  // namespace larkspur::sim
