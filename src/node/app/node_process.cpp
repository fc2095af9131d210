#include "node/app/node_process.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "common/core/async.hpp"
#include "common/core/housekeeping.hpp"
#include "common/core/page_arena.hpp"
#include "common/core/units.hpp"
#include "common/platform/server_process.hpp"
#include "ledger/log/sqlite_log_store.hpp"
#include "node/app/advertised_endpoint.hpp"
#include "node/app/network_store.hpp"
#include "node/app/node_host.hpp"
#include "node/app/payload_budget.hpp"
#include "node/app/port_mapper.hpp"
#include "node/app/position_count.hpp"
#include "node/app/status_pages.hpp"
#include "node/app/status_server.hpp"
#include "node/services/node.hpp"
#include "node/storage/blocking_store.hpp"
#include "node/storage/segment_store.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kRecordCacheSize = 1024;
constexpr uint64_t kDefaultMinFreeBytes = kGiB;
constexpr uint64_t kMaxDefaultMinFreePercent = 5;
constexpr Duration kIntentPollInterval = 1min;
constexpr Duration kMemoryTrimInterval = 20s;
// A stalled disk must not keep the node from stopping, and a container is killed after 10 s.
constexpr Duration kFinalSaveTimeout = 8s;

using StopSignal = SharedResult<void>;

Task<> trim_memory_periodically(EventLoop& loop, const Transport& transport) {
  // An idle node frees little, and would fault the same pages in again.
  constexpr uint64_t kIdleRoundCount = 8;
  for (uint64_t round = 0, traffic_bytes = 0;; ++round) {
    co_await sleep_for(loop, get_housekeeping_delay(loop, kMemoryTrimInterval));
    const TransportStatistics statistics = transport.get_statistics();
    const uint64_t previous_bytes =
        std::exchange(traffic_bytes, statistics.sent_bytes + statistics.received_bytes);
    if (traffic_bytes - previous_bytes >= kMiB) round = 0;
    if (round % kIdleRoundCount > 1) continue;
    platform::trim_heap();
    // Most nodes handle one chunk at a time. Clearing a new huge page costs more than that chunk.
    get_payload_arena().release_free_memory(2 * kMiB);
  }
}

// A probe that fails through the node's store withdraws the positions.
Task<> probe_disk_after_errors(SegmentStore& chunks, Node& node) {
  while (true) {
    co_await chunks.wait_for_maintenance_error();
    std::ignore = co_await node.get_replicator().get_store().probe_disk();
  }
}

Task<> follow_position_count(Node& node, Condition& network_changed,
                             std::function<size_t()> count_positions) {
  while (true) {
    node.get_replicator().set_position_count(count_positions());
    co_await network_changed.wait();
  }
}

// The file also applies at the start, because the node may have stopped before it saved its state.
// Each run of `leave` changes its modification time, and then requests the status.
Task<> follow_intent_file(EventLoop& loop, Node& node, std::filesystem::path path,
                          DepartureReporter& departure, Condition& status_requested,
                          bool& is_returning) {
  std::ignore = co_await run_offloaded(loop, WorkKind::kBlockingIo, [path] {
    return is_absent(path) ? write_file(path, kNoIntent, Overwrite::kNo) : Result<>();
  });
  for (std::filesystem::file_time_type previous_time;;) {
    const auto [write_time, intent] = co_await run_offloaded(loop, WorkKind::kBlockingIo, [path] {
      std::error_code ignored_error;
      return std::pair{std::filesystem::last_write_time(path, ignored_error),
                       read_file(path, kKiB)};
    });
    const bool is_rewritten = std::exchange(previous_time, write_time) != write_time;
    const bool is_leaving =
        intent && intent != kNoIntent && node.get_status().replication.is_leaving;
    if (intent == kLeaveIntent && (!is_leaving || is_rewritten)) node.start_leaving();
    is_returning = intent == kStayIntent && is_leaving;
    if (is_returning && co_await departure.wait_for_return()) node.cancel_leaving();
    co_await status_requested.wait_for(is_returning ? 2s : kIntentPollInterval);
  }
}

// A node that starts before the ledger, or while that is down, waits for it.
Task<Result<NodeIdentity>> wait_for_registration(NodeHost& host) {
  CO_RETURN_IF_ERROR(co_await host.load_state());
  while (true) {
    auto identity = co_await host.ensure_registered(/*is_implicit=*/true);
    if (identity || identity.error().code != ErrorCode::kLedgerUnavailable) co_return identity;
    spdlog::warn("not registered yet, retrying: {}", identity.error().message);
    co_await sleep_for(host.get_environment().loop, identity.error().retry_delay);
  }
}

SegmentStoreOptions make_store_options(const NodeConfig& config, uint64_t disk_size) {
  return {.directory = config.data_directory / kChunkDirectoryName,
          .capacity_bytes = *config.capacity_bytes,
          .min_free_bytes = config.min_free_bytes.value_or(
              std::min(kDefaultMinFreeBytes, disk_size / 100 * kMaxDefaultMinFreePercent)),
          .external_file = config.data_directory / ledger_log::kLogFileName,
          .list_copy_directory = config.data_directory};
}

