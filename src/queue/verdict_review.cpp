#include "queue/verdict_review.hpp"

#include "catalog/edit_history.hpp"
#include "verify/damaged_paths.hpp"
#include "verify/verdict_log.hpp"

namespace larkspur {
namespace {

constexpr Duration kReviewInterval = 1min;
constexpr Duration kRetryDuration = 5s;

// The uploads of one card in one account share their chunks.
bool has_same_card(const QueuedJob& left, const QueuedJob& right) {
  return !left.fingerprint().empty() && left.fingerprint() == right.fingerprint() &&
         has_same_samples(left, right) && left.options().team() == right.options().team();
}

// Returns the verdict of the project of `record` if it concerns the job's files: damage in any of
// them, or a good result for all.
Task<Result<wire::Verdict>> find_job_verdict(Job& job, const CatalogIndex& index,
                                             const QueuedJob& record) {
  auto project = index.find_link(record.link());
  if (!project) project = index.find_entry(record.link());
  if (!project) co_return {};
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *project));
  if (verdict.result().empty()) co_return {};
  const std::string path = follow_moves(index, {link, record.path()});
  const auto has_overlap = [&](const std::string& damaged_path) {
    return is_within_path(path, damaged_path) || is_within_path(damaged_path, path);
  };
  const bool is_relevant =
      verdict.result() == "safe_to_erase"
          ? is_within_path(path, verdict.path())
          : std::ranges::any_of(read_damaged_paths(index, verdict), has_overlap);
  co_return is_relevant ? verdict : wire::Verdict();
}

// Damage in another upload of the card stays in `review`, since that upload may be forgotten.
Task<Result<bool>> review_damage(Job& job, const CatalogIndex& index, const QueuedJob& record,
                                 std::span<const QueuedJob> listed_records,
                                 QueuedJob::Review& review) {
  int64_t damage_time_s = record.review().damage_unix_time_s();
  int64_t superseded_time_s = record.review().superseded_unix_time_s();
  const auto get_project_link = [&](const QueuedJob& item) {
    return index.find_link(item.link()).value_or(wire::CatalogEntry()).link();
  };
  for (const QueuedJob& other : listed_records) {
    if (other.id() == record.id() || !has_same_card(record, other)) continue;
    superseded_time_s = std::max(superseded_time_s, other.review().superseded_unix_time_s());
    if (other.path() == record.path() && get_project_link(other) == get_project_link(record))
      continue;
    CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_job_verdict(job, index, other));
    if (verdict.result() == "damaged")
      damage_time_s = std::max(damage_time_s, verdict.unix_time_s());
  }
  CO_ASSIGN_OR_RETURN(const wire::Verdict own, co_await find_job_verdict(job, index, record));
  review.set_damage_unix_time_s(damage_time_s);
  review.set_superseded_unix_time_s(superseded_time_s);
  co_return own.result() == "damaged" || damage_time_s > superseded_time_s;
}

Task<Result<QueuedJob::Review>> compute_review(Job& job, const CatalogIndex& index,
                                               const QueuedJob& record,
                                               std::span<const QueuedJob> listed_records) {
  QueuedJob::Review review;
  review.set_damage_unix_time_s(record.review().damage_unix_time_s());
  review.set_superseded_unix_time_s(record.review().superseded_unix_time_s());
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
  CO_ASSIGN_OR_RETURN(const bool has_damage,
                      co_await review_damage(job, index, record, listed_records, review));
  if (has_damage && !review.has_withdrawal()) {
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
  CO_ASSIGN_OR_RETURN(
      const auto listed_records,
      co_await store.call_offloaded(job->get_loop(), &QueueStore::list_jobs, kListedEndedJobCount));
  Result<> result;
  for (QueuedJob& record : records) {
    if (!record.is_safe_to_erase() || record.options().team() != team) continue;
    const auto review = co_await compute_review(*job, catalog.get_index(), record, listed_records);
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

Task<Result<int64_t>> find_latest_damage_time(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(const LocalVerdicts verdicts, co_await read_local_verdicts(job, index));
  int64_t unix_time_s = 0;
  for (const UploadState state : {UploadState::kListed, UploadState::kForgotten}) {
    for (wire::CatalogEntry& upload : index.list_uploads(state)) {
      apply_local_verdict(verdicts, upload);
      if (upload.verdict().result() == "damaged")
        unix_time_s = std::max(unix_time_s, upload.verdict().unix_time_s());
    }
  }
  co_return unix_time_s;
}

Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store) {
  while (true) {
    auto jobs = co_await store.call_offloaded(loop, &QueueStore::list_jobs, kListedEndedJobCount);
    if (jobs) std::ignore = co_await review_verdicts(account, store, *jobs);
    co_await sleep_for(loop, kReviewInterval);
  }
}

}  // namespace larkspur
