#include "ledger/app/server.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/platform/process.hpp"
#include "common/transport/threaded_transport.hpp"
#include "common/transport/tls_transport.hpp"
#include "ledger/app/alert_command.hpp"
#include "ledger/app/backup_verification.hpp"
#include "ledger/services/replicated_database.hpp"
#include "ledger/services/upgrade.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr size_t kRecordCacheSize = 32768;
constexpr Duration kMinAuditInterval = 1ms;
// Half of the time after which a container engine kills a process that it stops.
constexpr Duration kAlertDrainTimeout = 5s;

// Every payment passes the event loop and the database's writer, so those and the readers must not
// wait for a core behind the signatures.
size_t count_compute_threads() {
  constexpr size_t kReservedCoreCount = 3;
  return std::clamp<size_t>(platform::count_usable_cores(), 2 + kReservedCoreCount,
                            16 + kReservedCoreCount) -
         kReservedCoreCount;
}

Result<Endpoint> get_listen_endpoint(const ServeOptions& options, const NetworkConfig& network) {
  const HostPort listen =
      options.listen_endpoint.value_or(HostPort{"::", network.ledger_endpoints.front().port});
  if (const auto address = IpAddress::from_text(listen.host))
    return Endpoint{*address, listen.port};
  return make_error(ErrorCode::kInvalidArgument, "--listen needs an IP address, not '{}'",
                    listen.host);
}

Result<std::shared_ptr<Database>> open_database(const LedgerDirectory& directory,
                                                const ServeOptions& options,
                                                const NetworkConfig& network) {
  const std::string& given_url = options.database_url;
  ASSIGN_OR_RETURN(const std::string url, directory.resolve_database_url(given_url));
  // The directory may be a backup.
  RETURN_IF_ERROR(remove_checksum(directory));
  const bool is_recorded = directory.has_recorded_database();
  const bool has_served = options.is_standby || is_recorded || network.sequence > 0 ||
                          !is_absent(directory.get_peer_cache_file());
  ASSIGN_OR_RETURN(auto database, open_ledger_database(url, network.id,
                                                       has_served ? CreateDatabase::kNo
                                                                  : CreateDatabase::kIfMissing));
  if (!is_recorded || !given_url.empty()) RETURN_IF_ERROR(directory.record_database_url(url));
  return database;
}

LedgerOptions make_ledger_options(const LedgerDirectory& directory, const ServeOptions& options,
                                  NetworkConfig& network) {
  // The ledger tables have the network file too, and the cache is only a hint, so serving
  // continues.
  const auto log_failure = [](const Result<>& result) {
    if (!result) spdlog::warn("{}", result.error().message);
  };
  LedgerOptions result{.audit_interval = options.audit_interval, .is_standby = options.is_standby};
  if (options.suspension_grace_period)
    result.suspension_grace_period = *options.suspension_grace_period;
  result.on_network_update = [&, log_failure](const NetworkConfig& update) {
    const uint16_t port = update.ledger_endpoints.front().port;
    if (!options.listen_endpoint && port != network.ledger_endpoints.front().port) {
      spdlog::error("the network file now names port {}; restart the ledger to serve it", port);
    }
    network = update;
    log_failure(directory.write_network(update));
  };
  result.peer_cache = read_file(directory.get_peer_cache_file(), kMaxPeerCacheSize).value_or("");
  result.write_peer_cache = [path = directory.get_peer_cache_file(),
                             log_failure](const std::string& cache) {
    log_failure(write_file(path, cache, Overwrite::kYes));
  };
  return result;
}

Task<Result<>> wait_for_stop(AsioLoop& loop, bool& is_stopped) {
  spdlog::info("stopping on signal {}", co_await loop.wait_for_stop_signal());
  is_stopped = true;
  co_return {};
}

}  // namespace

