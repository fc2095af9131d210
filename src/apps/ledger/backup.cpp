#include "apps/ledger/backup.hpp"

#include <cstdio>

#include "core/file.hpp"
#include "core/scope_exit.hpp"
#include "ledger/accounting/check.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/ledger.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::ledger_app {
namespace {

namespace fs = std::filesystem;

Result<std::shared_ptr<Database>> open_existing_books(const LedgerDirectory& directory,
                                                      const std::string& database_url) {
  ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
  ASSIGN_OR_RETURN(const std::string url, directory.resolve_database_url(database_url));
  return open_books(url, network.id, CreateBooks::kNo);
}

Result<> copy_ledger(const LedgerDirectory& source, const std::string& source_url,
                     const LedgerDirectory& destination, const std::string& destination_url) {
  ASSIGN_OR_RETURN(const auto source_database, open_existing_books(source, source_url));
  ASSIGN_OR_RETURN(const std::string url, destination.resolve_database_url(destination_url));
  ASSIGN_OR_RETURN(const auto destination_database, Database::from_url(url));
  RETURN_IF_ERROR(source.copy_network(destination));
  // Without a record, serving after an interrupted restore would create empty books.
  if (!destination.has_recorded_database()) RETURN_IF_ERROR(destination.record_database_url(url));

  const auto copy_from = [&](sql::Connection& reader) {
    return destination_database->run_transaction(
        sql::Access::kWrite,
        [&](sql::Connection& writer) { return accounting::copy_books(reader, writer); },
        sql::kScanTimeout);
  };
  RETURN_IF_ERROR(
      source_database->run_transaction(sql::Access::kRead, copy_from, sql::kScanTimeout));
  return destination.record_database_url(url);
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
  RETURN_IF_ERROR(ensure_directory(destination.parent_path()));
  std::string partial_path = destination.string() + ".partial-XXXXXX";
  if (mkdtemp(partial_path.data()) == nullptr) return make_file_error("create", partial_path);
  const ScopeExit remove_partial([&] { fs::remove_all(partial_path, ignored); });
  RETURN_IF_ERROR(copy_ledger(directory, database_url, LedgerDirectory(partial_path), ""));
  return rename_sibling(fs::path(partial_path).filename(), destination, Overwrite::kNo);
}

Result<> restore_backup(const LedgerDirectory& backup, const LedgerDirectory& directory,
                        const std::string& database_url) {
  return copy_ledger(backup, "", directory, database_url);
}

Result<wire::CheckBooksResponse> check_database(const LedgerDirectory& directory,
                                                const std::string& database_url) {
  ASSIGN_OR_RETURN(const auto database, open_existing_books(directory, database_url));
  wire::CheckBooksResponse response;
  const auto check = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(response, accounting::check_books(connection));
    return {};
  };
  RETURN_IF_ERROR(database->run_transaction(sql::Access::kRead, check, sql::kScanTimeout));
  return response;
}

}  // namespace larkspur::ledger_app
