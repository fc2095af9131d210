#include "node/vote_service.hpp"

#include "core/async.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxCollectionCount = 256;
constexpr Duration kVoteTimeout = 2500ms;
// The wait for the other members once a majority has voted. The client asks them itself if their
// quotes could change the price.
constexpr Duration kMinorityTimeout = 500ms;

}  // namespace

struct VoteService::Collection {
  ChunkAddress address;
  wire::Signed beacon;
  size_t pending_count = 0;
  Condition changed;
  wire::CollectVotesResponse response;
};

VoteService::VoteService(ServiceContext context, Voter& voter, RpcServer& server)
    : context_(context), voter_(voter), collection_slots_(context.loop, kMaxCollectionCount) {
  server.add_method(this, &VoteService::get_vote);
  server.add_method(this, &VoteService::collect_votes);
}

Task<Result<wire::GetVoteResponse>> VoteService::get_vote(const wire::GetVoteRequest& request,
                                                          IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  wire::GetVoteResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_vote(),
                      co_await voter_.cast_vote(address, request.beacon()));
  co_return response;
}

Task<Result<wire::CollectVotesResponse>> VoteService::collect_votes(
    const wire::CollectVotesRequest& request, IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_RETURN_IF_ERROR(voter_.verify_beacon(request.beacon()));
  CO_ASSIGN_OR_RETURN(const Placement placement, context_.replicator.check_vote(address));
  const auto slot = collection_slots_.try_acquire();
  if (!slot) {
    co_return make_busy_error("too many vote collections are running");
  }

  EventLoop& loop = context_.loop;
  Collection collection{.address = address,
                        .beacon = request.beacon(),
                        .pending_count = placement.members.size(),
                        .changed = Condition(loop)};
  TaskScope requests(loop);
  for (const RecordPtr& member : placement.members) {
    requests.spawn(add_member_vote(collection, member));
  }
  const auto is_complete = [&] { return collection.pending_count == 0; };
  co_await wait_until(loop, collection.changed, kVoteTimeout, [&] {
    return is_complete() || std::cmp_greater_equal(collection.response.votes_size(),
                                                   context_.get_parameters().get_majority());
  });
  co_await wait_until(loop, collection.changed, kMinorityTimeout, is_complete);
  co_return std::move(collection.response);
}

Task<> VoteService::add_member_vote(Collection& collection, RecordPtr member) {
  Result<wire::Vote> vote = co_await request_vote(collection, member);
  if (!vote) {
    context_.report_call_error(member->id, vote.error());
  } else if (vote->ByteSizeLong() <= kMaxVoteSize) {
    *collection.response.add_votes() = *std::move(vote);
  }
  --collection.pending_count;
  collection.changed.notify_all();
}

Task<Result<wire::Vote>> VoteService::request_vote(const Collection& collection, RecordPtr member) {
  if (member->id == context_.identity.id) {
    co_return co_await voter_.cast_vote(collection.address, collection.beacon);
  }
  wire::GetVoteRequest request;
  request.set_address(collection.address.to_bytes());
  *request.mutable_beacon() = collection.beacon;
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await call_rpc(context_.transport, get_destination(*member), request));
  co_return std::move(*reply.body.mutable_vote());
}

}  // namespace larkspur::node
