#include <cmath>

#include "benchmarks.hpp"
#include "common/core/async.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/ledger_directory.hpp"

namespace larkspur::benchmark {
namespace {

using ledger_app::AdminClient;

constexpr Duration kCallTimeout = 60s;
constexpr size_t kRegistrationConcurrency = 256;
constexpr int64_t kPayerBalance = 1'000'000'000'000;
// A batch is signed this long before it is due, so that signing is not part of its latency.
constexpr Duration kPreparationTime = 1s;

// The load generator's loop, and the first error of its tasks.
struct Generator {
  NetworkConfig network;
  AsioLoop loop{{.compute_thread_count = 6}};
  SystemRandom random{};
  Result<> status{};
  TaskScope tasks{loop};

  Task<> record_error(Task<Result<>> task) {
    if (auto result = co_await task; status) status = std::move(result);
  }
  void spawn(Task<Result<>> task) { tasks.spawn(record_error(std::move(task))); }
  Result<> wait_for_all() {
    loop.run_task(tasks.wait_for_all());
    return status;
  }

  Result<std::unique_ptr<TlsTransport>> create_transport(const KeyPair& key_pair) {
    return TlsTransport::create(
        loop,
        {.key_pair = key_pair, .network_id = network.id, .network_parameters = network.parameters});
  }
  template <typename Request>
  Task<Result<ResponseOf<Request>>> call(Transport& transport, Request request) {
    LedgerClient ledger({loop, random, get_ed25519_scheme()}, transport, network);
    co_return co_await ledger.call(std::move(request), kCallTimeout);
  }
  template <typename Request>
  Task<Result<>> call_as(KeyPair key_pair, Request request) {
    CO_ASSIGN_OR_RETURN(const auto transport, create_transport(key_pair));
    CO_RETURN_IF_ERROR(co_await call(*transport, std::move(request)));
    co_return {};
  }
};

struct Quoter {
  NodeId id;
  KeyPair key_pair;
};

// Each node is its own payout account, from which its key is found.
Result<std::vector<Quoter>> list_quoters(const AdminOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(options));
  const auto advance = [](auto& page, const auto& item) { page.set_after_node_id(item.node_id()); };
  ASSIGN_OR_RETURN(const auto items, client->list_items(wire::ListNodesRequest(), advance));
  std::map<std::string, NodeId> ids;
  for (const auto& item : items) ids[item.payout_account()] = *NodeId::from_bytes(item.node_id());
  std::vector<Quoter> quoters;
  for (size_t index = 0; index < kNodeCount; ++index) {
    const KeyPair key_pair = derive_key("node", index);
    quoters.push_back({ids.at(AccountId{key_pair.public_key}.to_text()), key_pair});
  }
  return quoters;
}

// The five quotes of each chunk are 100, 200, 300, 400 and 500.
wire::PayRequest make_batch(const StatementCodec& codec, std::span<const Quoter> quoters) {
  constexpr size_t kGroupSize = 5;
  SeededRandom random(SystemRandom{}());
  wire::PayRequest request;
  request.set_batch_id(random.generate_bytes(32));
  for (size_t index = 0; index < kMaxPaymentBatchSize; ++index) {
    wire::ChunkPayment& chunk = *request.add_chunks();
    chunk.set_address(random.generate_bytes(ChunkAddress::kSize));
    const auto group =
        quoters.subspan(random.generate_below(quoters.size() - kGroupSize), kGroupSize);
    wire::Quote quote;
    quote.set_address(chunk.address());
    quote.set_expiry_unix_time_s((std::chrono::system_clock::now() + 10min).time_since_epoch() /
                                 1s);
    for (const Quoter& member : group) quote.add_group(member.id.to_bytes());
    for (const Quoter& member : group) {
      quote.set_node_id(member.id.to_bytes());
      quote.set_price(quote.price() + 100);
      *chunk.add_quotes() = codec.sign(member.key_pair, quote);
    }
  }
  return request;
}

Result<> verify_response(const StatementCodec& codec, const wire::PayRequest& request,
                         const wire::PayResponse& response) {
  for (int index = 0; index < request.chunks_size(); ++index) {
    const wire::PaymentResult& result = response.results().at(index);
    const auto address = *ChunkAddress::from_bytes(request.chunks(index).address());
    if (codec.verify_payment_proof(result.proof(), address) != Amount{300} ||
        !result.is_charged()) {
      return make_error(ErrorCode::kInvalidProof, "wrong result: {}", result.error_message());
    }
  }
  return {};
}

Task<> wait_until(EventLoop& loop, TimePoint time) {
  co_await sleep_for(loop, std::max<Duration>(time - loop.get_time(), 0s));
}

Task<Result<>> pay_batch(Generator& generator, Transport& transport,
                         std::span<const Quoter> quoters, TimePoint due_time,
                         std::vector<Duration>& latencies) {
  AsioLoop& loop = generator.loop;
  const StatementCodec codec(get_ed25519_scheme(), generator.network);
  const auto request =
      co_await run_offloaded(loop, WorkKind::kCompute, [=] { return make_batch(codec, quoters); });
  co_await wait_until(loop, due_time);
  CO_ASSIGN_OR_RETURN(const auto response, co_await generator.call(transport, request));
  latencies.push_back(loop.get_time() - due_time);
  co_return co_await run_offloaded(loop, WorkKind::kCompute,
                                   [=] { return verify_response(codec, request, response); });
}

Result<> fund_payers(Generator& generator, AdminClient& administrator) {
  for (size_t index = 0; index < kPayerCount; ++index) {
    const KeyPair key_pair = derive_key("payer", index);
    RETURN_IF_ERROR(
        generator.loop.run_task(generator.call_as(key_pair, wire::OpenAccountRequest())));
    wire::DepositRequest request;
    request.set_account(AccountId{key_pair.public_key}.to_text());
    request.set_amount(kPayerBalance);
    request.set_reference(std::to_string(index));
    RETURN_IF_ERROR(administrator.call(request));
  }
  return {};
}

}  // namespace

