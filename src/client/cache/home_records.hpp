#pragma once

#include "client/archive/link.hpp"
#include "client/cache/disk_cache.hpp"
#include "client/catalog/ids.hpp"
#include "client/home/home_locks.hpp"

// What a home knows of its cache. Links and names are secret, so they are here and not in the
// cache. All methods block.
namespace larkspur::cache {

inline constexpr uint64_t kDefaultCapacityBytes = 10 * kGiB;

// What a command line changes of the settings.
struct CacheOptions {
  std::optional<std::filesystem::path> directory;
  std::optional<uint64_t> capacity_bytes;
};

struct PinRecord {
  std::string id;       // Also names its lists in the cache.
  std::string account;  // The home's own, or a team's.
  std::string name;     // NAME/PATH when it was pinned.
  LinkPath location;
  // The newest version of its project of which the cache has all directories.
  Link offline_link;
  std::filesystem::path cache_directory;
  uint64_t size = 0;
  bool is_complete = false;
  // Absent in a pin by link, and in one of an earlier release.
  std::optional<ProjectId> project_id{};
  uint64_t revision = 0;  // Only from an earlier release: the catalog's when it was pinned.
};

// The result is absolute, and has no symbolic link and no final separator.
std::filesystem::path normalize_directory(const std::filesystem::path& path);

class HomeRecords {
 public:
  explicit HomeRecords(std::filesystem::path home) : home_(std::move(home)) {}

  // Returns the last settings, or the defaults, with the changes of `options`.
  CacheSettings read_settings(const CacheOptions& options) const;
  // Returns what changes with the last settings, without an access of the cache.
  std::string read_settings_bytes() const;
  Result<> write_settings(const CacheSettings& settings) const;

  // Warns of a damaged record, and omits it.
  std::vector<PinRecord> list_pins() const;
  Result<> write_pin(const PinRecord& pin) const;
  // Fails with kNotFound if the pin was released.
  Result<PinRecord> reread_pin(const PinRecord& pin) const;
  // Excludes the other processes that change a pin's `offline_link`. Fails with kBusy.
  Result<LockFile> lock_pins() const;
  Result<> remove_pin(const PinRecord& pin) const;

 private:
  std::filesystem::path get_pin_path(const std::string& id) const;

  std::filesystem::path home_;
};

}  // namespace larkspur::cache
