#include "common/cli/key_file.hpp"

#include <sstream>

#include "common/core/file.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kMaxFileSize = 4 * kKiB;
constexpr size_t kChecksumDigitCount = 8;

std::string get_label(std::string_view kind) { return fmt::format("larkspur-{}-key", kind); }

std::string compute_checksum(const KeySeed& seed) {
  return compute_sha256({seed.get_view()}).to_hex().substr(0, kChecksumDigitCount);
}

}  // namespace

Result<> write_key_file(const std::filesystem::path& path, std::string_view kind,
                        const KeySeed& seed) {
  return write_file(path,
                    fmt::format("{} {} {} {}\n", get_label(kind), kFormatVersion, seed.to_hex(),
                                compute_checksum(seed)),
                    Overwrite::kNo);
}

Result<KeySeed> read_key_file(const std::filesystem::path& path, std::string_view kind) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileSize));
  std::istringstream fields{std::string(trim_text(text))};
  std::string label;
  int version = 0;
  std::string seed_text;
  std::string checksum;
  fields >> label >> version >> seed_text >> checksum;
  if (label != get_label(kind)) {
    return make_error(ErrorCode::kCorruptData, "key file '{}' does not start with {}",
                      path.string(), get_label(kind));
  }
  if (version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "key file '{}' has version {}, but this program reads version {}",
                      path.string(), version, kFormatVersion);
  }
  const auto seed = KeySeed::from_hex(seed_text);
  if (version == kFormatVersion && seed && checksum == compute_checksum(*seed)) return *seed;
  return make_error(ErrorCode::kCorruptData, "key file '{}' is truncated or has a wrong checksum",
                    path.string());
}

}  // namespace larkspur