Result<> serve_ledger(const LedgerDirectory& directory, const ServeOptions& options) {
  if (options.audit_interval && options.audit_interval < kMinAuditInterval) {
    return make_error(ErrorCode::kInvalidArgument, "--audit-interval must be at least 0.001s");
  }
  if (options.alerts.delivery_timeout < 1s || options.alerts.delivery_timeout > 1h)
    return make_error(ErrorCode::kInvalidArgument, "--alert-timeout must be from 1s to 1h");
  ASSIGN_OR_RETURN(NetworkConfig network, directory.read_network());
  ASSIGN_OR_RETURN(const KeyPair key_pair, directory.read_ledger_key(network));
  ASSIGN_OR_RETURN(const PublicKey administrator_key, directory.read_admin_public_key());
  ASSIGN_OR_RETURN(Endpoint endpoint, get_listen_endpoint(options, network));
  ASSIGN_OR_RETURN(auto database, open_database(directory, options, network));

  // One more blocking thread resolves names and writes files, and one watches the format version.
  AsioLoop loop({.compute_thread_count = count_compute_threads(),
                 .blocking_io_thread_count = ledger::ReplicatedDatabase::kThreadCount + 2});
  TransportOptions dialing_options{.key_pair = key_pair,
                                   .network_id = network.id,
                                   .network_parameters = network.parameters,
                                   .limits = TransportLimits::make_for_ledger()};
  const auto create_transport = [&] {
    TransportOptions listening_options = dialing_options;
    listening_options.listen_endpoint = endpoint;
    return TlsTransport::create(loop, listening_options);
  };
  auto created = create_transport();
  // The default address is dual-stack, which a kernel without IPv6 refuses.
  if (!created && !options.listen_endpoint) {
    endpoint.address = *IpAddress::from_text("0.0.0.0");
    created = create_transport();
  }
  ASSIGN_OR_RETURN(const auto transport, std::move(created));
  transport->follow_parameters(network.parameters);
  SystemRandom random;
  const SignatureScheme& signatures = get_ed25519_scheme();
  RecordVerifier records({signatures, network}, network.parameters, kRecordCacheSize);
  LedgerOptions ledger_options = make_ledger_options(directory, options, network);
  ledger_options.administrator_key = administrator_key;
  if (!endpoint.address.is_unspecified()) dialing_options.source_address = endpoint.address;
  ASSIGN_OR_RETURN(const std::shared_ptr background_transport,
                   create_threaded_transport(loop, dialing_options));
  ledger_options.background_transport = background_transport;
  ledger_options.on_network_update =
      [&, adopt_update = ledger_options.on_network_update](const NetworkConfig& update) {
        adopt_update(update);
        background_transport->set_parameters(network.parameters);
      };
  ledger_options.alerts = options.alerts;
  if (!options.alert_command.empty()) {
    ledger_options.alerts.deliver_alert = std::bind_front(
        run_alert_command, std::ref(loop), options.alert_command, options.alerts.min_release);
  }
  for (const std::string& address : options.initial_replicas) {
    ASSIGN_OR_RETURN(ledger_options.initial_replicas.emplace_back(), HostPort::from_text(address));
  }
  const NetworkContext context{{loop, random, signatures}, network, *transport, records};
  bool is_stopped = false;
  while (!is_stopped) {
    const auto seed_hosts = list_seed_hosts(network, ledger_options.initial_replicas);
    RETURN_IF_ERROR(loop.run_task(race(loop, wait_until_upgradable(context, database, seed_hosts),
                                       wait_for_stop(loop, is_stopped))));
    if (is_stopped) return {};
    RETURN_IF_ERROR(upgrade_database(*database));
    Ledger ledger(context, key_pair, database, ledger_options);
    spdlog::info("serving network {} on {}", network.id.to_hex(), endpoint.to_text());
    RETURN_IF_ERROR(loop.run_task(
        race(loop, wait_for_earlier_format(loop, database), wait_for_stop(loop, is_stopped))));
    loop.run_task(ledger.finish_alerts(kAlertDrainTimeout));
  }
  return {};
}

}  // namespace larkspur::ledger_app
