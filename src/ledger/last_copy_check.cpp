#include "ledger/last_copy_check.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "ledger/copy_counter.hpp"
#include "rpc/error_class.hpp"
#include "rpc/inspection_rpc.hpp"

namespace larkspur::ledger {
namespace {

// A check for which nobody has asked in this time starts over.
constexpr Duration kMaxCallInterval = 5min;

}  // namespace

Task<Result<>> LastCopyCheck::check_node(NodeId id) {
  const TimePoint now = context_.loop.get_time();
  if (!check_ || check_->id != id || now - check_->call_time > kMaxCallInterval) {
    check_ = Check{id};
    check_->task = store_result(run_check(id), check_->result, finished_);
    check_->task.start();
  }
  check_->call_time = now;
  while (!check_->result) co_await finished_.wait();
  const Result<> result = *check_->result;
  cancel_check();
  if (result) co_return {};
  co_return make_error(ErrorCode::kPermissionDenied,
                       "node {} was not revoked, because nobody reads from a revoked node: {}; "
                       "repeat this once repair has made other copies, or use --force",
                       id.to_hex(), result.error().message);
}

Task<Result<>> LastCopyCheck::run_check(NodeId id) {
  if (registry_.is_revoked(id)) co_return {};
  std::ignore = co_await census_.get_latest_result();
  const SnapshotPtr snapshot = census_.get_snapshot();
  const RecordPtr node = snapshot ? snapshot->find_record(id) : nullptr;
  if (!node) co_return {};
  std::vector<RecordPtr> records;
  std::ranges::copy_if(snapshot->get_records(), std::back_inserter(records),
                       [&](const RecordPtr& record) {
                         return record != node && !registry_.is_revoked(record->id) &&
                                snapshot->is_index_trusted(*record);
                       });
  const auto others = std::make_shared<const NodeSnapshot>(std::move(records));

  for (std::optional<ChunkAddress> after;;) {
    auto page = co_await list_chunks(node, after);
    if (!page && !after && !page.error().is_answer && !is_caused_by_load(page.error()))
      co_return {};
    CO_ASSIGN_OR_RETURN(const auto addresses, std::move(page));
    if (addresses.empty()) co_return {};
    after = addresses.back();
    const std::vector<size_t> counts = co_await count_copies(context_, others, addresses, {});
    if (const auto zero = std::ranges::find(counts, 0); zero != counts.end()) {
      co_return make_error(ErrorCode::kUnderReplicated, "it has the only copy of chunk {}",
                           addresses[zero - counts.begin()].to_hex());
    }
  }
}

Task<Result<std::vector<ChunkAddress>>> LastCopyCheck::list_chunks(
    RecordPtr node, std::optional<ChunkAddress> after) {
  wire::ListStoredChunksRequest request;
  if (after) request.set_after_address(after->to_bytes());
  auto reply = co_await call_rpc(context_.transport, get_destination(*node), request);
  if (!reply) {
    reply.error().message = "it has not listed its chunks: " + reply.error().message;
    co_return std::unexpected(std::move(reply).error());
  }
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : reply->body.addresses()) {
    CO_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "addresses"));
    if (std::exchange(after, addresses.back()) >= addresses.back())
      co_return make_error(ErrorCode::kProtocolError, "it lists its chunks out of order");
  }
  co_return addresses;
}

}  // namespace larkspur::ledger
