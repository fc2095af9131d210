#include "client/network_session/connectivity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/network_session/proxy_option.hpp"
#include "common/core/async.hpp"
#include "common/core/unicode.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "common/transport/port_probe.hpp"
#include "common/transport/proxy.hpp"
#include "common/transport/socket.hpp"
#include "common/transport/tls_transport.hpp"

namespace larkspur {
namespace {

using transport::PortProbe;
using transport::PortState;

// Of the ledger's endpoints, and again of the bootstrap nodes.
constexpr size_t kMaxProbedHostCount = 4;
constexpr Duration kCallTimeout = 4s;
constexpr Duration kPortTimeout = 2s;
constexpr uint16_t kHttpPort = 80;
constexpr uint16_t kHttpsPort = 443;

// Returns the URL to which `response` redirects, unless that is on `host` itself.
std::optional<std::string> find_foreign_redirect(std::string_view response, std::string_view host) {
  constexpr std::string_view kHeader = "location:";
  for (const auto range : std::views::split(response, '\n')) {
    const std::string_view line(range.begin(), range.end());
    if (fold_case(line.substr(0, kHeader.size())) != kHeader) continue;
    const std::string_view url = trim_text(line.substr(kHeader.size()));
    const size_t scheme_end = url.find("://");
    if (scheme_end != std::string_view::npos && !url.substr(scheme_end + 3).starts_with(host)) {
      return std::string(url);
    }
  }
  return std::nullopt;
}

class ConnectivityCheck {
 public:
  ConnectivityCheck(AsioLoop& loop, const NetworkConfig& network, const TransportOptions& options,
                    Transport& transport)
      : loop_(loop), network_(network), options_(options), transport_(transport) {}

  Task<Connectivity> probe_network() {
    std::vector<Task<HostProbe>> tasks;
    for (const HostPort& host : network_.ledger_endpoints | std::views::take(kMaxProbedHostCount)) {
      tasks.push_back(probe_host({.host = host, .is_ledger = true}));
    }
    for (const HostPort& host :
         network_.bootstrap_endpoints | std::views::take(kMaxProbedHostCount)) {
      tasks.push_back(probe_host({.host = host}));
    }
    probes_ = co_await gather(loop_, std::move(tasks));
    Connectivity connectivity{.probes = probes_};
    if (std::ranges::none_of(probes_, has_reached_peer))
      connectivity.failure_cause = co_await find_cause();
    co_return connectivity;
  }

 private:
  // What plain TCP finds at one host.
  struct PortReport {
    PortState own_port;
    bool has_web_port_answered;
    bool is_web_port_open;
    std::optional<std::string> redirect_url;
  };

  // Only a Larkspur program sends the two refusals.
  static bool has_reached_peer(const HostProbe& probe) {
    return probe.latency || probe.latency.error().code == ErrorCode::kUnsupportedVersion ||
           probe.latency.error().code == ErrorCode::kInvalidNetworkFile;
  }

  Task<HostProbe> probe_host(HostProbe probe) {
    const auto endpoints = co_await transport_.resolve_host(probe.host);
    if (!endpoints) {
      probe.latency = std::unexpected(endpoints.error());
      co_return probe;
    }
    Condition changed(loop_);
    std::vector<std::optional<HostProbe>> outcomes(endpoints->size());
    TaskScope calls(loop_);
    for (size_t index = 0; index < outcomes.size(); ++index) {
      probe.endpoint = (*endpoints)[index];
      calls.spawn(store_result(probe_endpoint(probe), outcomes[index], changed));
    }
    while (
        !std::ranges::all_of(outcomes, [](const auto& outcome) { return outcome.has_value(); })) {
      co_await changed.wait();
      for (const auto& outcome : outcomes) {
        if (outcome && outcome->latency) co_return *outcome;
      }
    }
    // The resolver puts an address that this machine can route first, but a reaction tells more.
    co_return *std::ranges::max(outcomes, {}, [](const std::optional<HostProbe>& outcome) {
      const ErrorCode code = outcome->latency.error().code;
      return std::pair(has_reached_peer(*outcome), !is_temporary(code));
    });
  }

  Task<HostProbe> probe_endpoint(HostProbe probe) {
    probe.is_proxied = options_.proxy && options_.proxy->is_used_for(probe.endpoint->address);
    const TimePoint start_time = loop_.get_time();
    const auto answer = co_await transport_.call(
        {*probe.endpoint, probe.is_ledger ? std::optional(network_.ledger_key) : std::nullopt},
        probe.is_ledger ? Rpc<wire::GetBeaconRequest>::kMethod : Rpc<wire::PingRequest>::kMethod,
        {}, {.timeout = kCallTimeout});
    probe.latency = loop_.get_time() - start_time;
    if (!answer && !answer.error().is_answer) probe.latency = std::unexpected(answer.error());
    co_return probe;
  }

  Task<PortProbe> probe_port(Endpoint endpoint, std::string request = "") {
    return transport::probe_port(loop_, endpoint, options_.source_address, kPortTimeout,
                                 std::move(request));
  }

