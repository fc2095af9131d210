#include "ledger/app/import_command.hpp"

#include <fmt/chrono.h>

#include "common/core/file.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/import_output.hpp"
#include "ledger/app/ledger_directory.hpp"
#include "ledger/bank_import/csv_export.hpp"
#include "ledger/bank_import/statement.hpp"

namespace larkspur::ledger_app {
namespace {

template <typename T>
Result<T> add_path_to_error(Result<T> result, const std::filesystem::path& path) {
  if (result) return result;
  return make_error(result.error().code, "'{}': {}", path.string(), result.error().message);
}

bank_import::Date get_local_date() {
  const std::tm now = fmt::localtime(std::time(nullptr));
  return bank_import::make_date(now.tm_year + 1900, now.tm_mon + 1, now.tm_mday).value();
}

Result<CommandOutput> import_export(AdminClient& client, const bank_import::BankExport& bank_export,
                                    bank_import::ImportOptions options) {
  options.today = get_local_date();
  ASSIGN_OR_RETURN(const auto outcomes,
                   bank_import::import_rows(bank_export.rows, options, [&](const auto& request) {
                     return client.call(request);
                   }));
  return describe_import(bank_export, outcomes, options.is_dry_run, client.get_currency());
}

Result<CommandOutput> import_csv(AdminClient& client, const LedgerDirectory& directory,
                                 std::string_view bytes, const ImportCommandOptions& options) {
  const Currency& currency = client.get_currency();
  const std::filesystem::path& path = options.csv_path;
  ASSIGN_OR_RETURN(const auto profiles,
                   bank_import::read_profiles(directory.get_bank_profile_file()));
  const auto file = add_path_to_error(
      bank_import::find_csv_table(bytes, profiles, options.profile.amount_column), path);
  if (!(file && file->profile) && bank_import::parse_statement_file(bytes, currency)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is no CSV file; pass it with --statement",
                      path.string());
  }
  if (!file) return std::unexpected(file.error());
  const bool saves_profile = !options.profile.name.empty();
  if (file->profile && !saves_profile) {
    ASSIGN_OR_RETURN(
        CommandOutput output,
        import_export(client, bank_import::read_csv_export(file->table, *file->profile, currency),
                      options.import));
    output.json["profile"] = file->profile->name;
    return output;
  }

