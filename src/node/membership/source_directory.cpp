#include "node/membership/source_directory.hpp"

#include "common/core/scope_exit.hpp"
#include "common/dht/records.hpp"
#include "common/dht/timers.hpp"
#include "common/rpc/routing_rpc.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxSourceCount = 2 * dht::kMaxPeerCount;
constexpr size_t kMaxDialCount = 32;

Result<dht::SourceCoverage> decode_coverage(const wire::AnnounceSourceRequest& request) {
  const std::string& bitmap = request.part_bitmap();
  if (!bitmap.empty() && bitmap.size() != dht::SourceCoverage::kBitmapSize) {
    return make_error(ErrorCode::kInvalidArgument, "part_bitmap has {} bytes, expected 0 or {}",
                      bitmap.size(), dht::SourceCoverage::kBitmapSize);
  }
  const int depth = dht::decode_depth(request.range_prefix_length());
  return dht::SourceCoverage{AddressRange::from_prefix(request.range_first(), depth), bitmap};
}

}  // namespace

SourceDirectory::SourceDirectory(const LocalView& view, Pinger& pinger, RpcServer& server)
    : view_(view), pinger_(pinger) {
  server.add_method(this, &SourceDirectory::announce_source);
}

std::vector<RecordPtr> SourceDirectory::handle_search(const ChunkAddress& address) {
  remove_expired_entries();
  const bool is_wildcard = address == dht::make_wildcard_address(address.get_prefix());
  if (!is_wildcard) {
    std::erase_if(searches_, [&](const Search& search) { return search.address == address; });
    if (searches_.size() == dht::kMaxRequestedAddressCount) searches_.pop_front();
    searches_.emplace_back(address, view_.get_time() + dht::kSourceRenewalInterval);
  }

  std::vector<RecordPtr> records;
  for (const auto& [id, source] : sources_) {
    if (records.size() == dht::kMaxPeerCount) break;
    if ((is_wildcard || source.coverage.contains(address.get_prefix())) &&
        !view_.revocations.is_revoked(id))
      records.push_back(source.record);
  }
  return records;
}

Task<Result<wire::AnnounceSourceResponse>> SourceDirectory::announce_source(
    const wire::AnnounceSourceRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(RecordPtr sender,
                      view_.identify_node(request.sender_record(), incoming.peer_key));
  CO_ASSIGN_OR_RETURN(dht::SourceCoverage coverage, decode_coverage(request));
  remove_expired_entries();
  CO_ASSIGN_OR_RETURN(const bool is_reachable, co_await verify_route(sender));
  wire::AnnounceSourceResponse response;
  if (is_reachable && (sources_.size() < kMaxSourceCount || sources_.contains(sender->id))) {
    store_source(std::move(sender), std::move(coverage));
    response.set_is_listed(true);
    co_return response;
  }
  sources_.erase(sender->id);
  for (const Search& search : searches_) {
    if (coverage.contains(search.address.get_prefix()))
      response.add_requested_addresses(search.address.to_bytes());
  }
  co_return response;
}

Task<Result<bool>> SourceDirectory::verify_route(RecordPtr record) {
  if (record->state == NodeState::kProbing || record->state == NodeState::kUnreachable)
    co_return false;
  const auto source = sources_.find(record->id);
  for (const RecordPtr& verified :
       {view_.find_peer(record->id), source == sources_.end() ? nullptr : source->second.record}) {
    if (verified && dht::has_same_route(*verified, *record)) co_return true;
  }
  if (dialled_ids_.size() == kMaxDialCount || !dialled_ids_.insert(record->id).second)
    co_return make_busy_error("this source, or too many others, are being dialled");
  const ScopeExit end_dial([&] { dialled_ids_.erase(record->id); });
  co_return (co_await pinger_.ping_node(record)).has_value();
}

// In a network with few nodes, one directory serves several sections of a source.
void SourceDirectory::store_source(RecordPtr record, dht::SourceCoverage coverage) {
  const auto [entry, is_new] = sources_.try_emplace(record->id);
  if (const AddressRange old_range = entry->second.coverage.range;
      !is_new && old_range != coverage.range) {
    const int depth = std::min({old_range.prefix_length, coverage.range.prefix_length,
                                std::countl_zero(old_range.first ^ coverage.range.first)});
    coverage = {AddressRange::from_prefix(old_range.first, depth)};
  }
  entry->second = {std::move(record), std::move(coverage), view_.get_time() + dht::kSourceLifetime};
}

void SourceDirectory::remove_expired_entries() {
  const TimePoint now = view_.get_time();
  std::erase_if(sources_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  while (!searches_.empty() && searches_.front().expiry_time <= now) searches_.pop_front();
}

}  // namespace larkspur::membership
