#include "ledger/last_copy_check.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "dht/section_listing.hpp"
#include "dht/source_coverage.hpp"
#include "ledger/copy_counter.hpp"
#include "rpc/error_class.hpp"
#include "rpc/inspection_rpc.hpp"

namespace larkspur::ledger {
namespace {

// A check for which nobody has asked in this time starts over.
constexpr Duration kMaxCallInterval = 5min;

// Returns the record that the directories of the node's section list as a source, or null. Fails if
// none of them answers.
Task<Result<RecordPtr>> find_source_record(NetworkContext context, SnapshotPtr snapshot,
                                           NodeId id) {
  const NetworkParameters& parameters = context.get_parameters();
  const Position target =
      AddressRange::from_prefix(id.get_prefix(), parameters.section_depth).first;
  std::vector<Task<Result<dht::SectionListing>>> queries;
  for (const RecordPtr& directory :
       rank_nodes(snapshot->get_neighbors(target), target, 2 * dht::kDirectoryCount,
                  parameters.failure_domain, PositionSet::kActiveAndSyncing))
    queries.push_back(
        dht::query_section(context, directory, 0, {}, dht::make_wildcard_address(target)));
  const auto listings = co_await gather(context.loop, std::move(queries));
  RecordPtr newest;
  size_t failure_count = 0;
  for (const auto& listing : listings) {
    if (!listing && ++failure_count == listings.size()) co_return std::unexpected(listing.error());
    if (!listing) continue;
    for (const RecordPtr& record : listing->records) {
      if (record->id == id && (!newest || record->sequence > newest->sequence)) newest = record;
    }
  }
  co_return newest;
}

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
  if (result.error().code == ErrorCode::kUnsupportedVersion) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "node {} was not revoked, because its release cannot list its chunks, and "
                         "it may have the only copy of one; have it upgraded, or use --force",
                         id.to_hex());
  }
  co_return make_error(ErrorCode::kPermissionDenied,
                       "node {} was not revoked, because nobody reads from a revoked node: {}; "
                       "repeat this once repair has made other copies, or use --force",
                       id.to_hex(), result.error().message);
}

Task<Result<>> LastCopyCheck::run_check(NodeId id) {
  if (registry_.is_revoked(id)) co_return {};
  const auto latest = co_await census_.get_latest_result();
  // The first census of a process may still be running.
  if (!census_.get_snapshot() && !latest && latest.error().code == ErrorCode::kUnavailable)
    std::ignore = co_await census_.get_fresh_result();
  const SnapshotPtr snapshot = census_.get_snapshot();
  if (!snapshot) co_return {};
  RecordPtr node = snapshot->find_record(id);
  if (!node) {
    // A census can miss a node without positions.
    CO_ASSIGN_OR_RETURN(node, co_await find_source_record(context_, snapshot, id));
  }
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
