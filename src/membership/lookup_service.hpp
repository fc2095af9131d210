#pragma once

#include "membership/discovery.hpp"

namespace larkspur::membership {

// Answers FindNodes from the table and the own record, and from nothing else.
class LookupService {
 public:
  LookupService(const LocalView& view, const Discovery& discovery, SeedList& contacts,
                RpcServer& server);

 private:
  Task<Result<wire::FindNodesResponse>> find_nodes(const wire::FindNodesRequest& request,
                                                   IncomingRequest& incoming);
  bool is_authoritative(const dht::Query& query, const std::vector<RecordPtr>& ranking) const;

  const LocalView& view_;
  const Discovery& discovery_;
  SeedList& contacts_;
};

}  // namespace larkspur::membership
