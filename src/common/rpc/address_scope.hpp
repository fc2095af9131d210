#pragma once

#include "common/core/endpoint.hpp"

namespace larkspur {

// From where an address is reachable, narrowest first.
enum class AddressScope { kHost, kPrivate, kGlobal };

// Follows the special-purpose address registries of RFC 6890.
AddressScope get_address_scope(const IpAddress& address);

// Returns whether the node at `observer` has seen a local gateway as the source of a connection,
// as behind a container's published port. `observed` then says nothing about the caller.
inline bool is_rewritten_source(const IpAddress& observed, const IpAddress& observer) {
  return get_address_scope(observed) < get_address_scope(observer);
}

}  // namespace larkspur
