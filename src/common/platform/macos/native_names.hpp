#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syslimits.h>

extern "C" char** environ;

// macOS's names for what posix/ uses.
namespace larkspur::platform {

inline constexpr auto kModificationTime = &stat::st_mtimespec;
inline constexpr auto kChangeTime = &stat::st_ctimespec;
inline constexpr int kLookupFlag = O_SEARCH;
inline constexpr int kReservationAdvice = MADV_NORMAL;
inline constexpr int kDiscardAdvice = MADV_FREE;
// The hard limit is infinite by default, but setrlimit(2) refuses that as the soft limit.
inline constexpr rlim_t kMaxDescriptorLimit = OPEN_MAX;

// Lets a child inherit only its standard streams. Returns the spawn flags that this needs.
inline int close_other_descriptors(posix_spawn_file_actions_t& /*actions*/) {
  return POSIX_SPAWN_CLOEXEC_DEFAULT;
}

}  // namespace larkspur::platform
