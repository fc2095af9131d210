#pragma once

#include "client/home/home.hpp"
#include "common/core/async.hpp"

// A passed check counts as SAFE TO ERASE only while its lease exists. A lease is a file in the
// home, so that each process and account of the home can revoke it, also on a full disk.
namespace larkspur {

// Returns the id of a new lease. A check acquires it before its first probe.
Task<Result<std::string>> acquire_check_lease(EventLoop& loop, Home home);
// From now on, a scan of the resolved `source` revokes the lease too. Returns kNotFound if it is
// revoked already.
Task<Result<>> bind_check_lease(EventLoop& loop, Home home, std::string id,
                                std::filesystem::path source);
// Blocks.
bool has_check_lease(const Home& home, const std::string& id);

// For a removal, a purge or a failed verification.
Task<Result<>> revoke_check_leases(EventLoop& loop, Home home);
// For a scan of the resolved `root`: revokes the leases that are bound at, above or below it.
Task<Result<>> revoke_check_leases(EventLoop& loop, Home home, std::filesystem::path root);

}  // namespace larkspur
