#pragma once

// What stored data can expect of the releases that have run on this system.
namespace larkspur::platform {

// On Linux, get_volume_id has returned "" for every drive before release 0.5.0.
#ifdef __linux__
inline constexpr bool kHasAlwaysReadVolumeIds = false;
#else
inline constexpr bool kHasAlwaysReadVolumeIds = true;
#endif

}  // namespace larkspur::platform
