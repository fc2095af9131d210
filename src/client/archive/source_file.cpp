#include "client/archive/source_file.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kUnreadablePrefix = "cannot read '";

bool names_system_error(const Error& error, std::errc code) {
  return error.message.contains("': " + std::make_error_code(code).message());
}

Result<File> open_source_file(const SourceEntry& entry, FileAccess access) {
  auto handle = platform::open_file(entry.path, access);
  if (handle) return File(*std::move(handle), entry.path);
  if (handle.error() == std::errc::no_such_file_or_directory) return make_changed_error(entry);
  if (handle.error() != std::errc::not_supported) {
    return make_unreadable_error(entry.path, handle.error());
  }
  return make_error(ErrorCode::kSourceUnreadable,
                    "cannot read '{}' from its device: the file system refuses uncached reads",
                    entry.path);
}

// `has_all_bytes` says whether the read returned the expected size.
Result<> check_unchanged(const SourceEntry& entry, const File& file, bool has_all_bytes) {
  const auto status = platform::get_status(file.get_handle());
  if (!status) return make_unreadable_error(entry.path, status.error());
  if (has_all_bytes && compute_fingerprint(entry.relative_path, *status) == entry.fingerprint)
    return {};
  return make_changed_error(entry);
}

Result<> evict_device(const SourceEntry& entry, const std::filesystem::path& device_path) {
  const auto device = platform::open_file(device_path, FileAccess::kReadRegular);
  const auto result =
      device ? platform::evict_cached_pages(*device) : std::unexpected(device.error());
  if (result) return {};
  return make_error(ErrorCode::kSourceUnreadable,
                    "cannot read '{0}' from its device: its FUSE driver reads '{1}' through a "
                    "cache that this user cannot empty ({2}); mount the drive with a kernel "
                    "driver, such as ntfs3 or exfat, or give this user read access to '{1}'",
                    entry.path, device_path.string(), result.error().message());
}

}  // namespace

uint64_t combine_hashes(std::initializer_list<uint64_t> values) {
  return std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(values.begin()), values.size() * sizeof(uint64_t)});
}

// Omits the inode number, which FAT and exFAT assign anew when an inode leaves the cache, and the
// mode, which there depends on the mount.
uint64_t compute_fingerprint(const std::string& relative_path, const platform::FileStatus& status) {
  return std::hash<std::string>()(
      fmt::format("{} {} {} {} {} {} {}", std::to_underlying(status.type), status.size,
                  status.modification_time.seconds, status.modification_time.nanoseconds,
                  status.change_time.seconds, status.change_time.nanoseconds, relative_path));
}

std::unexpected<Error> make_changed_error(const SourceEntry& entry) {
  const bool is_directory = entry.metadata.type == EntryType::kDirectory;
  return make_error(ErrorCode::kSourceChanged, "{}'{}' changed while it was being read",
                    is_directory ? "the entries of " : "", entry.path);
}

std::unexpected<Error> make_unreadable_error(const std::string& path, std::error_code error) {
  return make_error(ErrorCode::kSourceUnreadable, "{}{}': {}", kUnreadablePrefix, path,
                    error.message());
}

bool names_denied_path(const Error& error) {
  return names_system_error(error, std::errc::permission_denied);
}

bool names_only_io_errors(const Error& error) {
  if (!error.message.starts_with(kUnreadablePrefix) || names_denied_path(error)) return false;
  if (names_system_error(error, std::errc::io_error)) return true;
  return !names_system_error(error, std::errc::operation_not_permitted) &&
         !names_system_error(error, std::errc::no_such_file_or_directory) &&
         !names_system_error(error, std::errc::not_a_directory);
}

Result<> read_source_range(const SourceEntry& file, uint64_t offset, std::span<char> buffer) {
  if (file.read_range) {
    ASSIGN_OR_RETURN(const Payload bytes, file.read_range(offset, buffer.size()));
    bytes.get_bytes().copy(buffer.data(), buffer.size());
    return {};
  }
  ASSIGN_OR_RETURN(const File input, open_source_file(file, FileAccess::kReadRegular));
  const auto count = input.read_at(offset, buffer);
  if (!count) return make_error(ErrorCode::kSourceUnreadable, "{}", count.error().message);
  return check_unchanged(file, input, *count == buffer.size());
}

Result<Payload> read_source_uncached(const SourceEntry& file, uint64_t offset, size_t size) {
  if (file.read_range) return file.read_range(offset, size);
  ASSIGN_OR_RETURN(const File input, open_source_file(file, FileAccess::kReadUncached));
  const size_t padding_size = offset % kDirectIoAlignment;
  const size_t required_size = padding_size + size;
  const size_t block_count = (required_size + kDirectIoAlignment - 1) / kDirectIoAlignment;
  PayloadBuffer buffer(block_count * kDirectIoAlignment, kDirectIoAlignment);
  size_t done_size = 0;
  // A read that ends inside a block has reached the end of the file.
  while (done_size < required_size && done_size % kDirectIoAlignment == 0) {
    const auto count = platform::read_some_at(input.get_handle(), offset - padding_size + done_size,
                                              buffer.get_span().subspan(done_size));
    if (!count) return make_unreadable_error(file.path, count.error());
    if (*count == 0) break;
    done_size += *count;
  }
  RETURN_IF_ERROR(check_unchanged(file, input, done_size >= required_size));
  return std::move(buffer).to_payload().get_slice(padding_size, size);
}

Result<> CacheEvictor::evict_file(const SourceEntry& file) {
  ASSIGN_OR_RETURN(const File input, open_source_file(file, FileAccess::kReadRegular));
  const auto status = platform::get_status(input.get_handle());
  if (!status) return make_unreadable_error(file.path, status.error());
  if (const auto result = platform::evict_cached_pages(input.get_handle()); !result) {
    return make_unreadable_error(file.path, result.error());
  }
  if (evicted_file_system_ids_.contains(status->file_system_id)) return {};
  auto devices = platform::list_cached_devices(input.get_handle());
  if (!devices && devices.error() == std::errc::not_supported) {
    // Above the layer that cannot be emptied, a FUSE driver's device keeps its failed writes.
    if (const auto path = platform::find_fuse_device(input.get_handle()))
      std::ignore = evict_device(file, *path);
    devices.emplace();
  }
  if (!devices) return make_unreadable_error(file.path, devices.error());
  for (const std::filesystem::path& path : *devices) RETURN_IF_ERROR(evict_device(file, path));
  evicted_file_system_ids_.insert(status->file_system_id);
  return {};
}

}  // namespace larkspur
