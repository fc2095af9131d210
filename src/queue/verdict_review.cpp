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
         left.sample_digest() == right.sample_digest() &&
         left.options().team() == right.options().team();
}

// Returns the error that withdraws a verdict if the files of `record` have been found damaged.
Task<Result<std::optional<Error>>> find_damage(Job& job, const CatalogIndex& index,
                                               const QueuedJob& record) {
  const auto project = index.find_link(record.link());
  if (!project) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *project));
  const DamagedPaths damaged_paths = read_damaged_paths(index, verdict);
  if (damaged_paths.empty()) co_return std::nullopt;
  const std::string path = follow_moves(index, {link, record.path()});
  if (std::ranges::none_of(damaged_paths, [&](const std::string& damaged_path) {
        return is_within_path(path, damaged_path) || is_within_path(damaged_path, path);
      })) {
    co_return std::nullopt;
  }
  co_return Error{
      ErrorCode::kUnavailable,
      fmt::format(
          "a verification has found '{}' damaged; save the card again, and verify that upload",
          project->name())};
}

Task<Result<QueuedJob::Review>> compute_review(Job& job, const CatalogIndex& index,
                                               const QueuedJob& record,
                                               std::span<const QueuedJob> listed_records) {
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
  std::vector<const QueuedJob*> card_records{&record};
  for (const QueuedJob& other : listed_records) {
    if (other.id() != record.id() && has_same_card(record, other)) card_records.push_back(&other);
  }
  for (const QueuedJob* card_record : card_records) {
    if (review.has_withdrawal()) break;
    CO_ASSIGN_OR_RETURN(const auto damage, co_await find_damage(job, index, *card_record));
    if (damage) *review.mutable_withdrawal() = encode_error(*damage);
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

Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store) {
  while (true) {
    auto jobs = co_await store.call_offloaded(loop, &QueueStore::list_jobs, kListedEndedJobCount);
    if (jobs) std::ignore = co_await review_verdicts(account, store, *jobs);
    co_await sleep_for(loop, kReviewInterval);
  }
}

}  // namespace larkspur
