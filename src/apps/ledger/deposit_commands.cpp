#include "apps/ledger/admin_client.hpp"
#include "apps/ledger/bank_export.hpp"
#include "apps/ledger/commands.hpp"
#include "apps/ledger/formatting.hpp"
#include "core/file.hpp"
#include "core/utf8.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr size_t kMaxCsvSize = 64 * kMiB;
// Each deposit costs several statements under the write lock, for which payments wait.
constexpr size_t kImportBatchSize = 100;
// By wire::DepositStatus.
constexpr std::array kStatusNames = {"refused", "new", "recorded", "reversed"};

struct DepositOptions {
  std::string account;
  std::string amount;
  std::string reference;
  bool undoes_reversal = false;
  uint32_t undone_number = 0;
  std::filesystem::path csv_path;
  BankExportFormat format;
  bool is_dry_run = false;
};

struct ReverseOptions {
  std::string reference;
  uint32_t number = 0;
  std::string account;
  std::string amount;
};

// Returns one outcome per row.
Result<std::vector<wire::DepositOutcome>> import_rows(AdminClient& client,
                                                      std::span<const BankRow> rows,
                                                      bool is_dry_run) {
  std::vector<wire::DepositOutcome> outcomes;
  while (!rows.empty()) {
    const auto batch = rows.first(std::min(rows.size(), kImportBatchSize));
    rows = rows.subspan(batch.size());
    wire::ImportDepositsRequest request;
    request.set_is_dry_run(is_dry_run);
    for (const BankRow& row : batch) {
      if (row.deposit) *request.add_deposits() = *row.deposit;
    }
    ASSIGN_OR_RETURN(const auto response, client.call(request));
    int next_index = 0;
    for (const BankRow& row : batch) {
      outcomes.push_back(row.deposit ? response.outcomes().at(next_index++)
                                     : wire::DepositOutcome());
      if (!row.deposit) outcomes.back().set_error_message(escape_text(row.deposit.error().message));
    }
  }
  return outcomes;
}

// A hand-entered deposit holds rows back until its own row is found, which may come later.
Result<> retry_refused_rows(AdminClient& client, std::span<const BankRow> rows, bool is_dry_run,
                            std::vector<wire::DepositOutcome>& outcomes) {
  std::vector<size_t> indexes;
  for (const auto status : {wire::DEPOSIT_STATUS_RECORDED, wire::DEPOSIT_STATUS_REFUSED}) {
    const size_t earlier_count = indexes.size();
    for (size_t index = 0; index < rows.size(); ++index) {
      if (rows[index].deposit && outcomes[index].status() == status) indexes.push_back(index);
    }
    if (indexes.size() == earlier_count) return {};
  }
  std::vector<BankRow> selected_rows(indexes.size());
  std::ranges::transform(indexes, selected_rows.begin(), [&](size_t index) { return rows[index]; });
  ASSIGN_OR_RETURN(const auto retried, import_rows(client, selected_rows, is_dry_run));
  for (size_t index = 0; index < indexes.size(); ++index) outcomes[indexes[index]] = retried[index];
  return {};
}

CommandOutput describe_import(const BankExport& bank_export,
                              std::span<const wire::DepositOutcome> outcomes, bool is_dry_run,
                              const Currency& currency) {
  const std::vector<BankRow>& rows = bank_export.rows;
  Json summary = {{"is_dry_run", is_dry_run}};
  for (int status = 0; status < std::ssize(kStatusNames); ++status) {
    summary[fmt::format("{}_count", kStatusNames.at(status))] =
        std::ranges::count(outcomes, status, &wire::DepositOutcome::status);
  }
  int64_t new_amount = 0;
  Json entries = Json::array();
  std::string text;
  for (size_t index = 0; index < rows.size(); ++index) {
    const wire::DepositOutcome& outcome = outcomes[index];
    Json& entry = entries.emplace_back(
        Json{{"row", rows[index].number}, {"status", kStatusNames.at(outcome.status())}});
    if (outcome.status() == wire::DEPOSIT_STATUS_REFUSED) {
      entry["reason"] = outcome.error_message();
      text += fmt::format("row {} is refused: {}\n", rows[index].number, outcome.error_message());
      continue;
    }
    const wire::DepositRequest& deposit = *rows[index].deposit;
    entry.update({{"account", outcome.account()},
                  {"amount", deposit.amount()},
                  {"reference", deposit.reference()}});
    if (outcome.status() != wire::DEPOSIT_STATUS_NEW) continue;
    new_amount += deposit.amount();
    if (!is_dry_run) continue;
    text += fmt::format("row {} would credit {} to {} as '{}'\n", rows[index].number,
                        format_amount({deposit.amount()}, currency), outcome.account(),
                        deposit.reference());
  }
  summary["outgoing_count"] = bank_export.outgoing_row_numbers.size();
  summary["note_count"] = bank_export.note_row_numbers.size();
  summary["new_amount"] = new_amount;
  CommandOutput output = make_record_output(summary, currency);
  output.json["deposits"] = std::move(entries);
  output.json["outgoing_rows"] = bank_export.outgoing_row_numbers;
  output.json["note_rows"] = bank_export.note_row_numbers;
  output.text.insert(0, text);
  if (const int64_t refused_count = summary["refused_count"]; refused_count > 0) {
    output.error =
        Error{ErrorCode::kCorruptData,
              fmt::format(
                  "{} of {} incoming transfers cannot be credited{}", refused_count, rows.size(),
                  is_dry_run ? "" : "; the others are, and importing the file again is harmless")};
  }
  return output;
}

