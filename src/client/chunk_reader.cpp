#include "client/chunk_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "client/retry_budget.hpp"
#include "core/async.hpp"
#include "rpc/chunk_rpc.hpp"

namespace larkspur::client {
namespace {

constexpr size_t kMaxTransferCountPerHolder = 16;
constexpr size_t kMaxGuessedRequestCount = 2;
// A node that is far from the address lists only this many others.
constexpr size_t kEarlyCandidateCount = 4;
constexpr Duration kMinHedgeDelay = 200ms;
constexpr Duration kFirstHedgeDelay = 1s;
// Hedges may add this fraction to the transfers, which bounds the bytes that they waste.
constexpr size_t kTransferCountPerHedge = 8;
constexpr Duration kMinRequestTimeout = 10s;
// A holder with a 5 Mbit/s uplink needs about the window's whole target duration for a chunk, which
// must not be taken for a full downlink.
constexpr Duration kSlowHolderDelay = 1s;

}  // namespace

// One pass over the nodes that may have a chunk.
struct ChunkReader::Search {
  Error describe_failure() const;

  ChunkAddress address;
  Duration request_timeout;
  Condition changed;
  // The nodes that were asked. A request that is still running has no error.
  std::map<NodeId, std::optional<Error>> errors;
  std::optional<NodeId> latest_id;
  std::vector<RecordPtr> members;
  std::optional<Error> lookup_error;
  std::optional<Payload> payload;
  bool is_finished = false;
};

Error ChunkReader::Search::describe_failure() const {
  if (lookup_error) return *lookup_error;
  Error failure{ErrorCode::kUnavailable,
                fmt::format("none of the {} nearest nodes supplied chunk {}", errors.size(),
                            address.to_hex())};
  for (const RecordPtr& member : members) {
    const Error& error = *errors.at(member->id);
    if (error.code == ErrorCode::kBusy) failure.code = ErrorCode::kOverloaded;
    failure.message +=
        fmt::format("; {}: {}", member->endpoint.to_text(), get_error_name(error.code));
  }
  return failure;
}

ChunkReader::ChunkReader(ClientContext context, GroupLocator& locator)
    : context_(context),
      locator_(locator),
      window_(context.loop),
      hedge_slots_(context.loop, 1),
      holders_(context, kMaxTransferCountPerHolder) {}

Task<Result<Payload>> ChunkReader::fetch_chunk(ChunkAddress address) {
  RetryBudget retry = context_.make_retry_budget(context_.options.read_retry_budget);
  while (true) {
    const Duration timeout = std::max(kMinRequestTimeout, 6 * window_.get_typical_duration());
    Search search{.address = address,
                  .request_timeout = retry.scale_timeout(timeout),
                  .changed = Condition(context_.loop)};
    co_await run_search(search, retry.get_retry_count() > 0);
    if (search.payload) {
      ++context_.statistics.fetched_chunk_count;
      context_.statistics.fetched_bytes += search.payload->get_size();
      context_.delays.record_progress();
      co_return *std::move(search.payload);
    }
    CO_RETURN_IF_ERROR(co_await wait_before_retry(context_, retry, search.describe_failure()));
  }
}

Task<> ChunkReader::run_search(Search& search, bool is_retry) {
  const Semaphore::Permit slot = co_await window_.acquire_slot(is_retry);
  Task<> widening = widen_search(search);
  widening.start();
  while (!search.payload && !search.is_finished) co_await search.changed.wait();
}

Task<> ChunkReader::widen_search(Search& search) {
  TaskScope requests(context_.loop);
  co_await query_nodes(search, requests, locator_.guess_holders(search.address),
                       kMaxGuessedRequestCount);
  auto nodes = co_await query_during_lookup(search, requests);
  if (nodes) {
    search.members = *nodes;
    search.members.resize(std::min(nodes->size(), context_.get_parameters().group_size));
    co_await query_nodes(search, requests, *nodes, nodes->size());
    nodes = co_await locator_.find_neighborhood(search.address);
  }
  if (nodes) {
    co_await query_nodes(search, requests, *nodes, nodes->size());
  } else {
    search.lookup_error = nodes.error();
  }
  co_await requests.wait_for_all();
  search.is_finished = true;
  search.changed.notify_all();
}

Task<Result<std::vector<RecordPtr>>> ChunkReader::query_during_lookup(Search& search,
                                                                      TaskScope& requests) {
  std::vector<RecordPtr> ranking = locator_.guess_holders(search.address);
  bool has_new_listing = false;
  const auto on_listing = [&](std::vector<RecordPtr> new_ranking) {
    // The chunk's arrival cancels the lookup before it has cached anything.
    for (const RecordPtr& record : new_ranking) locator_.add_record(record);
    ranking = std::move(new_ranking);
    has_new_listing = true;
    search.changed.notify_all();
  };
  std::optional<Result<std::vector<RecordPtr>>> holders;
  Task<> lookup =
      store_result(locator_.find_holders(search.address, on_listing), holders, search.changed);
  lookup.start();
  // A request before the lookup has ended saves round trips, but may cost a dial in vain. It is
  // made if the link is idle or the lookup has stalled.
  const auto is_due = [&] { return holders || (has_new_listing && window_.is_draining()); };
  while (true) {
    const bool is_stalled = !co_await wait_until(
        context_.loop, search.changed, std::max(kMinHedgeDelay, get_hedge_delay()), is_due);
    if (holders) break;
    has_new_listing = false;
    std::vector<RecordPtr> nodes = ranking;
    if (!is_stalled) nodes.resize(std::min(nodes.size(), kEarlyCandidateCount));
    co_await query_nodes(search, requests, std::move(nodes), 1);
  }
  co_return *std::move(holders);
}

Task<> ChunkReader::query_nodes(Search& search, TaskScope& requests, std::vector<RecordPtr> nodes,
                                size_t max_request_count) {
  Semaphore::Permit hedge_slot;
  for (size_t request_count = 0; request_count < max_request_count; ++request_count) {
    std::erase_if(nodes, [&](const RecordPtr& node) { return search.errors.contains(node->id); });
    if (nodes.empty()) break;
    PeerSelector::Lease lease = co_await holders_.acquire_peer(nodes);
    search.latest_id = lease.get_record()->id;
    search.errors[*search.latest_id] = std::nullopt;
    requests.spawn(run_request(search, std::move(lease), std::move(hedge_slot)));
    hedge_slot = co_await wait_for_turn(search);
  }
}

Task<Semaphore::Permit> ChunkReader::wait_for_turn(Search& search) {
  const auto has_failed = [&] { return !search.payload && search.errors.at(*search.latest_id); };
  const TimePoint start_time = context_.loop.get_time();
  // The delay is read again after each wait, because it follows the transfers that finish
  // meanwhile.
  while (!co_await wait_until(context_.loop, search.changed, kMinHedgeDelay, has_failed)) {
    if (search.payload || context_.loop.get_time() - start_time < get_hedge_delay()) continue;
    hedge_slots_.set_capacity(1 + window_.get_limit() / kTransferCountPerHedge);
    if (auto slot = hedge_slots_.try_acquire()) {
      ++context_.statistics.hedge_count;
      co_return *std::move(slot);
    }
  }
  co_return {};
}

Duration ChunkReader::get_hedge_delay() const {
  if (context_.statistics.fetched_chunk_count == 0) return kFirstHedgeDelay;
  // While the link has room, a hedge delays no other chunk.
  const Duration delay = 3 * window_.get_typical_duration();
  return window_.is_underused() ? delay / 2 : delay;
}

Task<> ChunkReader::run_request(Search& search, PeerSelector::Lease lease,
                                Semaphore::Permit /*hedge_slot*/) {
  const RecordPtr node = lease.get_record();
  Result<Payload> payload = co_await request_chunk(search.address, node, search.request_timeout);
  spdlog::debug("fetch of {:016x} from {} took {:.3f} s at a window of {}: {}",
                search.address.get_prefix(), node->endpoint.to_text(),
                to_seconds(lease.get_elapsed_time()), window_.get_limit(),
                payload ? "verified" : payload.error().message);
  if (payload) {
    window_.record_success(lease.get_elapsed_time(), kSlowHolderDelay);
    lease.record_success();
    search.payload = *std::move(payload);
  } else {
    if (payload.error().code == ErrorCode::kTimeout) window_.record_timeout();
    locator_.report_call_error(node->id, payload.error());
    lease.record_error(payload.error());
    search.errors[node->id] = std::move(payload).error();
  }
  search.changed.notify_all();
}

Task<Result<Payload>> ChunkReader::request_chunk(ChunkAddress address, RecordPtr node,
                                                 Duration timeout) {
  wire::FetchChunkRequest request;
  request.set_address(address.to_bytes());
  CO_ASSIGN_OR_RETURN(
      auto reply, co_await call_rpc(context_.transport, get_relayable_destination(node), request,
                                    {.timeout = timeout,
                                     .priority = Priority::kClient,
                                     .max_response_payload_size = kMaxChunkSize}));
  const ChunkAddress hash = co_await run_offloaded(
      context_.loop, WorkKind::kCompute,
      [payload = reply.payload] { return compute_chunk_address(payload.get_bytes()); });
  if (hash == address) co_return std::move(reply.payload);
  co_return make_error(ErrorCode::kHashMismatch, "node {} sent wrong bytes for chunk {}",
                       node->endpoint.to_text(), address.to_hex());
}

}  // namespace larkspur::client