// The loop's destructor would wait for the worker, and a recovery is safe against a crash.
Task<> exit_on_stop(StopSignal stop) {
  co_await stop.wait_for_result();
  std::_Exit(EXIT_SUCCESS);
}

// A recovery can take minutes, in which the loop must handle the stop signal.
Task<Result<std::unique_ptr<SegmentStore>>> open_store(EventLoop& loop, SegmentStoreOptions options,
                                                       StopSignal stop) {
  TaskScope tasks(loop);
  tasks.spawn(exit_on_stop(std::move(stop)));
  auto store = co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                      [options] { return storage::BlockingStore::open(options); });
  if (!store) co_return std::unexpected(store.error());
  co_return std::make_unique<SegmentStore>(loop, *std::move(store));
}

TrafficMeter::Hooks make_traffic_hooks(TlsTransport& transport) {
  return {.count_bytes =
              [&transport] {
                const TransportStatistics statistics = transport.get_statistics();
                return statistics.sent_bytes + statistics.received_bytes;
              },
          .set_rates =
              [&transport](TrafficRates rates) {
                transport.set_rate_limits(rates.upload, rates.download);
              }};
}

void publish_status_url(const NodeConfig& config, const std::string& url) {
  spdlog::info("the dashboard is at {}/", url);
  const auto path = config.data_directory / kStatusUrlFileName;
  if (read_file(path, kKiB) == url) return;
  const auto written = write_file(path, url, Overwrite::kYes);
  if (!written) spdlog::warn("{}", written.error().message);
}

Task<> warn_of_invalid_registration(NodeHost& host) {
  if (const Result<> checked = co_await host.check_registration(); !checked) {
    spdlog::warn("{}", checked.error().message);
  }
}

Task<Result<>> save_counters(TrafficMeter& traffic, HistoryRecorder& recorder) {
  CO_RETURN_IF_ERROR(co_await traffic.save_count());
  co_return co_await recorder.save_history();
}