  Task<PortReport> probe_ports(const HostProbe& probe) {
    const IpAddress address = probe.endpoint->address;
    std::vector<Task<PortProbe>> tasks;
    tasks.push_back(probe_port(*probe.endpoint));
    // No firewall or portal is on the way to this machine, whose web ports belong to others.
    if (!transport::is_loopback(address)) {
      tasks.push_back(probe_port({address, kHttpsPort}));
      tasks.push_back(probe_port({address, kHttpPort},
                                 fmt::format("GET / HTTP/1.0\r\nHost: {}\r\n\r\n",
                                             HostPort{probe.host.host, kHttpPort}.to_text())));
    }
    const std::vector<PortProbe> ports = co_await gather(loop_, std::move(tasks));
    const auto has_web_state = [&](PortState state) {
      return std::ranges::count(ports | std::views::drop(1), state, &PortProbe::state) > 0;
    };
    const bool is_open = has_web_state(PortState::kOpen);
    co_return PortReport{ports.front().state, is_open || has_web_state(PortState::kRefused),
                         is_open, find_foreign_redirect(ports.back().response, probe.host.host)};
  }

  template <typename Predicate>
  const Error* find_error(Predicate predicate) const {
    const auto probe = std::ranges::find_if(
        probes_, [&](const HostProbe& candidate) { return predicate(candidate.latency.error()); });
    return probe == probes_.end() ? nullptr : &probe->latency.error();
  }

  Task<std::string> find_cause() {
    if (const Error* error =
            find_error([](const Error& e) { return e.code == ErrorCode::kProtocolError; })) {
      co_return fmt::format(
          "something on this local network intercepts connections, such as a captive portal or a "
          "firewall that inspects TLS ({}); sign in with a web browser, or pass --proxy URL",
          error->message);
    }
    if (const Error* error =
            find_error([](const Error& e) { return e.code == ErrorCode::kWrongPeer; })) {
      co_return fmt::format(
          "the network file is outdated ({}); get the current one from the network's administrator",
          error->message);
    }
    if (const auto probe = std::ranges::find_if(probes_, &HostProbe::is_proxied);
        probe != probes_.end()) {
      co_return co_await explain_proxy_failure(*options_.proxy, probe->latency.error());
    }
    std::vector<Task<PortReport>> tasks;
    for (const HostProbe& probe : probes_) {
      if (probe.endpoint) tasks.push_back(probe_ports(probe));
    }
    if (tasks.empty()) {
      co_return fmt::format(
          "this computer is offline, or its name server (DNS) does not answer ({})",
          probes_.front().latency.error().message);
    }
    co_return explain_ports(co_await gather(loop_, std::move(tasks)));
  }

  Task<std::string> explain_proxy_failure(const Proxy& proxy, const Error& error) {
    const Result<Endpoint> endpoint = proxy.get_endpoint();
    if (!endpoint) co_return endpoint.error().message;
    const std::string name = proxy.get_settings().server.to_text();
    if ((co_await probe_port(*endpoint)).state != PortState::kOpen) {
      co_return fmt::format(
          "the proxy {} accepts no connection; check --proxy or ALL_PROXY, and "
          "this computer's network connection",
          name);
    }
    co_return fmt::format("no connection through the proxy works ({}); it must allow TCP ports {}",
                          error.message, list_ports(network_));
  }

  std::string explain_ports(const std::vector<PortReport>& reports) const {
    const auto count_state = [&](PortState state) -> size_t {
      return std::ranges::count(reports, state, &PortReport::own_port);
    };
    if (std::ranges::all_of(
            reports, [](const PortReport& report) { return report.redirect_url.has_value(); })) {
      return fmt::format("a captive portal blocks this computer; sign in with a web browser at {}",
                         *reports.front().redirect_url);
    }
    if (count_state(PortState::kOpen) > 0) {
      return "connections open but stay silent: this computer's link is saturated, a firewall "
             "holds them, or the network's hosts are stalled";
    }
    const std::string ports = list_ports(network_);
    // A host that is up refuses a closed port, so any other failure beside a working one is a
    // filter.
    if (std::ranges::any_of(reports,
                            [](const PortReport& report) {
                              return report.has_web_port_answered &&
                                     report.own_port != PortState::kRefused;
                            }) ||
        std::ranges::all_of(reports, &PortReport::is_web_port_open)) {
      return fmt::format(
          "a firewall allows web traffic but blocks outgoing TCP ports {}; have them opened, or "
          "pass --proxy URL",
          ports);
    }
    if (count_state(PortState::kNoRoute) == reports.size()) {
      return "this computer is offline: it has no route to the network; check its link (cable, "
             "Wi-Fi or VPN)";
    }
    if (count_state(PortState::kRefused) > 0) {
      return fmt::format(
          "every connection is refused: the network's hosts are down, or a firewall rejects "
          "outgoing TCP ports {}",
          ports);
    }
    return fmt::format(
        "no host answers: this computer's link to the Internet is down, or a firewall "
        "blocks outgoing TCP ports {} (see --proxy)",
        ports);
  }

  AsioLoop& loop_;
  const NetworkConfig& network_;
  const TransportOptions& options_;
  Transport& transport_;
  std::vector<HostProbe> probes_;
};

}  // namespace

Task<Connectivity> check_connectivity(AsioLoop& loop, const NetworkConfig& network,
                                      TransportOptions options) {
  if (options.proxy) co_await refresh_proxy_address(loop, *options.proxy, options.source_address);
  const auto transport = TlsTransport::create(loop, options);
  if (!transport) co_return Connectivity{.failure_cause = transport.error().message};
  ConnectivityCheck check(loop, network, options, **transport);
  co_return co_await check.probe_network();
}

std::string list_ports(const NetworkConfig& network) {
  std::set<uint16_t> ports;
  for (const auto* hosts : {&network.ledger_endpoints, &network.bootstrap_endpoints}) {
    for (const HostPort& host : *hosts) ports.insert(host.port);
  }
  return fmt::format("{}", fmt::join(ports, ", "));
}

}  // namespace larkspur
