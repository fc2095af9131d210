#include "client/home/home_locks.hpp"

#include "common/core/hash.hpp"
#include "common/sqlite/writer_lock.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxLockAttemptCount = 100;

Result<File> lock_path(const fs::path& path) {
  ASSIGN_OR_RETURN(File file, File::open(path, FileAccess::kCreate));
  RETURN_IF_ERROR(file.lock());
  return file;
}

bool is_busy(const Result<File>& lock) { return !lock && lock.error().code == ErrorCode::kBusy; }

}  // namespace

Result<LockFile> LockFile::acquire(const fs::path& path) {
  for (int attempt = 0; attempt < kMaxLockAttemptCount; ++attempt) {
    ASSIGN_OR_RETURN(File file, lock_path(path));
    // The previous holder may have removed the file between its opening and its locking here.
    ASSIGN_OR_RETURN(const platform::FileStatus locked, file.get_status());
    if (const auto named = platform::get_status(path, platform::FollowLink::kYes);
        named && named->file_id == locked.file_id)
      return LockFile(std::move(file));
  }
  return make_error(ErrorCode::kBusy, "'{}' is locked by another process", path.string());
}

LockFile::~LockFile() {
  std::error_code ignored;
  if (file_) fs::remove(file_->get_path(), ignored);
}

Result<File> register_computer(const fs::path& database_path, std::string_view system_id) {
  sqlite::WriterLock registration_lock(database_path, 60s);
  RETURN_IF_ERROR(registration_lock.acquire());
  const fs::path directory = get_parent_directory(database_path);
  const std::string prefix = database_path.filename().string() + "-user-";
  const std::string own_prefix =
      fmt::format("{}{:.16}-", prefix, compute_sha256({system_id}).to_hex());
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename().string();
    if (!name.starts_with(prefix) || name.starts_with(own_prefix)) continue;
    const Result<LockFile> unused = LockFile::acquire(entry->path());
    if (unused) continue;
    if (unused.error().code != ErrorCode::kBusy) return std::unexpected(unused.error());
    return make_error(ErrorCode::kBusy,
                      "another computer is using home '{}'; give each computer its own, with "
                      "`larkspur init --recovery-key`",
                      directory.string());
  }
  if (error) return make_file_error(error, "list", directory);
  for (int index = 0;; ++index) {
    Result<File> lock = lock_path(directory / (own_prefix + std::to_string(index)));
    if (!is_busy(lock)) return lock;
  }
}

}  // namespace larkspur
