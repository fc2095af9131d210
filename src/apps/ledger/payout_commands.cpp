#include <spdlog/spdlog.h>

#include "apps/ledger/admin_client.hpp"
#include "apps/ledger/commands.hpp"
#include "apps/ledger/formatting.hpp"
#include "apps/ledger/ledger_directory.hpp"
#include "apps/ledger/payout_file.hpp"
#include "core/file.hpp"
#include "ledger/accounting/text.hpp"

namespace larkspur::ledger_app {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCsvSize = 256 * kMiB;
// Each item costs several statements under the write lock.
constexpr size_t kImportBatchSize = 100;

struct PayoutOptions {
  std::string reference;
  int64_t min_amount = 1;
};

struct ReconcileOptions {
  std::vector<fs::path> files;
  std::string last_payout_reference;
  bool has_no_payouts = false;
  bool skips_scan = false;
};

// Every export is kept there as NUMBER_REFERENCE.csv.
fs::path get_export_directory(const AdminOptions& admin) { return admin.directory / "payouts"; }

std::vector<fs::path> list_exports(const AdminOptions& admin) {
  std::vector<fs::path> paths;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(get_export_directory(admin), ignored)) {
    if (entry.path().extension() == ".csv") paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

int64_t find_last_exported_number(const AdminOptions& admin) {
  int64_t number = 0;
  for (const fs::path& path : list_exports(admin)) {
    const std::string name = path.filename();
    number = std::max(number, parse_decimal(name.substr(0, name.find('_'))).value_or(0));
  }
  return number;
}

Result<CommandOutput> run_payout(const AdminOptions& admin, const PayoutOptions& options) {
  RETURN_IF_ERROR(accounting::validate_payout_reference(options.reference));
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  RETURN_IF_ERROR(LedgerDirectory(admin.directory).check_owner());
  RETURN_IF_ERROR(ensure_directory(get_export_directory(admin)));
  wire::RecordPayoutRequest request;
  request.set_reference(options.reference);
  request.set_min_amount(options.min_amount);
  request.set_last_exported_number(find_last_exported_number(admin));
  ASSIGN_OR_RETURN(const auto response, client->call(request));

  wire::ListPayoutItemsRequest list_request;
  list_request.set_reference(options.reference);
  const auto advance = [](auto& page, const auto& item) { page.set_after_account(item.account()); };
  ASSIGN_OR_RETURN(const auto items, client->list_items(list_request, advance));
  const wire::Payout& payout = response.payout();
  const std::string csv = PayoutFile{payout, items}.to_csv();
  const fs::path path = get_export_directory(admin) /
                        fmt::format("{:06}_{}.csv", payout.number(), payout.reference());
  if (const auto written = write_file(path, csv, Overwrite::kYes); !written) {
    return make_error(written.error().code,
                      "{}; payout '{}' is recorded, so repeat the command with the same "
                      "--reference to export it",
                      written.error().message, payout.reference());
  }
  spdlog::info("payout '{}' of {} to {} accounts {}; its export is {}", payout.reference(),
               payout.total_amount(), items.size(),
               response.is_new() ? "is recorded" : "was recorded earlier", path.string());

  Json rows = Json::array();
  for (const wire::PayoutItem& item : items) {
    rows.push_back({{"account", item.account()}, {"amount", item.amount()}});
  }
  return CommandOutput{{{"reference", payout.reference()},
                        {"number", payout.number()},
                        {"total_amount", payout.total_amount()},
                        {"file", path.string()},
                        {"items", rows}},
                       csv};
}

// Returns the amount that the books lacked.
Result<int64_t> import_payout(AdminClient& client, const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxCsvSize));
  const auto file = PayoutFile::from_csv(text);
  if (!file) {
    return make_error(file.error().code, "payout file '{}': {}", path.string(),
                      file.error().message);
  }
  int64_t imported_amount = 0;
  for (std::span items = file->items; !items.empty();) {
    const auto batch = items.first(std::min(items.size(), kImportBatchSize));
    items = items.subspan(batch.size());
    wire::ImportPayoutRequest request;
    *request.mutable_payout() = file->payout;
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
  if (!options.has_no_payouts) {
    RETURN_IF_ERROR(accounting::validate_payout_reference(options.last_payout_reference));
  }
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  wire::RecoverPaymentsResponse scan;
  if (!options.skips_scan) {
    spdlog::info("collecting the payment proofs from all nodes");
    ASSIGN_OR_RETURN(scan, client->call_long_running(wire::RecoverPaymentsRequest()));
  }
  std::vector<fs::path> paths = list_exports(admin);
  paths.insert(paths.end(), options.files.begin(), options.files.end());
  int64_t imported_amount = 0;
  for (const fs::path& path : paths) {
    ASSIGN_OR_RETURN(const int64_t amount, import_payout(*client, path));
    imported_amount += amount;
  }
  wire::FinishRestoreRequest request;
  request.set_last_payout_reference(options.last_payout_reference);
  RETURN_IF_ERROR(client->call(request));
  return make_record_output({{"scanned_node_count", scan.scanned_node_count()},
                             {"failed_node_count", scan.failed_node_count()},
                             {"recovered_payment_count", scan.recovered_payment_count()},
                             {"recovered_amount", scan.recovered_amount()},
                             {"imported_payout_amount", imported_amount},
                             {"is_restore_pending", false}});
}

void add_reconcile_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "reconcile", "After a restore: recover the payments and payouts since the backup",
      "--last-payout 2027-02 000014_2027-02.csv", run_reconcile);
  command.add_option("FILE", options.files, "Payouts since the backup, besides DIR/payouts/*.csv");
  command
      .add_option("--last-payout", options.last_payout_reference,
                  "The reference of the last payout that paid anything")
      ->type_name("ID");
  command.add_flag("--no-payouts", options.has_no_payouts, "No payout has ever paid anything");
  command.add_flag("--skip-scan", options.skips_scan,
                   "Do not ask the nodes again, after a run that failed later");
}

}  // namespace

void add_payout_commands(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "payout", "Record a payout of all earnings, once per reference, and print it as CSV",
      "--reference 2027-01 > 2027-01.csv", run_payout);
  command.add_option("--reference", options.reference, "The payout's unique id")
      ->type_name("ID")
      ->required();
  add_integer_option(command, "--min-amount", options.min_amount,
                     "Leave smaller amounts for a later payout (default: 1)");
  add_reconcile_command(command_line);
}

}  // namespace larkspur::ledger_app
