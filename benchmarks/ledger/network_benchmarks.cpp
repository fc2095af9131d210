#include <deque>
#include <iostream>

#include "common/core/file.hpp"
#include "common/dht/find_nodes.hpp"
#include "common/dht/section_listing.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "generator.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/ledger_directory.hpp"

namespace larkspur::benchmark {
namespace {

using ledger_app::AdminClient;

constexpr size_t kRegistrationConcurrency = 256;
constexpr int64_t kPayerBalance = 1'000'000'000'000;

Result<> fund_payers(Generator& generator, AdminClient& administrator) {
  constexpr size_t kConcurrency = 50;
  RETURN_IF_ERROR(generator.connect_payers(kPayerCount));
  std::vector<wire::DepositRequest> requests;
  for (size_t index = 0; index < kPayerCount; ++index) {
    wire::DepositRequest& request = requests.emplace_back();
    request.set_account(AccountId{derive_key("payer", index).public_key}.to_text());
    request.set_amount(kPayerBalance);
    request.set_reference(std::to_string(index));
    if (requests.size() < kConcurrency && index + 1 < kPayerCount) continue;
    for (const auto& response : administrator.call_concurrently(std::exchange(requests, {})))
      RETURN_IF_ERROR(response);
  }
  return {};
}

Task<Result<>> register_node(Generator& generator, size_t node_index,
                             wire::RegisterNodeRequest request, std::string& record) {
  const KeyPair key_pair = derive_key("node", node_index);
  request.set_payout_account(key_pair.public_key.to_bytes());
  request.set_installation_id(generator.random.generate_bytes(Digest::kSize));
  CO_ASSIGN_OR_RETURN(const auto transport, generator.create_transport(key_pair));
  CO_ASSIGN_OR_RETURN(const auto response, co_await generator.call(*transport, request));
  const NetworkParameters& parameters = generator.network.parameters;
  record = sign_record({get_ed25519_scheme(), generator.network},
                       {.key_pair = key_pair, .certificate = response.certificate()},
                       {.endpoint = RegisteredNodes::get_endpoint(node_index),
                        .state = NodeState::kActive,
                        .active_mask = make_position_mask(parameters.position_count),
                        .sequence = 1,
                        .section_depth = parameters.section_depth});
  co_return {};
}

// Answers lookups and a census over its own TLS listener, and claims to store every chunk.
class ModelledNode {
 public:
  ModelledNode(const NetworkConfig& network, const dht::RecordIndex& index, RecordPtr record,
               std::unique_ptr<TlsTransport> transport, int64_t& inspection_count)
      : network_(network),
        index_(index),
        record_(std::move(record)),
        inspection_count_(inspection_count),
        transport_(std::move(transport)) {
    server_.add_method(this, &ModelledNode::find_nodes);
    server_.add_method(this, &ModelledNode::list_section);
    server_.add_method(this, &ModelledNode::get_usage);
    server_.add_method(this, &ModelledNode::get_repair_status);
    server_.add_method(this, &ModelledNode::find_stored_chunks);
    server_.add_method(this, &ModelledNode::exchange_network_file);
    transport_->set_handler(&server_);
  }

 private:
  AddressRange get_section() const { return larkspur::get_section(*record_); }

  Task<Result<wire::FindNodesResponse>> find_nodes(const wire::FindNodesRequest& request,
                                                   IncomingRequest& /*incoming*/) {
    CO_ASSIGN_OR_RETURN(const auto queries, dht::decode_queries(request, network_.parameters));
    std::vector<dht::NodeListing> listings;
    for (const dht::Query& query : queries) {
      const bool is_member = get_section().contains(query.target);
      listings.push_back({record_,
                          is_member ? index_.rank_records(query, record_->section_depth)
                                    : index_.list_next_hops(query.target, query.count),
                          is_member});
    }
    co_return dht::encode_listings(request, listings);
  }

  Task<Result<wire::ListSectionResponse>> list_section(const wire::ListSectionRequest& request,
                                                       IncomingRequest& /*incoming*/) {
    const bool lists_sources = !request.source_address().empty();
    co_return dht::encode_section(
        request, record_->section_depth,
        lists_sources ? std::span<const RecordPtr>() : index_.get_records(get_section()));
  }

