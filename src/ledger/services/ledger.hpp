#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/rpc/network_file_exchange.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur {

namespace sql {
class Database;
}
using Database = sql::Database;

// Follows the name of an SQLite file that a backup or restore is still writing.
inline constexpr const char* kPartialCopySuffix = ".partial";

enum class CreateDatabase { kNo, kIfMissing, kReadOnly, kExclusive };

// Opens the ledger tables at `url`, which is "sqlite:PATH", "sqlite::memory:" or
// "postgresql://...". Fails with kUnavailable while the database does. Blocks.
Result<std::shared_ptr<Database>> open_ledger_database(
    const std::string& url, const NetworkId& network_id,
    CreateDatabase create = CreateDatabase::kIfMissing);

// Converts the ledger tables of an earlier release, in one transaction. A Ledger needs the current
// format, and running processes of the earlier release stop writing. Blocks.
Result<> upgrade_database(Database& database);

struct LedgerOptions {
  // It may send every administrative request, and gives other keys their roles.
  std::optional<PublicKey> administrator_key{};
  // The time between two audit samples. By default it follows from the node count and the epoch.
  std::optional<Duration> audit_interval{};
  // How long a node may leave chunks unproved before it is suspended.
  Duration suspension_grace_period = 48h;
  NetworkUpdateHandler on_network_update{};
  // Some nodes' records, with which a restarted ledger needs no bootstrap node.
  std::string peer_cache{};
  std::function<void(std::string)> write_peer_cache{};  // Runs on a blocking thread.
  // Replaces the bootstrap nodes in list_seed_hosts. Those are still asked for an existing log.
  std::vector<HostPort> initial_replicas{};
  bool is_standby = false;  // As in ledger_log::WriterOptions.
  // If set, it carries the calls to nodes other than those of the log, so that the handshakes of a
  // census do not delay payments.
  std::shared_ptr<Transport> background_transport{};
  ledger::AlertOptions alerts{};
};

// Returns the nodes that a ledger asks for its log. If none has one, they become the first
// replicas.
std::vector<HostPort> list_seed_hosts(const NetworkConfig& network,
                                      const std::vector<HostPort>& initial_replicas);

// One ledger process. All durable state is in `database`, which a restarted instance is given
// again. Of several instances, on one database or on copies, only one writes at a time. It serves
// the requests of `context.transport`, whose key is `key_pair`, and runs audits and epochs, from
// construction to destruction.
class Ledger {
 public:
  Ledger(NetworkContext context, const KeyPair& key_pair, std::shared_ptr<Database> database,
         LedgerOptions options = {});
  ~Ledger();

  // Before a shutdown: waits for the alerts that are being delivered, and starts no others.
  Task<> finish_alerts(Duration timeout);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace larkspur
