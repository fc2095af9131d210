#include "ledger/services/last_copy_check.hpp"

#include <algorithm>

#include "common/core/async.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "ledger/accounting/node_scan.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/services/copy_counter.hpp"

namespace larkspur::ledger {
namespace {

// A check for which nobody has asked in this time starts over.
constexpr Duration kMaxCallInterval = 5min;
constexpr size_t kPaymentPageSize = 16 * kKiB;

// An index can list a copy that its disk has lost, so the nodes read those chunks that have few.
Task<std::optional<ChunkAddress>> find_missing_chunk(const Context& context, SnapshotPtr nodes,
                                                     std::vector<ChunkAddress> addresses) {
  for (const CopySearch& search :
       {CopySearch{.sufficient_count = context.get_parameters().get_majority()},
        CopySearch{.reads_chunks = true}}) {
    const std::vector<size_t> counts = co_await count_copies(context, nodes, addresses, search);
    std::vector<ChunkAddress> remaining;
    for (size_t index = 0; index < counts.size(); ++index) {
      if (counts[index] < search.sufficient_count) remaining.push_back(addresses[index]);
    }
    if (remaining.empty()) co_return std::nullopt;
    addresses = std::move(remaining);
  }
  co_return addresses.front();
}

// Returns the addresses among whose neighbors the node would be.
AddressRange get_possible_range(const NodeSnapshot& others, const NodeId& id, int section_depth) {
  const auto neighbors = others.get_neighbors(id.get_prefix());
  if (neighbors.size() == others.get_records().size()) return {};
  const Position differing_bits = (neighbors.front()->id.get_prefix() ^ id.get_prefix()) |
                                  (neighbors.back()->id.get_prefix() ^ id.get_prefix());
  // The node may have been absent during the last split.
  const int depth = std::min(std::countl_zero(differing_bits), std::max(section_depth - 1, 0));
  return AddressRange::from_prefix(id.get_prefix(), depth);
}

// Fails if the node may have chunks whose payments a restore has lost. The scans of other nodes
// exclude nothing, since they do not find the very chunks that only this node has.
Result<> check_payments_known(sql::Connection& connection, const NodeId& id) {
  ASSIGN_OR_RETURN(const int64_t backup_unix_time_s, accounting::get_backup_time(connection));
  if (backup_unix_time_s == 0) return {};
  ASSIGN_OR_RETURN(const auto unscanned_ids, accounting::list_unscanned_nodes(connection));
  if (!unscanned_ids.contains(id)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "it was absent in the last scan after a restore, and may have the only copy of "
                    "a chunk that the ledger does not know");
}

// Fails unless `others` have each chunk of `range` that may have been sent.
Task<Result<>> check_paid_chunks(const Context& context, SnapshotPtr others, AddressRange range) {
  for (std::string after_address;;) {
    CO_ASSIGN_OR_RETURN(const auto payments,
                        co_await context.read_database(accounting::list_payments, range,
                                                       after_address, kPaymentPageSize));
    if (payments.empty()) co_return {};
    after_address = payments.back().address.to_bytes();
    std::vector<ChunkAddress> addresses;
    for (const accounting::StoredPayment& payment : payments) {
      if (payment.unconfirmed_journal_id <= 0) addresses.push_back(payment.address);
    }
    if (const auto missing = co_await find_missing_chunk(context, others, std::move(addresses))) {
      co_return make_error(ErrorCode::kUnderReplicated,
                           "it does not list its chunks, and may have the only copy of chunk {}",
                           missing->to_hex());
    }
  }
}

}  // namespace

Task<Result<int64_t>> LastCopyCheck::check_node(NodeId id) {
  CO_RETURN_IF_ERROR(co_await context_.read_database(accounting::resolve_node, id.to_bytes()));
  CO_ASSIGN_OR_RETURN(const int64_t revocation_count,
                      co_await context_.read_database(accounting::count_revocations));
  CO_RETURN_IF_ERROR(co_await registry_.load_revocations());
  const TimePoint now = context_.loop.get_time();
  if (!check_ || check_->id != id || check_->revocation_count != revocation_count ||
      now - check_->call_time > kMaxCallInterval) {
    check_ = Check{id, revocation_count};
    check_->task = store_result(run_check(id), check_->result, finished_);
    check_->task.start();
  }
  check_->call_time = now;
  while (!check_->result) co_await finished_.wait();
  const Result<> result = *check_->result;
  check_.reset();
  if (result) co_return revocation_count;
  const bool awaits_repair = result.error().code == ErrorCode::kUnderReplicated;
  co_return make_error(ErrorCode::kPermissionDenied,
                       "node {} was not revoked, because nobody reads from a revoked node: {}; "
                       "repeat this once {}, or use --force",
                       id.to_hex(), result.error().message,
                       awaits_repair ? "repair has made other copies" : "the node runs");
}

Task<Result<>> LastCopyCheck::run_check(NodeId id) {
  if (registry_.is_revoked(id)) co_return {};
  const auto latest = co_await census_.get_latest_result();
  // The first census of a process may still be running.
  if (!census_.get_snapshot() && !latest && latest.error().code == ErrorCode::kUnavailable)
    std::ignore = co_await census_.get_fresh_result();
  SnapshotPtr snapshot = census_.get_snapshot();
  if (!snapshot) snapshot = std::make_shared<const NodeSnapshot>(std::vector<RecordPtr>());
  const RecordPtr node = snapshot->find_record(id);
  std::vector<RecordPtr> records;
  std::ranges::copy_if(snapshot->get_records(), std::back_inserter(records),
                       [&](const RecordPtr& record) {
                         return record != node && !registry_.is_revoked(record->id) &&
                                snapshot->is_index_trusted(*record);
                       });
  const auto others = std::make_shared<const NodeSnapshot>(std::move(records));

  for (std::optional<ChunkAddress> after; node;) {
    const auto page = co_await list_chunks(node, after);
    if (!page) break;
    if (page->empty()) co_return {};
    after = page->back();
    if (const auto missing = co_await find_missing_chunk(context_, others, *page)) {
      co_return make_error(ErrorCode::kUnderReplicated, "it has the only copy of chunk {}",
                           missing->to_hex());
    }
  }
  CO_RETURN_IF_ERROR(co_await context_.read_database(check_payments_known, id));
  co_return co_await check_paid_chunks(
      context_, others, get_possible_range(*others, id, context_.get_parameters().section_depth));
}

Task<Result<std::vector<ChunkAddress>>> LastCopyCheck::list_chunks(
    RecordPtr node, std::optional<ChunkAddress> after) {
  wire::ListStoredChunksRequest request;
  if (after) request.set_after_address(after->to_bytes());
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_rpc(context_.transport, get_destination(*node), request));
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : reply.body.addresses()) {
    CO_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "addresses"));
    if (std::exchange(after, addresses.back()) >= addresses.back())
      co_return make_error(ErrorCode::kProtocolError, "it lists its chunks out of order");
  }
  co_return addresses;
}

}  // namespace larkspur::ledger
