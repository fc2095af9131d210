#pragma once

#include <windows.h>
#include <winternl.h>

#include <memory>
#include <string>

#include "common/platform/file.hpp"

// What the files of windows/ share. larkspur.manifest makes UTF-8 the process's code page, so
// std::filesystem::path converts between UTF-8 and UTF-16.
namespace larkspur::platform {

// As on POSIX, an open file restricts no other process.
inline constexpr DWORD kShareAll = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;

inline HANDLE get_handle(const FileHandle& file) {
  return reinterpret_cast<HANDLE>(file.get_native_value());
}

inline std::unexpected<std::error_code> make_windows_failure(DWORD code) {
  return std::unexpected(std::error_code(static_cast<int>(code), std::system_category()));
}

inline std::unexpected<std::error_code> get_last_error() {
  return make_windows_failure(GetLastError());
}

// Converts the return value of a call that sets the last error.
inline SystemResult<> check_call(BOOL has_succeeded) {
  if (has_succeeded == FALSE) return get_last_error();
  return {};
}

// Returns the absolute path with the prefix \\?\, which lifts the limit of 260 characters and keeps
// Windows from reinterpreting trailing dots and device names.
std::wstring make_verbatim_path(const std::filesystem::path& path);

// Returns whether `file` is a symbolic link or a junction. Other reparse points, such as the
// placeholders of cloud drives, are ordinary files.
bool is_link(const FileHandle& file);

// Returns the verbatim path of `file`. It is empty on a virtual drive that cannot name its files.
std::wstring get_final_path(const FileHandle& file);

// Opens `name` below `directory` with the arguments of NtCreateFile. "." reopens `directory`, which
// may then be any file.
SystemResult<FileHandle> open_relative(const FileHandle& directory, const std::string& name,
                                       ACCESS_MASK access, ULONG disposition, ULONG options);

// Returns the text from which CommandLineToArgvW gets `arguments`.
std::string join_arguments(const std::vector<std::string>& arguments);

// The security attributes for a new entry with the given mode.
class Permissions {
 public:
  static SystemResult<Permissions> create(FileMode mode);

  SECURITY_ATTRIBUTES get_attributes() const {
    return {sizeof(SECURITY_ATTRIBUTES), descriptor_.get(), FALSE};
  }

 private:
  std::shared_ptr<void> descriptor_;  // Null inherits the permissions of the directory.
};

}  // namespace larkspur::platform
