#include "node/services/inspection_service.hpp"

namespace larkspur::node {
namespace {

// Each chunk costs a disk seek.
constexpr size_t kPageSize = 256;
// One page scans at most a sixteenth of the index, so that other requests do not wait long for it.
constexpr int kPagePrefixLength = 4;
constexpr const char* kCertificateName = "certificate";

int64_t get_sequence(const wire::Signed& certificate) {
  return parse_message<wire::Certificate>(certificate.body())
      .value_or(wire::Certificate())
      .sequence();
}

}  // namespace

InspectionService::InspectionService(NetworkContext context, const Membership& membership,
                                     ChunkStore& store, StateStore& state,
                                     std::function<Amount()> get_price,
                                     uint64_t uplink_bytes_per_second, std::string contact,
                                     RpcServer& server)
    : context_(context),
      membership_(membership),
      store_(store),
      state_(state),
      get_price_(std::move(get_price)),
      uplink_bytes_per_second_(uplink_bytes_per_second),
      contact_(std::move(contact)) {
  server.add_method(this, &InspectionService::find_stored_chunks);
  server.add_method(this, &InspectionService::get_usage);
  server.add_method(this, &InspectionService::list_proofs);
  server.add_method(this, &InspectionService::list_stored_chunks);
}

Task<Result<wire::GetUsageResponse>> InspectionService::get_usage(
    const wire::GetUsageRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const Result<> updated = co_await update_certificate(request.certificate());
  if (request.has_certificate()) CO_RETURN_IF_ERROR(updated);
  const StoreUsage usage = store_.get_usage();
  wire::GetUsageResponse response;
  response.set_stored_bytes(usage.stored_bytes);
  response.set_capacity_bytes(usage.capacity_bytes);
  response.set_chunk_count(usage.chunk_count);
  response.set_version(LARKSPUR_VERSION);
  response.set_protocol_version(kProtocolVersion);
  response.set_uplink_bytes_per_second(uplink_bytes_per_second_);
  response.set_contact(contact_);
  response.set_price(get_price_().value);
  response.set_record(membership_.get_own_record()->encoded);
  response.set_network_sequence(context_.network.sequence);
  if (certificate_ && !certificate_->body().empty())
    *response.mutable_certificate() = *certificate_;
  co_return response;
}

Task<Result<>> InspectionService::update_certificate(wire::Signed offered) {
  const Semaphore::Permit lock = co_await certificate_mutex_.acquire();
  if (!certificate_) {
    const auto value = co_await state_.load_value(kCertificateName);
    if (!value && value.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(value.error());
    CO_ASSIGN_OR_RETURN(certificate_, parse_message<wire::Signed>(value.value_or("")));
  }
  if (get_sequence(offered) <= get_sequence(*certificate_)) co_return {};
  CO_RETURN_IF_ERROR(co_await state_.save_value(kCertificateName, offered.SerializeAsString()));
  certificate_ = std::move(offered);
  co_return {};
}

Task<Result<wire::FindStoredChunksResponse>> InspectionService::find_stored_chunks(
    const wire::FindStoredChunksRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  if (std::cmp_greater(request.addresses_size(), kMaxInspectionBatchSize)) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} addresses exceed the limit of {}",
                         request.addresses_size(), kMaxInspectionBatchSize);
  }
  wire::FindStoredChunksResponse response;
  std::vector<AddressRange> ranges;
  for (const std::string& bytes : request.addresses()) {
    CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(bytes, "addresses"));
    ranges.push_back({address.get_prefix(), std::numeric_limits<Position>::digits});
    if (request.reads_chunks())
      response.add_is_stored((co_await store_.get_chunk(address)).has_value());
  }
  if (request.reads_chunks()) co_return response;
  CO_ASSIGN_OR_RETURN(const auto summaries, co_await store_.summarize_ranges(std::move(ranges)));
  for (const RangeSummary& summary : summaries) response.add_is_stored(summary.chunk_count > 0);
  co_return response;
}

Task<Result<wire::ListStoredChunksResponse>> InspectionService::list_stored_chunks(
    const wire::ListStoredChunksRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const auto after = ChunkAddress::from_bytes(request.after_address());
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await store_.list_chunks({}, after, kMaxInspectionBatchSize));
  wire::ListStoredChunksResponse response;
  for (const ChunkEntry& entry : entries) response.add_addresses(entry.address.to_bytes());
  co_return response;
}

Task<Result<wire::ListProofsResponse>> InspectionService::list_proofs(
    const wire::ListProofsRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const auto after = ChunkAddress::from_bytes(request.after_address());
  const auto range = AddressRange::from_prefix(after ? after->get_prefix() : 0, kPagePrefixLength);
  CO_ASSIGN_OR_RETURN(const auto entries, co_await store_.list_paid_since(request.min_unix_time_s(),
                                                                          range, after, kPageSize));
  wire::ListProofsResponse response;
  if (entries.size() == kPageSize) {
    response.set_last_address(entries.back().address.to_bytes());
  } else if (const Position next = range.get_last() + 1; next != 0) {
    // The cursor ends with 24 zero bytes, so it is no chunk's address.
    response.set_last_address(encode_big_endian(next));
    response.mutable_last_address()->resize(ChunkAddress::kSize);
  }
  for (const ChunkEntry& entry : entries) {
    // The other holders supply the proof of a chunk that was just removed or is damaged.
    const auto encoded = co_await store_.get_proof(entry.address);
    if (!encoded || get_payment_time(*encoded) < request.min_unix_time_s()) continue;
    CO_ASSIGN_OR_RETURN(*response.add_proofs(), parse_message<wire::Signed>(*encoded));
  }
  co_return response;
}

Result<> InspectionService::check_caller(const IncomingRequest& incoming) const {
  if (incoming.peer_key == context_.network.ledger_key) return {};
  return make_error(ErrorCode::kPermissionDenied, "only the ledger may inspect a node");
}

}  // namespace larkspur::node
