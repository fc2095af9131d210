#include "client/account_api/health_checks.hpp"

#include <algorithm>

#include "common/transport/proxy.hpp"

namespace larkspur {
namespace {

Result<std::string> check_home(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const Home home, Home::locate(directory));
  ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  return fmt::format("'{}' has the secret of account {}",
                     home.get_state_path().parent_path().string(),
                     secret.derive_account_id().to_text());
}

// Judges either the ledger's endpoints or the bootstrap nodes. One answer suffices.
Result<std::string> check_hosts(std::vector<HostProbe> probes, bool is_ledger) {
  std::erase_if(probes, [&](const HostProbe& probe) { return probe.is_ledger != is_ledger; });
  const auto has_answered = [](const HostProbe& probe) { return probe.latency.has_value(); };
  if (const auto first = std::ranges::find_if(probes, has_answered); first != probes.end()) {
    return fmt::format("{} of {} answered, {} in {} ms",
                       std::ranges::count_if(probes, has_answered), probes.size(),
                       first->host.to_text(), *first->latency / 1ms);
  }
  const ErrorCode code = is_ledger ? ErrorCode::kLedgerUnavailable : ErrorCode::kNetworkUnreachable;
  if (probes.empty()) return make_error(code, "the network file names none");
  return make_error(code, "{} down, or a firewall or proxy blocks TCP port {} ({})",
                    is_ledger ? "the ledger is" : "the bootstrap nodes are",
                    probes.front().host.port, probes.front().latency.error().message);
}

// A host that has moved is no fault, if the network tells a client where it is.
Task<Connectivity> check_current_network(Account& account, const SocketTransports& transports) {
  const NetworkConfig network = account.get_network();
  Connectivity connectivity = co_await transports.check_connectivity(network);
  if (connectivity.failure_cause ||
      (check_hosts(connectivity.probes, true) && check_hosts(connectivity.probes, false))) {
    co_return connectivity;
  }
  co_await account.refresh_network();
  if (account.get_network().sequence == network.sequence) co_return connectivity;
  co_return co_await transports.check_connectivity(account.get_network());
}

}  // namespace

Task<std::vector<HealthCheck>> run_health_checks(Account& account, const AccountOptions& options,
                                                 const SocketTransports& transports) {
  std::vector<HealthCheck> checks;
  // A reader with a network file needs no home.
  if (options.network_file.empty()) checks.push_back({"home", check_home(options.home)});
  const auto [probes, failure_cause] = co_await check_current_network(account, transports);
  if (failure_cause) {
    checks.push_back(
        {"connection", make_error(ErrorCode::kNetworkUnreachable, "{}", *failure_cause)});
  } else {
    const Proxy* proxy = transports.get_proxy();
    checks.push_back({"connection", std::ranges::any_of(probes, &HostProbe::is_proxied)
                                        ? "with the proxy " + proxy->get_settings().server.to_text()
                                        : "direct"});
    checks.push_back({"ledger", check_hosts(probes, true)});
    checks.push_back({"nodes", check_hosts(probes, false)});
  }
  co_return checks;
}

}  // namespace larkspur
