#include "replication/remote_index_client.hpp"

namespace larkspur::replication {
namespace {

// Far above any store, and low enough that sums of claimed counts and sizes cannot overflow.
constexpr uint64_t kMaxChunkCount = uint64_t{1} << 30;

wire::KeyPattern encode_pattern(placement::KeyPattern pattern) {
  wire::KeyPattern encoded;
  encoded.set_mask(std::byteswap(pattern.mask));
  encoded.set_value(pattern.value);
  return encoded;
}

}  // namespace

Result<placement::KeyPattern> decode_pattern(const wire::KeyPattern& pattern) {
  if ((pattern.value() & ~std::byteswap(pattern.mask())) == 0)
    return placement::KeyPattern{std::byteswap(pattern.mask()), pattern.value()};
  return make_error(ErrorCode::kProtocolError, "pattern value {:#x} has bits outside mask {:#x}",
                    pattern.value(), std::byteswap(pattern.mask()));
}

wire::PatternSummary encode_summary(const RangeSummary& summary) {
  wire::PatternSummary encoded;
  encoded.set_chunk_count(summary.chunk_count);
  encoded.set_byte_count(summary.byte_count);
  encoded.set_fingerprint_high(summary.fingerprint[0]);
  encoded.set_fingerprint_low(summary.fingerprint[1]);
  return encoded;
}

template <typename Request>
Task<Result<ResponseOf<Request>>> RemoteIndexClient::query_peer(RecordPtr peer, Request request) {
  if (sources_.is_suspended(peer->id)) {
    co_return make_error(ErrorCode::kUnavailable, "the peer is suspended");
  }
  auto reply =
      co_await call_rpc(context_.transport, get_destination(*peer), request, {.timeout = kTimeout});
  if (!reply) {
    const bool is_local = reply.error().code == ErrorCode::kBusy && !reply.error().is_answer;
    if (!is_local) sources_.record_failure(peer->id, reply.error());
    co_return std::unexpected(reply.error());
  }
  context_.counters.reconciliation_bytes += request.ByteSizeLong() + reply->body.ByteSizeLong();
  co_return std::move(reply->body);
}

Task<Result<std::vector<RangeSummary>>> RemoteIndexClient::summarize_patterns(
    RecordPtr peer, std::vector<placement::KeyPattern> patterns, std::vector<uint64_t> own_counts) {
  wire::SummarizePatternsRequest request;
  for (const placement::KeyPattern pattern : patterns)
    *request.add_patterns() = encode_pattern(pattern);
  request.mutable_chunk_counts()->Add(own_counts.begin(), own_counts.end());
  CO_ASSIGN_OR_RETURN(const auto response, co_await query_peer(peer, std::move(request)));
  ++context_.counters.reconciliation_count;

  std::vector<RangeSummary> summaries;
  for (const wire::PatternSummary& summary : response.summaries()) {
    if (summary.chunk_count() > kMaxChunkCount ||
        summary.byte_count() > summary.chunk_count() * kMaxChunkSize) {
      co_return reject_answer(peer->id, "a summary is impossibly large");
    }
    summaries.push_back({summary.chunk_count(),
                         summary.byte_count(),
                         {summary.fingerprint_high(), summary.fingerprint_low()}});
  }
  if (summaries.size() != patterns.size()) {
    co_return reject_answer(peer->id, "the summary count differs from the pattern count");
  }
  co_return summaries;
}

Task<Result<std::vector<ChunkAddress>>> RemoteIndexClient::list_pattern(
    RecordPtr peer, placement::KeyPattern pattern) {
  wire::ListPatternRequest request;
  *request.mutable_pattern() = encode_pattern(pattern);
  CO_ASSIGN_OR_RETURN(const auto response, co_await query_peer(peer, std::move(request)));

  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : response.addresses()) {
    const auto address = ChunkAddress::from_bytes(bytes);
    if (!address || !pattern.matches(address->get_prefix()) ||
        addresses.size() == kMaxListedAddressCount ||
        (!addresses.empty() && *address <= addresses.back())) {
      co_return reject_answer(peer->id, "the address list is malformed");
    }
    addresses.push_back(*address);
  }
  co_return addresses;
}

std::unexpected<Error> RemoteIndexClient::reject_answer(const NodeId& id, std::string_view reason) {
  auto error = make_error(ErrorCode::kProtocolError, "node {}: {}", id.to_hex(), reason);
  sources_.record_failure(id, error.error());
  return error;
}

}  // namespace larkspur::replication
