#pragma once

#include <expected>
#include <system_error>

// The only module that includes the operating system's headers. Each subdirectory implements these
// headers for one system, and posix/ has what Linux and macOS share.
namespace larkspur::platform {

// On every system, the error compares equal to the matching std::errc.
template <typename T = void>
using SystemResult = std::expected<T, std::error_code>;

inline std::unexpected<std::error_code> make_failure(std::errc error) {
  return std::unexpected(std::make_error_code(error));
}

}  // namespace larkspur::platform
