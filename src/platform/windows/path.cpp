#include <array>

#include "platform/directory.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

namespace fs = std::filesystem;

constexpr std::wstring_view kVerbatimPrefix = LR"(\\?\)";
constexpr std::wstring_view kVerbatimSharePrefix = LR"(\\?\UNC\)";
constexpr std::wstring_view kSharePrefix = LR"(\\)";

// `fill(buffer, size)` returns the length of its text, or the required size if that is larger.
template <typename Fill>
std::wstring read_text(Fill fill) {
  std::wstring text(MAX_PATH, L'\0');
  while (true) {
    const DWORD size = fill(text.data(), text.size());
    const bool fits = size < text.size();
    text.resize(fits ? size : size + 1);
    if (fits) return text;
  }
}

fs::path remove_verbatim_prefix(std::wstring path) {
  if (path.starts_with(kVerbatimSharePrefix)) {
    return path.replace(0, kVerbatimSharePrefix.size(), kSharePrefix);
  }
  return path.starts_with(kVerbatimPrefix) ? path.substr(kVerbatimPrefix.size()) : path;
}

// Returns a verbatim path.
std::wstring get_final_path(const FileHandle& file) {
  const auto query = [&](DWORD flags) {
    return read_text([&](wchar_t* text, DWORD size) {
      return GetFinalPathNameByHandleW(get_handle(file), text, size, flags);
    });
  };
  const std::wstring path = query(VOLUME_NAME_DOS);
  // Some virtual drives are unknown to the mount manager, and have only a device name.
  return path.empty() ? LR"(\\?\GLOBALROOT)" + query(VOLUME_NAME_NT | FILE_NAME_OPENED) : path;
}

std::wstring get_child_path(const FileHandle& directory, const std::string& name) {
  std::wstring path = get_final_path(directory);
  if (!path.ends_with(L'\\')) path += L'\\';
  return path + fs::path(name).make_preferred().native();
}

}  // namespace

std::wstring make_verbatim_path(const fs::path& path) {
  if (path.empty() || path.native().starts_with(kVerbatimPrefix)) return path.native();
  // Only the root is expanded, because GetFullPathNameW would drop the trailing dots of names.
  fs::path base = path.has_root_path() ? path.root_path() : fs::path(".");
  if (!path.is_absolute()) {
    base = read_text([&](wchar_t* text, DWORD size) {
      return GetFullPathNameW(base.c_str(), size, text, nullptr);
    });
  }
  fs::path absolute = (base / path.relative_path()).lexically_normal().make_preferred();
  if (!absolute.has_filename()) absolute = absolute.parent_path();
  std::wstring text = absolute.native();
  return text.starts_with(kSharePrefix) ? text.replace(0, kSharePrefix.size(), kVerbatimSharePrefix)
                                        : text.insert(0, kVerbatimPrefix);
}

SystemResult<fs::path> resolve_path(const fs::path& path) {
  const std::wstring verbatim_path = make_verbatim_path(path);
  const HANDLE handle = CreateFileW(verbatim_path.c_str(), 0, kShareAll, nullptr, OPEN_EXISTING,
                                    FILE_FLAG_BACKUP_SEMANTICS, nullptr);
  if (handle == INVALID_HANDLE_VALUE) return get_last_error();
  const fs::path resolved =
      remove_verbatim_prefix(get_final_path(FileHandle(reinterpret_cast<intptr_t>(handle))));
  return resolved.is_absolute() ? resolved : remove_verbatim_prefix(verbatim_path);
}

std::string get_entry_name(const fs::path& resolved_path) {
  if (resolved_path.has_relative_path()) {
    return (resolved_path / "").parent_path().filename().string();
  }
  std::array<wchar_t, MAX_PATH + 1> label{};
  GetVolumeInformationW(resolved_path.c_str(), label.data(), label.size(), nullptr, nullptr,
                        nullptr, nullptr, 0);
  return fs::path(label.data()).string();
}

SystemResult<std::string> read_symbolic_link(const fs::path& path) {
  std::error_code error;
  const fs::path target = fs::read_symlink(make_verbatim_path(path), error);
  if (!error) return target.generic_string();
  // The standard library does not read a junction, whose target is always absolute.
  const SystemResult<fs::path> resolved = resolve_path(path);
  if (!resolved) return std::unexpected(resolved.error());
  return resolved->generic_string();
}

// An SMB server refuses a new name that is relative to a handle, so this uses full paths.
SystemResult<> rename_child(const FileHandle& old_directory, const std::string& old_name,
                            const FileHandle& new_directory, const std::string& new_name,
                            Overwrite overwrite) {
  if (!is_confined_name(new_name)) return make_failure(std::errc::illegal_byte_sequence);
  const DWORD replace_flag = overwrite == Overwrite::kYes ? MOVEFILE_REPLACE_EXISTING : 0;
  return check_call(MoveFileExW(get_child_path(old_directory, old_name).c_str(),
                                get_child_path(new_directory, new_name).c_str(),
                                MOVEFILE_WRITE_THROUGH | replace_flag));
}

SystemResult<> remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(make_verbatim_path(path), error);
  if (error) return std::unexpected(error);
  return {};
}

}  // namespace larkspur::platform
