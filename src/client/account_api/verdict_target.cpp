#include "client/account_api/verdict_target.hpp"

#include "client/account_api/account.hpp"
#include "client/home/team_files.hpp"
#include "client/verify/verdict_log.hpp"

namespace larkspur {
namespace {

std::vector<Result<Account*>> open_all_accounts(Account& account) {
  std::vector<Result<Account*>> accounts{account.open_own_account()};
  const Result<std::vector<Team>> teams = read_teams(account.get_home());
  if (!teams) accounts.emplace_back(std::unexpected(teams.error()));
  for (const Team& team : teams.value_or(std::vector<Team>())) {
    if (team.get_id() != account.get_id())
      accounts.push_back(account.open_team(team.get_id().to_text()));
  }
  return accounts;
}

// Returns whether `account` lists the link.
Task<Result<bool>> try_account(Account& account, Job& job, const ChunkProber& prober,
                               const LinkPath& location, const Result<TreeProbe>& probe) {
  Catalog& catalog = account.get_catalog();
  CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job, kListingOptions));
  if (!catalog.get_snapshot().get_index().find_link(location.link.to_text())) co_return false;
  co_await record_probe_verdict(job, catalog, prober, location, probe);
  co_return true;
}

}  // namespace

Task<> record_link_verdict(Account& account, Job& job, const ChunkProber& prober, LinkPath location,
                           const Result<TreeProbe>& probe) {
  if (!job.get_session().has_secret() || (!probe && prober.get_summary().missing_count == 0))
    co_return;
  Result<bool> is_recorded = co_await try_account(account, job, prober, location, probe);
  if (is_recorded == true) co_return;
  if (!is_recorded)
    job.log_warning("`ls` will not show this verdict: {}", is_recorded.error().message);
  for (const Result<Account*>& other : open_all_accounts(account)) {
    if (other == &account) continue;
    if (other) {
      const std::unique_ptr<Job> other_job = (*other)->create_job(job.get_options());
      is_recorded = co_await try_account(**other, *other_job, prober, location, probe);
    } else {
      is_recorded = std::unexpected(other.error());
    }
    if (is_recorded == true) co_return;
    if (!is_recorded) {
      job.log_warning("another account of this home will not show this verdict: {}",
                      is_recorded.error().message);
    }
  }
}

}  // namespace larkspur
