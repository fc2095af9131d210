#include "queue/verdict_review.hpp"

#include "catalog/edit_history.hpp"
#include "verify/verdict_log.hpp"

namespace larkspur {
namespace {

constexpr Duration kReviewInterval = 1min;
constexpr Duration kRetryDuration = 5s;

Task<Result<QueuedJob::Review>> compute_review(Job& job, const CatalogIndex& index,
                                               const QueuedJob& record) {
  QueuedJob::Review review;
  const auto project = index.find_link(record.link());
  if (!project) {
    *review.mutable_withdrawal() =
        encode_error({ErrorCode::kNotFound, "its upload is no longer in the catalog"});
    co_return review;
  }
  CO_RETURN_IF_ERROR(index.check_decided(project->link()));
  if (project->link() == record.review().project_link() && !is_damaged(record)) {
    review = record.review();
  } else {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
    const LinkPath location{link, record.path()};
    const Result<> listed = co_await check_still_listed(job.get_reader(), index, location);
    if (!listed && listed.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(listed.error());
    if (!listed) *review.mutable_withdrawal() = encode_error(listed.error());
    review.set_project_link(project->link());
    review.set_path(find_present_path(index, location).value_or(record.path()));
  }
  review.set_project_name(project->name());
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *project));
  if (!review.has_withdrawal() && verdict.result() == "damaged" &&
      (is_within_path(review.path(), verdict.path()) ||
       is_within_path(verdict.path(), review.path()))) {
    *review.mutable_withdrawal() = encode_error(
        {ErrorCode::kUnavailable,
         fmt::format(
             "a verification has found '{}' damaged; save the card again, and verify that upload",
             project->name())});
  }
  co_return review;
}

Task<Result<>> review_account(Account& own_account, QueueStore& store, std::string team,
                              std::span<QueuedJob> records) {
  CO_ASSIGN_OR_RETURN(Account* const account, own_account.open_team(team));
  const auto job = account->create_job({.retry_duration = kRetryDuration});
  Catalog& catalog = account->get_catalog();
  CO_RETURN_IF_ERROR(co_await catalog.synchronize(*job));
  CO_RETURN_IF_ERROR(catalog.check_current());
  Result<> result;
  for (QueuedJob& record : records) {
    if (!record.is_safe_to_erase() || record.options().team() != team) continue;
    const auto review = co_await compute_review(*job, catalog.get_index(), record);
    if (!review) result = std::unexpected(review.error());
    if (!review || review->SerializeAsString() == record.review().SerializeAsString()) continue;
    *record.mutable_review() = *review;
    CO_RETURN_IF_ERROR(co_await store.call_offloaded(
        job->get_loop(), &QueueStore::modify_job, record.id(),
        [review](QueuedJob& stored) { *stored.mutable_review() = *review; }));
  }
  co_return result;
}

}  // namespace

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

Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store) {
  while (true) {
    auto jobs = co_await store.call_offloaded(loop, &QueueStore::list_jobs, kListedEndedJobCount);
    if (jobs) std::ignore = co_await review_verdicts(account, store, *jobs);
    co_await sleep_for(loop, kReviewInterval);
  }
}

}  // namespace larkspur
