#include "common/platform/directory.hpp"

#include <array>
#include <cstring>

#include "common/platform/mount_configuration.hpp"
#include "common/platform/share.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

constexpr size_t kListingBufferSize = 64 * 1024;
constexpr auto kInvalidParameterStatus = static_cast<NTSTATUS>(STATUS_INVALID_PARAMETER);

// Returns false if Windows would read a directory or a stream into one component of `name`.
bool is_confined_name(std::string_view name) { return !name.contains('\\') && !name.contains(':'); }

std::wstring convert_name(const std::string& name) {
  return name == "." ? L"" : std::filesystem::path(name).make_preferred().native();
}

NTSTATUS rename_file(const FileHandle& file, HANDLE directory, const std::wstring& name,
                     Overwrite overwrite) {
  const size_t name_size = name.size() * sizeof(wchar_t);
  std::vector<char> buffer(sizeof(FILE_RENAME_INFORMATION) + name_size);
  auto& request = *reinterpret_cast<FILE_RENAME_INFORMATION*>(buffer.data());
  request.ReplaceIfExists = overwrite == Overwrite::kYes;
  request.RootDirectory = directory;
  request.FileNameLength = name_size;
  std::memcpy(&buffer[offsetof(FILE_RENAME_INFORMATION, FileName)], name.data(), name_size);
  IO_STATUS_BLOCK outcome{};
  return NtSetInformationFile(get_handle(file), &outcome, &request, buffer.size(),
                              FileRenameInformation);
}

SystemResult<FileHandle> open_without_link(const FileHandle& directory, const std::string& name,
                                           ACCESS_MASK access, ULONG disposition, ULONG options) {
  access |= FILE_READ_ATTRIBUTES;
  if (name == ".") return open_relative(directory, name, access, disposition, options);
  auto file =
      open_relative(directory, name, access, disposition, options | FILE_OPEN_REPARSE_POINT);
  FILE_BASIC_INFO basic{};
  if (file &&
      !GetFileInformationByHandleEx(get_handle(*file), FileBasicInfo, &basic, sizeof(basic))) {
    return get_last_error();
  }
  if ((basic.FileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) == 0) return file;
  if (is_link(*file)) return make_windows_failure(ERROR_STOPPED_ON_SYMLINK);
  // The content of any other reparse point comes from its filter driver.
  return open_relative(*file, ".", access, FILE_OPEN, options);
}

}  // namespace

SystemResult<FileHandle> open_relative(const FileHandle& directory, const std::string& name,
                                       ACCESS_MASK access, ULONG disposition, ULONG options) {
  if (!is_confined_name(name)) return make_windows_failure(ERROR_INVALID_NAME);
  std::wstring wide_name = convert_name(name);
  const auto size = static_cast<USHORT>(wide_name.size() * sizeof(wchar_t));
  UNICODE_STRING object_name{size, size, wide_name.data()};
  OBJECT_ATTRIBUTES attributes{.Length = sizeof(attributes),
                               .RootDirectory = get_handle(directory),
                               .ObjectName = &object_name,
                               .Attributes = OBJ_CASE_INSENSITIVE};
  HANDLE handle = nullptr;
  IO_STATUS_BLOCK outcome{};
  const NTSTATUS status = NtCreateFile(&handle, access | SYNCHRONIZE, &attributes, &outcome,
                                       nullptr, FILE_ATTRIBUTE_NORMAL, kShareAll, disposition,
                                       options | FILE_SYNCHRONOUS_IO_NONALERT, nullptr, 0);
  if (!NT_SUCCESS(status)) return make_windows_failure(RtlNtStatusToDosError(status));
  return FileHandle(reinterpret_cast<intptr_t>(handle));
}

SystemResult<FileHandle> open_child(const FileHandle& directory, const std::string& name,
                                    FileAccess access) {
  const auto open = [&](ACCESS_MASK write_access, ULONG disposition, ULONG options) {
    return open_without_link(directory, name, FILE_GENERIC_READ | write_access, disposition,
                             options);
  };
  switch (access) {
    case FileAccess::kRead:
    case FileAccess::kReadRegular:
      return open(0, FILE_OPEN, FILE_NON_DIRECTORY_FILE);
    case FileAccess::kReadUncached:
      return open(0, FILE_OPEN, FILE_NON_DIRECTORY_FILE | FILE_NO_INTERMEDIATE_BUFFERING);
    case FileAccess::kUpdate:
      return open(FILE_GENERIC_WRITE, FILE_OPEN, FILE_NON_DIRECTORY_FILE);
    case FileAccess::kCreate:
      return open(FILE_GENERIC_WRITE, FILE_OPEN_IF, FILE_NON_DIRECTORY_FILE);
    case FileAccess::kCreateNew:
      return open(FILE_GENERIC_WRITE, FILE_CREATE, FILE_NON_DIRECTORY_FILE);
    case FileAccess::kDirectory:
      return open(0, FILE_OPEN, FILE_DIRECTORY_FILE);
  }
  std::unreachable();
}

SystemResult<FileHandle> open_for_lookup(const FileHandle& directory, const std::string& name) {
  return open_without_link(directory, name, FILE_TRAVERSE, FILE_OPEN, FILE_DIRECTORY_FILE);
}

SystemResult<> create_child_directory(const FileHandle& directory, const std::string& name,
                                      FileMode /*mode*/) {
  const auto child =
      open_relative(directory, name, FILE_LIST_DIRECTORY, FILE_CREATE, FILE_DIRECTORY_FILE);
  if (!child) return std::unexpected(child.error());
  return {};
}

