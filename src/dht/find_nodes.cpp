#include "dht/find_nodes.hpp"

#include <algorithm>

namespace larkspur::dht {
namespace {

constexpr size_t kMaxKnownCount = 64;

wire::FindNodesRequest encode_query(const Query& query, const RecordPtr& responder,
                                    std::span<const RecordPtr> known_records) {
  wire::FindNodesRequest request;
  request.set_target(query.target);
  request.set_count(query.count);
  request.set_includes_syncing(query.set == PositionSet::kActiveAndSyncing);
  request.set_ignores_failure_domains(query.failure_domain == FailureDomain::kNode);
  if (responder) request.set_responder_fingerprint(compute_fingerprint(*responder));
  for (const RecordPtr& record : known_records) {
    request.add_known_fingerprints(compute_fingerprint(*record));
  }
  return request;
}

}  // namespace

Task<Result<NodeListing>> query_node(NetworkContext context, Destination destination,
                                     RecordPtr responder, Query query,
                                     std::vector<RecordPtr> known_records, Duration timeout) {
  known_records.resize(std::min(known_records.size(), kMaxKnownCount));
  Message request{encode_query(query, responder, known_records).SerializeAsString(), {}};
  CO_ASSIGN_OR_RETURN(
      const CallResult result,
      co_await context.transport.call(destination, Rpc<wire::FindNodesRequest>::kMethod,
                                      std::move(request), {.timeout = timeout}));
  CO_ASSIGN_OR_RETURN(const auto response,
                      parse_message<wire::FindNodesResponse>(result.message.body));
  if (!responder || !response.responder_record().empty()) {
    CO_ASSIGN_OR_RETURN(responder,
                        verify_record_of(context, response.responder_record(), result.peer_key));
  }
  NodeListing listing{std::move(responder),
                      verify_records(context, response.records(), query.count),
                      response.is_authoritative()};
  for (size_t index = 0; index < known_records.size(); ++index) {
    if ((response.known_mask() >> index & 1) != 0) {
      listing.records.push_back(std::move(known_records[index]));
    }
  }
  co_return listing;
}

Result<Query> decode_query(const wire::FindNodesRequest& request,
                           const NetworkParameters& parameters) {
  const size_t known_count = request.known_fingerprints_size();
  if (request.count() == 0 || request.count() > kMaxListedCount || known_count > kMaxKnownCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "count is {}, expected 1 to {}; known_fingerprints has {}, limit is {}",
                      request.count(), kMaxListedCount, known_count, kMaxKnownCount);
  }
  return Query{
      request.target(), request.count(),
      request.includes_syncing() ? PositionSet::kActiveAndSyncing : PositionSet::kActive,
      request.ignores_failure_domains() ? FailureDomain::kNode : parameters.failure_domain};
}

wire::FindNodesResponse encode_listing(const wire::FindNodesRequest& request,
                                       const NodeListing& listing) {
  wire::FindNodesResponse response;
  response.set_is_authoritative(listing.is_authoritative);
  if (request.responder_fingerprint() != compute_fingerprint(*listing.responder)) {
    response.set_responder_record(listing.responder->encoded);
  }
  const auto& known = request.known_fingerprints();
  for (const RecordPtr& record : listing.records) {
    if (record == listing.responder) continue;
    const auto match = std::find(known.begin(), known.end(), compute_fingerprint(*record));
    if (match == known.end()) {
      response.add_records(record->encoded);
    } else {
      response.set_known_mask(response.known_mask() | uint64_t{1} << (match - known.begin()));
    }
  }
  return response;
}

}  // namespace larkspur::dht
