#include <cmath>
#include <iostream>

#include "client/chunk_transfer/payer.hpp"
#include "common/core/semaphore.hpp"
#include "generator.hpp"
#include "ledger/app/ledger_directory.hpp"

namespace larkspur::benchmark {
namespace {

constexpr Duration kAttemptTimeout = 10s;
constexpr size_t kLabelSize = 96;

struct Batch {
  Duration offset;
  size_t payer_index;
  size_t chunk_count;
  wire::PayRequest request{};
  Result<wire::PayResponse> response{};
  Duration latency{};
};

// The caller of the benchmark measures other processes between these lines.
void print_phase(std::string_view phase) { std::cout << phase << '\n' << std::flush; }

int64_t get_percentile_ms(std::vector<Duration>& latencies, size_t percent) {
  std::ranges::sort(latencies);
  return latencies.empty() ? 0 : latencies[(latencies.size() - 1) * percent / 100] / 1ms;
}

void add_chunks(Batch& batch, const RegisteredNodes& nodes) {
  SeededRandom random(SystemRandom{}());
  batch.request.add_labels(SeededRandom(batch.payer_index).generate_bytes(kLabelSize));
  for (size_t index = 0; index < batch.chunk_count; ++index) {
    const auto address = random.generate_id<ChunkAddress>();
    wire::ChunkPayment& chunk = *batch.request.add_chunks();
    chunk.set_address(address.to_bytes());
    chunk.set_tag(random.generate_bytes(32));
    chunk.set_base_address(chunk.address());
    chunk.set_label_number(1);
    for (VerifiedQuote& quote : nodes.sign_quotes(address).quotes)
      *chunk.add_quotes() = std::move(quote.envelope);
  }
}

// Arrivals are a Poisson process. As a client does, each request shares the prefix of its id with
// its payer's previous batch, and reports that batch as saved.
std::vector<Batch> make_batches(const PaymentLoad& load, const RegisteredNodes& nodes) {
  SystemRandom random;
  std::vector<Batch> batches;
  for (size_t count = 0; count < load.rate * load.duration_s; count += batches.back().chunk_count) {
    const auto zipf_rank =
        static_cast<size_t>(std::pow(load.payer_count, random.generate_fraction()));
    batches.push_back({Duration(random.generate_below(Duration(load.duration_s * 1s).count())),
                       load.is_skewed ? zipf_rank - 1 : random.generate_below(load.payer_count),
                       load.min_batch_size +
                           random.generate_below(load.max_batch_size - load.min_batch_size + 1)});
  }
  std::ranges::sort(batches, {}, &Batch::offset);
  run_in_parallel(batches.size(), [&](size_t index) { add_chunks(batches[index], nodes); });
  std::vector<const Batch*> previous_batches(load.payer_count);
  for (Batch& batch : batches) {
    const Batch* previous = std::exchange(previous_batches[batch.payer_index], &batch);
    batch.request.set_batch_id(
        (previous ? previous->request.batch_id().substr(0, 16) : random.generate_bytes(16)) +
        random.generate_bytes(16));
    if (previous == nullptr) continue;
    for (const auto& chunk : previous->request.chunks())
      batch.request.add_saved_addresses(chunk.address());
  }
  return batches;
}

Task<> send_batch(Generator& generator, Transport& transport, Batch& batch, TimePoint due_time) {
  LedgerClient ledger(generator.get_environment(), transport, generator.network);
  batch.response = co_await ledger.call_once(batch.request, kAttemptTimeout);
  batch.latency = generator.loop.get_time() - due_time;
}

Task<> send_batches(Generator& generator, std::span<const std::unique_ptr<TlsTransport>> payers,
                    std::span<Batch> batches) {
  const TimePoint start_time = generator.loop.get_time();
  for (Batch& batch : batches) {
    const TimePoint due_time = start_time + batch.offset;
    co_await generator.wait_until(due_time);
    generator.tasks.spawn(send_batch(generator, *payers[batch.payer_index], batch, due_time));
  }
  co_await generator.tasks.wait_for_all();
}

Result<> verify_proofs(const StatementCodec& codec, std::span<const Batch> batches) {
  std::atomic<size_t> wrong_count = 0;
  run_in_parallel(batches.size(), [&](size_t batch_index) {
    const Batch& batch = batches[batch_index];
    for (int index = 0; batch.response && index < batch.request.chunks_size(); ++index) {
      const wire::PaymentResult& result = batch.response->results().at(index);
      const auto address = *ChunkAddress::from_bytes(batch.request.chunks(index).address());
      if (codec.verify_payment_proof(result.proof(), address) != RegisteredNodes::kPrice ||
          !result.is_charged())
        ++wrong_count;
    }
  });
  if (wrong_count == 0) return {};
  return make_error(ErrorCode::kInvalidProof, "{} results are wrong", wrong_count.load());
}

Json summarize_batches(std::span<const Batch> batches, Duration duration) {
  std::vector<Duration> latencies;
  std::vector<Duration> refusal_latencies;
  size_t paid_count = 0;
  size_t steady_count = 0;  // In the last three quarters of `duration`.
  size_t failed_count = 0;
  for (const Batch& batch : batches) {
    if (batch.response) {
      latencies.push_back(batch.latency);
      paid_count += batch.chunk_count;
      const Duration end_offset = batch.offset + batch.latency;
      if (end_offset >= duration / 4 && end_offset < duration) steady_count += batch.chunk_count;
    } else if (batch.response.error().code == ErrorCode::kBusy) {
      refusal_latencies.push_back(batch.latency);
    } else {
      failed_count += batch.chunk_count;
    }
  }
  return {
      {"paid_per_s", std::lround(static_cast<double>(steady_count) / to_seconds(duration) / 0.75)},
      {"paid_count", paid_count},
      {"failed_count", failed_count},
      {"p50_ms", get_percentile_ms(latencies, 50)},
      {"p99_ms", get_percentile_ms(latencies, 99)},
      {"max_ms", get_percentile_ms(latencies, 100)},
      {"refused_request_count", refusal_latencies.size()},
      {"refusal_p99_ms", get_percentile_ms(refusal_latencies, 99)}};
}

// What the uploads of one run share.
struct UploadRun {
  Generator& generator;
  const RegisteredNodes& nodes;
  RecordVerifier& records;
  PaymentLoad load;
  TimePoint start_time;
  std::vector<int64_t> paid_counts{};  // By second.
  std::vector<Duration> latencies{};
};

Task<Result<>> pay_chunk(UploadRun& run, chunk_transfer::Payer& payer, std::string label,
                         Semaphore::Permit /*permit*/) {
  AsioLoop& loop = run.generator.loop;
  const auto address = run.generator.random.generate_id<ChunkAddress>();
  chunk_transfer::PaymentOrder order{.address = address, .label = std::move(label)};
  order.agreement = co_await run_offloaded(loop, WorkKind::kCompute, [&nodes = run.nodes, address] {
    return nodes.sign_quotes(address);
  });
  const TimePoint order_time = loop.get_time();
  CO_ASSIGN_OR_RETURN(const auto outcome, co_await payer.pay_chunk(std::move(order), 10ms));
  CO_RETURN_IF_ERROR(outcome.payment);
  if (!outcome.is_charged) co_return make_error(ErrorCode::kInvalidProof, "a chunk is not charged");
  payer.record_saved_chunk(address);
  run.latencies.push_back(loop.get_time() - order_time);
  const auto second = static_cast<size_t>((loop.get_time() - run.start_time) / 1s);
  run.paid_counts.resize(std::max(run.paid_counts.size(), second + 1));
  ++run.paid_counts[second];
  co_return {};
}

// Orders chunks at the rate of its link, and waits while those of `kWindow` are unpaid.
Task<Result<>> run_upload(UploadRun& run, Transport& transport) {
  constexpr Duration kWindow = 6s;
  Generator& generator = run.generator;
  const ClientOptions options;
  LedgerClient ledger(generator.get_environment(), transport, generator.network);
  chunk_transfer::DelayLog delays(generator.loop);
  ClientStatistics statistics;
  chunk_transfer::Payer payer(
      {{generator.get_environment(), generator.network, transport, run.records},
       options,
       ledger,
       delays,
       statistics});
  const std::string label = generator.random.generate_bytes(kLabelSize);
  const Duration interval = Duration(1s) * run.load.payer_count / run.load.rate;
  Semaphore window(generator.loop, kWindow / interval + 1);
  TaskScope chunks(generator.loop);
  for (TimePoint due_time =
           run.start_time + Duration(generator.random.generate_below(interval.count()));
       due_time < run.start_time + run.load.duration_s * 1s; due_time += interval) {
    co_await generator.wait_until(due_time);
    auto permit = window.try_acquire();
    if (!permit) {
      permit = co_await window.acquire();
      due_time = generator.loop.get_time();
    }
    chunks.spawn(generator.record_error(pay_chunk(run, payer, label, *std::move(permit))));
  }
  co_await chunks.wait_for_all();
  co_return {};
}

}  // namespace

Result<Json> measure_payments(const AdminOptions& options, const PaymentLoad& load) {
  ASSIGN_OR_RETURN(const auto network,
                   ledger_app::LedgerDirectory(options.directory).read_network());
  ASSIGN_OR_RETURN(const auto nodes, RegisteredNodes::load(options, network));
  std::vector<Batch> batches = make_batches(load, nodes);
  Generator generator{network};
  ASSIGN_OR_RETURN(const auto payers, generator.connect_payers(load.payer_count));
  print_phase("started");
  generator.loop.run_task(send_batches(generator, payers, batches));
  print_phase("ended");
  RETURN_IF_ERROR(verify_proofs({get_ed25519_scheme(), network}, batches));
  return summarize_batches(batches, load.duration_s * 1s);
}

Result<Json> measure_uploads(const AdminOptions& options, const PaymentLoad& load) {
  ASSIGN_OR_RETURN(const auto network,
                   ledger_app::LedgerDirectory(options.directory).read_network());
  ASSIGN_OR_RETURN(const auto nodes, RegisteredNodes::load(options, network));
  RecordVerifier records({get_ed25519_scheme(), network}, network.parameters, 1);
  Generator generator{network};
  if (!load.ledger_endpoint.empty()) {
    ASSIGN_OR_RETURN(generator.network.ledger_endpoints.front(),
                     HostPort::from_text(load.ledger_endpoint));
  }
  ASSIGN_OR_RETURN(const auto payers, generator.connect_payers(load.payer_count));
  print_phase("started");
  UploadRun run{generator, nodes, records, load, generator.loop.get_time()};
  for (const auto& transport : payers) generator.spawn(run_upload(run, *transport));
  const Result<> result = generator.wait_for_all();
  print_phase("ended");
  RETURN_IF_ERROR(result);
  return Json{{"paid_count", run.latencies.size()},
              {"failed_count", 0},
              {"p50_ms", get_percentile_ms(run.latencies, 50)},
              {"p99_ms", get_percentile_ms(run.latencies, 99)},
              {"paid_counts", run.paid_counts}};
}

}  // namespace larkspur::benchmark
