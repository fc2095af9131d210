#include "apps/node/node_process.hpp"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "apps/node/node_host.hpp"
#include "apps/node/port_mapper.hpp"
#include "apps/node/position_count.hpp"
#include "apps/node/state_version.hpp"
#include "apps/node/status_pages.hpp"
#include "apps/node/status_server.hpp"
#include "core/async.hpp"
#include "core/page_arena.hpp"
#include "node/node.hpp"
#include "storage/file_state_store.hpp"
#include "storage/segment_store.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kRecordCacheSize = 1024;
constexpr uint64_t kDefaultMinFreeBytes = kGiB;
constexpr uint64_t kMaxDefaultMinFreePercent = 5;
constexpr Duration kIntentPollInterval = 2s;
constexpr Duration kNameRefreshInterval = 5min;
constexpr Duration kMemoryTrimInterval = 20s;

// One arena, because each further one keeps its own freed memory. Message bodies stay in the heap
// between requests, so that they are not faulted in again.
void configure_allocator() {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 4 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 4 * kMiB);
}

Task<> trim_memory_periodically(EventLoop& loop) {
  while (true) {
    co_await sleep_for(loop, kMemoryTrimInterval);
    malloc_trim(0);
    get_payload_arena().release_free_memory();
  }
}

Task<> follow_intent_file(EventLoop& loop, Node& node, std::filesystem::path path) {
  std::string applied_intent;
  while (true) {
    co_await sleep_for(loop, kIntentPollInterval);
    const auto intent = co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                               [path] { return read_file(path, kKiB); });
    if (!intent || *intent == applied_intent) continue;
    applied_intent = *intent;
    if (applied_intent == kLeaveIntent) node.start_leaving();
    if (applied_intent == kStayIntent) node.cancel_leaving();
  }
}

// A dynamic DNS name changes its address while the node runs.
Task<> follow_advertised_name(NetworkContext context, Node& node, HostPort name) {
  while (true) {
    co_await sleep_for(context.loop, kNameRefreshInterval);
    const auto endpoints = co_await context.transport.resolve_host(name);
    if (endpoints) node.set_advertised_endpoint(std::ranges::min(*endpoints));
  }
}

// A node that starts before the ledger, or while that is down, waits for it.
Task<Result<NodeIdentity>> wait_for_registration(NodeHost& host) {
  while (true) {
    auto identity = co_await host.ensure_registered();
    if (identity || identity.error().code != ErrorCode::kLedgerUnavailable) co_return identity;
    spdlog::warn("not registered yet, retrying: {}", identity.error().message);
  }
}

Result<uint64_t> get_disk_size(const std::filesystem::path& directory) {
  std::error_code error;
  const uint64_t size = std::filesystem::space(directory, error).capacity;
  if (error) return make_system_error(error.value(), "cannot get the size of the data disk");
  return size;
}

SegmentStoreOptions make_store_options(const NodeConfig& config, uint64_t disk_size) {
  return {.directory = config.data_directory / kChunkDirectoryName,
          .capacity_bytes = *config.capacity_bytes,
          .min_free_bytes = config.min_free_bytes.value_or(
              std::min(kDefaultMinFreeBytes, disk_size / 100 * kMaxDefaultMinFreePercent))};
}

Task<Result<RouterOptions>> make_router_options(const NodeConfig& config, TlsTransport& transport) {
  RouterOptions options{.listen_endpoint = *transport.get_listen_endpoint()};
  if (config.advertise) {
    CO_ASSIGN_OR_RETURN(const auto endpoints, co_await transport.resolve_host(*config.advertise));
    // The minimum is stable under round-robin DNS, and prefers IPv4.
    options.advertised_endpoint = std::ranges::min(endpoints);
  }
  co_return options;
}

PortMapperHooks make_port_mapper_hooks(Node& node) {
  const auto is_unreachable = [&node] {
    return node.get_membership().get_reachability() == Reachability::kUnreachable;
  };
  return {.is_unreachable = is_unreachable,
          .advertise_port = [&node, is_unreachable](uint16_t port) {
            node.set_advertised_endpoint(Endpoint{IpAddress::from_v4(0), port});
            if (is_unreachable()) node.recheck_reachability();
          }};
}

void publish_status_url(const NodeConfig& config, const std::string& url) {
  spdlog::info("the dashboard is at {}/", url);
  const auto path = config.data_directory / kStatusUrlFileName;
  if (read_file(path, kKiB) == url) return;
  const auto written = write_file(path, url, Overwrite::kYes);
  if (!written) spdlog::warn("{}", written.error().message);
}

// Returns only if the node cannot start. Cancelling it stops the node.
Task<Result<>> serve_node(AsioLoop& loop, const NodeConfig& config, NodeHost& host,
                          const TransportDecorator& decorate_transport) {
  CO_ASSIGN_OR_RETURN(const NodeIdentity identity, co_await wait_for_registration(host));
  const NetworkConfig& network = host.get_network();
  FileStateStore state(loop, config.data_directory / kStateDirectoryName);
  CO_RETURN_IF_ERROR(co_await check_state_versions(state));
  CO_ASSIGN_OR_RETURN(const uint64_t disk_size, get_disk_size(config.data_directory));
  CO_ASSIGN_OR_RETURN(const auto chunks,
                      SegmentStore::open(loop, make_store_options(config, disk_size)));

  NodeOptions options;
  CO_ASSIGN_OR_RETURN(options.routing, co_await make_router_options(config, host.get_transport()));
  options.replication.position_count =
      choose_position_count(config, network.parameters, disk_size, identity.position_limit);
  RecordVerifier records({get_ed25519_scheme(), network}, network.parameters, kRecordCacheSize);
  const NetworkContext context{host.get_environment(), network, host.get_transport(), records};
  const auto decorated = decorate_transport ? decorate_transport(context, identity) : nullptr;
  Node node({context, network, decorated ? *decorated : context.transport, records}, identity,
            *chunks, state, options);
  spdlog::info("node {} listens on {} with {} positions and {} chunks", identity.id.to_hex(),
               options.routing.listen_endpoint.to_text(), options.replication.position_count,
               chunks->get_usage().chunk_count);

  const Endpoint& listen_endpoint = options.routing.listen_endpoint;
  PortMapper port_mapper(loop, listen_endpoint,
                         is_port_mapping_enabled(config, network.parameters, listen_endpoint),
                         make_port_mapper_hooks(node));
  StatusPages pages(context, node, *chunks, state, port_mapper);
  CO_ASSIGN_OR_RETURN(const auto status_server,
                      StatusServer::start(loop, config.status_listen, pages));
  publish_status_url(config, status_server->get_url());

  TaskScope tasks(loop);
  tasks.spawn(trim_memory_periodically(loop));
  tasks.spawn(follow_intent_file(loop, node, config.data_directory / kIntentFileName));
  if (config.advertise) tasks.spawn(follow_advertised_name(context, node, *config.advertise));
  co_await tasks.wait_for_all();
  co_return Result<>();
}

Task<Result<>> wait_for_stop(AsioLoop& loop) {
  spdlog::info("stopping on signal {}", co_await loop.wait_for_stop_signal());
  co_return Result<>();
}

}  // namespace

Result<> run_node(const NodeConfig& config, const TransportDecorator& decorate_transport) {
  configure_allocator();
  AsioLoop loop;
  ASSIGN_OR_RETURN(const auto host, NodeHost::open(loop, config));
  return loop.run_task(
      race(loop, wait_for_stop(loop), serve_node(loop, config, *host, decorate_transport)));
}

}  // namespace larkspur::node_app
