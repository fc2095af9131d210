#include "apps/client/doctor.hpp"

#include <algorithm>

#include "core/utf8.hpp"
#include "session/connectivity.hpp"
#include "transport/proxy.hpp"

namespace larkspur::client_app {
namespace {

struct Check {
  std::string name;
  Result<std::string> outcome;
};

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
Task<Connectivity> check_current_network(CommandContext& context) {
  const NetworkConfig network = context.account.get_network();
  Connectivity connectivity = co_await context.transports.check_connectivity(network);
  if (connectivity.failure_cause ||
      (check_hosts(connectivity.probes, true) && check_hosts(connectivity.probes, false))) {
    co_return connectivity;
  }
  co_await context.account.refresh_network();
  if (context.account.get_network().sequence == network.sequence) co_return connectivity;
  co_return co_await context.transports.check_connectivity(context.account.get_network());
}

Result<> report_checks(const std::vector<Check>& checks, CommandOutput& output) {
  Result<> result;
  for (const auto& [name, outcome] : checks) {
    const std::string_view verdict = outcome ? "ok" : "failed";
    const std::string& message = outcome ? *outcome : outcome.error().message;
    output.json["checks"].push_back({{"check", name}, {"verdict", verdict}, {"message", message}});
    output.text += fmt::format("{:<8}{:<12}{}\n", verdict, name, escape_text(message));
    if (result && !outcome) result = std::unexpected(outcome.error());
  }
  return result;
}

}  // namespace

Task<Result<>> run_doctor(CommandContext& context) {
  const AccountOptions& options = context.options.account;
  std::vector<Check> checks;
  // A reader with a network file needs no home.
  if (options.network_file.empty()) checks.push_back({"home", check_home(options.home)});
  const auto [probes, failure_cause] = co_await check_current_network(context);
  if (failure_cause) {
    checks.push_back(
        {"connection", make_error(ErrorCode::kNetworkUnreachable, "{}", *failure_cause)});
  } else {
    const Proxy* proxy = context.transports.get_proxy();
    checks.push_back({"connection", std::ranges::any_of(probes, &HostProbe::is_proxied)
                                        ? "with the proxy " + proxy->get_settings().server.to_text()
                                        : "direct"});
    checks.push_back({"ledger", check_hosts(probes, true)});
    checks.push_back({"nodes", check_hosts(probes, false)});
  }
  // Reported directly, because a returned error would be diagnosed a second time.
  CommandOutput& output = context.report.get_output();
  if (const Result<> result = report_checks(checks, output); !result) {
    output.error = {result.error().code, escape_text(result.error().message)};
  }
  co_return {};
}

}  // namespace larkspur::client_app
