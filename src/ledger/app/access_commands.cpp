#include "common/rpc/access_rpc.hpp"
#include "ledger/accounting/admin_keys.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/app/ledger_directory.hpp"
#include "ledger/bank_import/date.hpp"
#include "ledger/services/admin_rules.hpp"

namespace larkspur::ledger_app {
namespace {

struct KeyOptions {
  std::string name;
  wire::AdminRole role = wire::ADMIN_ROLE_NONE;
  std::filesystem::path output_directory;
};

struct AuditLogOptions {
  int64_t min_unix_time_s = 0;
  std::string name;
  bool prints_csv = false;
};

Result<wire::AdminRole> parse_role(std::string_view text) {
  for (const auto role : {wire::ADMIN_ROLE_TREASURER, wire::ADMIN_ROLE_MONITOR}) {
    if (text == ledger::get_role_name(role)) return role;
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not treasurer or monitor", text);
}

Result<int64_t> parse_start_time(std::string_view text) {
  const auto date = bank_import::parse_date(text);
  if (date && bank_import::format_date(*date) == text) return date->time_since_epoch() / 1s;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a date such as 2027-01-31", text);
}

Result<std::vector<wire::AdminKey>> list_keys(AdminClient& client) {
  return client.list_items(wire::ListAdminKeysRequest(), [](auto& request, const auto& item) {
    request.set_after_public_key(item.public_key());
  });
}

Result<CommandOutput> run_add(const AdminOptions& admin, const KeyOptions& options) {
  RETURN_IF_ERROR(accounting::validate_admin_name(options.name));
  std::filesystem::path path = options.output_directory;
  if (path.empty()) {
    RETURN_IF_ERROR(LedgerDirectory(admin.directory).check_owner());
    path = admin.directory / "admins" / options.name;
  }
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(const auto keys, list_keys(*client));
  const LedgerDirectory output(path);
  const auto earlier_key = output.read_admin_key();
  Overwrite overwrite = Overwrite::kNo;
  for (const wire::AdminKey& key : keys) {
    const bool is_in_output = earlier_key && key.public_key() == earlier_key->public_key.to_bytes();
    const bool is_removed = key.removal_unix_time_s() != 0;
    if (is_in_output && is_removed) overwrite = Overwrite::kYes;
    if (key.name() == options.name && !is_removed && !is_in_output) {
      return make_error(ErrorCode::kAlreadyExists,
                        "'{}' already has a key; to replace it, first run `admin remove`",
                        key.name());
    }
  }
  // The key is on disk first, so that an interrupted command can be repeated.
  ASSIGN_OR_RETURN(const KeyPair key_pair,
                   LedgerDirectory(admin.directory).export_admin_access(output, overwrite));
  wire::AddAdminKeyRequest request;
  request.set_name(options.name);
  request.set_role(options.role);
  request.set_public_key(key_pair.public_key.to_bytes());
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  const std::string_view role = ledger::get_role_name(options.role);
  return CommandOutput{
      {{"name", options.name},
       {"role", role},
       {"public_key", key_pair.public_key.to_hex()},
       {"directory", path.string()},
       {"is_new", response.is_new()}},
      fmt::format("{0} is a {1}. Move the directory {2} to {0}, who passes it as --dir. It holds a "
                  "secret key.",
                  options.name, role, path.string())};
}

Result<CommandOutput> run_remove(const AdminOptions& admin, const KeyOptions& options) {
  RETURN_IF_ERROR(accounting::validate_admin_name(options.name));
  wire::RemoveAdminKeyRequest request;
  request.set_name(options.name);
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  return make_record_output(
      {{"name", options.name}, {"is_removed", true}, {"is_new", response.is_new()}});
}

Result<CommandOutput> run_list(const AdminOptions& admin, const NoOptions& /*options*/) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(auto keys, list_keys(*client));
  std::ranges::sort(keys, {}, &wire::AdminKey::addition_unix_time_s);
  Json rows = Json::array();
  for (const wire::AdminKey& key : keys) {
    rows.push_back({{"name", key.name()},
                    {"role", ledger::get_role_name(key.role())},
                    {"added", format_unix_time(key.addition_unix_time_s())},
                    {"is_removed", key.removal_unix_time_s() != 0},
                    {"public_key", encode_hex(key.public_key())}});
  }
  return make_table_output("keys", rows);
}

Result<CommandOutput> run_audit_log(const AdminOptions& admin, const AuditLogOptions& options) {
  RETURN_IF_ERROR(accounting::validate_text(options.name, "--name"));
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  wire::ListAuditLogRequest first_request;
  first_request.set_min_unix_time_s(options.min_unix_time_s);
  first_request.set_name(options.name);
  const auto advance = [](auto& request, const auto& item) {
    request.set_after_sequence(item.sequence());
  };
  ASSIGN_OR_RETURN(const auto entries, client->list_items(first_request, advance));
  const auto describe_entry = [](const wire::AuditLogEntry& entry) {
    return Json{{"sequence", entry.sequence()},
                {"time", format_unix_time(entry.unix_time_s())},
                {"name", entry.name()},
                {"role", ledger::get_role_name(entry.role())},
                {"source_address", entry.source_address()},
                {"action", entry.action()},
                {"outcome", entry.outcome()},
                {"details", Json::parse(entry.details(), nullptr, /*allow_exceptions=*/false)}};
  };
  Json rows = Json::array();
  for (const wire::AuditLogEntry& entry : entries) rows.push_back(describe_entry(entry));
  CommandOutput output = make_table_output("entries", rows);
  if (options.prints_csv) output.text = format_csv(describe_entry({}), rows);
  return output;
}

void add_key_commands(CommandLine& command_line) {
  CLI::App& group =
      command_line.add_group("admin", "Issue and revoke the keys of treasurers and monitors",
                             "add maria --role treasurer");
  const auto addition =
      command_line.add_command("add", "Create a key with a role, in a directory for its holder",
                               "maria --role treasurer", run_add, &group);
  addition.command.add_option("NAME", addition.options.name, "Its holder, as `audit-log` shows it")
      ->required();
  add_parsed_option(addition.command, "--role", addition.options.role, parse_role,
                    "A monitor reads the network's state; a treasurer also credits and pays out")
      ->type_name("treasurer|monitor")
      ->required();
  addition.command
      .add_option("--output", addition.options.output_directory,
                  "Where to write admin.key and network.json (default: admins/NAME in --dir)")
      ->type_name("DIR");
  const auto removal =
      command_line.add_command("remove", "Revoke a key, at once", "maria", run_remove, &group);
  removal.command.add_option("NAME", removal.options.name, "Its holder")->required();
  command_line.add_command("list", "List the keys, with the removed ones", "--json", run_list,
                           &group);
}

}  // namespace

void add_access_commands(CommandLine& command_line) {
  add_key_commands(command_line);
  const auto [command, options] = command_line.add_command(
      "audit-log", "List who has changed what, and who was refused, oldest first",
      "--since 2027-01-01 --name maria", run_audit_log);
  add_parsed_option(command, "--since", options.min_unix_time_s, parse_start_time,
                    "Only the entries from this day on, in UTC")
      ->type_name("DATE");
  command.add_option("--name", options.name, "Only those of this holder, or of 'administrator'");
  command.add_flag("--csv", options.prints_csv, "Print CSV, for a spreadsheet");
}

}  // namespace larkspur::ledger_app
