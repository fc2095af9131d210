#include "client/network_session/proxy_option.hpp"

#include <algorithm>
#include <cstdlib>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/bytes.hpp"
#include "common/core/unicode.hpp"
#include "common/http/syntax.hpp"
#include "common/transport/port_probe.hpp"
#include "common/transport/socket.hpp"

namespace larkspur {
namespace {

constexpr uint16_t kDefaultPort = 1080;
// SOCKS5 gives each one a length of one byte.
constexpr size_t kMaxCredentialSize = 255;
constexpr Duration kLookupTimeout = 10s;
constexpr Duration kPortTimeout = 2s;
constexpr Duration kLookupRetryDelay = 1s;
constexpr Duration kRefreshInterval = 15s;

// The name in lower case has priority, as in curl.
std::string_view get_variable(const char* lower_case_name, const char* upper_case_name) {
  for (const char* name : {lower_case_name, upper_case_name}) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

std::unexpected<Error> make_url_error(std::string_view problem) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "the URL of --proxy or ALL_PROXY {}; expected SCHEME://[USER:PASSWORD@]HOST:PORT "
      "with the scheme http, socks5 or socks5h",
      problem);
}

Result<> parse_credentials(std::string_view text, ProxySettings& settings) {
  const size_t separator = std::min(text.find(':'), text.size());
  const auto user = http::decode_percent(text.substr(0, separator));
  const auto password = http::decode_percent(text.substr(std::min(separator + 1, text.size())));
  if (!user || !password) return make_url_error("has a % that must be written as %25");
  if (settings.protocol == ProxyProtocol::kSocks5 &&
      std::max(user->size(), password->size()) > kMaxCredentialSize) {
    return make_url_error("has a user name or password of over 255 bytes");
  }
  settings.user = *user;
  settings.password = *password;
  return {};
}

Result<std::vector<Endpoint>> look_up_proxy(const HostPort& server) {
  auto endpoints = transport::look_up_host(server);
  if (!endpoints) {
    return make_error(ErrorCode::kConnectionFailed, "cannot reach the proxy: {}",
                      endpoints.error().message);
  }
  // Many proxies listen only on IPv4, although their name has both kinds of address.
  std::ranges::partition(*endpoints, &IpAddress::is_v4, &Endpoint::address);
  return endpoints;
}

}  // namespace

Result<ProxySettings> parse_proxy_url(std::string_view url) {
  ProxySettings settings;
  url = trim_text(url);
  if (const size_t end = url.find("://"); end != std::string_view::npos) {
    const std::string scheme = fold_case(url.substr(0, end));
    url.remove_prefix(end + 3);
    // GNOME writes "socks".
    if (scheme == "socks5" || scheme == "socks5h" || scheme == "socks") {
      settings.protocol = ProxyProtocol::kSocks5;
      settings.resolves_names = scheme == "socks5h";
    } else if (scheme != "http") {
      return make_url_error("has an unsupported scheme");
    }
  }
  if (const size_t end = url.rfind('@'); end != std::string_view::npos) {
    RETURN_IF_ERROR(parse_credentials(url.substr(0, end), settings));
    url.remove_prefix(end + 1);
  }
  if (url.ends_with('/')) url.remove_suffix(1);
  const bool has_port = url.contains(':') && !url.ends_with(']');
  const auto server =
      HostPort::from_text(has_port ? std::string(url) : fmt::format("{}:{}", url, kDefaultPort));
  if (!server) return make_url_error("has an invalid host or port");
  settings.server = *server;
  return settings;
}

bool has_proxy_password(std::string_view argument) {
  if (argument.starts_with("--")) argument.remove_prefix(argument.find('=') + 1);
  const auto settings = parse_proxy_url(argument);
  return settings && !settings->password.empty();
}

Result<std::shared_ptr<Proxy>> open_proxy(const std::optional<std::string>& url) {
  const std::string_view text = url ? *url : get_variable("all_proxy", "ALL_PROXY");
  if (text.empty()) return nullptr;
  ASSIGN_OR_RETURN(ProxySettings settings, parse_proxy_url(text));
  for (const auto range : std::views::split(url ? "" : get_variable("no_proxy", "NO_PROXY"), ',')) {
    const std::string_view host = trim_text({range.begin(), range.end()});
    if (!host.empty()) settings.bypassed_hosts.emplace_back(host);
  }
  const auto endpoints = look_up_proxy(settings.server);
  if (endpoints) return std::make_shared<Proxy>(std::move(settings), endpoints->front());
  return std::make_shared<Proxy>(std::move(settings), std::unexpected(endpoints.error()));
}

Task<> refresh_proxy_address(AsioLoop& loop, Proxy& proxy,
                             std::optional<IpAddress> source_address) {
  const auto endpoints = co_await run_with_timeout(
      loop, kLookupTimeout,
      run_offloaded(loop, WorkKind::kBlockingIo,
                    std::bind_front(look_up_proxy, proxy.get_settings().server)));
  if (!endpoints) co_return;
  if (endpoints->size() == 1 || !proxy.get_endpoint()) proxy.set_endpoint(endpoints->front());
  if (endpoints->size() == 1) co_return;
  for (const Endpoint& endpoint : *endpoints) {
    const auto probe =
        co_await transport::probe_port(loop, endpoint, source_address, kPortTimeout, "");
    if (probe.state == transport::PortState::kOpen) co_return proxy.set_endpoint(endpoint);
  }
}

Task<> follow_proxy_address(AsioLoop& loop, Proxy& proxy, std::optional<IpAddress> source_address) {
  while (true) {
    co_await refresh_proxy_address(loop, proxy, source_address);
    co_await sleep_for(loop, proxy.get_endpoint() ? kRefreshInterval : kLookupRetryDelay);
  }
}

}  // namespace larkspur
