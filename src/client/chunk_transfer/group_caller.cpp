#include "client/chunk_transfer/group_caller.hpp"

#include "common/core/async.hpp"

namespace larkspur::chunk_transfer {
namespace {

// The time for a CollectReceipts request and its response, beyond the wait that it asks for.
constexpr Duration kResponseTimeout = 4s;
// How long an unconfirmed node may block a chunk. One that stays unlisted for so long and whose
// dial does not fail is frozen or revoked.
constexpr Duration kUnconfirmedDuration = 60s;

struct UnverifiedAttestation {
  RecordPtr signer;
  wire::Attestation attestation;
};

std::optional<NodeStatement> verify_receipt(const StatementCodec& codec,
                                            const ChunkAddress& address, std::string_view nonce,
                                            const RecordPtr& signer, const wire::Signed& envelope) {
  const auto receipt = codec.verify<wire::Receipt>(signer->key, envelope);
  if (!receipt || receipt->address() != address.get_view() || receipt->nonce() != nonce ||
      receipt->node_id() != signer->id.get_view()) {
    return std::nullopt;
  }
  return NodeStatement{signer, {receipt->price()}, envelope};
}

// Omits an attestation that has no valid quote or receipt. Verifies proofs until it has found a
// valid one.
std::vector<VerifiedAttestation> verify_attestations(
    const StatementCodec& codec, const ChunkAddress& address, std::string_view nonce,
    const std::vector<UnverifiedAttestation>& attestations, bool has_payment) {
  std::vector<VerifiedAttestation> verified_attestations;
  for (const auto& [signer, attestation] : attestations) {
    VerifiedAttestation verified{.signer = signer};
    if (attestation.has_receipt()) {
      verified.receipt = verify_receipt(codec, address, nonce, signer, attestation.receipt());
    } else if (auto quote = verify_quote(codec, attestation.quote(), *signer);
               quote && quote->address == address) {
      verified.quote = *std::move(quote);
    }
    if (verified.receipt && !has_payment) {
      const auto price = codec.verify_payment_proof(attestation.proof(), address);
      if (!price) continue;
      verified.payment = {*price, attestation.proof()};
      has_payment = true;
    }
    if (verified.quote || verified.receipt) verified_attestations.push_back(std::move(verified));
  }
  return verified_attestations;
}

template <typename Request>
void complete_request(Request& request, const GroupView& view) {
  request.set_address(view.get_address().to_bytes());
  *request.mutable_beacon() = view.get_beacon().envelope;
  request.set_nonce(view.get_nonce());
}

template <typename Response>
std::vector<wire::Attestation> list_attestations(const Response& response) {
  if constexpr (requires { response.attestations(); }) {
    return {response.attestations().begin(), response.attestations().end()};
  } else {
    return {response.attestation()};
  }
}

CoordinatorTable::Report parse_report(const auto& message) {
  CoordinatorTable::Report report;
  if (message.has_credit_kib()) report.credit_bytes = uint64_t{message.credit_kib()} * kKiB;
  if (message.send_rate_kib_per_s() > 0)
    report.bytes_per_second = uint64_t{message.send_rate_kib_per_s()} * kKiB;
  return report;
}

}  // namespace

Task<Result<>> GroupCaller::look_up_group(GroupView& view, const RetryBudget& retry) {
  const auto on_listing = [&](const std::vector<RecordPtr>& ranking) {
    view.add_unconfirmed_nodes(ranking);
  };
  CO_ASSIGN_OR_RETURN(const auto holders,
                      co_await locator_.find_holders(view.get_address(), on_listing));
  view.set_candidates(holders);
  // The minority of a partition can have enough nodes for a group, which then signs nothing.
  if (view.has_syncing_member()) locator_.start_omission_check(view.get_address());
  if (retry.get_elapsed_time() >= kUnconfirmedDuration) view.remove_unconfirmed_nodes();
  const auto has_majority = [&] {
    return view.list_members().size() >= context_.get_parameters().get_majority();
  };
  // An unconfirmed node whose dial fails gives up its rank.
  co_await request_attestations(view, view.list_unconfirmed_nodes(), kResponseTimeout,
                                has_majority);
  if (has_majority()) co_return {};
  locator_.start_omission_check(view.get_address());
  co_return make_error(ErrorCode::kImplausibleGroup,
                       "found {} active nodes at a plausible distance from chunk {}, need {}",
                       view.list_members().size(), view.get_address().to_hex(),
                       context_.get_parameters().get_majority());
}

Task<Result<>> GroupCaller::collect_attestations(GroupView& view, RecordPtr coordinator,
                                                 Duration timeout) {
  CO_RETURN_IF_ERROR(co_await call_node(view, std::move(coordinator),
                                        wire::CollectAttestationsRequest(), timeout));
  co_return {};
}

Task<> GroupCaller::request_attestations(GroupView& view, std::vector<RecordPtr> members,
                                         Duration timeout, std::function<bool()> is_enough) {
  size_t pending_count = members.size();
  Condition changed(context_.loop);
  TaskScope requests(context_.loop);
  for (const RecordPtr& member : members) {
    requests.spawn(request_attestation(view, member, timeout, pending_count, changed));
  }
  while (pending_count > 0 && !is_enough()) co_await changed.wait();
}

Task<Result<>> GroupCaller::store_chunk(GroupView& view, block_transfer::PartialChunk& chunk,
                                        block_transfer::PushOptions options) {
  const RecordPtr node = options.receiver;
  complete_request(options.request, view);
  *options.request.mutable_proof() = view.get_payment()->proof;
  const auto response =
      co_await block_transfer::push_chunk(context_, flows_, chunk, std::move(options));
  if (!response) co_return record_error(view, *node, response.error());
  scheduler_.add_report(node, parse_report(*response));
  co_await add_attestations(view, list_attestations(*response));
  co_return {};
}

Task<Result<bool>> GroupCaller::collect_receipts(GroupView& view, RecordPtr coordinator,
                                                 Duration wait_duration) {
  wire::CollectReceiptsRequest request;
  request.set_wait_ms(static_cast<uint32_t>(wait_duration / 1ms));
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_node(view, coordinator, std::move(request),
                                                              wait_duration + kResponseTimeout));
  scheduler_.add_report(coordinator, parse_report(response));
  co_return response.is_pending();
}

