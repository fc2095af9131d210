#include "membership/lookup_service.hpp"

namespace larkspur::membership {

LookupService::LookupService(const LocalView& view, const Discovery& discovery, SeedList& contacts,
                             RpcServer& server)
    : view_(view), discovery_(discovery), contacts_(contacts) {
  server.add_method(this, &LookupService::find_nodes);
}

Task<Result<wire::FindNodesResponse>> LookupService::find_nodes(
    const wire::FindNodesRequest& request, IncomingRequest& incoming) {
  contacts_.record_request(incoming.peer_endpoint.address);
  CO_ASSIGN_OR_RETURN(dht::Query query, dht::decode_query(request, view_.context.get_parameters()));
  // Far from the target, the list only leads to the next hop, and each record costs the asker two
  // signature checks.
  if (!view_.table.is_near(query.target)) query.count = std::min(query.count, dht::kBucketSize);
  dht::NodeListing listing{view_.get_own_record(),
                           view_.table.get_index().rank_records(query, view_.get_own_record())};
  listing.is_authoritative = is_authoritative(query, listing.records);
  co_return dht::encode_listing(request, listing);
}

bool LookupService::is_authoritative(const dht::Query& query,
                                     const std::vector<RecordPtr>& ranking) const {
  if (!discovery_.has_complete_view() || !dht::has_positions(*view_.get_own_record())) return false;
  const uint64_t distance =
      ranking.size() < dht::kCoreCount
          ? dht::kUnboundedRadius
          : *compute_distance(*ranking[dht::kCoreCount - 1], query.target, query.set);
  return view_.table.covers_range(query.target, distance, query.set);
}

}  // namespace larkspur::membership
