#include "client/queue/watch_audit.hpp"

#include "client/archive/tree_update.hpp"
#include "client/queue/watch_listing.hpp"
#include "client/queue/watched_samples.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

constexpr Duration kRetryDuration = 20s;

using Fingerprints = std::unordered_set<uint64_t>;
using FilesByJob = std::map<int64_t, std::vector<WatchedFile>>;

struct AuditPlan {
  FilesByJob files;
  AuditOutcome outcome;  // For the other files.
};

Result<AuditPlan> plan_audit(const std::shared_ptr<QueueStore>& store, const wire::Watch& watch,
                             const std::vector<AuditCandidate>& candidates) {
  ASSIGN_OR_RETURN(const SavedVersions versions, store->list_saved_versions(watch.id()));
  AuditPlan plan;
  for (const auto& [file, has_coarse_times] : candidates) {
    const auto [first, last] = versions.equal_range(file.fingerprint);
    if (first == last) {
      plan.outcome.unsaved_fingerprints.push_back(file.fingerprint);
      continue;
    }
    if (!has_coarse_times && first->second.is_confirmed) {
      plan.outcome.saved_fingerprints.push_back(file.fingerprint);
      continue;
    }
    const uint64_t hash = compute_sample_hash(watch.directory(), file);
    const auto version = std::find_if(first, last, [&](const auto& item) {
      return item.second.sample_hash == hash || item.second.sample_hash == 0;
    });
    if (version != last) plan.files[version->second.job_id].push_back(file);
  }
  return plan;
}

Task<Result<Fingerprints>> list_fingerprints(EventLoop& loop, const SourceSnapshot& source) {
  Fingerprints fingerprints;
  SourceWalker walker(loop, source);
  for (size_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry && index == source.get_entry_count()) co_return fingerprints;
    if (!entry)
      co_return make_error(ErrorCode::kSourceChanged, "'{}' changed while it was being read",
                           source.get_root().string());
    CO_RETURN_IF_ERROR(source.check_entry(index, *entry));
    fingerprints.insert(entry->fingerprint);
  }
}

// Returns the fingerprints of those of `files` that the upload of `record` has.
Task<Result<Fingerprints>> find_saved_files(Account& own_account, const QueuedJob& record,
                                            const std::vector<WatchedFile>& files) {
  CO_ASSIGN_OR_RETURN(Account* const account, own_account.open_team(record.options().team()));
  const auto job = account->create_job({.retry_duration = kRetryDuration});
  EventLoop& loop = job->get_loop();
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  CO_ASSIGN_OR_RETURN(const Entry directory,
                      co_await job->get_reader().open_entry(LinkPath{link, record.path()}));
  CO_ASSIGN_OR_RETURN(const SourceSnapshot source,
                      co_await scan_source_tree(*job, record.source(), {}, MetadataPolicy::kOmit,
                                                select_paths(files)));
  KnownComparisons known;
  StoredNames names;
  CO_ASSIGN_OR_RETURN(const SourceSnapshot absent,
                      co_await select_absent_entries(
                          job->get_reader(), directory, source,
                          job->get_secret().derive_archive_key(), [](uint64_t) {}, known, names));
  CO_ASSIGN_OR_RETURN(const Fingerprints unsaved, co_await list_fingerprints(loop, absent));
  CO_ASSIGN_OR_RETURN(const Fingerprints compared, co_await list_fingerprints(loop, source));
  const uint64_t volume_hash = co_await run_offloaded(
      loop, WorkKind::kBlockingIo, std::bind_front(compute_volume_hash, record.source()));
  Fingerprints saved;
  for (const WatchedFile& file : files) {
    const uint64_t fingerprint = file.fingerprint ^ volume_hash;
    if (!compared.contains(fingerprint))
      co_return make_error(ErrorCode::kSourceChanged, "'{}' has changed since its scan", file.path);
    if (!unsaved.contains(fingerprint)) saved.insert(file.fingerprint);
  }
  co_return saved;
}

Task<Result<>> audit_job(EventLoop& loop, Account& account, QueueStore& store, int64_t job_id,
                         const std::vector<WatchedFile>& files, AuditOutcome& outcome) {
  CO_ASSIGN_OR_RETURN(const QueuedJob record,
                      co_await store.call_offloaded(loop, &QueueStore::read_job, job_id));
  const Result<Fingerprints> found = co_await find_saved_files(account, record, files);
  if (!found && is_temporary(found.error().code)) co_return std::unexpected(found.error());
  // The next scan has the present files.
  if (!found && (found.error().code == ErrorCode::kSourceChanged ||
                 !co_await list_watched_files(loop, record.source(), record.options())))
    co_return {};
  // After any other error, a new job compares the files with the project, or reports that error.
  std::vector<WatchedFile> saved;
  std::vector<WatchedFile> unsaved;
  for (const WatchedFile& file : files)
    (found && found->contains(file.fingerprint) ? saved : unsaved).push_back(file);
  CO_RETURN_IF_ERROR(
      co_await store.call_offloaded(loop, &QueueStore::confirm_files, job_id, saved, unsaved));
  for (const WatchedFile& file : saved) outcome.saved_fingerprints.push_back(file.fingerprint);
  if (unsaved.empty()) co_return {};
  outcome.has_released_files = true;
  spdlog::warn("{} of '{}' not found in the upload of job {}; the watch takes them again",
               format_count(unsaved.size(), "file"), escape_text(record.source()), job_id);
  co_return {};
}

}  // namespace

Task<AuditOutcome> audit_watched_files(EventLoop& loop, Account& account, QueueStore& store,
                                       wire::Watch watch, std::vector<AuditCandidate> candidates) {
  Result<AuditPlan> plan =
      co_await store.call_offloaded(loop, plan_audit, std::move(watch), std::move(candidates));
  AuditOutcome outcome;
  if (!plan) {
    outcome.result = std::unexpected(plan.error());
    co_return outcome;
  }
  outcome = std::move(plan->outcome);
  for (const auto& [job_id, files] : plan->files) {
    const Result<> result = co_await audit_job(loop, account, store, job_id, files, outcome);
    if (!result) {
      outcome.result = make_error(result.error().code,
                                  "the files of job {} are not yet compared with its upload: {}",
                                  job_id, result.error().message);
    }
    if (outcome.has_released_files || (!result && is_outage(result.error().code))) break;
  }
  co_return outcome;
}

}  // namespace larkspur
