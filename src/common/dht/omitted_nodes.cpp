#include "common/dht/omitted_nodes.hpp"

#include "common/core/async.hpp"
#include "common/dht/group_finder.hpp"
#include "common/dht/lookup.hpp"

namespace larkspur::dht {
namespace {

// Longer than the ledger's probes of the nodes.
constexpr Duration kSearchTimeout = 8s;
constexpr size_t kMaxBootstrapHostCount = 8;

Task<Result<std::vector<RecordPtr>>> list_section_from(NetworkContext context, HostPort host,
                                                       Position target) {
  NetworkConfig network = context.network;
  network.bootstrap_endpoints = {std::move(host)};
  GroupFinder finder({context, network, context.transport, context.records});
  co_return co_await finder.find_section(target);
}

// Lists the section from the peers that `node` has lost, without a bootstrap node.
Task<Result<std::vector<RecordPtr>>> list_section_from_lost_peers(NetworkContext context,
                                                                  RecordPtr node, Position target) {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_rpc(context.transport, get_destination(*node),
                                                          wire::ListLostPeersRequest()));
  NetworkConfig network = context.network;
  network.bootstrap_endpoints.clear();
  GroupFinder finder({context, network, context.transport, context.records});
  for (RecordPtr& peer : verify_records(context, reply.body.records(), kMaxLostPeerCount))
    finder.add_record(std::move(peer));
  co_return co_await finder.find_section(target);
}

Task<OmittedNodes> ask_nodes(NetworkContext context, AddressRange section,
                             std::vector<RecordPtr> listed, std::vector<RecordPtr> known_nodes) {
  std::vector<Task<Result<std::vector<RecordPtr>>>> searches;
  for (HostPort& host : shuffle_bootstrap_hosts(context)) {
    if (searches.size() == kMaxBootstrapHostCount) break;
    searches.push_back(list_section_from(context, std::move(host), section.first));
  }
  const size_t bootstrap_count = searches.size();
  known_nodes.resize(std::min(known_nodes.size(), kResponderCount));
  for (RecordPtr& node : known_nodes)
    searches.push_back(list_section_from_lost_peers(context, std::move(node), section.first));
  for (auto& search : searches)
    search = run_with_timeout(context.loop, kSearchTimeout, std::move(search));
  const auto listings = co_await gather(context.loop, std::move(searches));
  RecordIndex omitted;
  size_t node_count = 0;
  for (size_t index = 0; index < listings.size(); ++index) {
    for (const RecordPtr& record : listings[index].value_or(std::vector<RecordPtr>())) {
      if (record->has_active_positions() &&
          std::ranges::count(listed, record->id, &NodeRecord::id) == 0)
        omitted.insert_if_newer(record);
    }
    // The count moves the client's lookups to the other side, so no ordinary node may raise it.
    if (index < bootstrap_count) node_count = omitted.get_records(section).size();
  }
  co_return OmittedNodes{node_count, copy_records(omitted.get_records(section))};
}

}  // namespace

Task<OmittedNodes> search_omitted_nodes(NetworkContext context, LedgerClient& ledger,
                                        AddressRange section, std::vector<RecordPtr> listed,
                                        std::vector<RecordPtr> known_nodes) {
  wire::CountLiveNodesRequest request;
  request.set_range_first(section.first);
  request.set_range_prefix_length(section.prefix_length);
  request.set_includes_records(true);
  for (const RecordPtr& record : listed) request.add_excluded_id_prefixes(record->id.get_prefix());
  const auto response = co_await ledger.call(request, kSearchTimeout);
  if (!response)
    co_return co_await ask_nodes(context, section, std::move(listed), std::move(known_nodes));
  OmittedNodes omitted{.node_count = response->node_count()};
  for (const std::string& encoded : response->records()) {
    if (auto record = context.records.verify_record(encoded))
      omitted.records.push_back(*std::move(record));
  }
  co_return omitted;
}

}  // namespace larkspur::dht
