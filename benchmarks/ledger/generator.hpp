#pragma once

#include "benchmarks.hpp"
#include "common/core/async.hpp"
#include "common/dht/record_index.hpp"
#include "common/protocol/agreement.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/transport/tls_transport.hpp"

namespace larkspur::benchmark {

inline constexpr Duration kCallTimeout = 60s;
inline constexpr size_t kGeneratorThreadCount = 8;

// Calls `function` for each index below `count`, on kGeneratorThreadCount threads.
void run_in_parallel(size_t count, const std::function<void(size_t)>& function);

// The load generator's loop, and the first error of its tasks.
struct Generator {
  NetworkConfig network;
  AsioLoop loop{{.compute_thread_count = kGeneratorThreadCount - 2}};
  SystemRandom random{};
  Result<> status{};
  TaskScope tasks{loop};

  Environment get_environment() { return {loop, random, get_ed25519_scheme()}; }
  Task<> record_error(Task<Result<>> task) {
    if (auto result = co_await task; status) status = std::move(result);
  }
  void spawn(Task<Result<>> task) { tasks.spawn(record_error(std::move(task))); }
  Result<> wait_for_all() {
    loop.run_task(tasks.wait_for_all());
    return status;
  }
  Task<> wait_until(TimePoint time) {
    if (time > loop.get_time()) co_await sleep_for(loop, time - loop.get_time());
  }

  Result<std::unique_ptr<TlsTransport>> create_transport(const KeyPair& key_pair,
                                                         TransportOptions options = {});
  // Returns connected transports. Each dials from its own /24, because the ledger limits subnets.
  Result<std::vector<std::unique_ptr<TlsTransport>>> connect_payers(size_t payer_count);

  template <typename Request>
  Task<Result<ResponseOf<Request>>> call(Transport& transport, Request request) {
    LedgerClient ledger(get_environment(), transport, network);
    co_return co_await ledger.call(std::move(request), kCallTimeout);
  }
};

// The nodes that register_participants has registered. Thread-safe.
class RegisteredNodes {
 public:
  // The five quotes of a chunk are 100, 200, 300, 400 and 500.
  static constexpr Amount kPrice{300};

  static std::filesystem::path get_path(const AdminOptions& options);
  static Endpoint get_endpoint(size_t node_index);
  static Result<RegisteredNodes> load(const AdminOptions& options, const NetworkConfig& network);

  // `node_index` is that of derive_key.
  const RecordPtr& get_record(size_t node_index) const { return records_.at(node_index); }
  const dht::RecordIndex& get_index() const { return index_; }
  // Returns the quotes of the close group of `address`. Only their envelopes are set.
  Agreement sign_quotes(const ChunkAddress& address) const;

 private:
  explicit RegisteredNodes(const NetworkConfig& network) : network_(network) {}

  const NetworkConfig& network_;
  std::vector<RecordPtr> records_;
  dht::RecordIndex index_;
  std::map<NodeId, KeyPair> key_pairs_;
};

}  // namespace larkspur::benchmark
