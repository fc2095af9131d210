#pragma once

#include "common/dht/find_nodes.hpp"
#include "node/membership/seed_list.hpp"
#include "node/membership/source_directory.hpp"

namespace larkspur::membership {

// Answers FindNodes and ListSection from the table and the own record, and from nothing else.
// Only a request for sources gets those of the SourceDirectory.
class LookupService {
 public:
  LookupService(const LocalView& view, SeedList& seeds, SourceDirectory& sources,
                RpcServer& server);

 private:
  Task<Result<wire::FindNodesResponse>> find_nodes(const wire::FindNodesRequest& request,
                                                   IncomingRequest& incoming);
  Task<Result<wire::ListSectionResponse>> list_section(const wire::ListSectionRequest& request,
                                                       IncomingRequest& incoming);
  dht::NodeListing answer_query(const dht::Query& query) const;

  const LocalView& view_;
  SeedList& seeds_;
  SourceDirectory& sources_;
};

}  // namespace larkspur::membership
