#include "client/source_upload/copy_staging.hpp"

#include <fmt/format.h>

#include "client/archive/output_name.hpp"
#include "common/core/hash.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockName = "lock";
constexpr uint64_t kSampleSize = 4 * kKiB;

std::vector<std::string> list_names(const fs::path& path) {
  const auto directory = platform::open_file(path, FileAccess::kDirectory);
  if (!directory) return {};
  return platform::list_names(*directory).value_or(std::vector<std::string>());
}

Result<std::vector<SourceEntry>> list_staged_entries(const fs::path& staging_path) {
  SourceTraversal traversal(staging_path / kStagedCopyName, {}, nullptr, MetadataPolicy::kKeep,
                            WalkMode::kList, MountPointLog());
  std::vector<SourceEntry> entries;
  while (true) {
    ASSIGN_OR_RETURN(std::vector<SourceEntry> batch, traversal.read_batch());
    if (batch.empty()) return entries;
    std::ranges::move(batch, std::back_inserter(entries));
  }
}

// Returns nullopt unless `staged` are from the card of `record`. Otherwise returns the small files
// that have changed since, as the index of a camera does with each clip.
std::optional<std::vector<fs::path>> list_outdated_files(const std::vector<SourceEntry>& staged,
                                                         const SourceRecord& record) {
  std::map<std::string_view, const SourceEntry*> originals;
  for (const SourceEntry& entry : record.entries) originals[entry.relative_path] = &entry;
  std::vector<fs::path> outdated_paths;
  bool has_equal_clip = false;
  for (const SourceEntry& entry : staged) {
    const auto item = originals.find(entry.relative_path);
    if (item == originals.end() || item->second->metadata.type != entry.metadata.type)
      return std::nullopt;
    if (entry.size == 0) continue;
    const bool is_clip = entry.size >= kPieceSize;
    if (entry.size <= item->second->size &&
        has_same_sample(*item->second, entry.path, entry.size).value_or(false)) {
      has_equal_clip |= is_clip;
    } else if (is_clip) {
      return std::nullopt;
    } else {
      outdated_paths.emplace_back(entry.path);
    }
  }
  if (!has_equal_clip && !outdated_paths.empty()) return std::nullopt;
  return outdated_paths;
}

}  // namespace

// It lacks the name of the copy, which may get another number before it is complete.
std::string get_staging_name(const SourceIdentity& identity) {
  return fmt::format("{}{:.16}", kPartialPrefix,
                     compute_sha256({identity.fingerprint, identity.volume_id}).to_hex());
}

// Without locks, two runs for one card write the same bytes, and each rereads them.
Result<std::optional<LockFile>> lock_staging_directory(const fs::path& path) {
  Result<LockFile> lock = LockFile::acquire(path / kLockName);
  if (lock) return std::optional(*std::move(lock));
  if (lock.error().code == ErrorCode::kBusy || is_absent(path / kLockName))
    return std::unexpected(lock.error());
  return std::nullopt;
}

Result<> remove_staging_directory(const fs::path& path, std::optional<LockFile> lock) {
  for (const std::string& name : list_names(path)) {
    if (name != kLockName || !lock)
      RETURN_IF_ERROR(describe_failure(platform::remove_tree(path / name), "delete", path / name));
  }
  // FUSE and Windows keep an open file in its directory. Another command may then take the lock.
  lock.reset();
  if (!is_absent(path / kLockName)) return {};
  return describe_failure(platform::remove_tree(path), "delete", path);
}

Result<> discard_partial_copy(const fs::path& directory, const SourceIdentity& identity) {
  const fs::path path = directory / get_staging_name(identity);
  if (is_absent(path)) return {};
  ASSIGN_OR_RETURN(std::optional<LockFile> lock, lock_staging_directory(path));
  return remove_staging_directory(path, std::move(lock));
}

std::string adopt_partial_copy(const fs::path& directory, const SourceRecord& record) {
  const std::string own_name = get_staging_name(record.identity);
  std::vector<std::string> descriptions;
  for (const std::string& name : list_names(directory)) {
    const fs::path path = directory / name;
    if (!name.starts_with(kPartialPrefix) || name.size() != own_name.size() || name == own_name ||
        is_absent(path / kStagedCopyName)) {
      continue;
    }
    auto lock = lock_staging_directory(path);
    if (!lock) continue;
    const auto staged = list_staged_entries(path);
    if (!staged) continue;
    if (const auto outdated_paths = list_outdated_files(*staged, record);
        outdated_paths && is_absent(directory / own_name)) {
      for (const fs::path& outdated_path : *outdated_paths)
        std::ignore = platform::remove_tree(outdated_path);
      lock->reset();
      if (rename_sibling(name, directory / own_name, Overwrite::kNo)) continue;
    }
    uint64_t size = 0;
    for (const SourceEntry& entry : *staged) size += entry.size;
    descriptions.push_back(fmt::format("'{}' ({})", path.string(), format_size(size)));
  }
  if (descriptions.empty()) return "";
  return fmt::format(
      "an interrupted copy of other files has left {}; repeat that copy, or delete the directory",
      fmt::join(descriptions, " and "));
}

Result<bool> has_same_sample(const SourceEntry& file, const fs::path& copy_path, uint64_t size) {
  std::string expected(std::min(size, kSampleSize), '\0');
  std::string actual = expected;
  const uint64_t offset = (size - expected.size()) / 2;
  RETURN_IF_ERROR(read_source_range(file, offset, expected));
  ASSIGN_OR_RETURN(const File copy, File::open(copy_path, FileAccess::kReadRegular));
  ASSIGN_OR_RETURN(const size_t read_size, copy.read_at(offset, actual));
  return read_size == actual.size() && expected == actual;
}

}  // namespace larkspur