SystemResult<> create_directory(const std::filesystem::path& path, FileMode mode) {
  const auto permissions = Permissions::create(mode);
  if (!permissions) return std::unexpected(permissions.error());
  SECURITY_ATTRIBUTES security = permissions->get_attributes();
  return check_call(CreateDirectoryW(make_verbatim_path(path).c_str(), &security));
}

SystemResult<> create_symbolic_link(const FileHandle& /*directory*/, const std::string& /*name*/,
                                    const std::string& /*target*/) {
  return make_failure(std::errc::not_supported);
}

SystemResult<> set_link_time(const FileHandle& /*directory*/, const std::string& /*name*/,
                             Timestamp /*time*/) {
  return make_failure(std::errc::not_supported);
}

SystemResult<> make_writable(const FileHandle& directory, const std::string& name) {
  const auto file = open_without_link(directory, name, FILE_WRITE_ATTRIBUTES, FILE_OPEN, 0);
  return file ? set_mode(*file, 0600) : std::unexpected(file.error());
}

SystemResult<> rename_child(const FileHandle& old_directory, const std::string& old_name,
                            const FileHandle& new_directory, const std::string& new_name,
                            Overwrite overwrite) {
  if (!is_confined_name(new_name)) return make_windows_failure(ERROR_INVALID_NAME);
  const auto file =
      open_relative(old_directory, old_name, DELETE, FILE_OPEN, FILE_OPEN_REPARSE_POINT);
  if (!file) return std::unexpected(file.error());
  NTSTATUS status =
      rename_file(*file, get_handle(new_directory), convert_name(new_name), overwrite);
  if (status == kInvalidParameterStatus) {
    // A share accepts no name that is relative to a handle (MS-FSCC, FileRenameInformation). The
    // kernel's prefix for a drive's path is \??\ where that of Win32 is \\?\ .
    std::wstring path = get_final_path(new_directory);
    if (path.empty()) return get_last_error();
    path[1] = L'?';
    if (!path.ends_with(L'\\')) path += L'\\';
    status = rename_file(*file, nullptr, path + convert_name(new_name), overwrite);
  }
  if (!NT_SUCCESS(status)) return make_windows_failure(RtlNtStatusToDosError(status));
  return {};
}

SystemResult<std::vector<std::string>> list_names(const FileHandle& directory) {
  std::vector<std::string> names;
  std::vector<char> buffer(kListingBufferSize);
  for (auto query = FileIdBothDirectoryRestartInfo;
       GetFileInformationByHandleEx(get_handle(directory), query, buffer.data(), buffer.size());
       query = FileIdBothDirectoryInfo) {
    for (const char* position = buffer.data(); position != nullptr;) {
      const auto& entry = *reinterpret_cast<const FILE_ID_BOTH_DIR_INFO*>(position);
      const std::wstring_view name(entry.FileName, entry.FileNameLength / sizeof(wchar_t));
      if (name != L"." && name != L"..") names.push_back(std::filesystem::path(name).string());
      position = entry.NextEntryOffset == 0 ? nullptr : position + entry.NextEntryOffset;
    }
  }
  // The root of an empty drive has not even the entry ".".
  if (GetLastError() == ERROR_NO_MORE_FILES || GetLastError() == ERROR_FILE_NOT_FOUND) return names;
  return get_last_error();
}

bool decomposes_names(const FileHandle& /*directory*/) { return false; }

// A directory for a drive is a junction, also while that drive is absent.
MountConfiguration read_mount_configuration() { return {}; }

bool is_designated_mount_point(const std::filesystem::path& /*resolved_path*/) { return false; }

std::vector<std::filesystem::path> list_mount_points() {
  std::vector<std::filesystem::path> paths;
  std::array<wchar_t, MAX_PATH> volume{};
  const HANDLE search = FindFirstVolumeW(volume.data(), volume.size());
  if (search == INVALID_HANDLE_VALUE) return paths;
  do {
    std::vector<wchar_t> text(kListingBufferSize);
    DWORD size = 0;
    if (!GetVolumePathNamesForVolumeNameW(volume.data(), text.data(), text.size(), &size)) continue;
    // Each path ends with a separator and a null character, and an empty one ends the list.
    for (const wchar_t* path = text.data(); *path != L'\0'; path += std::wcslen(path) + 1)
      paths.push_back(std::filesystem::path(path).parent_path());
  } while (FindNextVolumeW(search, volume.data(), volume.size()));
  FindVolumeClose(search);
  return paths;
}

// Only a symbolic link leads from a directory to a share.
std::set<std::filesystem::path> list_share_mount_points() { return {}; }

FileSystemTraits get_file_system_traits(const FileHandle& directory) {
  FileSystemTraits traits{.name_rules = NameRules::kWindows};
  FILE_FS_SIZE_INFORMATION sizes{};
  IO_STATUS_BLOCK outcome{};
  NtQueryVolumeInformationFile(get_handle(directory), &outcome, &sizes, sizeof(sizes),
                               FileFsSizeInformation);
  if (sizes.TotalAllocationUnits.QuadPart > 0) {
    traits.free_size = sizes.AvailableAllocationUnits.QuadPart * sizes.SectorsPerAllocationUnit *
                       sizes.BytesPerSector;
  }
  return traits;
}

SystemResult<> sync_file_system(const FileHandle& /*directory*/) {
  return make_failure(std::errc::not_supported);
}

}  // namespace larkspur::platform
