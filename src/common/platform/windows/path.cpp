#include <array>

#include "common/platform/directory.hpp"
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

}  // namespace

std::wstring get_final_path(const FileHandle& file) {
  return read_text([&](wchar_t* text, DWORD size) {
    return GetFinalPathNameByHandleW(get_handle(file), text, size, VOLUME_NAME_DOS);
  });
}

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
  const std::wstring resolved = get_final_path(FileHandle(reinterpret_cast<intptr_t>(handle)));
  return remove_verbatim_prefix(resolved.empty() ? verbatim_path : resolved);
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

std::string get_insertion_id(const fs::path& /*path*/) { return ""; }

std::string get_volume_id(const fs::path& path) {
  // It is the volume's serial number.
  const auto status = get_status(path, FollowLink::kYes);
  return status ? std::to_string(status->file_system_id) : "";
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

SystemResult<> remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(make_verbatim_path(path), error);
  if (error) return std::unexpected(error);
  return {};
}

}  // namespace larkspur::platform
