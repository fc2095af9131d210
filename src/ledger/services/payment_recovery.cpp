#include "ledger/services/payment_recovery.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/services/bootstrap_files.hpp"
#include "ledger/services/catalog_service.hpp"
#include "ledger/services/node_crawl.hpp"
#include "ledger/services/proof_codec.hpp"

namespace larkspur::ledger {
namespace {

// The scan is limited by each node's disk, so many run at once.
constexpr size_t kConcurrency = 1000;
constexpr Duration kNodeTimeout = 6h;
constexpr CallOptions kPageOptions{.timeout = 60s, .priority = Priority::kBackground};
constexpr int kMaxAttemptCount = 4;
constexpr Duration kRetryDelay = 2s;
// For the difference between the clocks of the ledger hosts.
constexpr Duration kClockMargin = 24h;
constexpr int64_t kMaxFailedPercent = 10;
// How long a sufficient scan waits for its slowest nodes.
constexpr Duration kStragglerTimeout = 30s;
constexpr Duration kPollInterval = 5s;
constexpr Duration kMinAttemptInterval = 200ms;
constexpr Duration kAttemptIntervalPerNode = 2ms;
// A put waits for 12 hours at most, but its computer may sleep over a weekend.
constexpr Duration kRescanDuration = 7 * 24h;
constexpr int kRescanAgeDivisor = 8;
constexpr Duration kMinRescanInterval = 5s;
constexpr Duration kRescanIntervalPerNode = 1s;

Duration compute_rescan_interval(Duration age, int64_t node_count) {
  return std::max(
      {kMinRescanInterval, age / kRescanAgeDivisor, node_count * kRescanIntervalPerNode});
}

Result<std::vector<accounting::Payment>> verify_proofs(const ProofCodec& codec,
                                                       const wire::ListProofsResponse& page) {
  std::vector<accounting::Payment> payments;
  for (const wire::Signed& proof : page.proofs()) {
    ASSIGN_OR_RETURN(payments.emplace_back(), codec.verify_proof(proof));
  }
  return payments;
}

// Every holder lists a proof, so this saves six of seven verifications and write transactions.
Result<wire::ListProofsResponse> remove_known_proofs(sql::Connection& connection,
                                                     const wire::ListProofsResponse& page) {
  std::vector<ChunkAddress> addresses;
  std::vector<bool> has_tag;
  for (const wire::Signed& proof : page.proofs()) {
    ASSIGN_OR_RETURN(const auto body, parse_message<wire::PaymentProof>(proof.body()));
    ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(body.address(), "address"));
    has_tag.push_back(!body.sealed_tag().empty());
  }
  ASSIGN_OR_RETURN(const auto known, accounting::find_payments(connection, addresses));
  wire::ListProofsResponse unknown;
  for (int index = 0; index < page.proofs_size(); ++index) {
    // A tag can be younger than its payment.
    if (has_tag[index] || !known.contains(addresses[index])) {
      *unknown.add_proofs() = page.proofs(index);
    }
  }
  return unknown;
}

// Returns the last address of the page.
Task<Result<std::string>> recover_page(const Context& context, const NodeRecord& node,
                                       const wire::ListProofsRequest& request,
                                       wire::RecoverPaymentsResponse& totals) {
  CO_ASSIGN_OR_RETURN(auto reply, co_await call_rpc(context.transport, get_destination(node),
                                                    request, kPageOptions));
  CO_RETURN_IF_ERROR(co_await recover_catalog_records(context, node, *reply.body.mutable_proofs()));
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await context.read_database(remove_known_proofs, reply.body));
  if (page.proofs().empty()) co_return reply.body.last_address();
  auto verify = [codec = ProofCodec(context.get_codec(), context.key_pair), page] {
    return verify_proofs(codec, page);
  };
  CO_ASSIGN_OR_RETURN(auto payments,
                      co_await run_offloaded(context.loop, WorkKind::kCompute, std::move(verify)));
  CO_ASSIGN_OR_RETURN(const auto recovered, co_await context.write_expiring(
                                                accounting::recover_payments, std::move(payments)));
  for (const accounting::Payment& payment : recovered) {
    totals.set_recovered_payment_count(totals.recovered_payment_count() + 1);
    totals.set_recovered_amount(totals.recovered_amount() + payment.price.value);
  }
  co_return reply.body.last_address();
}

}  // namespace

using accounting::NodeScanState;
using accounting::RestoreState;
using accounting::ScanState;

PaymentRecovery::PaymentRecovery(const Context& context, NodeRegistry& registry,
                                 const Census& census, CheckpointImport& checkpoint_import,
                                 NetworkFileExchange& network_files, NetworkPublisher& publisher)
    : context_(context),
      registry_(registry),
      census_(census),
      checkpoint_import_(checkpoint_import),
      network_files_(network_files),
      publisher_(publisher),
      attempt_requested_(context.loop),
      attempt_ended_(context.loop),
      scan_ended_(context.loop),
      scans_(context.loop) {}

