#pragma once

#include "common/cli/command_output.hpp"
#include "common/core/hash.hpp"
#include "common/core/signature.hpp"
#include "ledger/app/admin_options.hpp"

// Each benchmark returns its figures. tools/bench_ledger.py runs them in order.
namespace larkspur::benchmark {

using ledger_app::AdminOptions;

inline constexpr size_t kNodeCount = 30'000;
inline constexpr size_t kPayerCount = 3'000;

struct PaymentLoad {
  size_t rate = 0;  // Payments a second, of all payers.
  size_t duration_s = 0;
  size_t payer_count = kPayerCount;
  std::string ledger_endpoint{};  // Only for measure_uploads. It replaces the network file's.
  // The others are only for measure_payments.
  size_t min_batch_size = 1;
  size_t max_batch_size = 4;
  bool is_skewed = false;  // The payers' shares follow a Zipf distribution.
};

// The runs share their keys by deriving them.
inline KeyPair derive_key(std::string_view role, size_t index) {
  return get_ed25519_scheme().derive_key_pair(
      {compute_sha256({role, std::to_string(index)}).bytes});
}

// Registers kNodeCount nodes, each over its own connection, and funds kPayerCount accounts.
Result<Json> register_participants(const AdminOptions& options);
// Answers for every `shard_count`th registered node, forever. It keeps printing the number of
// visits by a census.
Result<Json> serve_nodes(const AdminOptions& options, size_t shard_index, size_t shard_count);
// Sends each batch once, at the load's rate whatever the latency, and verifies every proof.
Result<Json> measure_payments(const AdminOptions& options, const PaymentLoad& load);
// Pays with the client's own Payer, which batches, repeats and follows the ledger's hint.
Result<Json> measure_uploads(const AdminOptions& options, const PaymentLoad& load);

// Stores payments directly.
Result<Json> load_payments(const AdminOptions& options, int64_t payment_count, int64_t batch_size);
// Stores and logs payments as requests do that also report the previous batch as saved.
Result<Json> log_payments(const AdminOptions& options, int64_t payment_count, int64_t batch_size);
// Closes an epoch in which every node has passed an audit, at the pace of the ledger.
Result<Json> measure_epoch(const AdminOptions& options);
// Times the database's part of an audit sample: drawing it, and recording seven passes per chunk.
Result<Json> measure_audits(const AdminOptions& options);
// Times the database's part of confirming the payments that measure_payments has made.
Result<Json> measure_confirmations(const AdminOptions& options);

// Times the ranking of signers and the search for a copy, among kNodeCount modelled nodes.
Result<Json> measure_census();

}  // namespace larkspur::benchmark
