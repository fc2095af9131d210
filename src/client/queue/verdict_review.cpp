#include "client/queue/verdict_review.hpp"

#include <spdlog/spdlog.h>

#include "client/catalog/edit_history.hpp"
#include "client/verify/damage_search.hpp"
#include "client/verify/erase_verdict.hpp"
#include "client/verify/finding_attribution.hpp"
#include "client/verify/finding_export.hpp"
#include "client/verify/finding_import.hpp"

namespace larkspur {
namespace {

constexpr Duration kReviewInterval = 1min;
constexpr Duration kAttributionTimeout = 20s;
constexpr Duration kRetryDuration = 5s;
constexpr Duration kPollTimeout = 10s;
constexpr Duration kListingTimeout = 30s;
constexpr Duration kComparisonTimeout = 15s;

// Returns where `project` has the files of `record` now. Ignores damage.
Task<Result<QueuedJob::Review>> review_project(Job& job, const CatalogIndex& index,
                                               const QueuedJob& record,
                                               const wire::CatalogEntry& project) {
  QueuedJob::Review review;
  CO_RETURN_IF_ERROR(index.check_decided(project.link()));
  if (project.link() == record.review().project_link()) {
    review = record.review();
    if (!is_removed(review)) review.clear_withdrawal();
  } else {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
    const LinkPath location{link, record.path()};
    const Result<> listed = co_await check_still_listed(job.get_reader(), index, location, project);
    if (!listed && listed.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(listed.error());
    if (!listed) *review.mutable_withdrawal() = encode_error(listed.error());
    review.set_project_link(project.link());
    const auto path = co_await find_present_path(job.get_reader(), index, location, project);
    if (!path && path.error().code != ErrorCode::kNotFound) co_return std::unexpected(path.error());
    review.set_path(path.value_or(record.path()));
  }
  review.set_project_name(project.name());
  co_return review;
}

// Several uploads can have had the link of `record`. One that has its files suffices.
Task<Result<QueuedJob::Review>> review_listing(Job& job, const CatalogIndex& index,
                                               const QueuedJob& record) {
  QueuedJob::Review review;
  *review.mutable_withdrawal() =
      encode_error({ErrorCode::kNotFound, "its upload is no longer in the catalog"});
  for (const wire::CatalogEntry& project : index.list_continuations(record.link())) {
    CO_ASSIGN_OR_RETURN(review, co_await review_project(job, index, record, project));
    if (!is_removed(review)) break;
  }
  co_return review;
}

// The job's link has exactly its files, but their name depends on the directories of the present
// link.
Task<Result<bool>> needs_damaged_chunk(DamageSearch& search, const QueuedJob& record,
                                       const QueuedJob::Review& review) {
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  const LinkPath location{link, record.path()};
  LinkPath present = location;
  if (const Result<Link> project = Link::from_text(review.project_link()))
    present = {*project, review.path()};
  CO_ASSIGN_OR_RETURN(const bool has_damaged_parent, co_await search.has_damaged_parent(present));
  if (has_damaged_parent) co_return true;
  if (present.link != link) {
    CO_ASSIGN_OR_RETURN(const bool has_damaged_directory,
                        co_await search.has_damaged_directory(present));
    if (has_damaged_directory) co_return true;
  }
  const Result<DamagedPaths> paths = co_await search.search_entry(location);
  if (!paths && is_missing_chunk(paths.error().code) && present.link != link) {
    CO_ASSIGN_OR_RETURN(const DamagedPaths present_paths, co_await search.search_entry(present));
    co_return !present_paths.empty();
  }
  CO_RETURN_IF_ERROR(paths);
  const auto& hashes = record.verified_path_hashes();
  const auto is_verified = [&](const std::string& path) {
    return hashes.empty() || std::ranges::binary_search(hashes, hash_stored_path(path));
  };
  if (std::ranges::any_of(*paths, is_verified)) co_return true;
  if (present.link == link) co_return false;
  // A later write may have stored an equal file in other chunks.
  CO_ASSIGN_OR_RETURN(const DamagedPaths present_paths, co_await search.search_entry(present));
  for (const std::string& path : present_paths) {
    if (!is_verified(path)) continue;
    const Result<DamagedPaths> own_entry =
        co_await search.search_entry({link, join_path(split_path(location.path + "/" + path))});
    if (own_entry || own_entry.error().code != ErrorCode::kNotFound) co_return true;
  }
  co_return false;
}

Error describe_unresolved_damage(const Error& cause) {
  return {ErrorCode::kNotChecked,
          "a verification has found damage, which may concern this card: " + cause.message};
}

// `completeness` fails if `search` may lack a damaged chunk.
Task<Result<>> review_damage(DamageSearch& search, Result<> completeness, const QueuedJob& record,
                             QueuedJob::Review& review) {
  if (is_removed(review)) co_return {};
  review.clear_withdrawal();
  const Result<bool> has_damage = co_await needs_damaged_chunk(search, record, review);
  const Result<> result = has_damage ? completeness : std::unexpected(has_damage.error());
  if (has_damage == true || (!result && is_damaged(record))) {
    *review.mutable_withdrawal() = encode_error(
        {ErrorCode::kUnavailable,
         "a verification has found a part of it damaged; save the card again, and verify that "
         "upload"});
  } else if (!result) {
    *review.mutable_withdrawal() = encode_error(describe_unresolved_damage(result.error()));
  }
  co_return result;
}

// Keeps an earlier withdrawal.
void withdraw_unchecked_verdict(QueuedJob::Review& review, const Error& reason) {
  if (!review.has_withdrawal())
    *review.mutable_withdrawal() = encode_error({ErrorCode::kNotChecked, reason.message});
}

// A verdict outlasts an outage of the ledger, but not a refusal, which hides each later removal.
Result<> check_catalog_access(const Result<>& exchange) {
  if (exchange || (exchange.error().code != ErrorCode::kPermissionDenied &&
                   exchange.error().code != ErrorCode::kAccountFrozen)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "the catalog cannot be read any more: {}",
                    exchange.error().message);
}

bool has_had_verdict(const QueuedJob& record, const std::string& team) {
  return record.is_safe_to_erase() && record.options().team() == team;
}

// The removals and the damage that the home knows withdraw a verdict also while the ledger does not
// answer.
Task<Result<>> review_account(Account& own_account, QueueStore& store, std::string team,
                              std::span<QueuedJob> records) {
  CO_ASSIGN_OR_RETURN(Account* const account, own_account.open_team(team));
  const auto job = account->create_job({.retry_duration = kRetryDuration});
  Catalog& catalog = account->get_catalog();
  Result<> synchronized = co_await catalog.synchronize(*job);
  const Result<> access = check_catalog_access(synchronized);
  if (!synchronized) std::ignore = co_await catalog.load_home_records(*job);
  if (synchronized) synchronized = catalog.check_current();
  const Result<> imported = co_await import_findings(*job, catalog.get_index());
  if (synchronized) co_await attribute_findings(*job, catalog.get_index(), kAttributionTimeout);
  CO_ASSIGN_OR_RETURN(const int64_t damage_sequence,
                      co_await job->get_state().run_query(query_damage_sequence));
  CO_ASSIGN_OR_RETURN(AddressPrefixes chunks, co_await read_damaged_chunks(*job));
  DamageSearch search(*job, std::move(chunks));
  Result<> result = synchronized;
  for (QueuedJob& record : records) {
    if (!has_had_verdict(record, team)) continue;
    Result<QueuedJob::Review> listing = record.review();
    if (synchronized || (has_verdict(record) && catalog.get_index().find_entry(record.link())))
      listing = co_await review_listing(*job, catalog.get_index(), record);
    if (!listing) result = std::unexpected(listing.error());
    QueuedJob::Review review = listing.value_or(record.review());
    // Without the catalog, other homes' findings may be missing, so no verdict returns.
    if (synchronized || !review.has_withdrawal()) {
      const Result<> reviewed = co_await review_damage(search, imported, record, review);
      review.set_damage_sequence(damage_sequence);
      if (result) result = reviewed;
    }
    if (!listing) withdraw_unchecked_verdict(review, listing.error());
    if (!access) withdraw_unchecked_verdict(review, access.error());
    if (review.SerializeAsString() == record.review().SerializeAsString()) continue;
    *record.mutable_review() = review;
    CO_RETURN_IF_ERROR(co_await store.call_offloaded(
        job->get_loop(), &QueueStore::modify_job, record.id(),
        [review](QueuedJob& stored) { *stored.mutable_review() = review; }));
  }
  if (synchronized) co_await publish_pending_findings(*job, catalog);
  co_return result;
}

// Withdraws the verdict of `record` if `index` has lost its files, or if the home's damage up to
// `damage_sequence` is later than its review.
Task<Result<>> withdraw_if_outdated(Job& job, const CatalogIndex& index, int64_t damage_sequence,
                                    QueuedJob& record) {
  // A home whose database was replaced knows no link until it reads the ledger's catalog.
  if (index.find_entry(record.link())) {
    CO_ASSIGN_OR_RETURN(const auto listing, co_await review_listing(job, index, record));
    if (is_removed(listing)) {
      *record.mutable_review() = listing;
      co_return {};
    }
  }
  if (damage_sequence <= record.review().damage_sequence()) co_return {};
  co_return make_error(ErrorCode::kNotChecked,
                       "a verification has found damage since, and the daemon has not checked yet "
                       "whether it concerns this card");
}

// Brings the catalog and the known damage of `account` up to date, and returns the damage sequence.
Task<Result<int64_t>> load_account_state(Account& account, Job& job, CatalogSource source) {
  Catalog& catalog = account.get_catalog();
  if (source == CatalogSource::kLedger) {
    // This job does not wait through an outage.
    const auto poll_job = account.create_job();
    Result<> exchange;
    const auto record_exchange = [&exchange](const Result<>& result) { exchange = result; };
    const Result<> polled = co_await run_with_timeout(
        job.get_loop(), kPollTimeout, catalog.poll_ledger(*poll_job, record_exchange));
    CO_RETURN_IF_ERROR(check_catalog_access(exchange));
    CO_RETURN_IF_ERROR(check_catalog_access(polled));
  }
  CO_RETURN_IF_ERROR(co_await catalog.load_home_records(job));
  if (const Result<> imported = co_await import_findings(job, catalog.get_index()); !imported)
    co_return std::unexpected(describe_unresolved_damage(imported.error()));
  co_return co_await job.get_state().run_query(query_damage_sequence);
}

// Withdraws in `store` each verdict of `team`, until a review can read its catalog again.
Task<Result<>> store_refusal(EventLoop& loop, QueueStore& store, std::string team, Error refusal) {
  CO_ASSIGN_OR_RETURN(const auto records,
                      co_await store.call_offloaded(loop, &QueueStore::list_jobs,
                                                    std::numeric_limits<int64_t>::max()));
  for (const QueuedJob& record : records) {
    if (!has_verdict(record) || record.options().team() != team) continue;
    CO_RETURN_IF_ERROR(co_await store.call_offloaded(
        loop, &QueueStore::modify_job, record.id(),
        [refusal](QueuedJob& stored) { withdraw_unchecked_verdict(stored, refusal); }));
  }
  co_return {};
}

// `records` are of one account, and not empty. Their comparisons consume `remaining_time`. At zero,
// only one that needs no I/O succeeds.
Task<> withdraw_in_account(Account& account, QueueStore& store, CatalogSource source,
                           std::vector<QueuedJob*> records, Duration& remaining_time) {
  const auto job = account.create_job({.retry_duration = kRetryDuration});
  EventLoop& loop = job->get_loop();
  const Result<int64_t> sequence =
      co_await run_with_timeout(loop, kListingTimeout, load_account_state(account, *job, source));
  if (!sequence && sequence.error().code == ErrorCode::kPermissionDenied) {
    const Result<> stored =
        co_await store_refusal(loop, store, records.front()->options().team(), sequence.error());
    if (!stored)
      spdlog::warn("cannot store the withdrawal of verdicts: {}", stored.error().message);
  }
  const TimePoint deadline = loop.get_time() + remaining_time;
  for (QueuedJob* record : records) {
    Result<> result;
    if (sequence) {
      result = co_await run_with_timeout(
          loop, remaining_time,
          withdraw_if_outdated(*job, account.get_catalog().get_index(), *sequence, *record));
      remaining_time = std::max<Duration>(deadline - loop.get_time(), 0s);
    } else {
      result = std::unexpected(sequence.error());
    }
    if (!result) withdraw_unchecked_verdict(*record->mutable_review(), result.error());
  }
}

}  // namespace

void withdraw_unchecked_verdict(QueuedJob& job, const Error& reason) {
  if (has_verdict(job)) withdraw_unchecked_verdict(*job.mutable_review(), reason);
}

Task<> withdraw_outdated_verdicts(Account& own_account, QueueStore& store, CatalogSource source,
                                  std::span<QueuedJob> jobs) {
  std::map<std::string, std::vector<QueuedJob*>> records_by_team;
  for (QueuedJob& job : jobs) {
    if (has_verdict(job)) records_by_team[job.options().team()].push_back(&job);
  }
  Duration remaining_time = kComparisonTimeout;
  for (const auto& [team, records] : records_by_team) {
    if (const Result<Account*> account = own_account.open_team(team)) {
      co_await withdraw_in_account(**account, store, source, records, remaining_time);
    } else {
      for (QueuedJob* record : records) withdraw_unchecked_verdict(*record, account.error());
    }
  }
}

Task<Result<>> review_verdicts(Account& account, QueueStore& store, std::span<QueuedJob> jobs) {
  std::set<std::string> teams;
  for (const QueuedJob& job : jobs) {
    if (job.is_safe_to_erase()) teams.insert(job.options().team());
  }
  Result<> result;
  for (const std::string& team : teams) {
    const Result<> reviewed = co_await review_account(account, store, team, jobs);
    if (result) result = reviewed;
  }
  co_return result;
}

Task<> confirm_verdict(Account& account, QueueStore& store, QueuedJob& job) {
  QueuedJob checked = job;
  co_await withdraw_outdated_verdicts(account, store, CatalogSource::kLedger,
                                      std::span(&checked, 1));
  if (has_verdict(checked)) co_return;
  // New damage may not concern this job.
  std::ignore = co_await review_verdicts(account, store, std::span(&job, 1));
  co_await withdraw_outdated_verdicts(account, store, CatalogSource::kHome, std::span(&job, 1));
}

Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store) {
  while (true) {
    auto jobs = co_await store.call_offloaded(loop, &QueueStore::list_jobs, kListedEndedJobCount);
    if (jobs) std::ignore = co_await review_verdicts(account, store, *jobs);
    co_await sleep_for(loop, kReviewInterval);
  }
}

}  // namespace larkspur
