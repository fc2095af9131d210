#include "ledger/app/backup.hpp"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>
#include <regex>

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/core/random.hpp"
#include "common/core/scope_exit.hpp"
#include "common/platform/server_process.hpp"
#include "common/transport/asio_loop.hpp"
#include "ledger/accounting/backup_update.hpp"
#include "ledger/accounting/paged_check.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/app/backup_verification.hpp"
#include "ledger/services/ledger.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::ledger_app {
namespace {

namespace fs = std::filesystem;

Result<std::shared_ptr<Database>> open_existing_database(
    const LedgerDirectory& directory, const std::string& database_url,
    CreateDatabase mode = CreateDatabase::kReadOnly) {
  ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
  ASSIGN_OR_RETURN(const std::string url, directory.resolve_database_url(database_url));
  return open_ledger_database(url, network.id, mode);
}

using CommitHook = std::function<Result<>()>;

// Returns the state of the copy. Calls `before_commit`, if any, once only the last commit remains.
Result<accounting::RestoreState> copy_rows(Database& source, const std::string& destination_url,
                                           const CommitHook& before_commit) {
  ASSIGN_OR_RETURN(const auto destination, Database::from_url(destination_url));
  accounting::RestoreState state{};
  const auto copy_from = [&](sql::Connection& reader) {
    const auto copy_to = [&](sql::Connection& writer) -> Result<> {
      RETURN_IF_ERROR(accounting::copy_and_mark_tables(reader, writer));
      RETURN_IF_ERROR(source.check_unchanged());
      ASSIGN_OR_RETURN(state, accounting::get_restore_state(writer));
      return before_commit ? before_commit() : Result<>();
    };
    return destination->run_transaction(sql::Access::kWrite, copy_to, sql::kScanTimeout);
  };
  RETURN_IF_ERROR(source.run_transaction(sql::Access::kRead, copy_from, sql::kScanTimeout));
  return state;
}

Result<accounting::RestoreState> mark_sqlite_copy(const std::string& path) {
  ASSIGN_OR_RETURN(const auto copy, Database::from_url(std::string(sql::kSqliteScheme) + path));
  accounting::RestoreState state{};
  const auto mark = [&](sql::Connection& connection) -> Result<> {
    RETURN_IF_ERROR(accounting::mark_copy(connection));
    ASSIGN_OR_RETURN(state, accounting::get_restore_state(connection));
    return {};
  };
  RETURN_IF_ERROR(copy->run_transaction(sql::Access::kWrite, mark));
  return state;
}

Result<> restrict_to_owner(const std::string& path) {
  std::error_code error;
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write, error);
  if (!error) return {};
  return make_system_error(error.value(), fmt::format("cannot set the mode of '{}'", path));
}

// VACUUM INTO verifies the structure of every page, but the disk copies a file many times faster.
Result<> copy_sqlite_file(const fs::path& source_path, const std::string& path) {
  std::error_code error;
  fs::copy_file(source_path, path, fs::copy_options::overwrite_existing, error);
  if (error)
    return make_system_error(error.value(),
                             fmt::format("cannot copy '{}' to '{}'", source_path.string(), path));
  return restrict_to_owner(path);
}

