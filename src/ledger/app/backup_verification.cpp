#include "ledger/app/backup_verification.hpp"

#include <spdlog/spdlog.h>

#include "common/core/hash.hpp"
#include "ledger/accounting/admin_keys.hpp"
#include "ledger/accounting/paged_check.hpp"
#include "ledger/sql/damage.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::ledger_app {
namespace {

std::string get_database_path(const LedgerDirectory& backup) {
  const std::string url = backup.resolve_database_url("").value_or("");
  return url.starts_with(sql::kSqliteScheme) ? url.substr(sql::kSqliteScheme.size()) : "";
}

// Each block is hashed together with the hash of those before it.
Result<std::string> compute_checksum(const std::string& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kRead));
  Digest digest{};
  std::string block(kMiB, '\0');
  while (true) {
    ASSIGN_OR_RETURN(const size_t size, file.read(block));
    if (size == 0) return digest.to_hex() + "\n";
    digest = compute_sha256({digest.get_view(), std::string_view(block).substr(0, size)});
  }
}

std::string compute_key_checksum(const PublicKey& key) {
  return compute_sha256({key.get_view()}).to_hex() + "\n";
}

Result<bool> is_issued_key(Database& database, const PublicKey& key) {
  bool is_issued = false;
  RETURN_IF_ERROR(
      database.run_transaction(sql::Access::kRead, [&](sql::Connection& connection) -> Result<> {
        ASSIGN_OR_RETURN(const bool has_keys, connection.has_table("admin_keys"));
        if (!has_keys) return {};
        ASSIGN_OR_RETURN(const auto issued_key, accounting::find_admin_key(connection, key));
        is_issued = issued_key.has_value();
        return {};
      }));
  return is_issued;
}

}  // namespace

bool is_small_backup(const LedgerDirectory& backup) {
  std::error_code error;
  return std::filesystem::file_size(get_database_path(backup), error) <= kMaxSmallBackupSize;
}

Result<> write_checksum(const LedgerDirectory& backup) {
  const std::string path = get_database_path(backup);
  if (!is_absent(path + "-wal")) return {};
  ASSIGN_OR_RETURN(const std::string checksum, compute_checksum(path));
  return write_file(backup.get_checksum_file(), checksum, Overwrite::kYes);
}

Result<> remove_checksum(const LedgerDirectory& backup) {
  const std::filesystem::path path = backup.get_checksum_file();
  std::error_code error;
  if (is_absent(path)) return {};
  std::filesystem::remove(path, error);
  if (error) return make_file_error(error, "remove", path);
  return sync_directory(backup.get_path());
}

Result<> verify_checksum(const LedgerDirectory& backup) {
  const std::filesystem::path checksum_file = backup.get_checksum_file();
  if (is_absent(checksum_file)) return {};
  const std::string path = get_database_path(backup);
  ASSIGN_OR_RETURN(const std::string expected, read_file(checksum_file, kKiB));
  ASSIGN_OR_RETURN(const std::string actual, compute_checksum(path));
  if (actual == expected) return {};
  if (read_file(checksum_file, kKiB) != expected)
    return make_error(ErrorCode::kBusy, "an update has changed '{}'; repeat the command", path);
  return make_error(ErrorCode::kCorruptData, "'{}' is damaged: it does not match '{}'", path,
                    checksum_file.string());
}

Result<> write_key_checksum(const LedgerDirectory& backup) {
  const auto public_key = backup.read_admin_public_key();
  if (!public_key) return {};
  return write_file(backup.get_key_checksum_file(), compute_key_checksum(*public_key),
                    Overwrite::kYes);
}

Result<> verify_admin_keys(const LedgerDirectory& backup, Database& database) {
  const auto refuse = [&](std::string_view problem) {
    return make_error(
        ErrorCode::kCorruptData,
        "{} in '{}'; copy both admin.pub and admin.key from the administrator or another backup",
        problem, backup.get_path().string());
  };
  const auto checksum = read_file(backup.get_key_checksum_file(), kKiB);
  if (!checksum && is_absent(backup.get_path() / "admin.pub")) return {};
  const auto public_key = backup.read_admin_public_key();
  if (!public_key) return refuse("admin.pub is damaged");
  if (!is_absent(backup.get_path() / "admin.key")) {
    const auto key_pair = backup.read_admin_key();
    if (!key_pair) return refuse("admin.key is damaged");
    if (key_pair->public_key == *public_key) return {};
    ASSIGN_OR_RETURN(const bool is_issued, is_issued_key(database, key_pair->public_key));
    if (!is_issued) return refuse("admin.key does not match admin.pub");
  }
  if (!checksum || *checksum == compute_key_checksum(*public_key)) return {};
  return refuse("admin.pub does not match its checksum");
}

Result<> verify_accounts(Database& database) {
  wire::CheckBooksResponse response;
  const auto check = [&](sql::Connection& connection) -> Result<> {
    for (wire::CheckBooksRequest request;; *request.mutable_cursor() = response.cursor()) {
      ASSIGN_OR_RETURN(response, accounting::check_page(connection, request));
      if (!response.has_cursor()) return {};
    }
  };
  const Result<> result =
      sql::expose_damage(database.run_transaction(sql::Access::kRead, check, sql::kScanTimeout));
  if (!result && result.error().code == ErrorCode::kNotChecked) {
    spdlog::warn("the backup is not checked: {}", result.error().message);
    return {};
  }
  if (!result || response.problems().empty()) return result;
  return make_error(ErrorCode::kCorruptData, "the accounts do not balance: {}",
                    fmt::join(response.problems(), "; "));
}

}  // namespace larkspur::ledger_app