  Task<Result<wire::GetUsageResponse>> get_usage(const wire::GetUsageRequest& /*request*/,
                                                 IncomingRequest& /*incoming*/) {
    wire::GetUsageResponse response;
    response.set_record(record_->encoded);
    response.set_network_sequence(network_.sequence);
    response.set_protocol_version(kProtocolVersion);
    response.set_price(RegisteredNodes::kPrice.value);
    co_return response;
  }

  Task<Result<wire::GetRepairStatusResponse>> get_repair_status(
      const wire::GetRepairStatusRequest& /*request*/, IncomingRequest& /*incoming*/) {
    ++inspection_count_;
    co_return wire::GetRepairStatusResponse();
  }

  Task<Result<wire::FindStoredChunksResponse>> find_stored_chunks(
      const wire::FindStoredChunksRequest& request, IncomingRequest& /*incoming*/) {
    wire::FindStoredChunksResponse response;
    response.mutable_is_stored()->Resize(request.addresses_size(), true);
    co_return response;
  }

  // A restarted ledger takes no payment before this exchange or its first census.
  Task<Result<wire::ExchangeNetworkFileResponse>> exchange_network_file(
      const wire::ExchangeNetworkFileRequest& /*request*/, IncomingRequest& /*incoming*/) {
    co_return wire::ExchangeNetworkFileResponse();
  }

  const NetworkConfig& network_;
  const dht::RecordIndex& index_;
  RecordPtr record_;
  int64_t& inspection_count_;
  RpcServer server_;
  std::unique_ptr<TlsTransport> transport_;
};

}  // namespace

Result<Json> register_participants(const AdminOptions& options) {
  ASSIGN_OR_RETURN(const auto administrator, AdminClient::create(options));
  Generator generator{administrator->get_network()};
  RETURN_IF_ERROR(fund_payers(generator, *administrator));
  wire::RegisterNodeRequest request;
  request.set_invitation_token(accounting::generate_invitation_token(generator.random));
  wire::CreateInvitationsRequest invitation;
  invitation.add_ids(accounting::compute_invitation_id(request.invitation_token()));
  invitation.set_use_count(kNodeCount);
  invitation.set_lifetime_s(1h / 1s);
  RETURN_IF_ERROR(administrator->call(invitation));

  const TimePoint start_time = generator.loop.get_time();
  wire::ListSectionResponse list;
  while (std::cmp_less(list.records_size(), kNodeCount)) list.add_records();
  std::array<Result<>, kGeneratorThreadCount> results;
  run_in_parallel(results.size(), [&](size_t first_index) {
    Generator shard{generator.network};
    for (size_t index = first_index; index < kNodeCount; index += results.size()) {
      shard.loop.run_task(
          shard.tasks.wait_until_fewer_than(kRegistrationConcurrency / results.size()));
      shard.spawn(
          register_node(shard, index, request, *list.mutable_records(static_cast<int>(index))));
    }
    results.at(first_index) = shard.wait_for_all();
  });
  for (const Result<>& result : results) RETURN_IF_ERROR(result);
  RETURN_IF_ERROR(
      write_file(RegisteredNodes::get_path(options), list.SerializeAsString(), Overwrite::kYes));
  return Json{{"registered_count", kNodeCount},
              {"elapsed_s", (generator.loop.get_time() - start_time) / 1s}};
}

Result<Json> serve_nodes(const AdminOptions& options, size_t shard_index, size_t shard_count) {
  ASSIGN_OR_RETURN(const auto network,
                   ledger_app::LedgerDirectory(options.directory).read_network());
  ASSIGN_OR_RETURN(const auto registered, RegisteredNodes::load(options, network));
  Generator generator{network};
  int64_t inspection_count = 0;
  std::deque<ModelledNode> nodes;
  for (size_t index = shard_index; index < kNodeCount; index += shard_count) {
    const RecordPtr& record = registered.get_record(index);
    ASSIGN_OR_RETURN(auto transport,
                     generator.create_transport(derive_key("node", index),
                                                {.listen_endpoint = record->endpoint}));
    nodes.emplace_back(network, registered.get_index(), record, std::move(transport),
                       inspection_count);
  }
  while (true) {
    std::cout << inspection_count << '\n' << std::flush;
    generator.loop.run_task(generator.wait_until(generator.loop.get_time() + 200ms));
  }
}

}  // namespace larkspur::benchmark
