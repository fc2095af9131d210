#include "common/dht/find_nodes.hpp"

#include <algorithm>

#include "common/core/shared_result.hpp"
#include "common/dht/timers.hpp"

namespace larkspur::dht {
namespace {

// Of targets times count, which keeps a response within kMaxRelayedBodySize.
constexpr size_t kMaxBatchRecordCount = 256;
constexpr size_t kMaxKnownCount = 1024;

Result<std::vector<NodeListing>> decode_listings(const NetworkContext& context,
                                                 const wire::FindNodesRequest& request,
                                                 const CallResult& result, RecordPtr responder,
                                                 std::vector<RecordPtr> records) {
  ASSIGN_OR_RETURN(const auto response,
                   parse_message<wire::FindNodesResponse>(result.message.body));
  const int max_count = static_cast<int>(request.count() + kMinListedHopCount);
  if (response.listings_size() != request.targets_size() ||
      response.records_size() > max_count * request.targets_size()) {
    return make_error(ErrorCode::kProtocolError, "{} targets got {} listings with {} records",
                      request.targets_size(), response.listings_size(), response.records_size());
  }
  if (!responder || !response.responder_record().empty()) {
    ASSIGN_OR_RETURN(responder,
                     verify_record_of(context, response.responder_record(), result.peer_key));
  }
  for (const std::string& encoded : response.records()) {
    records.push_back(context.records.verify_record(encoded).value_or(nullptr));
  }
  std::vector<NodeListing> listings;
  for (const wire::NodeListing& encoded : response.listings()) {
    NodeListing listing{responder, {}, encoded.is_authoritative()};
    for (const uint32_t index : encoded.record_indexes()) {
      if (index < records.size() && records[index] && std::ssize(listing.records) < max_count) {
        listing.records.push_back(records[index]);
      }
    }
    listings.push_back(std::move(listing));
  }
  return listings;
}

}  // namespace

struct QueryBatcher::Batch {
  Batch(EventLoop& loop, RecordPtr responder_record, const Query& query)
      : responder(std::move(responder_record)), listings(loop) {
    request.set_count(query.count);
    request.set_includes_syncing(query.set == PositionSet::kActiveAndSyncing);
    request.set_ignores_failure_domains(query.failure_domain == FailureDomain::kNode);
    if (responder) request.set_responder_fingerprint(compute_fingerprint(*responder));
  }

  RecordPtr responder;
  wire::FindNodesRequest request;
  std::vector<RecordPtr> known_records;  // Parallel to request.known_fingerprints.
  SharedResult<std::vector<NodeListing>> listings;
};

Task<Result<NodeListing>> QueryBatcher::query_node(Destination destination, RecordPtr responder,
                                                   Query query,
                                                   std::vector<RecordPtr> known_records,
                                                   Duration timeout) {
  const BatchKey key{destination.endpoint, destination.key, query.count, query.set,
                     query.failure_domain};
  std::shared_ptr<Batch>& open_batch = open_batches_[key];
  if (!open_batch ||
      (open_batch->request.targets_size() + 1) * query.count > kMaxBatchRecordCount) {
    open_batch = std::make_shared<Batch>(context_.loop, std::move(responder), query);
    calls_.spawn(forward_result(send_batch(key, open_batch, std::move(destination), timeout),
                                open_batch->listings));
  }
  const std::shared_ptr<Batch> batch = open_batch;
  const int index = batch->request.targets_size();
  batch->request.add_targets(query.target);
  for (RecordPtr& record : known_records) {
    if (batch->known_records.size() == kMaxKnownCount) break;
    if (std::ranges::count(batch->known_records, record) > 0) continue;
    batch->request.add_known_fingerprints(compute_fingerprint(*record));
    batch->known_records.push_back(std::move(record));
  }
  CO_ASSIGN_OR_RETURN(auto listings, co_await batch->listings.wait_for_result());
  co_return std::move(listings[index]);
}

Task<Result<std::vector<NodeListing>>> QueryBatcher::send_batch(BatchKey key,
                                                                std::shared_ptr<Batch> batch,
                                                                Destination destination,
                                                                Duration timeout) {
  // Only an asker with many running calls waits for further queries, as in Nagle's algorithm.
  constexpr size_t kMaxUndelayedCallCount = 8;
  if (calls_.get_task_count() > kMaxUndelayedCallCount) {
    co_await sleep_for(context_.loop, kBatchDelay);
  }
  if (const auto entry = open_batches_.find(key);
      entry != open_batches_.end() && entry->second == batch) {
    open_batches_.erase(entry);
  }
  ++call_count_;
  Message request{batch->request.SerializeAsString(), {}};
  CO_ASSIGN_OR_RETURN(
      const CallResult result,
      co_await context_.transport.call(destination, Rpc<wire::FindNodesRequest>::kMethod,
                                       std::move(request), {.timeout = timeout}));
  co_return decode_listings(context_, batch->request, result, batch->responder,
                            std::move(batch->known_records));
}

Result<std::vector<Query>> decode_queries(const wire::FindNodesRequest& request,
                                          const NetworkParameters& parameters) {
  const size_t known_count = request.known_fingerprints_size();
  const size_t record_count = size_t{request.count()} * request.targets_size();
  if (record_count == 0 || record_count > kMaxBatchRecordCount ||
      request.count() > kMaxListedCount || known_count > kMaxKnownCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "count is {}, count times targets {}, and known_fingerprints has {}; "
                      "expected 1 to {}, 1 to {} and at most {}",
                      request.count(), record_count, known_count, kMaxListedCount,
                      kMaxBatchRecordCount, kMaxKnownCount);
  }
  std::vector<Query> queries;
  for (const Position target : request.targets()) {
    queries.push_back(
        {target, request.count(),
         request.includes_syncing() ? PositionSet::kActiveAndSyncing : PositionSet::kActive,
         request.ignores_failure_domains() ? FailureDomain::kNode : parameters.failure_domain});
  }
  return queries;
}

wire::FindNodesResponse encode_listings(const wire::FindNodesRequest& request,
                                        std::span<const NodeListing> listings) {
  wire::FindNodesResponse response;
  const RecordPtr& responder = listings.front().responder;
  if (request.responder_fingerprint() != compute_fingerprint(*responder)) {
    response.set_responder_record(responder->encoded);
  }
  std::vector fingerprints(request.known_fingerprints().begin(),
                           request.known_fingerprints().end());
  for (const NodeListing& listing : listings) {
    wire::NodeListing& encoded = *response.add_listings();
    encoded.set_is_authoritative(listing.is_authoritative);
    for (const RecordPtr& record : listing.records) {
      if (record == responder) continue;
      const auto match = std::ranges::find(fingerprints, compute_fingerprint(*record));
      encoded.add_record_indexes(match - fingerprints.begin());
      if (match != fingerprints.end()) continue;
      fingerprints.push_back(compute_fingerprint(*record));
      response.add_records(record->encoded);
    }
  }
  return response;
}

}  // namespace larkspur::dht