Task<> PaymentRecovery::follow_database() {
  while (true) {
    // The writer logs why this fails.
    std::ignore = co_await context_.log.wait_until_recovered();
    const auto state = co_await context_.read_database(accounting::get_scan_state);
    if (state && state->restore_state == RestoreState::kRestored) {
      std::set<NodeId> listed_ids;
      const Result<> result = co_await catch_up(listed_ids);
      const std::string previous_failure =
          std::exchange(failure_, result ? "" : result.error().message);
      if (result) {
        spdlog::info("the database has caught up from the nodes");
      } else if (failure_ != previous_failure) {
        spdlog::warn("the database cannot catch up, so no account is served: {}", failure_);
      }
      attempt_ended_.notify_all();
      co_await sleep_for(context_.loop,
                         kMinAttemptInterval + std::ssize(listed_ids) * kAttemptIntervalPerNode);
    } else if (state && state->recovery_unix_time_s > 0) {
      if (const auto result = co_await scan_again(*state); !result) {
        spdlog::debug("cannot scan the nodes again: {}", result.error().message);
      }
    }
    co_await attempt_requested_.wait_for(kPollInterval);
  }
}

Task<Result<>> PaymentRecovery::wait_for_payments(Duration timeout) {
  CO_ASSIGN_OR_RETURN(auto state, co_await context_.read_database(accounting::get_restore_state));
  if (state != RestoreState::kRestored) co_return {};
  attempt_requested_.notify_all();
  co_await attempt_ended_.wait_for(timeout);
  CO_ASSIGN_OR_RETURN(state, co_await context_.read_database(accounting::get_restore_state));
  if (state != RestoreState::kRestored) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the ledger's database is a backup or an old copy, and is still catching up "
                       "from the nodes{}{}",
                       failure_.empty() ? "" : ": ", failure_);
}

Task<Result<wire::RecoverPaymentsResponse>> PaymentRecovery::recover_payments(
    bool ignores_absent_nodes) {
  if (ignores_absent_nodes) checkpoint_import_.ignore_other_log();
  CO_RETURN_IF_ERROR(co_await checkpoint_import_.wait_until_imported(kStragglerTimeout));
  CO_RETURN_IF_ERROR(co_await context_.write_database(
      accounting::replace_scan_state, NodeScanState::kReported, NodeScanState::kUnscanned));
  std::set<NodeId> listed_ids;
  Result<> result = co_await catch_up(listed_ids);
  CO_ASSIGN_OR_RETURN(const auto unscanned_ids,
                      co_await context_.read_database(accounting::list_unscanned_nodes));
  const int64_t node_count = std::ssize(listed_ids);
  const int64_t failed_count = std::ranges::count_if(
      listed_ids, [&](const NodeId& id) { return unscanned_ids.contains(id); });
  if (result && 100 * failed_count > kMaxFailedPercent * node_count) {
    result = make_error(ErrorCode::kUnavailable, "{} of {} nodes have not listed their proofs",
                        failed_count, node_count);
  }
  if (!result) {
    if (!ignores_absent_nodes) {
      co_return make_error(result.error().code,
                           "{}; repeat the command later, which asks only the others, or pass "
                           "--ignore-absent-nodes to serve the accounts without them",
                           result.error().message);
    }
    CO_ASSIGN_OR_RETURN(const ScanState state,
                        co_await context_.read_database(accounting::get_scan_state));
    CO_RETURN_IF_ERROR(
        co_await context_.write_database(accounting::waive_unscanned_nodes, listed_ids));
    CO_RETURN_IF_ERROR(co_await context_.write_database(
        accounting::mark_payments_recovered, state.restore_count, context_.get_unix_seconds()));
  }
  CO_RETURN_IF_ERROR(co_await context_.write_database(
      accounting::replace_scan_state, NodeScanState::kScanned, NodeScanState::kReported));
  CO_ASSIGN_OR_RETURN(const int64_t recovery_unix_time_s,
                      co_await context_.read_database(accounting::find_incomplete_recovery,
                                                      context_.get_parameters().get_majority()));
  totals_.set_blocks_names(recovery_unix_time_s != 0);
  totals_.set_scanned_node_count(node_count - failed_count);
  totals_.set_failed_node_count(failed_count);
  co_return std::exchange(totals_, {});
}

Task<Result<>> PaymentRecovery::find_nodes(NodeMap& nodes) {
  co_await exchange_with_hosts(context_, network_files_, context_.network.bootstrap_endpoints);
  co_return co_await find_all_nodes(context_, nodes);
}

