#include "client/account_api/verdict_target.hpp"

#include "client/account_api/account.hpp"
#include "client/home/team_files.hpp"
#include "client/verify/finding_export.hpp"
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

// Returns nullopt unless `account` lists `link`.
Task<Result<std::optional<VerdictTarget>>> try_account(Result<Account*> account, JobOptions options,
                                                       Link link) {
  CO_RETURN_IF_ERROR(account);
  std::unique_ptr<Job> job = (*account)->create_job(std::move(options));
  Catalog& catalog = (*account)->get_catalog();
  CO_RETURN_IF_ERROR(co_await catalog.synchronize_for_listing(*job));
  if (!catalog.get_index().find_link(link.to_text())) co_return std::nullopt;
  const int64_t revision = co_await prepare_verification(*job, catalog);
  co_return VerdictTarget{job.get(), &catalog, revision, std::move(job)};
}

Task<Result<>> add_account_damage(Result<Account*> account, JobOptions options,
                                  AddressPrefixes chunks) {
  CO_RETURN_IF_ERROR(account);
  const std::unique_ptr<Job> job = (*account)->create_job(std::move(options));
  CO_RETURN_IF_ERROR(co_await add_damaged_chunks(*job, chunks));
  Catalog& catalog = (*account)->get_catalog();
  CO_RETURN_IF_ERROR(co_await catalog.synchronize_for_listing(*job));
  co_await publish_unlisted_damage(*job, catalog, std::move(chunks));
  co_return {};
}

}  // namespace

Task<> distribute_unlisted_damage(Account& account, Job& job, const Catalog* catalog, Link link,
                                  AddressPrefixes chunks) {
  if (chunks.empty() || catalog == nullptr || catalog->get_index().find_link(link.to_text()))
    co_return;
  co_await publish_unlisted_damage(job, account.get_catalog(), chunks);
  for (const Result<Account*>& other : open_all_accounts(account)) {
    if (other == &account) continue;
    if (const Result<> result = co_await add_account_damage(other, job.get_options(), chunks);
        !result) {
      job.log_warning("another account of this home may not show this damage: {}",
                      result.error().message);
    }
  }
}

Task<VerdictTarget> find_verdict_target(Account& account, Job& job, Link link) {
  if (!job.get_session().has_secret()) co_return VerdictTarget{&job, nullptr, std::nullopt};
  Catalog& catalog = account.get_catalog();
  VerdictTarget target{&job, &catalog, co_await synchronize_for_verification(job, catalog)};
  if (catalog.get_index().find_link(link.to_text())) co_return target;
  for (const Result<Account*>& other : open_all_accounts(account)) {
    if (other == &account) continue;
    auto found = co_await try_account(other, job.get_options(), link);
    if (found && *found) co_return **std::move(found);
    if (!found) {
      job.log_warning("another account of this home will not show this verdict: {}",
                      found.error().message);
    }
  }
  co_return target;
}

}  // namespace larkspur
