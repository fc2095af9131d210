#include "ledger/services/ledger.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "common/rpc/peer_transport.hpp"
#include "ledger/accounting/schema.hpp"
#include "ledger/services/access_control.hpp"
#include "ledger/services/account_service.hpp"
#include "ledger/services/admin_service.hpp"
#include "ledger/services/alert_service.hpp"
#include "ledger/services/auditor.hpp"
#include "ledger/services/beacon_service.hpp"
#include "ledger/services/bootstrap_files.hpp"
#include "ledger/services/catalog_service.hpp"
#include "ledger/services/epoch_timer.hpp"
#include "ledger/services/forced_set.hpp"
#include "ledger/services/liveness_service.hpp"
#include "ledger/services/network_publisher.hpp"
#include "ledger/services/payment_service.hpp"
#include "ledger/services/payout_service.hpp"
#include "ledger/services/replica_admin_service.hpp"
#include "ledger/services/request_admission.hpp"
#include "ledger/services/request_gate.hpp"
#include "ledger/services/team_service.hpp"

namespace larkspur {
namespace {

std::function<ledger_log::Term()> make_forced_term_reader(const NetworkConfig& network) {
  return [&network, sequence = uint64_t{0}, term = ledger_log::Term{0}]() mutable {
    if (std::exchange(sequence, network.sequence) != network.sequence)
      term = get_forced_log_term(network);
    return term;
  };
}

}  // namespace

Result<std::shared_ptr<Database>> open_ledger_database(const std::string& url,
                                                       const NetworkId& network_id,
                                                       CreateDatabase create) {
  if (url.starts_with(sql::kSqliteScheme)) {
    const std::string path = url.substr(sql::kSqliteScheme.size());
    if (is_absent(path) && !is_absent(path + kPartialCopySuffix))
      RETURN_IF_ERROR(accounting::check_format_version(accounting::kIncompleteCopyVersion));
    // Opening it would create an empty file.
    if (create != CreateDatabase::kIfMissing && path != ":memory:" && is_absent(path)) {
      return make_error(ErrorCode::kNotInitialized,
                        "the database '{}' does not exist; check its path, restore a backup into "
                        "it, or if it was a backup, write a new one",
                        path);
    }
  }
  ASSIGN_OR_RETURN(auto database, Database::from_url(url, create == CreateDatabase::kReadOnly
                                                              ? sql::Access::kRead
                                                              : sql::Access::kWrite));
  if (create == CreateDatabase::kExclusive && url.starts_with(sql::kSqliteScheme))
    database = Database::open_exclusive(url.substr(sql::kSqliteScheme.size()));
  const bool may_create = create == CreateDatabase::kIfMissing;
  const auto prepare_database = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const bool has_ledger_tables, accounting::has_ledger_tables(connection));
    if (may_create && !has_ledger_tables)
      return accounting::initialize_database(connection, network_id);
    return accounting::verify_database(connection, network_id);
  };
  RETURN_IF_ERROR(database->run_transaction(may_create ? sql::Access::kWrite : sql::Access::kRead,
                                            prepare_database));
  return database;
}

Result<> upgrade_database(Database& database) {
  int64_t version = 0;
  const auto read_version = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(version, accounting::get_format_version(connection));
    return {};
  };
  RETURN_IF_ERROR(database.run_transaction(sql::Access::kRead, read_version));
  if (version == accounting::kFormatVersion) return {};
  spdlog::info("converting the database from format version {} to {}", version,
               accounting::kFormatVersion);
  return database.run_transaction(sql::Access::kWrite, accounting::upgrade_database,
                                  sql::kScanTimeout);
}

std::vector<HostPort> list_seed_hosts(const NetworkConfig& network,
                                      const std::vector<HostPort>& initial_replicas) {
  std::vector hosts = initial_replicas.empty() ? network.bootstrap_endpoints : initial_replicas;
  const auto forced = ledger::ForcedSet::from_network(network);
  hosts.insert(hosts.begin(), forced.replicas.begin(), forced.replicas.end());
  return hosts;
}

