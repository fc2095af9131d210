#pragma once

#include "routing/discovery.hpp"

namespace larkspur::routing {

// Answers FindNodes from the table and the own record, and from nothing else.
class LookupService {
 public:
  LookupService(const LocalView& view, const Discovery& discovery, ContactBook& contacts,
                RpcServer& server);

 private:
  Task<Result<wire::FindNodesResponse>> find_nodes(const wire::FindNodesRequest& request,
                                                   IncomingRequest& incoming);
  bool is_authoritative(const Query& query, const std::vector<RecordPtr>& ranking) const;

  const LocalView& view_;
  const Discovery& discovery_;
  ContactBook& contacts_;
};

}  // namespace larkspur::routing
