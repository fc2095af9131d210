#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

// Linux's names for what posix/ uses.
namespace larkspur::platform {

inline constexpr auto kModificationTime = &stat::st_mtim;
inline constexpr auto kChangeTime = &stat::st_ctim;
inline constexpr int kLookupFlag = O_PATH;
inline constexpr int kReservationAdvice = MADV_HUGEPAGE;
inline constexpr int kDiscardAdvice = MADV_DONTNEED;
inline constexpr rlim_t kMaxDescriptorLimit = RLIM_INFINITY;

// Lets a child inherit only its standard streams. Returns the spawn flags that this needs.
inline int close_other_descriptors(posix_spawn_file_actions_t& actions) {
  posix_spawn_file_actions_addclosefrom_np(&actions, 3);
  return 0;
}

}  // namespace larkspur::platform
