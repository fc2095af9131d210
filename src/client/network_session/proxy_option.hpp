#pragma once

#include <memory>
#include <optional>

#include "common/transport/asio_loop.hpp"
#include "common/transport/proxy.hpp"

namespace larkspur {

// Parses [SCHEME://][USER[:PASSWORD]@]HOST[:PORT] as curl does. The scheme is http, socks5 or
// socks5h. An error does not repeat the URL, which may contain a password.
Result<ProxySettings> parse_proxy_url(std::string_view url);

// Returns whether a command-line argument is a URL with a password.
bool has_proxy_password(std::string_view argument);

// Returns the proxy of `url`, or if that is absent, of ALL_PROXY and NO_PROXY. Returns null for an
// empty URL. Blocks to resolve the proxy's name; if that fails, so do its dials.
Result<std::shared_ptr<Proxy>> open_proxy(const std::optional<std::string>& url);

// Resolves the proxy's name again, and chooses an address that accepts connections. A failed lookup
// keeps the previous address.
Task<> refresh_proxy_address(AsioLoop& loop, Proxy& proxy, std::optional<IpAddress> source_address);
// Repeats that until it is cancelled.
Task<> follow_proxy_address(AsioLoop& loop, Proxy& proxy, std::optional<IpAddress> source_address);

}  // namespace larkspur
