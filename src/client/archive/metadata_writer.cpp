#include "client/archive/metadata_writer.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kModeAttribute = "permissions";
constexpr std::string_view kTimeAttribute = "modification time";
constexpr std::string_view kLinkAttribute = "symbolic link";
constexpr FileMode kOwnerBits = 0700;
// FAT rounds a modification time by up to this much.
constexpr int64_t kTimeResolutionSeconds = 2;

}  // namespace

Result<> MetadataWriter::set_file_metadata(const File& file, const Metadata& metadata) {
  RETURN_IF_ERROR(set_time(file, metadata));
  const FileMode mode = metadata.mode & ~platform::get_umask();
  return record_outcome(platform::set_mode(file.get_handle(), mode), kModeAttribute,
                        file.get_path());
}

Result<> MetadataWriter::set_directory_metadata(const File& directory, const Metadata& metadata) {
  RETURN_IF_ERROR(set_time(directory, metadata));
  const FileMode denied_bits = kOwnerBits & ~metadata.mode;
  if (denied_bits == 0) return {};
  ASSIGN_OR_RETURN(const platform::FileStatus status, directory.get_status());
  return record_outcome(platform::set_mode(directory.get_handle(), status.mode & ~denied_bits),
                        kModeAttribute, directory.get_path());
}

Result<> MetadataWriter::create_symbolic_link(const File& directory, const std::string& name,
                                              const Metadata& metadata, bool may_exist) {
  const std::filesystem::path path = directory.get_path() / name;
  if (!may_exist || platform::read_symbolic_link(path) != metadata.link_target) {
    const auto result =
        platform::create_symbolic_link(directory.get_handle(), name, metadata.link_target);
    if (!result) return record_outcome(result, kLinkAttribute, path);
  }
  const auto& time = metadata.modification_time;
  if (!time) return {};
  return record_outcome(
      platform::set_link_time(directory.get_handle(), name, {time->seconds, time->nanoseconds}),
      kTimeAttribute, path);
}

std::vector<std::string> MetadataWriter::list_warnings() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> warnings;
  for (const auto& [attribute, loss] : losses_) {
    warnings.push_back(fmt::format("the destination cannot keep the {} of '{}'", attribute,
                                   loss.first_path.string()));
    if (loss.path_count > 1) warnings.back() += fmt::format(" and of {} more", loss.path_count - 1);
  }
  return warnings;
}

Result<> MetadataWriter::set_time(const File& file, const Metadata& metadata) {
  const auto& time = metadata.modification_time;
  if (!time) return {};
  auto result =
      platform::set_modification_time(file.get_handle(), {time->seconds, time->nanoseconds});
  // A file system clamps a time outside its range, such as 1970 on exFAT, without an error.
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  const int64_t stored_seconds = status.modification_time.seconds;
  if (result && (time->seconds < stored_seconds - kTimeResolutionSeconds ||
                 time->seconds > stored_seconds + kTimeResolutionSeconds)) {
    result = platform::make_failure(std::errc::not_supported);
  }
  return record_outcome(result, kTimeAttribute, file.get_path());
}

Result<> MetadataWriter::record_outcome(const platform::SystemResult<>& result,
                                        std::string_view attribute,
                                        const std::filesystem::path& path) {
  if (result) return {};
  // An SMB server denies a change of attributes with EACCES. For a link, that error means that the
  // directory is not writable.
  const bool is_denied =
      result.error() == std::errc::permission_denied && attribute != kLinkAttribute;
  if (!is_denied && !is_unsupported_feature(result.error())) {
    return make_file_error(result.error(), fmt::format("write the {} of", attribute), path);
  }
  const std::scoped_lock lock(mutex_);
  if (Loss& loss = losses_[attribute]; ++loss.path_count == 1) {
    loss.first_path = path;
  }
  return {};
}

}  // namespace larkspur
