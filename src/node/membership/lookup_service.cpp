#include "node/membership/lookup_service.hpp"

#include "common/dht/section_listing.hpp"

namespace larkspur::membership {

LookupService::LookupService(const LocalView& view, SeedList& seeds, SourceDirectory& sources,
                             RpcServer& server)
    : view_(view), seeds_(seeds), sources_(sources) {
  server.add_method(this, &LookupService::find_nodes);
  server.add_method(this, &LookupService::list_section);
}

Task<Result<wire::FindNodesResponse>> LookupService::find_nodes(
    const wire::FindNodesRequest& request, IncomingRequest& incoming) {
  seeds_.record_request(incoming.peer_endpoint.address);
  CO_ASSIGN_OR_RETURN(const auto queries,
                      dht::decode_queries(request, view_.context.get_parameters()));
  std::vector<dht::NodeListing> listings;
  listings.reserve(queries.size());
  for (const dht::Query& query : queries) listings.push_back(answer_query(query));
  co_return dht::encode_listings(request, listings);
}

dht::NodeListing LookupService::answer_query(const dht::Query& query) const {
  const dht::RecordIndex& index = view_.table.get_index();
  if (!view_.get_known_range().contains(query.target)) {
    return {view_.get_own_record(), index.list_next_hops(query.target, dht::kBucketSize)};
  }
  dht::NodeListing listing{view_.get_own_record(), view_.rank_members(query),
                           view_.has_complete_view() && view_.get_own_record()->has_positions()};
  // The asker needs further responders, also if the nearest nodes are relayed.
  const size_t hop_count = std::ranges::count(listing.records, false, &NodeRecord::is_relayed);
  if (hop_count >= dht::kMinListedHopCount) return listing;
  for (RecordPtr& hop : index.list_next_hops(query.target, dht::kMinListedHopCount)) {
    if (std::ranges::count(listing.records, hop) == 0) listing.records.push_back(std::move(hop));
  }
  return listing;
}

Task<Result<wire::ListSectionResponse>> LookupService::list_section(
    const wire::ListSectionRequest& request, IncomingRequest& /*incoming*/) {
  if (!request.source_address().empty()) {
    CO_ASSIGN_OR_RETURN(const auto address,
                        parse_id<ChunkAddress>(request.source_address(), "source_address"));
    co_return dht::encode_section(request, view_.context.get_parameters().section_depth,
                                  sources_.handle_search(address));
  }
  // A node without peers knows no more than its own section.
  const int own_depth = view_.table.get_peer_count() == 0
                            ? view_.context.get_parameters().section_depth
                            : view_.get_known_range().prefix_length;
  const int depth = std::max(dht::decode_depth(request.min_depth()), own_depth);
  const AddressRange range = view_.table.get_own_subtree(depth);
  std::vector<RecordPtr> records = view_.list_members(range);
  if (request.includes_activating()) {
    for (RecordPtr& sibling : view_.list_activating_siblings()) {
      if (range.contains(sibling->id.get_prefix()) && !view_.find_peer(sibling->id))
        records.push_back(std::move(sibling));
    }
  }
  co_return dht::encode_section(request, depth, records);
}

}  // namespace larkspur::membership
