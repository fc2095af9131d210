#include <spdlog/spdlog.h>

#include <regex>

#include "common/core/file.hpp"
#include "common/core/unicode.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/app/ledger_directory.hpp"
#include "ledger/app/payout_file.hpp"

namespace larkspur::ledger_app {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCsvSize = 256 * kMiB;
// Each item costs several statements under the write lock.
constexpr size_t kImportBatchSize = 100;

struct PayoutOptions {
  std::string reference;
  std::string min_amount = "1";
  bool is_dry_run = false;
  bool ignores_absent_nodes = false;
};

struct ReconcileOptions {
  std::vector<fs::path> files;
  std::string last_payout_reference;
  bool has_no_payouts = false;
  bool skips_scan = false;
  bool ignores_absent_nodes = false;
  bool discards_missing_payouts = false;
};

// Every export is kept there as NUMBER_REFERENCE.csv.
fs::path get_export_directory(const AdminOptions& admin) { return admin.directory / "payouts"; }

std::vector<fs::path> list_exports(const AdminOptions& admin) {
  std::vector<fs::path> paths;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(get_export_directory(admin), ignored)) {
    if (entry.is_regular_file(ignored) && entry.path().extension() == ".csv")
      paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

struct Export {
  int64_t number = 0;
  fs::path path{};
};

Result<Export> find_last_export(const AdminOptions& admin) {
  Export last;
  for (const fs::path& path : list_exports(admin)) {
    // The treasurer may keep other CSV files there.
    ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxCsvSize));
    const auto file = PayoutFile::from_csv(text);
    if (file && file->payout.number() > last.number) last = {file->payout.number(), path};
  }
  return last;
}

template <typename Request>
Result<std::vector<wire::PayoutItem>> list_payout_items(AdminClient& client,
                                                        const Request& request) {
  return client.list_items(
      request, [](auto& page, const auto& item) { page.set_after_account(item.account()); });
}

CommandOutput describe_payout(const PayoutFile& file, const Json& path, const Currency& currency) {
  Json rows = Json::array();
  for (const wire::PayoutItem& item : file.items) {
    Json& row = rows.emplace_back(Json{{"account", item.account()}, {"amount", item.amount()}});
    if (!item.label().empty()) row["label"] = item.label();
  }
  return {{{"reference", file.payout.reference()},
           {"number", file.payout.number()},
           {"total_amount", file.payout.total_amount()},
           {"file", path},
           {"items", rows}},
          file.to_csv(currency)};
}

// Prints a table and no CSV, which could be sent to the bank by mistake.
Result<CommandOutput> preview_payout(AdminClient& client, const std::string& reference,
                                     Amount min_amount) {
  wire::PreviewPayoutRequest request;
  request.set_min_amount(min_amount.value);
  PayoutFile file;
  file.payout.set_reference(reference);
  ASSIGN_OR_RETURN(file.items, list_payout_items(client, request));
  std::string text;
  for (const wire::PayoutItem& item : file.items) {
    file.payout.set_total_amount(file.payout.total_amount() + item.amount());
    text += fmt::format("{}  {:>14}  {}\n", item.account(),
                        format_amount({item.amount()}, client.get_currency()), item.label());
  }
  CommandOutput output = describe_payout(file, nullptr, client.get_currency());
  output.json["is_dry_run"] = true;
  output.text = fmt::format("{}A new payout would pay {} in all. Nothing is recorded.", text,
                            format_amount({file.payout.total_amount()}, client.get_currency()));
  return output;
}

