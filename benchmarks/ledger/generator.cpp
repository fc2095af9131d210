#include "generator.hpp"

#include <thread>

#include "common/core/file.hpp"
#include "common/dht/records.hpp"

namespace larkspur::benchmark {
namespace {

IpAddress make_loopback_address(size_t first_subnet, size_t index) {
  return *IpAddress::from_text(fmt::format("127.{}.{}.1", first_subnet + index / 256, index % 256));
}

Task<Result<>> open_account(Generator& generator, Transport& transport) {
  CO_RETURN_IF_ERROR(co_await generator.call(transport, wire::OpenAccountRequest()));
  co_return {};
}

}  // namespace

void run_in_parallel(size_t count, const std::function<void(size_t)>& function) {
  std::vector<std::jthread> threads;
  threads.reserve(kGeneratorThreadCount);
  for (size_t first_index = 0; first_index < kGeneratorThreadCount; ++first_index) {
    threads.emplace_back([&, first_index] {
      for (size_t index = first_index; index < count; index += kGeneratorThreadCount)
        function(index);
    });
  }
}

Result<std::unique_ptr<TlsTransport>> Generator::create_transport(const KeyPair& key_pair,
                                                                  TransportOptions options) {
  options.key_pair = key_pair;
  options.network_id = network.id;
  options.network_parameters = network.parameters;
  return TlsTransport::create(loop, std::move(options));
}

Result<std::vector<std::unique_ptr<TlsTransport>>> Generator::connect_payers(size_t payer_count) {
  constexpr size_t kConcurrency = 250;
  std::vector<std::unique_ptr<TlsTransport>> payers;
  for (size_t index = 0; index < payer_count; ++index) {
    loop.run_task(tasks.wait_until_fewer_than(kConcurrency));
    ASSIGN_OR_RETURN(payers.emplace_back(),
                     create_transport(derive_key("payer", index),
                                      {.source_address = make_loopback_address(10, index)}));
    spawn(open_account(*this, *payers.back()));
  }
  RETURN_IF_ERROR(wait_for_all());
  return payers;
}

std::filesystem::path RegisteredNodes::get_path(const AdminOptions& options) {
  return std::filesystem::path(options.directory).parent_path() / "node_records";
}

Endpoint RegisteredNodes::get_endpoint(size_t node_index) {
  return {make_loopback_address(100, node_index), 17411};
}

Result<RegisteredNodes> RegisteredNodes::load(const AdminOptions& options,
                                              const NetworkConfig& network) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(get_path(options), kNodeCount * kKiB));
  ASSIGN_OR_RETURN(const auto list, parse_message<wire::ListSectionResponse>(bytes));
  RecordVerifier verifier({get_ed25519_scheme(), network}, network.parameters, kNodeCount);
  RegisteredNodes nodes(network);
  nodes.records_.resize(kNodeCount);
  std::vector<KeyPair> key_pairs(kNodeCount);
  run_in_parallel(kNodeCount, [&](size_t index) {
    nodes.records_[index] =
        verifier.verify_record(list.records().at(static_cast<int>(index))).value();
    key_pairs[index] = derive_key("node", index);
  });
  for (size_t index = 0; index < kNodeCount; ++index) {
    nodes.index_.insert_record(nodes.records_[index]);
    nodes.key_pairs_[nodes.records_[index]->id] = key_pairs[index];
  }
  return nodes;
}

Agreement RegisteredNodes::sign_quotes(const ChunkAddress& address) const {
  const NetworkParameters& parameters = network_.parameters;
  const auto group =
      index_.rank_records({address.get_prefix(), parameters.group_size}, parameters.section_depth);
  wire::Quote quote;
  quote.set_address(address.to_bytes());
  quote.set_expiry_unix_time_s((std::chrono::system_clock::now() + 9min).time_since_epoch() / 1s);
  for (const RecordPtr& member : group) quote.add_group(member->id.to_bytes());
  const StatementCodec codec(get_ed25519_scheme(), network_);
  Agreement agreement;
  agreement.price = kPrice;
  for (const RecordPtr& member : group) {
    quote.set_node_id(member->id.to_bytes());
    quote.set_price(quote.price() + 100);
    agreement.quotes.emplace_back().envelope = codec.sign(key_pairs_.at(member->id), quote);
  }
  return agreement;
}

}  // namespace larkspur::benchmark
