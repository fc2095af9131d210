#pragma once

#include <filesystem>
#include <set>

namespace larkspur::platform {

// Returns those of list_mount_points whose file system has a server, and accesses none of them.
// Each call at or below one hangs while its server does not answer.
std::set<std::filesystem::path> list_share_mount_points();

}  // namespace larkspur::platform
