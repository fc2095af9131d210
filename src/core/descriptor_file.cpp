// The part of File that storage and the server programs call with Linux's descriptors and flags.
#include <fcntl.h>

#include <cerrno>

#include "core/file.hpp"
#include "platform/server_file.hpp"

namespace larkspur {

std::unexpected<Error> make_file_error(std::string_view verb, const std::filesystem::path& path) {
  return make_file_error({errno, std::generic_category()}, verb, path);
}

Result<File> File::open(const std::filesystem::path& path, int flags, FileMode mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return make_file_error("open", path);
  return File(descriptor, path);
}

void File::bypass_page_cache() const { platform::bypass_page_cache(handle_); }

}  // namespace larkspur
