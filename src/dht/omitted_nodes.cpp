#include "dht/omitted_nodes.hpp"

#include "core/async.hpp"
#include "dht/group_finder.hpp"
#include "dht/lookup.hpp"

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

Task<OmittedNodes> ask_bootstrap_nodes(NetworkContext context, AddressRange section,
                                       std::vector<RecordPtr> listed) {
  std::vector<Task<Result<std::vector<RecordPtr>>>> searches;
  for (HostPort& host : shuffle_bootstrap_hosts(context)) {
    if (searches.size() == kMaxBootstrapHostCount) break;
    searches.push_back(run_with_timeout(
        context.loop, kSearchTimeout, list_section_from(context, std::move(host), section.first)));
  }
  const auto listings = co_await gather(context.loop, std::move(searches));
  RecordIndex omitted;
  for (const auto& listing : listings) {
    for (const RecordPtr& record : listing.value_or(std::vector<RecordPtr>())) {
      if (record->has_active_positions() &&
          std::ranges::count(listed, record->id, &NodeRecord::id) == 0)
        omitted.insert_if_newer(record);
    }
  }
  const auto records = omitted.get_records(section);
  co_return OmittedNodes{records.size(), copy_records(records)};
}

}  // namespace

Task<OmittedNodes> search_omitted_nodes(NetworkContext context, LedgerClient& ledger,
                                        AddressRange section, std::vector<RecordPtr> listed) {
  wire::CountLiveNodesRequest request;
  request.set_range_first(section.first);
  request.set_range_prefix_length(section.prefix_length);
  request.set_includes_records(true);
  for (const RecordPtr& record : listed) request.add_excluded_id_prefixes(record->id.get_prefix());
  const auto response = co_await ledger.call(request, kSearchTimeout);
  if (!response) co_return co_await ask_bootstrap_nodes(context, section, std::move(listed));
  OmittedNodes omitted{.node_count = response->node_count()};
  for (const std::string& encoded : response->records()) {
    if (auto record = context.records.verify_record(encoded))
      omitted.records.push_back(*std::move(record));
  }
  co_return omitted;
}

}  // namespace larkspur::dht