// From one SQLite file to a new one, whole tables are copied, which is many times faster than rows.
Result<accounting::RestoreState> copy_database(Database& source, const std::string& source_url,
                                               const std::string& url,
                                               uint64_t max_verified_size = UINT64_MAX,
                                               const CommitHook& before_commit = {}) {
  if (!source_url.starts_with(sql::kSqliteScheme) || !url.starts_with(sql::kSqliteScheme))
    return copy_rows(source, url, before_commit);
  const std::string path = fs::absolute(url.substr(sql::kSqliteScheme.size()));
  if (!is_absent(path) || !is_absent(path + "-wal")) return copy_rows(source, url, before_commit);

  const std::string partial_path = path + kPartialCopySuffix;
  const auto remove_partial_files = [&] {
    std::error_code ignored;
    for (const char* suffix : {"", "-wal", "-shm", "-journal", "-lock"})
      fs::remove(partial_path + suffix, ignored);
  };
  remove_partial_files();
  const ScopeExit remove_partial(remove_partial_files);
  RETURN_IF_ERROR(write_file(partial_path, "", Overwrite::kNo));
  std::error_code error;
  const fs::path source_path = fs::canonical(source_url.substr(sql::kSqliteScheme.size()), error);
  const bool copies_file = fs::file_size(source_path, error) > max_verified_size &&
                           is_absent(source_path.string() + "-wal");
  RETURN_IF_ERROR(copies_file ? copy_sqlite_file(source_path, partial_path)
                              : source.copy_to_file(partial_path));
  RETURN_IF_ERROR(source.check_unchanged());
  ASSIGN_OR_RETURN(const auto state, mark_sqlite_copy(partial_path));
  if (!is_absent(partial_path + "-wal"))
    return make_error(ErrorCode::kIoError, "cannot finish writing '{}'", partial_path);
  ASSIGN_OR_RETURN(const File file, File::open(partial_path, FileAccess::kRead));
  RETURN_IF_ERROR(file.sync());
  RETURN_IF_ERROR(rename_sibling(fs::path(partial_path).filename(), path, Overwrite::kNo));
  return state;
}

Result<> require_unused_file(const std::string& path) {
  if (is_absent(path + "-wal")) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' has a -wal file, so a process uses it or has crashed; restore it "
                    "without --move",
                    path);
}

// The moved file becomes the live database, so no other name or process may reach it.
Result<> require_movable_file(const std::string& path) {
  std::error_code error;
  if (!fs::is_regular_file(fs::symlink_status(path, error)) ||
      fs::hard_link_count(path, error) != 1)
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is a symbolic link or has another hard link; restore it without --move",
                      path);
  return require_unused_file(path);
}

// Two mounts of one file system refuse a rename too, so this tries one.
Result<> require_same_file_system(const std::string& source_path, const std::string& path) {
  const fs::path probe_path = fs::absolute(source_path + ".probe");
  const std::string moved_path = path + ".probe";
  const ScopeExit remove_probe([&] {
    std::error_code ignored;
    fs::remove(probe_path, ignored);
    fs::remove(moved_path, ignored);
  });
  Result<> result = write_file(probe_path, "", Overwrite::kYes);
  if (result) result = rename_sibling(probe_path, moved_path, Overwrite::kYes);
  if (!result) result.error().message += "; --move needs the backup on the database's file system";
  return result;
}

// The rename is the last step, so an interruption leaves a whole backup or a whole database.
Result<accounting::RestoreState> move_database(const LedgerDirectory& backup,
                                               const std::string& source_url,
                                               const std::string& url) {
  if (!source_url.starts_with(sql::kSqliteScheme) || !url.starts_with(sql::kSqliteScheme))
    return make_error(ErrorCode::kInvalidArgument, "--move needs an SQLite database");
  const std::string source_path = source_url.substr(sql::kSqliteScheme.size());
  const std::string path = fs::absolute(url.substr(sql::kSqliteScheme.size()));
  if (!is_absent(path) || !is_absent(path + "-wal"))
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' or its -wal file exists; move them away first", path);
  RETURN_IF_ERROR(require_movable_file(source_path));
  RETURN_IF_ERROR(require_same_file_system(source_path, path));
  RETURN_IF_ERROR(restrict_to_owner(source_path));
  RETURN_IF_ERROR(remove_checksum(backup));
  ASSIGN_OR_RETURN(const auto state, mark_sqlite_copy(source_path));
  RETURN_IF_ERROR(require_unused_file(source_path));
  RETURN_IF_ERROR(rename_sibling(fs::absolute(source_path), path, Overwrite::kNo));
  spdlog::warn("the backup was moved; once the ledger serves, write a new backup");
  return state;
}

