#include "client/account_api/setup.hpp"

#include "client/account_api/account.hpp"
#include "client/account_api/teams.hpp"
#include "client/catalog/state_owner.hpp"
#include "client/home/pasted_text.hpp"
#include "client/home/team_files.hpp"
#include "client/network_session/secret_status.hpp"

namespace larkspur {
namespace {

Task<Result<>> fetch_overview(Job& job, Catalog& catalog, bool is_recovery, SetupOutcome& outcome) {
  wire::OpenAccountRequest request;
  request.set_accepts_unknown_state(!is_recovery);
  CO_ASSIGN_OR_RETURN(outcome.state, co_await job.call_ledger(request));
  if (!outcome.state->is_state_unknown()) {
    CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job));
    if (catalog.get_snapshot().check_listing())
      outcome.upload_count = catalog.get_snapshot().get_index().list_uploads().size();
    if (is_recovery) co_await refresh_teams(job);
  }
  co_return {};
}

}  // namespace

Result<std::optional<RecoveryKit>> initialize_home(const AccountOptions& options,
                                                   const std::filesystem::path& recovery_key_file) {
  RETURN_IF_ERROR(check_own_account(options));
  if (options.network_file.empty() && (recovery_key_file.empty() || recovery_key_file == "-")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "init requires --network FILE, or a recovery kit as --recovery-key FILE");
  }
  std::optional<RecoveryKit> kit;
  if (!recovery_key_file.empty()) {
    ASSIGN_OR_RETURN(kit, RecoveryKit::from_file(recovery_key_file));
  }
  ASSIGN_OR_RETURN(const NetworkConfig network,
                   options.network_file.empty() ? read_recovery_kit_network(recovery_key_file)
                                                : NetworkConfig::from_file(options.network_file));
  ASSIGN_OR_RETURN(const Home home, Home::locate(options.home));
  RETURN_IF_ERROR(home.initialize(network, kit));
  ASSIGN_OR_RETURN(const RecoveryKit secrets, home.read_secrets());
  RETURN_IF_ERROR(StateDatabase::rename_if_corrupt(home.get_state_path(),
                                                   std::bind_front(claim_state, secrets)));
  ASSIGN_OR_RETURN(const std::vector<Team> teams, read_teams(home));
  for (const Team& team : teams)
    RETURN_IF_ERROR(StateDatabase::rename_if_corrupt(get_team_state_path(home, team.get_id())));
  return kit;
}

Result<> check_own_account(const AccountOptions& options) {
  if (options.team.empty()) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "a team has no recovery kit or key, since each member's own leads to it; omit --team");
}

Access choose_access(const AccountOptions& options, std::string_view upload) {
  const auto home = Home::locate(options.home);
  return !parse_pasted_link(upload) && home && home->has_secret() ? Access::kAccount
                                                                  : Access::kReader;
}

Task<SetupOutcome> Account::complete_setup(Job& job, std::optional<RecoveryKit> recovered) {
  SetupOutcome outcome;
  if (session_->get_secrets().other_secrets.empty()) {
    outcome.result = co_await fetch_overview(job, get_catalog(), recovered.has_value(), outcome);
  } else {
    outcome.result = co_await select_secret(job, std::move(recovered), outcome);
  }
  co_return outcome;
}

Task<Result<>> Account::select_secret(Job& job, std::optional<RecoveryKit> recovered,
                                      SetupOutcome& outcome) {
  const Home& home = get_home();
  CO_ASSIGN_OR_RETURN(SecretLock lock, home.lock_secrets());
  CO_RETURN_IF_ERROR(co_await adopt_current_secret(job, home, lock));
  CO_ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  lock.reset();
  const auto fetch = [&](Account& account, Job& current) {
    return fetch_overview(current, account.get_catalog(), recovered.has_value(), outcome);
  };
  CO_RETURN_IF_ERROR(co_await run_with_current_secret(job, fetch));
  if (recovered && !recovered->contains_secret(secret)) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "the ledger accepts the secret of this home, and not this recovery key, "
        "which the home keeps only to read its uploads; keep a copy of '{}' instead",
        home.get_recovery_kit_path().string());
  }
  const Secret expected_secret = recovered ? recovered->secret : job.get_secret();
  if (secret == expected_secret) co_return {};
  if (co_await fetch_secret_status(job, expected_secret) == SecretStatus::kUnknown) {
    job.log_warning(
        "a restore of the ledger has undone `larkspur key rotate`, so an earlier recovery "
        "kit WORKS AGAIN; repeat that command");
  }
  co_return {};
}

}  // namespace larkspur
