#include "node/replication/list_client.hpp"

#include <algorithm>
#include <set>

namespace larkspur::replication {
namespace {

using placement::ListKey;
using placement::ListSummary;

// A listing takes no further page once it has this many chunks.
constexpr size_t kMaxMissingCount = 2 * kMaxListedAddressCount;

}  // namespace

template <typename Request>
Task<Result<ResponseOf<Request>>> ListClient::query_peer(RecordPtr peer, Request request) {
  auto reply = co_await call_rpc(context_.transport, get_destination(*peer), request,
                                 {.timeout = kQueryTimeout});
  if (!reply) {
    sources_.record_failure(peer->id, reply.error());
    co_return std::unexpected(reply.error());
  }
  context_.counters.reconciliation_bytes += request.ByteSizeLong() + reply->body.ByteSizeLong();
  co_return std::move(reply->body);
}

Task<Result<ListClient::Comparison>> ListClient::compare_lists(RecordPtr peer,
                                                               wire::CompareListsRequest request,
                                                               placement::ViewPtr view) {
  request.set_first_key(ListKey::from_slot(view->get_slot(view->known_range.first), {}).value);
  request.set_known_prefix_length(view->known_range.prefix_length);
  PeerReport report;
  const uint32_t last_slot = view->get_slot(view->known_range.get_last());
  std::optional summaries = std::vector<ListSummary>();
  for (bool has_next_page = true; has_next_page;) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await query_peer(peer, request));
    report = {response.node_count(), response.is_in_majority()};
    if (response.is_unchanged()) {
      summaries.reset();
      break;
    }
    has_next_page = std::cmp_equal(response.summaries_size(), kMaxListCount);
    for (const wire::ListSummary& summary : response.summaries()) {
      if (summary.key() < request.first_key() ||
          summary.byte_count() > summary.chunk_count() * kMaxChunkSize) {
        co_return reject_answer(peer->id, "the list summaries are malformed");
      }
      if (ListKey{summary.key()}.get_slot() > last_slot) {
        has_next_page = false;
        break;
      }
      summaries->push_back(
          {{summary.key()}, summary.chunk_count(), summary.byte_count(), summary.fingerprint()});
      request.set_first_key(summary.key() + 1);
    }
  }
  ++context_.counters.reconciliation_count;
  co_return Comparison{std::move(summaries), report};
}

Task<Result<ListClient::Listing>> ListClient::list_missing_chunks(RecordPtr peer,
                                                                  std::vector<ListKey> keys,
                                                                  Position first_position,
                                                                  placement::ViewPtr view) {
  wire::ListChunksRequest request;
  request.set_section_depth(view->parameters.section_depth);
  for (const ListKey key : keys) request.add_keys(key.value);
  if (first_position != 0) {
    request.set_after_address(encode_big_endian(first_position) +
                              std::string(ChunkAddress::kSize - sizeof(Position), '\0'));
  }
  Listing listing;
  while (!listing.is_complete && listing.missing_entries.size() < kMaxMissingCount) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await query_peer(peer, request));
    if (response.addresses_size() != response.sizes_size() ||
        response.night_member_indexes_size() > response.sizes_size() ||
        std::cmp_greater(response.sizes_size(), kMaxListedAddressCount)) {
      co_return reject_answer(peer->id, "the numbers of addresses and sizes are invalid");
    }
    const std::set<uint32_t> night_member_indexes(response.night_member_indexes().begin(),
                                                  response.night_member_indexes().end());
    std::vector<Entry> entries;
    for (int index = 0; index < response.addresses_size(); ++index) {
      const auto address = ChunkAddress::from_bytes(response.addresses(index));
      if (!address || response.addresses(index) <= request.after_address() ||
          response.sizes(index) > kMaxChunkSize ||
          !std::ranges::binary_search(keys, view->get_slot(address->get_prefix()), {},
                                      &ListKey::get_slot)) {
        co_return reject_answer(peer->id, "the address list is malformed");
      }
      entries.push_back({{*address, response.sizes(index)}, night_member_indexes.contains(index)});
      listing.last_position = address->get_prefix();
      request.set_after_address(response.addresses(index));
    }
    listing.fingerprint = response.fingerprint();
    listing.is_complete = entries.size() < kMaxListedAddressCount;
    CO_RETURN_IF_ERROR(
        co_await append_missing_entries(std::move(entries), *view, listing.missing_entries));
  }
  co_return listing;
}

Task<Result<>> ListClient::append_missing_entries(std::vector<Entry> entries,
                                                  const placement::SectionView& view,
                                                  std::vector<Entry>& missing_entries) {
  std::optional<uint32_t> stored_slot;
  std::vector<ChunkEntry> stored_entries;
  for (const Entry& entry : entries) {
    if (const uint32_t slot = view.get_slot(entry.address.get_prefix()); stored_slot != slot) {
      stored_slot = slot;
      CO_ASSIGN_OR_RETURN(stored_entries, co_await store_.list_chunks(view.get_slot_range(slot),
                                                                      std::nullopt, SIZE_MAX));
    }
    if (!std::ranges::binary_search(stored_entries, entry.address, {}, &ChunkEntry::address))
      missing_entries.push_back(entry);
  }
  co_return {};
}

std::unexpected<Error> ListClient::reject_answer(const NodeId& id, std::string_view reason) {
  auto error = make_error(ErrorCode::kProtocolError, "node {}: {}", id.to_hex(), reason);
  sources_.record_failure(id, error.error());
  return error;
}

}  // namespace larkspur::replication
