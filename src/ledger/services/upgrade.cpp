#include "ledger/services/upgrade.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/log/replica_client.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kFormatPollInterval = 5s;

struct RefusingHandler final : RequestHandler {
  Task<Result<Message>> handle_request(IncomingRequest& /*request*/) override {
    co_return make_error(ErrorCode::kUnavailable, "{}", reason);
  }

  std::string reason = "the ledger is starting";
};

// Returns a description of the hosts that cannot be replicas, which is empty if all can.
Task<std::string> probe_hosts(NetworkContext context, std::vector<HostPort> hosts) {
  const ledger_log::WriterOptions options{};
  ledger_log::ReplicaClient client(context.loop, context.transport, options);
  std::vector<Task<Result<ledger_log::Replica>>> probes;
  probes.reserve(hosts.size());
  for (const HostPort& host : hosts) probes.push_back(client.identify_replica(host, kProbeTimeout));
  std::string problems;
  for (const auto& result : co_await gather(context.loop, std::move(probes))) {
    if (!result) problems += "; " + result.error().message;
  }
  co_return problems;
}

}  // namespace

Task<Result<>> wait_until_upgradable(NetworkContext context, std::shared_ptr<Database> database,
                                     std::vector<HostPort> seed_hosts) {
  bool must_wait = false;
  CO_RETURN_IF_ERROR(
      database->run_transaction(sql::Access::kRead, [&](sql::Connection& connection) -> Result<> {
        ASSIGN_OR_RETURN(const int64_t version, accounting::get_format_version(connection));
        // The upgrade from version 1 stops all nodes, and starts the ledger first.
        if (version == 1 || version >= accounting::kLogFormatVersion) return {};
        ASSIGN_OR_RETURN(must_wait, accounting::has_seen_node(connection));
        return {};
      }));
  if (!must_wait) co_return {};

  RefusingHandler handler;
  context.transport.set_handler(&handler);
  const ScopeExit remove_handler([&] { context.transport.set_handler(nullptr); });
  seed_hosts.resize(ledger_log::get_first_set_size(seed_hosts.size()));
  while (true) {
    const std::string problems = co_await probe_hosts(context, seed_hosts);
    if (problems.empty()) co_return {};
    const std::string reason =
        "the ledger converts its database once its log replicas run this release; upgrade and "
        "start those nodes, or name others with `serve --replica`" +
        problems;
    if (std::exchange(handler.reason, reason) != reason) spdlog::warn("{}", reason);
    co_await sleep_for(context.loop, kProbeInterval);
  }
}

Task<Result<>> wait_for_earlier_format(EventLoop& loop, std::shared_ptr<Database> database) {
  const auto has_earlier_format = [database] {
    int64_t version = 0;
    const Result<> result =
        database->run_transaction(sql::Access::kRead, [&](sql::Connection& connection) -> Result<> {
          ASSIGN_OR_RETURN(version, accounting::get_format_version(connection));
          return {};
        });
    // The requests report a failure.
    return result && version < accounting::kFormatVersion;
  };
  do {
    co_await sleep_for(loop, kFormatPollInterval);
  } while (!co_await run_offloaded(loop, WorkKind::kBlockingIo, has_earlier_format));
  spdlog::warn("the database has returned to an earlier format version");
  co_return {};
}

}  // namespace larkspur