void GroupCaller::start_forwarding(const GroupView& view, RecordPtr holder) {
  wire::CollectReceiptsRequest request;
  complete_request(request, view);
  forwarding_requests_.spawn(request_forwarding(std::move(holder), std::move(request)));
}

Task<> GroupCaller::request_forwarding(RecordPtr holder, wire::CollectReceiptsRequest request) {
  // If this fails, the holders' hinted handoff makes the missing copies.
  std::ignore = co_await call_rpc(context_.transport, get_relayable_destination(holder), request,
                                  {.timeout = kResponseTimeout});
}

template <typename Request>
Task<Result<ResponseOf<Request>>> GroupCaller::call_node(GroupView& view, RecordPtr node,
                                                         Request request, Duration timeout) {
  complete_request(request, view);
  auto reply = co_await call_rpc(context_.transport, get_relayable_destination(node), request,
                                 {.timeout = timeout});
  if (!reply) co_return record_error(view, *node, reply.error());
  co_await add_attestations(view, list_attestations(reply->body));
  co_return std::move(reply->body);
}

std::unexpected<Error> GroupCaller::record_error(GroupView& view, const NodeRecord& node,
                                                 Error error) {
  if (error.is_answer)
    error.message = fmt::format("node {}: {}", node.endpoint.to_text(), error.message);
  locator_.report_call_error(node.id, error);
  view.add_error(node.id, error);
  return std::unexpected(std::move(error));
}

Task<> GroupCaller::request_attestation(GroupView& view, RecordPtr member, Duration timeout,
                                        size_t& pending_count, Condition& changed) {
  wire::GetAttestationRequest request;
  request.set_accepts_refusal(true);
  std::ignore = co_await call_node(view, std::move(member), std::move(request), timeout);
  --pending_count;
  changed.notify_all();
}

Task<> GroupCaller::add_attestations(GroupView& view, std::vector<wire::Attestation> attestations) {
  attestations.resize(std::min(attestations.size(), context_.get_parameters().get_copy_count()));
  std::vector<UnverifiedAttestation> unverified;
  for (wire::Attestation& attestation : attestations) {
    if (auto signer = context_.records.verify_record(attestation.record());
        signer && locator_.may_attest((*signer)->id)) {
      scheduler_.add_report(*signer, parse_report(attestation));
      unverified.emplace_back(*std::move(signer), std::move(attestation));
    }
  }
  // Eight signatures per chunk would limit the loop to about 2,000 chunks a second.
  std::vector<VerifiedAttestation> verified = co_await run_offloaded(
      context_.loop, WorkKind::kCompute,
      [codec = context_.get_codec(), address = view.get_address(), nonce = view.get_nonce(),
       unverified = std::move(unverified), has_payment = view.get_payment().has_value()] {
        return verify_attestations(codec, address, nonce, unverified, has_payment);
      });
  for (VerifiedAttestation& attestation : verified) {
    locator_.add_record(attestation.signer);
    view.add_attestation(std::move(attestation));
  }
}

}  // namespace larkspur::chunk_transfer