Result<Json> register_participants(const AdminOptions& options) {
  ASSIGN_OR_RETURN(const auto administrator, AdminClient::create(options));
  ASSIGN_OR_RETURN(const auto network,
                   ledger_app::LedgerDirectory(options.directory).read_network());
  Generator generator{network};
  RETURN_IF_ERROR(fund_payers(generator, *administrator));
  wire::RegisterNodeRequest request;
  request.set_invitation_token(accounting::generate_invitation_token(generator.random));
  wire::CreateInvitationsRequest invitation;
  invitation.add_ids(accounting::compute_invitation_id(request.invitation_token()));
  invitation.set_use_count(kNodeCount);
  invitation.set_lifetime_s(1h / 1s);
  RETURN_IF_ERROR(administrator->call(invitation));

  const TimePoint start_time = generator.loop.get_time();
  for (size_t index = 0; index < kNodeCount; ++index) {
    generator.loop.run_task(generator.tasks.wait_until_fewer_than(kRegistrationConcurrency));
    const KeyPair key_pair = derive_key("node", index);
    request.set_payout_account(key_pair.public_key.to_bytes());
    request.set_installation_id(generator.random.generate_bytes(Digest::kSize));
    generator.spawn(generator.call_as(key_pair, request));
  }
  RETURN_IF_ERROR(generator.wait_for_all());
  return Json{{"registered_count", kNodeCount},
              {"elapsed_s", (generator.loop.get_time() - start_time) / 1s}};
}

Result<Json> measure_payments(const AdminOptions& options, int64_t rate, Duration duration) {
  ASSIGN_OR_RETURN(const auto quoters, list_quoters(options));
  ASSIGN_OR_RETURN(const auto network,
                   ledger_app::LedgerDirectory(options.directory).read_network());
  Generator generator{network};
  std::vector<std::unique_ptr<TlsTransport>> payers;
  for (size_t index = 0; index < kPayerCount; ++index) {
    ASSIGN_OR_RETURN(payers.emplace_back(), generator.create_transport(derive_key("payer", index)));
  }

  // Arrivals are a Poisson process, and the payers' shares follow a Zipf distribution.
  const size_t batch_count = rate * (duration / 1s) / kMaxPaymentBatchSize;
  std::vector<Duration> offsets(batch_count);
  for (Duration& offset : offsets)
    offset = Duration(generator.random.generate_below(duration.count()));
  std::ranges::sort(offsets);
  std::vector<Duration> latencies;
  const TimePoint start_time = generator.loop.get_time() + kPreparationTime;
  for (const Duration offset : offsets) {
    generator.loop.run_task(wait_until(generator.loop, start_time + offset - kPreparationTime));
    const auto rank =
        static_cast<size_t>(std::pow(kPayerCount, generator.random.generate_fraction()));
    generator.spawn(
        pay_batch(generator, *payers[rank - 1], quoters, start_time + offset, latencies));
  }
  RETURN_IF_ERROR(generator.wait_for_all());

  const double elapsed_s = to_seconds(generator.loop.get_time() - start_time);
  std::ranges::sort(latencies);
  return Json{{"offered_per_s", rate},
              {"paid_per_s",
               std::lround(static_cast<double>(batch_count * kMaxPaymentBatchSize) / elapsed_s)},
              {"p50_ms", latencies[batch_count / 2] / 1ms},
              {"p99_ms", latencies[batch_count * 99 / 100] / 1ms},
              {"max_ms", latencies.back() / 1ms}};
}

}  // namespace larkspur::benchmark
