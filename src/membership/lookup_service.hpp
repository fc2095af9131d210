#pragma once

#include "dht/find_nodes.hpp"
#include "membership/seed_list.hpp"

namespace larkspur::membership {

// Answers FindNodes and ListSection from the table and the own record, and from nothing else.
class LookupService {
 public:
  LookupService(const LocalView& view, SeedList& seeds, RpcServer& server);

 private:
  Task<Result<wire::FindNodesResponse>> find_nodes(const wire::FindNodesRequest& request,
                                                   IncomingRequest& incoming);
  Task<Result<wire::ListSectionResponse>> list_section(const wire::ListSectionRequest& request,
                                                       IncomingRequest& incoming);
  dht::NodeListing answer_query(const dht::Query& query) const;

  const LocalView& view_;
  SeedList& seeds_;
};

}  // namespace larkspur::membership
