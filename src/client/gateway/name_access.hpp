#pragma once

#include "common/http/server.hpp"

namespace larkspur::gateway {

bool is_loopback_host(std::string_view host);

// A name is no secret, unlike a link. Fails with kPermissionDenied unless `request` comes directly
// from a process of this user.
Result<> check_own_request(const http::Request& request);

}  // namespace larkspur::gateway
