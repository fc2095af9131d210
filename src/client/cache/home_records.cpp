#include "client/cache/home_records.hpp"

#include <spdlog/spdlog.h>

#include "client/cache/checksummed_bytes.hpp"
#include "common/core/file.hpp"
#include "common/protocol/signing.hpp"
#include "wire/cache.pb.h"

namespace larkspur::cache {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsFileName = "cache.settings";
constexpr const char* kPinDirectoryName = "pins";
constexpr const char* kPinExtension = ".pin";
constexpr size_t kMaxRecordSize = kMiB;

template <typename Record>
Result<Record> read_record(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, kMaxRecordSize));
  if (const auto content = verify_checksum(bytes)) return parse_message<Record>(*content);
  return make_error(ErrorCode::kCorruptData, "'{}' is damaged", path.string());
}

// A directory inside the home is stored as a relative path, so that the home can be moved.
std::string encode_directory(const fs::path& home, const fs::path& directory) {
  const fs::path relative = directory.lexically_relative(normalize_directory(home));
  return (relative.empty() || *relative.begin() == ".." ? directory : relative).string();
}

// It does not access `directory`, which may hang.
fs::path decode_directory(const fs::path& home, const std::string& directory) {
  return (normalize_directory(home) / directory / "").lexically_normal().parent_path();
}

Result<PinRecord> read_pin(const fs::path& home, const fs::path& path) {
  ASSIGN_OR_RETURN(const auto record, read_record<wire::PinRecord>(path));
  ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  ASSIGN_OR_RETURN(const Link offline_link, Link::from_text(record.offline_link()));
  return PinRecord{.id = path.stem().string(),
                   .account = record.account(),
                   .name = record.name(),
                   .location = {link, record.path()},
                   .offline_link = offline_link,
                   .cache_directory = decode_directory(home, record.cache_directory()),
                   .size = record.size(),
                   .is_complete = record.is_complete(),
                   .project_id = ProjectId::from_bytes(record.project_id()),
                   .revision = record.revision()};
}

}  // namespace

fs::path normalize_directory(const fs::path& path) {
  std::error_code error;
  const fs::path resolved = fs::weakly_canonical(fs::absolute(path, error), error);
  return error ? path : (resolved / "").parent_path();
}

CacheSettings HomeRecords::read_settings(const CacheOptions& options) const {
  CacheSettings settings{home_ / "cache", kDefaultCapacityBytes};
  if (const auto record = read_record<wire::CacheSettings>(home_ / kSettingsFileName)) {
    settings = {home_ / record->directory(), record->capacity_bytes()};
  } else if (record.error().code != ErrorCode::kNotFound) {
    spdlog::warn("ignoring the last settings of the cache: {}", record.error().message);
  }
  return {normalize_directory(options.directory.value_or(settings.directory)),
          options.capacity_bytes.value_or(settings.capacity_bytes)};
}

std::string HomeRecords::read_settings_bytes() const {
  return read_file(home_ / kSettingsFileName, kMaxRecordSize).value_or("");
}

Result<> HomeRecords::write_settings(const CacheSettings& settings) const {
  wire::CacheSettings record;
  record.set_directory(encode_directory(home_, settings.directory));
  record.set_capacity_bytes(settings.capacity_bytes);
  return write_file(home_ / kSettingsFileName, prepend_checksum(record.SerializeAsString()),
                    Overwrite::kYes);
}

std::vector<PinRecord> HomeRecords::list_pins() const {
  std::vector<PinRecord> pins;
  std::error_code error;
  for (fs::directory_iterator entry(home_ / kPinDirectoryName, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().extension() != kPinExtension) continue;
    if (Result<PinRecord> pin = read_pin(home_, entry->path())) {
      pins.push_back(*std::move(pin));
    } else {
      spdlog::warn("ignoring a pin: {}", pin.error().message);
    }
  }
  std::ranges::sort(pins, {}, &PinRecord::name);
  return pins;
}

Result<> HomeRecords::write_pin(const PinRecord& pin) const {
  wire::PinRecord record;
  record.set_account(pin.account);
  record.set_name(pin.name);
  record.set_link(pin.location.link.to_text());
  record.set_path(pin.location.path);
  record.set_offline_link(pin.offline_link.to_text());
  record.set_cache_directory(encode_directory(home_, pin.cache_directory));
  record.set_size(pin.size);
  record.set_is_complete(pin.is_complete);
  if (pin.project_id) record.set_project_id(pin.project_id->to_bytes());
  record.set_revision(pin.revision);
  RETURN_IF_ERROR(ensure_directory(home_ / kPinDirectoryName));
  return write_file(get_pin_path(pin.id), prepend_checksum(record.SerializeAsString()),
                    Overwrite::kYes);
}

Result<PinRecord> HomeRecords::reread_pin(const PinRecord& pin) const {
  return read_pin(home_, get_pin_path(pin.id));
}

Result<LockFile> HomeRecords::lock_pins() const { return LockFile::acquire(home_ / "pins.lock"); }

Result<> HomeRecords::remove_pin(const PinRecord& pin) const {
  std::error_code error;
  if (fs::remove(get_pin_path(pin.id), error); error)
    return make_file_error(error, "remove", get_pin_path(pin.id));
  return {};
}

fs::path HomeRecords::get_pin_path(const std::string& id) const {
  return home_ / kPinDirectoryName / (id + kPinExtension);
}

}  // namespace larkspur::cache
