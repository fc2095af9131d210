#include "node/inspection_service.hpp"

namespace larkspur::node {
namespace {

// Each chunk costs a disk seek.
constexpr size_t kPageSize = 256;

}  // namespace

InspectionService::InspectionService(NetworkContext context, const Membership& membership,
                                     ChunkStore& store, RpcServer& server)
    : context_(context), membership_(membership), store_(store) {
  server.add_method(this, &InspectionService::find_stored_chunks);
  server.add_method(this, &InspectionService::get_usage);
  server.add_method(this, &InspectionService::list_proofs);
}

Task<Result<wire::GetUsageResponse>> InspectionService::get_usage(
    const wire::GetUsageRequest& /*request*/, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const StoreUsage usage = store_.get_usage();
  wire::GetUsageResponse response;
  response.set_stored_bytes(usage.stored_bytes);
  response.set_capacity_bytes(usage.capacity_bytes);
  response.set_chunk_count(usage.chunk_count);
  response.set_version(LARKSPUR_VERSION);
  response.set_record(membership_.get_own_record()->encoded);
  response.set_network_sequence(context_.network.sequence);
  co_return response;
}

Task<Result<wire::FindStoredChunksResponse>> InspectionService::find_stored_chunks(
    const wire::FindStoredChunksRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  if (std::cmp_greater(request.addresses_size(), kMaxInspectionBatchSize)) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} addresses exceed the limit of {}",
                         request.addresses_size(), kMaxInspectionBatchSize);
  }
  std::vector<AddressRange> ranges;
  for (const std::string& bytes : request.addresses()) {
    CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(bytes, "addresses"));
    ranges.push_back({address.get_prefix(), std::numeric_limits<Position>::digits});
  }
  CO_ASSIGN_OR_RETURN(const auto summaries, co_await store_.summarize_ranges(std::move(ranges)));
  wire::FindStoredChunksResponse response;
  for (const RangeSummary& summary : summaries) response.add_is_stored(summary.chunk_count > 0);
  co_return response;
}

Task<Result<wire::ListProofsResponse>> InspectionService::list_proofs(
    const wire::ListProofsRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await store_.list_chunks(
                          {}, ChunkAddress::from_bytes(request.after_address()), kPageSize));
  wire::ListProofsResponse response;
  for (const ChunkEntry& entry : entries) {
    response.set_last_address(entry.address.to_bytes());
    // The other holders supply the proof of a chunk that was just removed or is damaged.
    const auto encoded = co_await store_.get_proof(entry.address);
    if (!encoded) continue;
    CO_ASSIGN_OR_RETURN(auto envelope, parse_message<wire::Signed>(*encoded));
    CO_ASSIGN_OR_RETURN(const auto proof, parse_message<wire::PaymentProof>(envelope.body()));
    if (proof.unix_time_s() >= request.min_unix_time_s()) {
      *response.add_proofs() = std::move(envelope);
    }
  }
  co_return response;
}

Result<> InspectionService::check_caller(const IncomingRequest& incoming) const {
  if (incoming.peer_key == context_.network.ledger_key) return {};
  return make_error(ErrorCode::kPermissionDenied, "only the ledger may inspect a node");
}

}  // namespace larkspur::node
