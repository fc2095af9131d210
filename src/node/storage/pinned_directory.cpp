#include "node/storage/pinned_directory.hpp"

#include "common/platform/server_file.hpp"

namespace larkspur::storage {

Result<PinnedDirectory> PinnedDirectory::open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(File directory, File::open(path, FileAccess::kDirectory));
  return PinnedDirectory(std::move(directory));
}

Result<> PinnedDirectory::check_attached() const {
  if (platform::is_same_file(directory_->get_handle(), get_path())) return {};
  return make_error(ErrorCode::kIoError,
                    "'{}' was unmounted, moved or deleted; mount its disk again, and restart the "
                    "node if this error remains",
                    get_path().string());
}

Result<File> PinnedDirectory::open_file(const std::string& name, FileAccess access) const {
  auto handle = platform::open_child(directory_->get_handle(), name, access);
  if (handle) return File(std::move(*handle), get_path() / name);
  // Only the attached directory proves that a file is missing.
  RETURN_IF_ERROR(check_attached());
  return make_file_error(handle.error(), "open", get_path() / name);
}

bool PinnedDirectory::is_forbidden(const std::string& name) const {
  const auto handle = platform::open_child(directory_->get_handle(), name, FileAccess::kRead);
  return !handle && handle.error() == std::errc::permission_denied;
}

Result<> PinnedDirectory::remove_file(const std::string& name) const {
  return describe_failure(platform::remove_child(directory_->get_handle(), name), "delete",
                          get_path() / name);
}

}  // namespace larkspur::storage
