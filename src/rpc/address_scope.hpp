#pragma once

#include "core/endpoint.hpp"

namespace larkspur {

// From where an address is reachable, narrowest first.
enum class AddressScope { kHost, kPrivate, kGlobal };

// Follows the special-purpose address registries of RFC 6890.
AddressScope get_address_scope(const IpAddress& address);

}  // namespace larkspur