Result<CommandOutput> export_payout(const AdminOptions& admin, AdminClient& client,
                                    const wire::Payout& payout) {
  PayoutFile file{payout, {}};
  wire::ListPayoutItemsRequest list_request;
  list_request.set_reference(payout.reference());
  ASSIGN_OR_RETURN(file.items, list_payout_items(client, list_request));
  // The database may have lost the payout between the requests.
  int64_t listed_amount = 0;
  for (const wire::PayoutItem& item : file.items) listed_amount += item.amount();
  if (listed_amount != payout.total_amount()) {
    return make_error(ErrorCode::kCorruptData,
                      "the rows of payout '{}' add up to {}, not to its total {}, so nothing is "
                      "exported; run `larkspur-ledger reconcile`",
                      payout.reference(), listed_amount, payout.total_amount());
  }
  const fs::path path = get_export_directory(admin) /
                        fmt::format("{:06}_{}.csv", payout.number(), payout.reference());
  CommandOutput output = describe_payout(file, path.string(), client.get_currency());
  RETURN_IF_ERROR(write_file(path, output.text, Overwrite::kYes));
  wire::ConfirmPayoutExportRequest confirmation;
  confirmation.set_number(payout.number());
  // A ledger of release 0.4.0 expects no confirmation.
  if (const auto confirmed = client.call(confirmation);
      !confirmed && !may_be_unknown_method(confirmed.error()))
    return std::unexpected(confirmed.error());
  return output;
}

Result<CommandOutput> run_payout(const AdminOptions& admin, const PayoutOptions& options) {
  if (options.reference.empty() && !options.is_dry_run) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--reference is required, except with --dry-run");
  }
  if (!options.is_dry_run) RETURN_IF_ERROR(LedgerDirectory(admin.directory).check_owner());
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  const Currency& currency = client->get_currency();
  ASSIGN_OR_RETURN(const Amount min_amount, parse_amount(options.min_amount, currency));
  if (options.is_dry_run) return preview_payout(*client, options.reference, min_amount);

  RETURN_IF_ERROR(ensure_directory(get_export_directory(admin)));
  wire::RecordPayoutRequest request;
  request.set_reference(options.reference);
  request.set_min_amount(min_amount.value);
  ASSIGN_OR_RETURN(const Export last_export, find_last_export(admin));
  request.set_last_exported_number(last_export.number);
  request.set_ignores_absent_nodes(options.ignores_absent_nodes);
  auto answer = client->call(request);
  if (!answer && answer.error().code == ErrorCode::kCorruptData && last_export.number > 0) {
    answer.error().message += fmt::format(
        "; if `reconcile` has discarded that payout, since the bank has never seen it, delete '{}'",
        last_export.path.string());
  }
  ASSIGN_OR_RETURN(const auto response, std::move(answer));
  const wire::Payout& payout = response.payout();
  if (payout.number() == 0) {
    spdlog::info("no account is owed a payout, so reference '{}' stays unused", options.reference);
    return describe_payout({payout, {}}, nullptr, currency);
  }

  auto output = export_payout(admin, *client, payout);
  if (!output) {
    if (output.error().code != ErrorCode::kCorruptData) {
      output.error().message += fmt::format(
          "; payout '{}' is recorded, so repeat the command with the same --reference to export it",
          payout.reference());
    }
    return output;
  }
  spdlog::info("payout '{}' of {} {}; its export is {}", payout.reference(),
               format_amount({payout.total_amount()}, currency),
               response.is_new() ? "is recorded" : "was recorded earlier",
               output->json["file"].get<std::string>());
  return output;
}

// Reads all files before anything is recorded, so that a damaged one leaves the ledger tables
// unchanged.
Result<std::vector<PayoutFile>> read_payouts(const std::vector<fs::path>& paths,
                                             const std::string& last_reference) {
  const auto read_payout = [&](const fs::path& path) -> Result<PayoutFile> {
    ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxCsvSize));
    ASSIGN_OR_RETURN(PayoutFile file, PayoutFile::from_csv(text));
    if (file.payout.reference() != last_reference)
      RETURN_IF_ERROR(file.verify_reference(path.filename().string()));
    return file;
  };
  std::vector<PayoutFile> files;
  for (const fs::path& path : paths) {
    auto file = read_payout(path);
    if (!file)
      return make_error(file.error().code, "payout file '{}': {}", path.string(),
                        file.error().message);
    files.push_back(std::move(*file));
  }
  return files;
}

