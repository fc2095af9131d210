#include "node/storage/file_state_store.hpp"

#include <spdlog/spdlog.h>

#include "common/core/file.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

constexpr uint16_t kFormatVersion = 1;
constexpr size_t kMaxFileSize = 64 * kMiB;
constexpr size_t kHeaderSize = Digest::kSize + sizeof(kFormatVersion);

Result<std::string> read_value(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, kMaxFileSize));
  if (bytes.size() < kHeaderSize ||
      !bytes.starts_with(
          compute_sha256({std::string_view(bytes).substr(Digest::kSize)}).get_view())) {
    spdlog::warn("ignoring '{}': it has a wrong checksum", path.string());
    return make_error(ErrorCode::kNotFound, "'{}' has a wrong checksum", path.string());
  }
  const auto version = decode_big_endian<uint16_t>(&bytes[Digest::kSize]);
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "'{}' has format version {}, but this program supports version {}",
                      path.string(), version, kFormatVersion);
  }
  return bytes.substr(kHeaderSize);
}

Result<> write_value(const storage::PinnedDirectory& parent, const std::filesystem::path& path,
                     const std::string& value) {
  if (kHeaderSize + value.size() > kMaxFileSize) {
    return make_error(ErrorCode::kInvalidArgument, "the value of '{}' has {} bytes, limit is {}",
                      path.string(), value.size(), kMaxFileSize - kHeaderSize);
  }
  RETURN_IF_ERROR(parent.check_attached());
  RETURN_IF_ERROR(ensure_directory(path.parent_path()));
  const std::string content = encode_big_endian(kFormatVersion) + value;
  return write_file(path, compute_sha256({content}).to_bytes() + content, Overwrite::kYes);
}

}  // namespace

Task<Result<std::string>> FileStateStore::load_value(std::string name) {
  return offloader_.run([path = directory_ / name] { return read_value(path); });
}

Task<Result<>> FileStateStore::save_value(std::string name, std::string value) {
  return offloader_.run([parent = parent_, path = directory_ / name, value = std::move(value)] {
    return write_value(parent, path, value);
  });
}

}  // namespace larkspur
