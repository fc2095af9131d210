#pragma once

#include "ledger/app/commands.hpp"
#include "ledger/bank_import/import.hpp"
#include "ledger/bank_import/profile_options.hpp"

// `deposit --statement` and `deposit --csv`.
namespace larkspur::ledger_app {

struct ImportCommandOptions {
  std::filesystem::path statement_path;
  std::filesystem::path csv_path;
  bank_import::ProfileOptions profile;
  bank_import::ImportOptions import;

  const std::filesystem::path& get_path() const {
    return csv_path.empty() ? statement_path : csv_path;
  }
};

// Adds the options of an import, which exclude `single_deposit_options`.
void add_import_options(CLI::App& command, ImportCommandOptions& options,
                        std::initializer_list<CLI::Option*> single_deposit_options);

Result<CommandOutput> run_import(const AdminOptions& admin, const ImportCommandOptions& options);

}  // namespace larkspur::ledger_app