Result<File> lock_directory(const fs::path& path) {
  ASSIGN_OR_RETURN(File directory, File::open(path, FileAccess::kRead));
  RETURN_IF_ERROR(directory.lock());
  return directory;
}

// Excludes a restore and an update. Where a directory cannot be locked, as on NFS, the reader
// still notices a change.
Result<std::optional<File>> lock_backup(const LedgerDirectory& backup) {
  auto lock = lock_directory(backup.get_path());
  if (lock) return *std::move(lock);
  if (lock.error().code != ErrorCode::kBusy) return std::nullopt;
  return make_error(ErrorCode::kBusy,
                    "a restore or an update is using '{}'; repeat the command later",
                    backup.get_path().string());
}

Result<int64_t> add_log_entries(Database& source, const LedgerDirectory& backup,
                                const KeySeed& seed) {
  ASSIGN_OR_RETURN(const auto destination,
                   open_existing_database(backup, "", CreateDatabase::kExclusive));
  int64_t entry_count = 0;
  const auto update_from = [&](sql::Connection& reader) {
    const auto update = [&](sql::Connection& writer) -> Result<> {
      ASSIGN_OR_RETURN(entry_count, accounting::update_backup(
                                        reader, writer, ledger_log::EntryCodec(seed),
                                        std::chrono::system_clock::now().time_since_epoch() / 1s));
      return {};
    };
    return destination->run_transaction(sql::Access::kWrite, update, sql::kScanTimeout);
  };
  RETURN_IF_ERROR(source.run_transaction(sql::Access::kRead, update_from, sql::kScanTimeout));
  return entry_count;
}

// A backup of a damaged database is better than none, so it stays.
Result<> verify_written_backup(const LedgerDirectory& backup) {
  ASSIGN_OR_RETURN(const auto database, open_existing_database(backup, ""));
  Result<> result = verify_admin_keys(backup, *database);
  if (result && is_small_backup(backup)) result = verify_accounts(*database);
  if (!result) {
    result.error().message = fmt::format("'{}' is written, but keep an earlier backup too: {}",
                                         backup.get_path().string(), result.error().message);
  }
  return result;
}

bool has_matching_keys(const LedgerDirectory& directory) {
  const auto key_pair = directory.read_admin_key();
  return key_pair && directory.read_admin_public_key() == key_pair->public_key;
}

// Returns the names of the keys in `directory` that are damaged copies of those in `backup`. Only a
// matching pair shows which of two similar keys is the original.
Result<std::vector<std::string>> find_damaged_keys(const LedgerDirectory& directory,
                                                   const LedgerDirectory& backup) {
  std::vector<std::string> names = directory.list_decayed_keys(backup);
  if (has_matching_keys(directory)) names.clear();
  if (names.empty() || has_matching_keys(backup)) return names;
  return make_error(
      ErrorCode::kCorruptData,
      "'{}' and '{}' differ slightly, so one is damaged; replace it with an intact copy",
      (directory.get_path() / names.front()).string(),
      (backup.get_path() / names.front()).string());
}

// An update must not replace an intact key with a damaged one.
Result<> require_intact_keys(const LedgerDirectory& directory, const LedgerDirectory& backup) {
  ASSIGN_OR_RETURN(const auto names, find_damaged_keys(directory, backup));
  if (names.empty()) return {};
  return make_error(ErrorCode::kCorruptData,
                    "{} in '{}' is damaged; copy it from '{}', whose database is now up to date",
                    names.front(), directory.get_path().string(), backup.get_path().string());
}

Result<> verify_source(const LedgerDirectory& backup, Database& source, bool skips_check) {
  if (skips_check) {
    spdlog::warn(
        "the backup is restored unverified; run `larkspur-ledger check` once the ledger serves");
    return {};
  }
  Result<> result = verify_checksum(backup);
  if (result) result = verify_admin_keys(backup, source);
  if (result) result = verify_accounts(source);
  if (!result && result.error().code == ErrorCode::kCorruptData)
    result.error().message += "; restore another backup or, if there is none, pass --skip-check";
  return result;
}