  ASSIGN_OR_RETURN(
      bank_import::ProfileProposal proposal,
      add_path_to_error(bank_import::propose_profile(*file, options.profile, currency), path));
  if (!saves_profile) proposal.profile.name = bank_import::propose_profile_name(profiles);
  if (!saves_profile || !proposal.open_questions.empty()) {
    return describe_proposal(proposal, file->table, path, saves_profile);
  }
  bank_import::ImportOptions preview = options.import;
  preview.is_dry_run = true;
  ASSIGN_OR_RETURN(
      CommandOutput output,
      import_export(client, bank_import::read_csv_export(file->table, proposal.profile, currency),
                    preview));
  if (!options.import.is_dry_run) {
    RETURN_IF_ERROR(directory.check_owner());
    RETURN_IF_ERROR(bank_import::save_profile(directory.get_bank_profile_file(), proposal.profile));
  }
  return describe_profile(proposal.profile, file->table, !options.import.is_dry_run,
                          std::move(output));
}

CLI::Option* add_row_option(CLI::App& command, const std::string& name,
                            bank_import::RowSelection& selection, const std::string& description) {
  const auto assign = [&selection, name](const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      if (word == "all") {
        selection.has_all = true;
      } else if (const auto number = parse_decimal(word)) {
        selection.numbers.insert(*number);
      } else {
        throw CLI::ValidationError(name, fmt::format("'{}' is no row number, nor 'all'", word));
      }
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, assign, description)
      ->type_name("N|all")
      ->delimiter(',');
}

Result<BareNumber> parse_bare_number(std::string_view text) {
  if (text == "units") return BareNumber::kUnits;
  if (text == "currency") return BareNumber::kCurrency;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is neither currency nor units", text);
}

Result<std::string> parse_decimal_separator(std::string_view text) {
  if (text == "." || text == ",") return std::string(text);
  return make_error(ErrorCode::kInvalidArgument, "'{}' is neither '.' nor ','", text);
}

Result<std::string> parse_profile_name(std::string_view text) {
  if (!text.empty()) return std::string(text);
  return make_error(ErrorCode::kInvalidArgument, "the name is empty");
}

void add_profile_options(CLI::App& command, CLI::Option* csv,
                         bank_import::ProfileOptions& options) {
  auto* const save = add_parsed_option(command, "--save-profile", options.name, parse_profile_name,
                                       "Save how to read this bank's CSV files, and credit nothing")
                         ->type_name("NAME")
                         ->needs(csv);
  const auto add_option = [&](const char* name, const char* type, auto& target, const char* text) {
    return command.add_option(name, target, text)->type_name(type)->needs(save);
  };
  add_option("--amount-column", "COLUMN", options.amount_column,
             "The column with the incoming amounts, by its name or number");
  add_option("--reference-column", "COLUMN", options.reference_columns,
             "The column with the bank's unique id, or several that are unique together");
  add_option("--date-column", "COLUMN", options.date_column, "The column with the booking date");
  add_option("--date-order", "ORDER", options.date_order, "How to read a date such as 01/02/27")
      ->check(CLI::IsMember(std::vector<std::string>(bank_import::kDateOrderNames.begin(),
                                                     bank_import::kDateOrderNames.end())));
  add_parsed_option(command, "--decimal-separator", options.decimal_separator,
                    parse_decimal_separator, "A period or a comma (default: as the amounts show)")
      ->type_name("CHARACTER")
      ->needs(save);
  add_parsed_option(command, "--amounts-in", options.amounts_in, parse_bare_number,
                    "What a whole number in the file counts")
      ->type_name("currency|units")
      ->needs(save);
  auto* const settled = add_option("--settled", "COLUMN=VALUE", options.settled_cells,
                                   "Credit only rows with this value, or one of several");
  command.add_flag("--all-settled", options.is_all_settled, "The bank exports only settled rows")
      ->needs(save)
      ->excludes(settled);
  add_option("--outgoing", "COLUMN=VALUE", options.outgoing_cells,
             "Rows with this value are outgoing, whatever their sign");
  add_option("--ignore-column", "COLUMN", options.ignored_columns,
             "A column whose values hold no row back");
  add_option("--note", "LINE", options.notes, "A line that says nothing about the rows below it");
  add_option("--settled-heading", "LINE", options.settled_headings,
             "A line below which the rows are settled");
}

}  // namespace

void add_import_options(CLI::App& command, ImportCommandOptions& options,
                        std::initializer_list<CLI::Option*> single_deposit_options) {
  auto* const statement =
      command
          .add_option("--statement", options.statement_path, "A bank's camt.053, MT940 or OFX file")
          ->type_name("FILE");
  auto* const csv =
      command.add_option("--csv", options.csv_path, "A bank's CSV file, which needs a profile")
          ->type_name("FILE")
          ->excludes(statement);
  for (CLI::Option* option :
       {statement, csv,
        command.add_flag("--dry-run", options.import.is_dry_run,
                         "Only show what would be credited"),
        add_row_option(command, "--new-rows", options.import.new_rows,
                       "Credit these rows, although they resemble earlier deposits"),
        add_row_option(command, "--recorded-rows", options.import.recorded_rows,
                       "These rows are the earlier deposits that they resemble")}) {
    for (CLI::Option* other : single_deposit_options) option->excludes(other);
  }
  add_profile_options(command, csv, options.profile);
}

Result<CommandOutput> run_import(const AdminOptions& admin, const ImportCommandOptions& options) {
  ASSIGN_OR_RETURN(const std::string bytes,
                   read_file(options.get_path(), bank_import::kMaxFileSize));
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  if (!options.csv_path.empty()) {
    return import_csv(*client, LedgerDirectory(admin.directory), bytes, options);
  }
  ASSIGN_OR_RETURN(
      const bank_import::BankExport statement,
      add_path_to_error(bank_import::parse_statement_file(bytes, client->get_currency()),
                        options.statement_path));
  return import_export(*client, statement, options.import);
}

}  // namespace larkspur::ledger_app