Task<Result<>> PaymentRecovery::catch_up(std::set<NodeId>& listed_ids) {
  // A checkpoint that is found during the scan would restart it.
  CO_RETURN_IF_ERROR(co_await checkpoint_import_.wait_until_imported(kPollInterval));
  // The log may have all that the database lacks.
  CO_RETURN_IF_ERROR(co_await context_.log.wait_for_quorum());
  // Each scan then delivers that file, so the nodes know of the force before an account is served.
  CO_RETURN_IF_ERROR(co_await publisher_.publish_forced_set());
  NodeMap nodes;
  const Result<> search = co_await find_nodes(nodes);
  for (const auto& [id, record] : nodes) listed_ids.insert(id);
  for (bool needs_start = true;;) {
    CO_ASSIGN_OR_RETURN(const ScanState state,
                        co_await context_.read_database(accounting::get_scan_state));
    if (needs_start) CO_RETURN_IF_ERROR(co_await start_scans(nodes, state, true));
    const bool has_ended = co_await wait_until(context_.loop, scan_ended_, kStragglerTimeout,
                                               [this] { return running_ids_.empty(); });
    CO_RETURN_IF_ERROR(search);
    const Result<> coverage = co_await context_.read_database(
        accounting::check_scan_coverage, listed_ids,
        static_cast<int64_t>(context_.get_parameters().get_majority()));
    if (coverage) {
      rescan_time_ = context_.loop.get_time() + compute_rescan_interval(0s, std::ssize(nodes));
      CO_RETURN_IF_ERROR(co_await context_.write_database(
          accounting::mark_payments_recovered, state.restore_count, context_.get_unix_seconds()));
    }
    CO_ASSIGN_OR_RETURN(const ScanState current,
                        co_await context_.read_database(accounting::get_scan_state));
    needs_start = current.restore_count != state.restore_count;
    if (!needs_start && (coverage || has_ended)) co_return coverage;
  }
}

Task<Result<>> PaymentRecovery::scan_again(ScanState state) {
  const Duration age = (context_.get_unix_seconds() - state.recovery_unix_time_s) * 1s;
  if (age < kRescanDuration && context_.loop.get_time() >= rescan_time_) {
    NodeMap nodes;
    const Result<> search = co_await find_nodes(nodes);
    rescan_time_ = context_.loop.get_time() + compute_rescan_interval(age, std::ssize(nodes));
    CO_RETURN_IF_ERROR(co_await start_scans(std::move(nodes), state, false));
    co_return search;
  }
  const SnapshotPtr snapshot = census_.get_snapshot();
  if (std::exchange(scanned_snapshot_, snapshot).lock() == snapshot) co_return {};
  co_return co_await start_scans({}, state, true);
}

Task<Result<>> PaymentRecovery::start_scans(NodeMap nodes, ScanState state,
                                            bool skips_scanned_nodes) {
  if (const SnapshotPtr snapshot = census_.get_snapshot()) {
    for (const RecordPtr& record : snapshot->get_records()) nodes.emplace(record->id, record);
  }
  std::vector<RecordPtr> records;
  for (const auto& [id, record] : nodes) records.push_back(record);
  // In id order, the last scans would be those of all holders of a section.
  std::ranges::shuffle(records, context_.random);
  CO_RETURN_IF_ERROR(co_await registry_.adopt_certificates(records));
  CO_ASSIGN_OR_RETURN(const auto unscanned_ids,
                      co_await context_.read_database(accounting::list_unscanned_nodes));
  for (const RecordPtr& record : records) {
    if (skips_scanned_nodes && !unscanned_ids.contains(record->id)) continue;
    co_await scans_.wait_until_fewer_than(kConcurrency);
    if (running_ids_.emplace(record->id, state.restore_count).second)
      scans_.spawn(run_scan(record, state));
  }
  co_return {};
}

Task<> PaymentRecovery::run_scan(RecordPtr node, ScanState state) {
  const Result<> result =
      co_await run_with_timeout(context_.loop, kNodeTimeout, scan_node(node, state));
  if (!result)
    spdlog::warn("cannot list the proofs of node {}: {}", node->id.to_hex(),
                 result.error().message);
  running_ids_.erase({node->id, state.restore_count});
  scan_ended_.notify_all();
}

Task<Result<>> PaymentRecovery::scan_node(RecordPtr node, ScanState state) {
  wire::ListProofsRequest request;
  const int64_t start_time = std::min(state.backup_unix_time_s, context_.get_unix_seconds());
  request.set_min_unix_time_s(std::max<int64_t>(start_time - kClockMargin / 1s, 0));
  for (int failure_count = 0;;) {
    const auto last_address = co_await recover_page(context_, *node, request, totals_);
    if (last_address) {
      if (*last_address <= request.after_address()) break;
      request.set_after_address(*last_address);
      failure_count = 0;
    } else if (++failure_count < kMaxAttemptCount) {
      co_await sleep_for(context_.loop, context_.random.add_jitter(kRetryDelay));
    } else {
      co_return std::unexpected(last_address.error());
    }
  }
  CO_RETURN_IF_ERROR(co_await registry_.adopt_revocations(node));
  CO_RETURN_IF_ERROR(co_await registry_.exchange_certificate(node));
  // A node that cannot write has still listed its proofs, and each census repeats the exchange.
  std::ignore = co_await network_files_.exchange_with_node(get_destination(*node));
  co_return co_await context_.write_database(accounting::mark_node_reconciled, node->id,
                                             state.restore_count);
}

}  // namespace larkspur::ledger