// No command undoes a recorded payout, so this refuses the file of one that the bank has not seen.
// `files` are read from `paths`.
Result<> check_later_payouts(AdminClient& client, const std::vector<PayoutFile>& files,
                             const std::vector<fs::path>& paths,
                             const std::string& last_reference) {
  const auto fetch_recorded = [&](const std::string& reference) {
    wire::ListPayoutItemsRequest request;
    request.set_reference(reference);
    return client.call(request);
  };
  int64_t last_number = 0;
  // Release 0.1.0 has recorded references that differ only in case.
  for (const PayoutFile& file : files) {
    if (fold_case(file.payout.reference()) == fold_case(last_reference))
      last_number = std::max(last_number, file.payout.number());
  }
  if (last_number == 0 && !last_reference.empty()) {
    ASSIGN_OR_RETURN(const auto recorded, fetch_recorded(last_reference));
    last_number = recorded.number();
  }
  for (size_t index = 0; index < files.size(); ++index) {
    const wire::Payout& payout = files[index].payout;
    if (payout.number() <= last_number) continue;
    ASSIGN_OR_RETURN(const auto recorded, fetch_recorded(payout.reference()));
    if (!recorded.items().empty()) continue;
    if (last_number == 0 && !last_reference.empty()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "payouts stay frozen: no file has payout '{}' of --last-payout; check "
                        "that reference, and pass its CSV file",
                        last_reference);
    }
    return make_error(
        ErrorCode::kPermissionDenied,
        "payouts stay frozen: '{0}' has the later payout '{1}', which the database lacks. If "
        "the bank has seen it or will get it, pass --last-payout {1}; otherwise delete "
        "that file, and pass --discard-missing-payouts",
        paths[index].string(), payout.reference());
  }
  return {};
}

// Returns the amount that the database lacked.
Result<int64_t> import_payout(AdminClient& client, const PayoutFile& file) {
  int64_t imported_amount = 0;
  for (std::span items = file.items; !items.empty();) {
    const auto batch = items.first(std::min(items.size(), kImportBatchSize));
    items = items.subspan(batch.size());
    wire::ImportPayoutRequest request;
    *request.mutable_payout() = file.payout;
    request.mutable_items()->Add(batch.begin(), batch.end());
    ASSIGN_OR_RETURN(const auto response, client.call(request));
    imported_amount += response.imported_amount();
  }
  return imported_amount;
}

