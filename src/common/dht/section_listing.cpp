#include "common/dht/section_listing.hpp"

#include <algorithm>

#include "common/dht/peer_table.hpp"
#include "common/dht/timers.hpp"

namespace larkspur::dht {
namespace {

// Keeps a response within kMaxRelayedBodySize.
constexpr int kPageSize = 192;
constexpr size_t kMaxKnownCount = 2 * kMaxPeerCount + 1;

uint64_t get_fingerprint(const RecordPtr& record) { return compute_fingerprint(*record); }

}  // namespace

Task<Result<SectionListing>> query_section(NetworkContext context, RecordPtr responder,
                                           int min_depth, std::vector<RecordPtr> known_records,
                                           std::optional<ChunkAddress> source_address,
                                           bool includes_activating) {
  std::vector<RecordPtr> records = std::move(known_records);
  records.resize(std::min(records.size(), kMaxPeerCount));
  for (size_t page = 0; page <= kMaxPeerCount / kPageSize; ++page) {
    wire::ListSectionRequest request;
    request.set_min_depth(min_depth);
    request.set_includes_activating(includes_activating);
    if (source_address) request.set_source_address(source_address->to_bytes());
    for (const RecordPtr& record : records) request.add_known_fingerprints(get_fingerprint(record));
    CO_ASSIGN_OR_RETURN(auto reply,
                        co_await call_rpc(context.transport, get_relayable_destination(responder),
                                          request, {.timeout = kQueryTimeout}));
    auto& absent = *reply.body.mutable_absent_fingerprints();
    std::sort(absent.begin(), absent.end());
    std::erase_if(records, [&](const RecordPtr& record) {
      return std::binary_search(absent.begin(), absent.end(), get_fingerprint(record));
    });
    std::ranges::move(verify_records(context, reply.body.records(), kPageSize),
                      std::back_inserter(records));
    if (reply.body.is_truncated()) continue;
    const int depth =
        std::min(decode_depth(reply.body.depth()), context.get_parameters().section_depth);
    co_return SectionListing{AddressRange::from_prefix(responder->id.get_prefix(), depth),
                             std::move(records)};
  }
  co_return make_error(ErrorCode::kProtocolError, "node {} lists more than {} siblings",
                       responder->endpoint.to_text(), kMaxPeerCount);
}

Result<wire::ListSectionResponse> encode_section(const wire::ListSectionRequest& request, int depth,
                                                 std::span<const RecordPtr> records) {
  std::vector known(request.known_fingerprints().begin(), request.known_fingerprints().end());
  if (known.size() > kMaxKnownCount) {
    return make_error(ErrorCode::kInvalidArgument, "known_fingerprints has {}, limit is {}",
                      known.size(), kMaxKnownCount);
  }
  std::ranges::sort(known);
  wire::ListSectionResponse response;
  response.set_depth(depth);
  std::vector<uint64_t> present;
  for (const RecordPtr& record : records) {
    if (std::ranges::binary_search(known, present.emplace_back(get_fingerprint(record)))) continue;
    if (response.records_size() < kPageSize) {
      response.add_records(record->encoded);
    } else {
      response.set_is_truncated(true);
    }
  }
  std::ranges::sort(present);
  std::set_difference(known.begin(), known.end(), present.begin(), present.end(),
                      RepeatedFieldBackInserter(response.mutable_absent_fingerprints()));
  return response;
}

}  // namespace larkspur::dht