// Returns if the node cannot start, or after `stop` once the history is saved.
Task<Result<>> serve_node(AsioLoop& loop, NodeConfig config, NodeHost& host,
                          const NodeIdentity& identity,
                          const TransportDecorator& decorate_transport, StopSignal stop) {
  CO_ASSIGN_OR_RETURN(config.uplink, host.find_link_rate(LinkDirection::kUp));
  CO_ASSIGN_OR_RETURN(config.downlink, host.find_link_rate(LinkDirection::kDown));
  const NetworkConfig& network = host.get_network();
  StateStore& state = host.get_state();
  TrafficMeter traffic(loop, config, state, make_traffic_hooks(host.get_transport()));
  CO_RETURN_IF_ERROR(co_await traffic.start_metering());
  History history = History::from_json((co_await state.load_value(kHistoryName)).value_or(""));
  CO_ASSIGN_OR_RETURN(const uint64_t disk_size, host.get_disk_size());
  CO_ASSIGN_OR_RETURN(const auto chunks,
                      co_await open_store(loop, make_store_options(config, disk_size), stop));

  const uint64_t room =
      chunks->get_usage().capacity_bytes + ledger_log::get_log_file_size(config.data_directory);
  if (room < *config.capacity_bytes) {
    spdlog::warn("the disk has room for {}, which is less than the capacity of {}",
                 format_size(room), format_size(*config.capacity_bytes));
  }

  NodeOptions options;
  Condition network_changed(loop);
  options.on_network_update = [&](const NetworkConfig& update) {
    host.get_network_store().apply_update(update);
    network_changed.notify_all();
  };
  options.routing.listen_endpoint = *host.get_transport().get_listen_endpoint();
  if (config.advertise) {
    options.routing.advertised_endpoint = co_await resolve_name(loop, *config.advertise);
  }
  const auto count_positions = [&] {
    return choose_position_count(config, network.parameters, disk_size, identity.position_limit);
  };
  options.replication.position_count = count_positions();
  options.replication.get_payload_budget =
      std::bind_front(&PayloadBudget::get_byte_count, PayloadBudget(loop));
  const uint64_t uplink = config.uplink.value_or(config.upload_limit.value_or(0));
  options.uplink_bytes_per_second = std::min(uplink, config.upload_limit.value_or(uplink));
  options.contact = config.contact;
  options.is_metered = config.monthly_traffic_limit.has_value();
  RecordVerifier records({get_ed25519_scheme(), network}, network.parameters, kRecordCacheSize);
  const NetworkContext context{host.get_environment(), network, host.get_transport(), records};
  const auto decorated = decorate_transport ? decorate_transport(context, identity) : nullptr;
  ledger_log::SqliteLogStore log_store(loop, host.get_directory());
  std::optional<TimePoint> reachable_time;  // Since then the node has been reachable.
  Node node({context, network, decorated ? *decorated : context.transport, records}, identity,
            *chunks, state, log_store, options);
  spdlog::info("node {} listens on {} with {} positions and {} chunks", identity.id.to_hex(),
               options.routing.listen_endpoint.to_text(), options.replication.position_count,
               chunks->get_usage().chunk_count);

  const Endpoint& listen_endpoint = options.routing.listen_endpoint;
  PortMapper port_mapper(loop, listen_endpoint,
                         is_port_mapping_enabled(config, network.parameters, listen_endpoint),
                         make_port_mapper_hooks(node));
  node.get_membership().add_change_listener([&] {
    if (node.get_membership().get_reachability() != Reachability::kReachable) {
      reachable_time.reset();
    } else if (!reachable_time) {
      reachable_time = loop.get_time();
    }
  });
  EarningsCache earnings(loop, [&] {
    return host.fetch_earnings(reachable_time ? loop.get_time() - *reachable_time : Duration{});
  });
  HistoryRecorder recorder(context, std::move(history), *chunks, state, earnings);
  const auto intent = read_file(config.data_directory / kIntentFileName, kKiB);
  bool is_returning = false;  // The node still leaves, until the ledger knows of the cancellation.
  DepartureReporter departure(
      loop,
      {.is_handed_off =
           [&] {
             return !is_returning && node.get_status().replication.intact_handoff_age.has_value();
           },
       .send_report = [&host] { return host.report_departure(/*has_returned=*/false); },
       .is_leaving = [&] { return !is_returning && node.get_status().replication.is_leaving; },
       .send_return = [&host] { return host.report_departure(/*has_returned=*/true); }},
      /*may_be_departed=*/intent == kStayIntent || intent == kLeaveIntent);
  StatusPages pages(context,
                    {config, node, *chunks, port_mapper, earnings, recorder, traffic, departure});
  StatusServer status_server(loop, pages);
  CO_RETURN_IF_ERROR(status_server.start_listening(config));
  publish_status_url(config, status_server.get_url());

  TaskScope tasks(loop);
  tasks.spawn(warn_of_invalid_registration(host));
  tasks.spawn(probe_disk_after_errors(*chunks, node));
  tasks.spawn(follow_position_count(node, network_changed, count_positions));
  tasks.spawn(trim_memory_periodically(loop, host.get_transport()));
  tasks.spawn(follow_intent_file(loop, node, config.data_directory / kIntentFileName, departure,
                                 pages.status_requested, is_returning));
  if (config.advertise) {
    tasks.spawn(
        follow_advertised_name(loop, node, *config.advertise, options.routing.advertised_endpoint));
  }
  co_await stop.wait_for_result();
  co_await node.announce_shutdown();
  const auto saved =
      co_await run_with_timeout(loop, kFinalSaveTimeout, save_counters(traffic, recorder));
  if (!saved) spdlog::warn("cannot save the history: {}", saved.error().message);
  co_return Result<>();
}

Task<> forward_stop_signal(AsioLoop& loop, StopSignal stop) {
  spdlog::info("stopping on signal {}", co_await loop.wait_for_stop_signal());
  stop.set_result({});
}

struct RegisteredHost {
  std::unique_ptr<NodeHost> host;
  NodeIdentity identity;
};

// Waits without a timeout for the name server and the ledger.
Task<Result<>> prepare_host(AsioLoop& loop, const NodeConfig& config,
                            std::optional<RegisteredHost>& result) {
  co_await wait_for_name(loop, config.listen);
  co_await wait_for_name(loop, config.status_listen.value_or(kDefaultStatusListen));
  CO_ASSIGN_OR_RETURN(auto host, NodeHost::open(loop, config));
  CO_ASSIGN_OR_RETURN(NodeIdentity identity, co_await wait_for_registration(*host));
  result = {std::move(host), std::move(identity)};
  co_return Result<>();
}

}  // namespace

Result<> run_node(const NodeConfig& config, const TransportDecorator& decorate_transport) {
  // Message bodies stay in the heap between requests, so that they are not faulted in again.
  platform::configure_heap(4 * kMiB);
  // A closed terminal or a log rotation must not take the node's chunks offline.
  std::signal(SIGHUP, SIG_IGN);
  // On a stalled disk, the store's writer, the state files and the log each keep a thread.
  AsioLoop loop({.blocking_io_thread_count = SegmentStore::kMaxOffloadedReadCount + 4});
  const StopSignal stop(loop);
  Task<> signal_handler = forward_stop_signal(loop, stop);
  signal_handler.start();
  std::optional<RegisteredHost> registered;
  RETURN_IF_ERROR(
      loop.run_task(race(loop, stop.wait_for_result(), prepare_host(loop, config, registered))));
  if (!registered) return {};
  return loop.run_task(
      serve_node(loop, config, *registered->host, registered->identity, decorate_transport, stop));
}

}  // namespace larkspur::node_app