Result<CommandOutput> run_reconcile(const AdminOptions& admin, const ReconcileOptions& options) {
  if (options.last_payout_reference.empty() != options.has_no_payouts) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give either --last-payout, from the bank's records, or --no-payouts");
  }
  std::vector<fs::path> paths = list_exports(admin);
  // The treasurer may keep other CSV files there, as for `payout`.
  static const std::regex kExportName(R"([0-9]{6,}_.*\.csv)");
  std::erase_if(paths, [](const fs::path& path) {
    return !std::regex_match(path.filename().string(), kExportName) &&
           !read_file(path, kMaxCsvSize)
                .value_or("account,amount,reference")
                .contains("account,amount,reference");
  });
  paths.insert(paths.end(), options.files.begin(), options.files.end());
  ASSIGN_OR_RETURN(const auto files, read_payouts(paths, options.last_payout_reference));
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  wire::RecoverPaymentsResponse scan;
  if (!options.skips_scan) {
    spdlog::info("collecting the payment proofs from all nodes");
    wire::RecoverPaymentsRequest scan_request;
    scan_request.set_ignores_absent_nodes(options.ignores_absent_nodes);
    ASSIGN_OR_RETURN(scan, client->call_long_running(scan_request));
  }
  if (scan.blocks_names()) {
    spdlog::warn(
        "the absent nodes may have the only copies of catalog records, so names and `put` fail for "
        "every account, also a new one. Start those nodes, or, if they are lost, revoke all with "
        "--force; until then, an "
        "account with a balance can run `larkspur repair --all --accept-lost-records`");
  }
  RETURN_IF_ERROR(check_later_payouts(*client, files, paths, options.last_payout_reference));
  int64_t imported_amount = 0;
  for (const PayoutFile& file : files) {
    ASSIGN_OR_RETURN(const int64_t amount, import_payout(*client, file));
    imported_amount += amount;
  }
  if (options.ignores_absent_nodes) RETURN_IF_ERROR(client->waive_node_poll(false, true));
  wire::FinishRestoreRequest request;
  request.set_last_payout_reference(options.last_payout_reference);
  request.set_discards_missing_payouts(options.discards_missing_payouts);
  ASSIGN_OR_RETURN(const auto finished, client->call(request));
  const int64_t missing_count = finished.missing_payout_count();
  if (missing_count > 0) {
    spdlog::warn(
        "payouts stay frozen: the nodes know of {} later payout(s). Repeat the command with their "
        "files, or with --discard-missing-payouts if the bank has never seen them",
        missing_count);
  }
  if (finished.has_finished()) {
    spdlog::warn(
        "the ledger cannot know of lost payments whose chunks have reached no scanned node yet, so "
        "their payers' balances are too high. It debits them when they appear; if that money has "
        "been spent, transferred or paid out by then, the escrow bears the difference");
    spdlog::warn(
        "if the log was lost, all earlier invitations have expired, since their revocations may be "
        "lost too; `larkspur-ledger invitations` lists them");
  }
  if (finished.overdrawn_account_count() > 0) {
    spdlog::warn(
        "`larkspur-ledger accounts` shows {} negative balance(s); unless a reversal has caused "
        "them, repeat the missing deposits and transfers",
        finished.overdrawn_account_count());
  }
  return make_record_output({{"scanned_node_count", scan.scanned_node_count()},
                             {"failed_node_count", scan.failed_node_count()},
                             {"recovered_payment_count", scan.recovered_payment_count()},
                             {"recovered_amount", scan.recovered_amount()},
                             {"imported_payout_amount", imported_amount},
                             {"missing_payout_count", missing_count},
                             {"is_restore_pending", missing_count > 0}},
                            client->get_currency());
}

Result<std::string> parse_payout_reference(std::string_view text) {
  std::string reference = clean_pasted_text(text);
  RETURN_IF_ERROR(accounting::validate_payout_reference(reference));
  return reference;
}

void add_reconcile_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "reconcile", "After a restore: recover the payments and payouts since the backup",
      "--last-payout 2027-02 000014_2027-02.csv", run_reconcile);
  command.add_option("FILE", options.files, "Payouts since the backup, besides DIR/payouts/*.csv");
  add_parsed_option(command, "--last-payout", options.last_payout_reference, parse_payout_reference,
                    "The reference of the last payout that paid anything")
      ->type_name("ID");
  command.add_flag("--no-payouts", options.has_no_payouts, "No payout has ever paid anything");
  command.add_flag(
      "--ignore-absent-nodes", options.ignores_absent_nodes,
      "Serve the accounts although many nodes are absent; each is scanned when it returns");
  command.add_flag("--discard-missing-payouts", options.discards_missing_payouts,
                   "Forget the payouts after the last one, which the bank has never seen");
  command.add_flag("--skip-scan", options.skips_scan,
                   "Do not ask the nodes again, after a run that failed later");
}

}  // namespace

void add_payout_commands(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "payout", "Record a payout of all earnings, once per reference, and print it as CSV",
      "--reference 2027-01 > 2027-01.csv", run_payout);
  add_parsed_option(command, "--reference", options.reference, parse_payout_reference,
                    "The payout's unique id")
      ->type_name("ID");
  command
      .add_option("--min-amount", options.min_amount,
                  "Leave smaller amounts than this, such as 'EUR 1', for a later payout")
      ->type_name("AMOUNT");
  command.add_flag("--dry-run", options.is_dry_run, "Only show what a new payout would pay");
  add_absent_nodes_flag(command, options.ignores_absent_nodes);
  add_reconcile_command(command_line);
}

}  // namespace larkspur::ledger_app
