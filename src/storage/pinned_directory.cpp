#include "storage/pinned_directory.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace larkspur::storage {

Result<PinnedDirectory> PinnedDirectory::open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(File directory, File::open(path, O_RDONLY | O_DIRECTORY));
  return PinnedDirectory(std::move(directory));
}

Result<> PinnedDirectory::check_attached() const {
  struct stat pinned{};
  struct stat current{};
  if (fstat(directory_->get_descriptor(), &pinned) == 0 &&
      stat(get_path().c_str(), &current) == 0 && pinned.st_dev == current.st_dev &&
      pinned.st_ino == current.st_ino) {
    return {};
  }
  return make_error(ErrorCode::kIoError,
                    "'{}' was unmounted, moved or deleted; mount its disk again, and restart the "
                    "node if this error remains",
                    get_path().string());
}

Result<File> PinnedDirectory::open_file(const std::string& name, int flags) const {
  std::filesystem::path path = get_path() / name;
  const int descriptor =
      openat(directory_->get_descriptor(), name.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor >= 0) return File(descriptor, std::move(path));
  const auto error = make_file_error("open", path);
  // Only the attached directory proves that a file is missing.
  RETURN_IF_ERROR(check_attached());
  return error;
}

Result<> PinnedDirectory::remove_file(const std::string& name) const {
  const std::filesystem::path path = get_path() / name;
  if (unlinkat(directory_->get_descriptor(), name.c_str(), 0) == 0) return {};
  return make_file_error("delete", path);
}

}  // namespace larkspur::storage
