#include "node/services/attestation_service.hpp"

#include "common/core/async.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxCollectionCount = 256;
constexpr Duration kAttestationTimeout = 2500ms;

// Returns whether all `attestations` are quotes with one price and one group.
bool are_equal_quotes(const google::protobuf::RepeatedPtrField<wire::Attestation>& attestations) {
  const auto parse_quote = [](const wire::Attestation& attestation) {
    return parse_message<wire::Quote>(attestation.quote().body()).value_or(wire::Quote());
  };
  const wire::Quote first = parse_quote(attestations[0]);
  return std::ranges::all_of(attestations, [&](const wire::Attestation& attestation) {
    const wire::Quote quote = parse_quote(attestation);
    return attestation.has_quote() && quote.price() == first.price() &&
           std::ranges::equal(quote.group(), first.group());
  });
}
// The wait for the other members once a majority has attested. The client asks them itself if their
// quotes could change the price.
constexpr Duration kMinorityTimeout = 500ms;
// Equal quotes of a majority decide the price. The wait is then only this long, and only for
// dialable members, among which the client chooses its coordinator.
constexpr Duration kCandidateTimeout = 250ms;

}  // namespace

struct AttestationService::Collection {
  const AttestationQuery& query;
  std::vector<RecordPtr> pending_members;
  Condition changed;
  wire::CollectAttestationsResponse response;
};

AttestationService::AttestationService(ServiceContext context, Attester& attester,
                                       RpcServer& server)
    : context_(context), attester_(attester), collection_slots_(context.loop, kMaxCollectionCount) {
  server.add_method(this, &AttestationService::get_attestation);
  server.add_method(this, &AttestationService::collect_attestations);
}

Task<Result<wire::GetAttestationResponse>> AttestationService::get_attestation(
    const wire::GetAttestationRequest& request, IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(AttestationQuery query, attester_.parse_query(request));
  query.accepts_refusal = request.accepts_refusal();
  wire::GetAttestationResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_attestation(),
                      co_await attester_.create_attestation(query));
  co_return response;
}

Task<Result<wire::CollectAttestationsResponse>> AttestationService::collect_attestations(
    const wire::CollectAttestationsRequest& request, IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(const AttestationQuery query, attester_.parse_query(request));
  Result<Placement> placement = context_.replicator.check_attestation(query.address);
  if (!placement && placement.error().code == ErrorCode::kWrongGroup) {
    CO_RETURN_IF_ERROR(context_.check_section_coordination(query.address));
    placement = context_.replicator.get_placement(query.address);
  }
  if (!placement) co_return std::unexpected(placement.error());
  const auto slot = collection_slots_.try_acquire();
  if (!slot) {
    co_return make_busy_error("too many attestation collections are running");
  }

  EventLoop& loop = context_.loop;
  Collection collection{
      .query = query, .pending_members = placement->members, .changed = Condition(loop)};
  TaskScope requests(loop);
  for (const RecordPtr& member : placement->members) {
    requests.spawn(add_member_attestation(collection, member));
  }
  const auto has_majority = [&] {
    return std::cmp_greater_equal(collection.response.attestations_size(),
                                  context_.get_parameters().get_majority());
  };
  co_await wait_until(loop, collection.changed, kAttestationTimeout,
                      [&] { return collection.pending_members.empty() || has_majority(); });
  const TimePoint majority_time = loop.get_time();
  co_await wait_until(loop, collection.changed, kMinorityTimeout, [&] {
    return collection.pending_members.empty() ||
           (has_majority() && are_equal_quotes(collection.response.attestations()));
  });
  co_await wait_until(
      loop, collection.changed, majority_time + kCandidateTimeout - loop.get_time(),
      [&] { return std::ranges::all_of(collection.pending_members, &NodeRecord::is_relayed); });
  co_return std::move(collection.response);
}

Task<> AttestationService::add_member_attestation(Collection& collection, RecordPtr member) {
  Result<wire::Attestation> attestation = co_await request_attestation(collection, member);
  if (!attestation) {
    context_.report_call_error(member->id, attestation.error());
  } else if (attestation->ByteSizeLong() <= kMaxAttestationSize) {
    *collection.response.add_attestations() = *std::move(attestation);
  }
  std::erase(collection.pending_members, member);
  collection.changed.notify_all();
}

Task<Result<wire::Attestation>> AttestationService::request_attestation(
    const Collection& collection, RecordPtr member) {
  if (member->id == context_.identity.id) {
    co_return co_await attester_.create_attestation(collection.query);
  }
  const auto request = collection.query.make_request<wire::GetAttestationRequest>();
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await call_rpc(context_.transport, get_destination(*member), request));
  co_return std::move(*reply.body.mutable_attestation());
}

}  // namespace larkspur::node