Result<CommandOutput> import_file(AdminClient& client, const DepositOptions& options) {
  ASSIGN_OR_RETURN(const std::string text, read_file(options.csv_path, kMaxCsvSize));
  const auto parsed = parse_bank_export(text, options.format, client.get_currency());
  if (!parsed) {
    return make_error(parsed.error().code, "'{}': {}", options.csv_path.string(),
                      parsed.error().message);
  }
  ASSIGN_OR_RETURN(auto outcomes, import_rows(client, parsed->rows, options.is_dry_run));
  RETURN_IF_ERROR(retry_refused_rows(client, parsed->rows, options.is_dry_run, outcomes));
  return describe_import(*parsed, outcomes, options.is_dry_run, client.get_currency());
}

Result<CommandOutput> run_deposit(const AdminOptions& admin, const DepositOptions& options) {
  if (options.csv_path.empty() && (options.amount.empty() || options.reference.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give ACCOUNT, AMOUNT and --reference, or --csv FILE");
  }
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  if (!options.csv_path.empty()) return import_file(*client, options);
  ASSIGN_OR_RETURN(const Amount amount, parse_amount(options.amount, client->get_currency()));
  wire::DepositRequest request;
  request.set_account(options.account);
  request.set_amount(amount.value);
  request.set_reference(options.reference);
  request.set_undoes_reversal(options.undoes_reversal);
  request.set_undone_number(options.undone_number);
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  return make_record_output({{"account", response.account()},
                             {"amount", request.amount()},
                             {"reference", request.reference()},
                             {"is_new", response.is_new()},
                             {"balance", response.balance()}},
                            client->get_currency());
}

// A ledger of 0.2.0 ignores the account and amount of a reversal. It also lacks CountLiveNodes.
Result<> check_conditional_reversal_supported(AdminClient& client) {
  wire::CountLiveNodesRequest probe;
  probe.set_is_version_probe(true);
  const auto response = client.call(probe);
  if (response) return {};
  if (response.error().code != ErrorCode::kUnsupportedVersion)
    return std::unexpected(response.error());
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the running ledger is of release 0.2.0, which cannot check --account and "
                    "--amount; restart it with this release");
}

Result<CommandOutput> run_reverse(const AdminOptions& admin, const ReverseOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  wire::ReverseDepositRequest request;
  request.set_reference(options.reference);
  request.set_number(options.number);
  request.set_account(options.account);
  if (!options.amount.empty()) {
    ASSIGN_OR_RETURN(const Amount amount, parse_amount(options.amount, client->get_currency()));
    request.set_amount(amount.value);
  }
  if (!options.account.empty() || !options.amount.empty())
    RETURN_IF_ERROR(check_conditional_reversal_supported(*client));
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  return make_record_output({{"account", response.account()},
                             {"amount", response.amount()},
                             {"reference", request.reference()},
                             {"is_new", response.is_new()},
                             {"balance", response.balance()}},
                            client->get_currency());
}

void add_csv_options(CLI::App& command, CLI::Option* csv, DepositOptions& options) {
  const auto parse_bare_number = [](std::string_view text) -> Result<BareNumber> {
    if (text == "units") return BareNumber::kUnits;
    if (text == "currency") return BareNumber::kCurrency;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is neither currency nor units", text);
  };
  command.add_flag("--dry-run", options.is_dry_run, "Only show what would be credited")->needs(csv);
  command.add_option("--amount-column", options.format.amount_column, "The column with the amount")
      ->type_name("NAME")
      ->needs(csv);
  command
      .add_option("--reference-column", options.format.reference_columns,
                  "The column with the bank's unique id, or several that are unique together")
      ->type_name("NAME")
      ->needs(csv);
  command
      .add_option("--accept", options.format.accepted_cells,
                  "A value, a whole column or a heading that does not put a transfer in doubt")
      ->type_name("COLUMN[=VALUE]")
      ->needs(csv);
  add_parsed_option(command, "--amounts-in", options.format.bare_number, parse_bare_number,
                    "What a whole number in the file counts")
      ->type_name("currency|units")
      ->needs(csv);
}

}  // namespace

void add_deposit_commands(CommandLine& command_line) {
  const auto [command, options] = command_line.add_command(
      "deposit", "Credit an account, or all transfers of a bank's export, once per reference",
      "3b6a... 'EUR 50' --reference bank-1042", run_deposit);
  auto* const csv =
      command.add_option("--csv", options.csv_path, "A bank's export")->type_name("FILE");
  add_account_argument(command, "ACCOUNT", options.account)->excludes(csv);
  add_amount_argument(command, options.amount)->excludes(csv);
  add_reference_option(command, options.reference)->excludes(csv);
  auto* const undo =
      command
          .add_flag("--undo-reversal", options.undoes_reversal, "Credit a reversed deposit again")
          ->excludes(csv);
  command
      .add_option("--number", options.undone_number,
                  "Which reversed deposit, as given to `reverse`")
      ->needs(undo);
  add_csv_options(command, csv, options);

  const auto reverse = command_line.add_command(
      "reverse", "Take a deposit back; a spent one leaves a negative balance",
      "--reference bank-1042", run_reverse);
  add_reference_option(reverse.command, reverse.options.reference)->required();
  reverse.command.add_option("--number", reverse.options.number,
                             "Which deposit, from 1, if the reference has several");
  add_account_argument(reverse.command, "--account", reverse.options.account);
  reverse.command
      .add_option("--amount", reverse.options.amount,
                  "Reverse the deposit only if it has this amount and --account")
      ->type_name("AMOUNT");
}

}  // namespace larkspur::ledger_app