struct Ledger::Components final : RequestHandler {
  Components(NetworkContext network, const KeyPair& key_pair, std::shared_ptr<Database> database,
             const LedgerOptions& options)
      : administrator_key(options.administrator_key),
        transport(network, key_pair),
        background_transport(
            {network, network.network,
             options.background_transport ? *options.background_transport : network.transport,
             network.records},
            key_pair),
        finder(background_transport.make_context()),
        log(transport.make_context(), key_pair.seed, std::move(database),
            {.list_seed_hosts = std::bind_front(list_seed_hosts, std::cref(network.network),
                                                options.initial_replicas),
             .list_fallback_hosts = [&config =
                                         network.network] { return config.bootstrap_endpoints; },
             .update_hosts = std::bind_front(&Components::exchange_network_file, this),
             .is_standby = options.is_standby,
             .trusts_single_replica =
                 network.network.parameters.failure_domain == FailureDomain::kNode,
             .locate_node = std::bind_front(&Components::locate_node, this),
             .get_forced_term = make_forced_term_reader(network.network)}),
        context{background_transport.make_context(), key_pair, log, finder},
        network_files(context, options.on_network_update),
        census(context, registry, network_files, options.write_peer_cache),
        auditor(context, options, registry, beacons, census),
        alerts(context, census, options.alerts),
        background(network.loop) {
    transport.list_known_records = [this] { return finder.sample_cached(); };
    background_transport.list_known_records = transport.list_known_records;
    transport.is_revoked = [this](const PublicKey& key) {
      return registry.get_sanctions().is_revoked_key(key);
    };
    background_transport.is_revoked = transport.is_revoked;
    if (!options.peer_cache.empty() && !finder.import_cache(options.peer_cache)) {
      spdlog::warn("ignoring the peer cache, which is damaged or has a newer format");
    }
    background.spawn(checkpoint_import.import_checkpoints());
    background.spawn(recovery.follow_database());
    background.spawn(publisher.follow_database());
    background.spawn(census.run_periodically());
    background.spawn(auditor.repeat_challenges());
    background.spawn(auditor.expire_suspensions());
    background.spawn(registry.follow_revocations());
    background.spawn(beacons.follow_density());
    background.spawn(auditor.run_audits());
    background.spawn(ledger::run_epochs(context, publisher, checkpoint_import));
    background.spawn(payouts.announce_earlier_payouts());
    transport.set_handler(this);
  }

  ~Components() override { transport.set_handler(nullptr); }

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    if (request.peer_key == administrator_key) return gate.handle_request(request);
    return admission.handle_request(request);
  }

  Task<> exchange_network_file(std::vector<HostPort> hosts) {
    co_await ledger::exchange_with_hosts(context, network_files, std::move(hosts));
  }

  std::optional<Destination> locate_node(const PublicKey& key) const {
    for (const RecordPtr& record : census.list_known_nodes()) {
      if (record->key == key) return get_destination(*record);
    }
    return std::nullopt;
  }

  std::optional<PublicKey> administrator_key;
  PeerTransport transport;
  PeerTransport background_transport;
  GroupFinder finder;
  ledger::ReplicatedDatabase log;
  ledger::Context context;
  RpcServer server;

  ledger::NodeRegistry registry{context, server};
  ledger::BeaconService beacons{context, server};
  NetworkFileExchange network_files;
  ledger::Census census;
  ledger::CheckpointImport checkpoint_import{context, census};
  ledger::NodePoll node_poll{context, server, census, network_files};
  ledger::NetworkPublisher publisher{context,           server,   network_files, census,
                                     checkpoint_import, node_poll};
  ledger::PaymentRecovery recovery{context,           registry,      census,
                                   checkpoint_import, network_files, publisher};
  ledger::AccessControl access{context, administrator_key, server};
  ledger::RequestGate gate{context, publisher, checkpoint_import, recovery, node_poll, access};
  ledger::RequestAdmission admission{context, gate};
  ledger::LivenessService liveness{context, server, registry, census};
  ledger::AccountService accounts{context, server};
  ledger::CatalogService catalogs{context, server};
  ledger::TeamService teams{context, server, census};
  ledger::PaymentService payments{context, server, registry, beacons, census, network_files};
  ledger::AdminService administration{context, server, registry, census, recovery, node_poll};
  ledger::PayoutService payouts{context, server, node_poll, publisher};
  ledger::ReplicaAdminService replicas{context, server};
  ledger::Auditor auditor;
  ledger::AlertService alerts;
  TaskScope background;
};

Ledger::Ledger(NetworkContext context, const KeyPair& key_pair, std::shared_ptr<Database> database,
               LedgerOptions options)
    : components_(std::make_unique<Components>(context, key_pair, std::move(database), options)) {}

Ledger::~Ledger() = default;

Task<> Ledger::finish_alerts(Duration timeout) {
  // The next process repeats the deliveries that outlast the timeout.
  std::ignore = co_await run_with_timeout(components_->context.loop, timeout,
                                          components_->alerts.finish_deliveries());
}

}  // namespace larkspur