// Removes what killed backups have left. A running one holds the lock of its directory.
void remove_partial_backups(const fs::path& parent) {
  static const std::regex kPartialExtension(R"(\.partial-[0-9a-f]{8})");
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(parent, ignored)) {
    const fs::path& path = entry.path();
    if (!std::regex_match(path.extension().string(), kPartialExtension) ||
        (is_absent(path / "ledger.sqlite") && is_absent(path / "ledger.sqlite.partial")))
      continue;
    if (const auto lock = lock_directory(path)) fs::remove_all(path, ignored);
  }
}

// A scan cannot be cancelled, so a signal removes `partial_path` and ends the process.
Task<Result<accounting::RestoreState>> exit_on_stop_signal(AsioLoop& loop, fs::path partial_path) {
  const int signal_number = co_await loop.wait_for_stop_signal();
  std::error_code ignored;
  fs::remove_all(partial_path, ignored);
  std::_Exit(128 + signal_number);
}

}  // namespace

Result<> create_backup(const LedgerDirectory& directory, const std::string& database_url,
                       fs::path destination) {
  destination = fs::absolute(destination.has_filename() ? destination : destination.parent_path());
  std::error_code ignored;
  if (fs::exists(destination, ignored)) {
    return make_error(ErrorCode::kAlreadyExists, "'{}' exists; a backup needs a new directory",
                      destination.string());
  }
  ASSIGN_OR_RETURN(const auto database,
                   open_existing_database(directory, database_url, CreateDatabase::kNo));
  ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
  RETURN_IF_ERROR(directory.read_ledger_key(network));
  RETURN_IF_ERROR(ensure_directory(destination.parent_path()));
  remove_partial_backups(destination.parent_path());
  if (!platform::is_signal_ignored(SIGHUP)) std::signal(SIGHUP, [](int) { std::raise(SIGTERM); });
  const std::string partial_path = fmt::format("{}.partial-{:08x}", destination.string(),
                                               static_cast<uint32_t>(SystemRandom()()));
  RETURN_IF_ERROR(
      describe_failure(platform::create_directory(partial_path, 0700), "create", partial_path));
  const ScopeExit remove_partial([&] { fs::remove_all(partial_path, ignored); });
  // Where a directory cannot be locked, as on NFS, no other backup removes it either.
  const Result<File> lock = lock_directory(partial_path);
  const LedgerDirectory partial(partial_path);
  ASSIGN_OR_RETURN(const std::string url, partial.resolve_database_url(""));
  ASSIGN_OR_RETURN(const std::string source_url, directory.resolve_database_url(database_url));
  AsioLoop loop;
  RETURN_IF_ERROR(loop.run_task(race(loop, exit_on_stop_signal(loop, partial_path),
                                     run_offloaded(loop, WorkKind::kBlockingIo, [=] {
                                       return copy_database(*database, source_url, url);
                                     }))));
  // The keys are copied last, so that not even a killed process leaves them behind.
  RETURN_IF_ERROR(partial.record_database_url(url));
  RETURN_IF_ERROR(directory.copy_network(partial));
  RETURN_IF_ERROR(write_key_checksum(partial));
  // An earlier release would update its own format without renewing the checksum.
  int64_t format_version = 0;
  RETURN_IF_ERROR(
      database->run_transaction(sql::Access::kRead, [&](sql::Connection& connection) -> Result<> {
        ASSIGN_OR_RETURN(format_version, accounting::get_format_version(connection));
        return {};
      }));
  if (format_version == accounting::kFormatVersion) RETURN_IF_ERROR(write_checksum(partial));
  RETURN_IF_ERROR(rename_sibling(fs::path(partial_path).filename(), destination, Overwrite::kNo));
  return verify_written_backup(LedgerDirectory(destination));
}

