#include <fmt/format.h>

#include "ledger/app/admin_client.hpp"
#include "ledger/app/backup.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/app/resumable_scan.hpp"
#include "ledger/sql/damage.hpp"

namespace larkspur::ledger_app {
namespace {

struct CheckOptions {
  std::string database_url;
  bool is_offline = false;
  ScanOptions scan{365 * 24h};
};

using PageChecker = std::function<Result<wire::CheckBooksResponse>(const wire::CheckBooksRequest&)>;

// Returns the last page that it has checked, of which there is at least one.
Result<wire::CheckBooksResponse> check_pages(ResumableScan& scan, const PageChecker& check_page) {
  wire::CheckBooksRequest request;
  request.set_is_paged(true);
  ASSIGN_OR_RETURN(const Json state, scan.load_state());
  if (state.is_string()) {
    ASSIGN_OR_RETURN(
        *request.mutable_cursor(),
        parse_message<wire::CheckCursor>(decode_hex(state.get<std::string>()).value_or("")));
  }
  const auto make_state = [&] { return Json(encode_hex(request.cursor().SerializeAsString())); };
  while (true) {
    ASSIGN_OR_RETURN(auto response, check_page(request));
    *request.mutable_cursor() = response.cursor();
    if (!response.has_cursor() || !scan.has_time_left()) {
      RETURN_IF_ERROR(response.has_cursor() ? scan.save_state(make_state()) : scan.remove_state());
      return response;
    }
    RETURN_IF_ERROR(scan.save_state_if_due(make_state));
  }
}

Result<CommandOutput> run_check(const AdminOptions& admin, const CheckOptions& options) {
  const LedgerDirectory directory(admin.directory);
  ASSIGN_OR_RETURN(const NetworkConfig network, directory.read_network());
  std::unique_ptr<AdminClient> client;
  std::string url;
  if (options.is_offline || !options.database_url.empty()) {
    ASSIGN_OR_RETURN(url, directory.resolve_database_url(options.database_url));
    RETURN_IF_ERROR(directory.verify_files(network));
  } else {
    ASSIGN_OR_RETURN(client, AdminClient::create(admin));
  }
  ResumableScan scan(options.scan, fmt::format("check {} {}", network.id.to_hex(), url));
  ASSIGN_OR_RETURN(
      const auto response, check_pages(scan, [&](const wire::CheckBooksRequest& request) {
        return client
                   ? client->call_long_running(request)
                   : sql::expose_damage(check_database(directory, options.database_url, request));
      }));

  Json result = describe_totals(response.totals());
  result["is_balanced"] = response.has_cursor() ? Json() : Json(response.problems().empty());
  if (client) {
    // Unless it is "writing", the totals may lack changes that only the log has.
    ASSIGN_OR_RETURN(const auto replicas, client->call(wire::ListReplicasRequest()));
    result["log_state"] = replicas.log().state();
  }
  CommandOutput output = make_record_output(result, network.parameters.currency);
  if (response.has_cursor()) {
    output.error = {
        ErrorCode::kTimeout,
        fmt::format("the check has not ended within --max-duration; {}", scan.get_advice())};
  } else if (!response.problems().empty()) {
    output.error = {ErrorCode::kCorruptData, fmt::format("the accounts do not balance: {}",
                                                         fmt::join(response.problems(), "; "))};
  } else if (!client && options.database_url.empty()) {
    RETURN_IF_ERROR(check_backup_files(directory));
  }
  return output;
}

}  // namespace

void add_check_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("check", "Prove that the accounts balance, or exit with status 1",
                               "--offline --dir /mnt/backups/2027-01-31", run_check);
  command.add_flag("--offline", options.is_offline,
                   "Read the database instead of asking the ledger; implied by --database");
  add_database_option(command, options.database_url);
  add_scan_options(command, options.scan, "none");
}

}  // namespace larkspur::ledger_app
