#pragma once

#include "core/semaphore.hpp"
#include "node/voter.hpp"
#include "protocol/chunk_rpc.hpp"

namespace larkspur::node {

// Serves GetVote as a member and CollectVotes as a coordinator.
class VoteService {
 public:
  VoteService(ServiceContext context, Voter& voter, RpcServer& server);

 private:
  struct Collection;

  Task<Result<wire::GetVoteResponse>> get_vote(const wire::GetVoteRequest& request,
                                               IncomingRequest& incoming);
  Task<Result<wire::CollectVotesResponse>> collect_votes(const wire::CollectVotesRequest& request,
                                                         IncomingRequest& incoming);
  Task<> add_member_vote(Collection& collection, RecordPtr member);
  Task<Result<wire::Vote>> request_vote(const Collection& collection, RecordPtr member);

  ServiceContext context_;
  Voter& voter_;
  Semaphore collection_slots_;
};

}  // namespace larkspur::node
