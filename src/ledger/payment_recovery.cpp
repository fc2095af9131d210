#include "ledger/payment_recovery.hpp"

#include <spdlog/spdlog.h>

#include "core/async.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/catalog_service.hpp"
#include "ledger/node_crawl.hpp"
#include "ledger/proof_codec.hpp"
#include "rpc/inspection_rpc.hpp"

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
  CO_RETURN_IF_ERROR(co_await recover_catalog_records(context, *reply.body.mutable_proofs()));
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await context.read_books(remove_known_proofs, reply.body));
  if (page.proofs().empty()) co_return reply.body.last_address();
  auto verify = [codec = ProofCodec(context.get_codec(), context.key_pair), page] {
    return verify_proofs(codec, page);
  };
  CO_ASSIGN_OR_RETURN(auto payments,
                      co_await run_offloaded(context.loop, WorkKind::kCompute, std::move(verify)));
  CO_ASSIGN_OR_RETURN(const auto recovered, co_await context.write_books(
                                                accounting::recover_payments, std::move(payments)));
  for (const accounting::Payment& payment : recovered) {
    totals.set_recovered_payment_count(totals.recovered_payment_count() + 1);
    totals.set_recovered_amount(totals.recovered_amount() + payment.price.value);
  }
  co_return reply.body.last_address();
}

Task<Result<>> scan_node(const Context& context, NodeRegistry& registry, RecordPtr node,
                         wire::ListProofsRequest request, wire::RecoverPaymentsResponse& totals) {
  for (int failure_count = 0;;) {
    const auto last_address = co_await recover_page(context, *node, request, totals);
    if (last_address) {
      if (*last_address <= request.after_address()) {
        CO_RETURN_IF_ERROR(co_await registry.adopt_revocations(node));
        CO_RETURN_IF_ERROR(co_await registry.exchange_certificate(node));
        co_return co_await context.write_books(accounting::mark_node_reconciled, node->id);
      }
      request.set_after_address(*last_address);
      failure_count = 0;
    } else if (++failure_count < kMaxAttemptCount) {
      co_await sleep_for(context.loop, context.random.add_jitter(kRetryDelay));
    } else {
      spdlog::warn("cannot list the proofs of node {}: {}", node->id.to_hex(),
                   last_address.error().message);
      co_return std::unexpected(last_address.error());
    }
  }
}

}  // namespace

Task<Result<wire::RecoverPaymentsResponse>> recover_payments(const Context& context,
                                                             NodeRegistry& registry) {
  CO_ASSIGN_OR_RETURN(const int64_t backup_time,
                      co_await context.read_books(accounting::get_backup_time));
  if (backup_time == 0) {
    co_return make_error(ErrorCode::kNotFound, "the books were never restored from a backup");
  }
  wire::ListProofsRequest request;
  request.set_min_unix_time_s(backup_time - kClockMargin / 1s);
  wire::RecoverPaymentsResponse totals;
  const auto scan = [&](RecordPtr node) {
    return run_with_timeout(context.loop, kNodeTimeout,
                            scan_node(context, registry, std::move(node), request, totals));
  };
  NodeMap nodes;
  CO_RETURN_IF_ERROR(co_await find_all_nodes(context, nodes));
  const int64_t node_count = std::ssize(nodes);
  CO_ASSIGN_OR_RETURN(const auto reconciled_ids,
                      co_await context.read_books(accounting::list_reconciled_nodes));
  for (const NodeId& id : reconciled_ids) nodes.erase(id);
  const int64_t failed_count = co_await visit_nodes(context, registry, nodes, kConcurrency, scan);
  if (node_count == 0 || 100 * failed_count > kMaxFailedPercent * node_count) {
    co_return make_error(ErrorCode::kUnavailable,
                         "only {} of {} nodes have listed their proofs; repeat the command later, "
                         "which asks only the others",
                         node_count - failed_count, node_count);
  }
  CO_RETURN_IF_ERROR(co_await context.write_books(accounting::mark_payments_recovered));
  totals.set_scanned_node_count(node_count - failed_count);
  totals.set_failed_node_count(failed_count);
  co_return totals;
}

}  // namespace larkspur::ledger
