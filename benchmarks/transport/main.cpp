// Measures one TlsTransport against another, each on its own thread, over loopback addresses.

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <future>
#include <thread>

#include "common/core/async.hpp"
#include "common/core/check.hpp"
#include "common/core/random.hpp"
#include "common/transport/tls_transport.hpp"

namespace larkspur {
namespace {

constexpr CallOptions kCallOptions{.timeout = 60s, .priority = Priority::kClient};

struct Settings {
  double duration_s = 3;
  size_t concurrency = 8;
  std::string server_address = "127.0.0.1";
  std::string client_address = "127.0.0.1";
};

std::unique_ptr<TlsTransport> create_transport(AsioLoop& loop, const std::string& address) {
  const KeyPair key_pair =
      get_ed25519_scheme().derive_key_pair(SystemRandom().generate_id<KeySeed>());
  return TlsTransport::create(loop,
                              {.key_pair = key_pair,
                               .listen_endpoint = Endpoint{IpAddress::from_text(address).value()},
                               .limits = TransportLimits::make_for_ledger()})
      .value();
}

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// Reads each payload and answers with an empty message.
class Server final : RequestHandler {
 public:
  explicit Server(const Settings& settings)
      : transport_(create_transport(loop_, settings.server_address)),
        destination_{*transport_->get_listen_endpoint(), std::nullopt} {
    transport_->set_handler(this);
    thread_ = std::jthread([this] { loop_.run_task(wait_for_stop()); });
  }
  ~Server() override {
    loop_.post([this] { stop_requested_.notify_all(); });
  }

  const Destination& get_destination() const { return destination_; }

  double get_cpu_seconds() {
    std::packaged_task<double()> task(get_thread_cpu_seconds);
    std::future<double> seconds = task.get_future();
    loop_.post(std::move(task));
    return seconds.get();
  }

 private:
  Task<> wait_for_stop() { co_await stop_requested_.wait(); }

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    CO_RETURN_IF_ERROR(co_await request.read_payload());
    co_return Message{};
  }

  AsioLoop loop_;
  Condition stop_requested_{loop_};
  std::unique_ptr<TlsTransport> transport_;
  Destination destination_;
  std::jthread thread_;
};

class Benchmark {
 public:
  explicit Benchmark(const Settings& settings)
      : settings_(settings),
        server_(settings),
        client_(create_transport(loop_, settings.client_address)) {}

  void measure_payloads() {
    const Message request{"", Payload::copy_from(SeededRandom(1).generate_bytes(kMiB))};
    const Usage usage = loop_.run_task(run_load(request, kCallOptions, 100ms));
    const double gigabytes =
        static_cast<double>(client_->get_statistics().sent_payload_bytes) / 1e9;
    fmt::print("1 MiB payloads: {:.1f} Mbit/s; GB per CPU-second: {:.2f} send, {:.2f} receive\n",
               gigabytes * 8000 / settings_.duration_s, gigabytes / usage.client_cpu_seconds,
               gigabytes / usage.server_cpu_seconds);
    check_invariant(!latencies_.empty(), "a heartbeat was answered within the duration");
    std::ranges::sort(latencies_);
    fmt::print("heartbeat on the same connection: median {:.1f} ms, maximum {:.1f} ms\n",
               1000 * to_seconds(latencies_[latencies_.size() / 2]),
               1000 * to_seconds(latencies_.back()));
  }

  void measure_calls(std::string_view name, bool use_fresh_connection) {
    CallOptions options = kCallOptions;
    options.use_fresh_connection = use_fresh_connection;
    const Usage usage = loop_.run_task(run_load({std::string(100, 'b'), {}}, options, 1h));
    const auto call_count = static_cast<double>(call_count_);
    fmt::print("{}: {:.0f} per s; CPU us each: {:.1f} caller, {:.1f} listener\n", name,
               call_count / settings_.duration_s, 1e6 * usage.client_cpu_seconds / call_count,
               1e6 * usage.server_cpu_seconds / call_count);
  }

  void measure_idle_memory() {
    // Each port is another destination, and so another connection.
    constexpr size_t kConnectionCount = 500;
    std::vector<std::unique_ptr<TlsTransport>> listeners(kConnectionCount);
    for (auto& listener : listeners) listener = create_transport(loop_, settings_.server_address);
    const size_t start_size = mallinfo2().uordblks;
    for (const auto& listener : listeners) {
      const Destination destination{*listener->get_listen_endpoint(), std::nullopt};
      const auto result = loop_.run_task(client_->call(destination, 0, {}, kCallOptions));
      check_invariant(!result && result.error().is_answer, "a listener without a handler answers");
    }
    fmt::print(
        "idle connection: {:.1f} KiB of heap at each end\n",
        static_cast<double>(mallinfo2().uordblks - start_size) / (2 * kConnectionCount * kKiB));
  }

 private:
  struct Usage {
    double client_cpu_seconds;
    double server_cpu_seconds;
  };

  Task<Usage> run_load(Message request, CallOptions options, Duration heartbeat_interval) {
    const Usage start{get_thread_cpu_seconds(), server_.get_cpu_seconds()};
    TaskScope scope(loop_);
    for (size_t index = 0; index < settings_.concurrency; ++index) {
      scope.spawn(repeat_calls(request, options));
    }
    scope.spawn(repeat_heartbeats(heartbeat_interval));
    co_await sleep_for(loop_, from_seconds(settings_.duration_s));
    co_return Usage{get_thread_cpu_seconds() - start.client_cpu_seconds,
                    server_.get_cpu_seconds() - start.server_cpu_seconds};
  }

  Task<> call_server(const Message& request, CallOptions options) {
    const auto result = co_await client_->call(server_.get_destination(), 0, request, options);
    check_invariant(result.has_value(), result ? "" : result.error().message);
  }

  Task<> repeat_calls(Message request, CallOptions options) {
    for (;; ++call_count_) co_await call_server(request, options);
  }

  Task<> repeat_heartbeats(Duration interval) {
    while (true) {
      co_await sleep_for(loop_, interval);
      const TimePoint start_time = loop_.get_time();
      co_await call_server({}, {.timeout = kCallOptions.timeout});
      latencies_.push_back(loop_.get_time() - start_time);
    }
  }

  Settings settings_;
  Server server_;
  AsioLoop loop_;
  std::unique_ptr<TlsTransport> client_;
  size_t call_count_ = 0;
  std::vector<Duration> latencies_;
};

}  // namespace
}  // namespace larkspur

int main(int argc, char** argv) {
  using larkspur::Benchmark;
  larkspur::Settings settings;
  bool measures_payloads_only = false;
  CLI::App app("Measures the throughput, CPU time, latency and memory of the transport.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seconds", settings.duration_s, "Duration of each measurement")
      ->check(CLI::Range(1, 3600));
  app.add_option("--concurrency", settings.concurrency, "Calls in flight")
      ->check(CLI::Range(1, 256));
  app.add_option("--server-address", settings.server_address)->check(CLI::ValidIPV4);
  app.add_option("--client-address", settings.client_address)->check(CLI::ValidIPV4);
  app.add_flag("--payloads-only", measures_payloads_only);
  CLI11_PARSE(app, argc, argv);

  Benchmark(settings).measure_payloads();
  if (measures_payloads_only) return 0;
  Benchmark(settings).measure_calls("100-byte calls", false);
  Benchmark(settings).measure_calls("handshakes", true);
  Benchmark(settings).measure_idle_memory();
}