Result<int64_t> update_backup(const LedgerDirectory& directory, const std::string& database_url,
                              const LedgerDirectory& backup) {
  ASSIGN_OR_RETURN(const auto source,
                   open_existing_database(directory, database_url, CreateDatabase::kNo));
  ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
  ASSIGN_OR_RETURN(const KeyPair key_pair, directory.read_ledger_key(network));
  RETURN_IF_ERROR(backup.read_ledger_key(network));
  if (std::error_code ignored;
      fs::equivalent(fs::absolute(directory.get_network_file()).parent_path(),
                     fs::absolute(backup.get_network_file()).parent_path(), ignored))
    return make_error(ErrorCode::kInvalidArgument, "the backup is the ledger's own directory");
  RETURN_IF_ERROR(backup.check_owner());
  ASSIGN_OR_RETURN(const auto lock, lock_backup(backup));
  RETURN_IF_ERROR(verify_checksum(backup));
  const bool had_checksum = !is_absent(backup.get_checksum_file());
  RETURN_IF_ERROR(remove_checksum(backup));
  const Result<int64_t> entry_count = add_log_entries(*source, backup, key_pair.seed);
  // A failed update leaves a usable backup too.
  const Result<> checksum = (entry_count || had_checksum) && is_small_backup(backup)
                                ? write_checksum(backup)
                                : Result<>();
  RETURN_IF_ERROR(entry_count);
  RETURN_IF_ERROR(checksum);
  RETURN_IF_ERROR(require_intact_keys(directory, backup));
  RETURN_IF_ERROR(directory.copy_network(backup, Overwrite::kYes));
  RETURN_IF_ERROR(write_key_checksum(backup));
  RETURN_IF_ERROR(verify_written_backup(backup));
  return entry_count;
}

Result<bool> restore_backup(const LedgerDirectory& backup, const LedgerDirectory& directory,
                            const std::string& database_url, bool moves_file, bool skips_check) {
  ASSIGN_OR_RETURN(const auto lock, lock_backup(backup));
  ASSIGN_OR_RETURN(const auto source, open_existing_database(backup, ""));
  ASSIGN_OR_RETURN(const std::string url, directory.resolve_database_url(database_url));
  RETURN_IF_ERROR(Database::from_url(url));
  RETURN_IF_ERROR(verify_source(backup, *source, skips_check));
  if (!skips_check) {
    ASSIGN_OR_RETURN(const auto names, find_damaged_keys(directory, backup));
    for (const std::string& name : names) RETURN_IF_ERROR(directory.set_aside_file(name));
  }
  RETURN_IF_ERROR(backup.copy_network(directory));
  // Without a record, serving after an interrupted restore would create empty ledger tables.
  if (!directory.has_recorded_database()) RETURN_IF_ERROR(directory.record_database_url(url));
  ASSIGN_OR_RETURN(const std::string source_url, backup.resolve_database_url(""));
  // The commit can take effect without an answer, and `serve` must not open the old database then.
  const CommitHook record_url = [&] { return directory.record_database_url(url); };
  ASSIGN_OR_RETURN(const auto state, moves_file ? move_database(backup, source_url, url)
                                                : copy_database(*source, source_url, url,
                                                                kMaxSmallBackupSize, record_url));
  RETURN_IF_ERROR(record_url());
  return state != accounting::RestoreState::kNone;
}

Result<wire::CheckBooksResponse> check_database(const LedgerDirectory& directory,
                                                const std::string& database_url,
                                                const wire::CheckBooksRequest& request) {
  ASSIGN_OR_RETURN(const auto database, open_existing_database(directory, database_url));
  wire::CheckBooksResponse response;
  const auto check = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(response, accounting::check_page(connection, request));
    return {};
  };
  RETURN_IF_ERROR(database->run_transaction(sql::Access::kRead, check, sql::kScanTimeout));
  return response;
}

Result<> check_backup_files(const LedgerDirectory& backup) {
  RETURN_IF_ERROR(verify_checksum(backup));
  ASSIGN_OR_RETURN(const auto database, open_existing_database(backup, ""));
  return verify_admin_keys(backup, *database);
}

}  // namespace larkspur::ledger_app
