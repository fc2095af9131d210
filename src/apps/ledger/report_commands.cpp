#include <fmt/format.h>

#include <cmath>

#include "apps/ledger/admin_client.hpp"
#include "apps/ledger/backup.hpp"
#include "apps/ledger/commands.hpp"
#include "apps/ledger/formatting.hpp"

namespace larkspur::ledger_app {
namespace {

struct StatusOptions {
  bool prints_metrics = false;
};

struct CheckOptions {
  std::string database_url;
  bool is_offline = false;
};

Json describe_totals(const wire::BookTotals& totals) {
  return {{"deposits", totals.deposits()},
          {"balances", totals.balances()},
          {"escrow", totals.escrow()},
          {"payouts", totals.payouts()},
          {"payment_count", totals.payment_count()}};
}

// Returns null for a zero `denominator`.
Json compute_ratio(int64_t numerator, int64_t denominator) {
  if (denominator == 0) return nullptr;
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

// Assumes that payments continue at the recent rate, and that each occupies the mean space so far.
Json estimate_days_until_full(const wire::BooksStatus& books, const wire::Census& census) {
  if (books.payments_per_day() == 0 || census.stored_bytes() == 0) return nullptr;
  const double bytes_per_day = books.payments_per_day() *
                               static_cast<double>(census.stored_bytes()) /
                               static_cast<double>(books.totals().payment_count());
  const auto free_bytes = static_cast<double>(census.capacity_bytes() - census.stored_bytes());
  return std::round(10 * std::max(free_bytes, 0.0) / bytes_per_day) / 10;
}

Json describe_status(const wire::GetLedgerStatusResponse& response) {
  const wire::BooksStatus& books = response.books();
  const wire::Census& census = response.census();
  const auto get_if_counted = [&](int64_t value) {
    return response.has_census() ? Json(value) : Json();
  };
  Json status = {
      {"reachable_node_count", get_if_counted(census.reachable_node_count())},
      {"registered_node_count", books.registered_node_count()},
      {"revoked_node_count", books.revoked_node_count()},
      {"capacity_bytes", get_if_counted(census.capacity_bytes())},
      {"stored_bytes", get_if_counted(census.stored_bytes())},
      {"days_until_full", estimate_days_until_full(books, census)},
      {"census_unix_time_s", get_if_counted(census.unix_time_s())},
      {"sampled_chunk_count", books.sampled_chunk_count()},
      {"under_replicated_share",
       compute_ratio(books.under_replicated_count(), books.sampled_chunk_count())},
      {"missing_share", compute_ratio(books.missing_count(), books.sampled_chunk_count())},
      {"epoch_number", books.epoch_number()},
      {"account_count", books.account_count()}};
  status.update(describe_totals(books.totals()));
  status["is_restore_pending"] = books.is_restore_pending();
  if (!response.has_census()) status["census_error"] = response.census_error();
  return status;
}

std::string format_metrics(const Json& status) {
  std::string text;
  for (const auto& member : status.items()) {
    const Json& value = member.value();
    if (!value.is_number() && !value.is_boolean()) continue;
    text += fmt::format("# TYPE larkspur_ledger_{0} gauge\nlarkspur_ledger_{0} {1}\n", member.key(),
                        format_json(value.is_boolean() ? Json(value.get<int>()) : value));
  }
  return text;
}

Result<CommandOutput> run_status(const AdminOptions& admin, const StatusOptions& options) {
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, wire::GetLedgerStatusRequest()));
  const Json status = describe_status(response);
  if (options.prints_metrics) return CommandOutput{status, format_metrics(status)};
  Json readable = status;
  if (response.has_census()) {
    const wire::Census& census = response.census();
    const auto describe_size = [](int64_t bytes) {
      return fmt::format("{} ({})", bytes, format_size(bytes));
    };
    readable["capacity_bytes"] = describe_size(census.capacity_bytes());
    readable["stored_bytes"] = describe_size(census.stored_bytes());
    readable["census_unix_time_s"] =
        fmt::format("{} ({})", census.unix_time_s(), format_unix_time(census.unix_time_s()));
  }
  return CommandOutput{status, make_record_output(readable).text};
}

Result<wire::CheckBooksResponse> check_books(const AdminOptions& admin,
                                             const CheckOptions& options) {
  if (options.is_offline || !options.database_url.empty()) {
    return check_database(LedgerDirectory(admin.directory), options.database_url);
  }
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  return client->call_long_running(wire::CheckBooksRequest());
}

Result<CommandOutput> run_check(const AdminOptions& admin, const CheckOptions& options) {
  ASSIGN_OR_RETURN(const auto response, check_books(admin, options));
  Json result = describe_totals(response.totals());
  result["is_balanced"] = response.problems().empty();
  CommandOutput output = make_record_output(result);
  if (!response.problems().empty()) {
    output.error =
        Error{ErrorCode::kCorruptData,
              fmt::format("the books do not balance: {}", fmt::join(response.problems(), "; "))};
  }
  return output;
}

}  // namespace

void add_report_commands(CommandLine& command_line) {
  auto [status, status_options] = command_line.add_command(
      "status", "Show the nodes, their capacity, the health of the chunks and the totals",
      "--metrics > larkspur.prom", run_status);
  status.add_flag("--metrics", status_options.prints_metrics, "Print the Prometheus text format");

  auto [check, check_options] =
      command_line.add_command("check", "Prove that the books balance, or exit with status 1",
                               "--offline --dir /mnt/backups/2027-01-31", run_check);
  check.add_flag("--offline", check_options.is_offline,
                 "Read the database instead of asking the ledger; implied by --database");
  add_database_option(check, check_options.database_url);
}

}  // namespace larkspur::ledger_app
