#include "client/verify/verdict_log.hpp"

#include <numeric>

#include "client/archive/same_content.hpp"
#include "client/catalog/edit_history.hpp"
#include "client/verify/damage_search.hpp"
#include "client/verify/finding_attribution.hpp"
#include "client/verify/finding_export.hpp"
#include "client/verify/finding_import.hpp"
#include "common/core/async.hpp"
#include "common/core/unicode.hpp"
#include "common/protocol/signing.hpp"

namespace larkspur {
namespace {

// A verdict is part of a catalog record, whose size is limited.
constexpr size_t kMaxPathSize = 512;
// A search that it cancels resumes in the next call.
constexpr Duration kSearchTimeout = 5s;
constexpr Duration kAttributionTimeout = 2s;

bool is_good(const wire::Verdict& verdict) {
  return verdict.result() == "intact" || verdict.result() == "safe_to_erase";
}

bool is_bad(const wire::Verdict& verdict) {
  return verdict.result() == "damaged" || verdict.result() == "not_safe_to_erase";
}

// Also true if the path now leads to another copy of a card, or to none.
Task<Result<bool>> has_grown(Job& job, const LinkPath& location, const wire::CatalogEntry& upload) {
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(upload.link()));
  if (link == location.link) co_return false;
  CO_ASSIGN_OR_RETURN(const Entry earlier, co_await job.get_reader().open_entry(location));
  const Result<Entry> later = co_await job.get_reader().open_entry({link, location.path});
  if (!later && later.error().code == ErrorCode::kNotFound) co_return true;
  if (!later) co_return std::unexpected(later.error());
  CO_ASSIGN_OR_RETURN(const bool is_same,
                      co_await has_same_content(job.get_reader(), earlier, *later));
  co_return !is_same;
}

SharedResult<void> store_verdict(Job& job, const std::string& link, const wire::Verdict& verdict) {
  return job.get_state().submit_mutation(
      [link, bytes = verdict.SerializeAsString()](sqlite::Database& database) {
        return database.execute("INSERT OR REPLACE INTO verdicts VALUES (?, ?)",
                                {link, sqlite::Blob{bytes}});
      });
}

// A project's later link has all content of an earlier one, so it inherits a bad result.
Task<Result<LocalVerdicts>> read_local_verdicts(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(LocalVerdicts verdicts, co_await read_stored_verdicts(job.get_state()));
  // By the present link. A good verdict is outdated by an addition, but has still replaced all
  // earlier ones, whichever home has made it.
  std::map<std::string, int64_t> good_times_s;
  LocalVerdicts inherited;
  const auto add_earlier_verdict = [&](const std::string& link, const wire::Verdict& verdict) {
    const auto upload = index.find_link(link);
    if (!upload || upload->link() == link) return;
    if (is_good(verdict)) {
      int64_t& time_s = good_times_s[upload->link()];
      time_s = std::max(time_s, verdict.unix_time_s());
    } else if (verdict.unix_time_s() > inherited[upload->link()].unix_time_s()) {
      inherited[upload->link()] = verdict;
    }
  };
  for (const auto& [link, verdict] : verdicts) add_earlier_verdict(link, verdict);
  if (inherited.empty()) co_return verdicts;
  for (const wire::CatalogEntry& entry : index.list_uploads(UploadState::kReplaced)) {
    if (is_good(entry.verdict())) add_earlier_verdict(entry.link(), entry.verdict());
  }
  for (const auto& [link, verdict] : inherited) {
    if (verdict.unix_time_s() >= good_times_s[link] &&
        (!verdicts.contains(link) || verdict.unix_time_s() > verdicts.at(link).unix_time_s())) {
      verdicts[link] = verdict;
    }
  }
  co_return verdicts;
}

void apply_local_verdict(const LocalVerdicts& verdicts, wire::CatalogEntry& upload) {
  const auto local = verdicts.find(upload.link());
  if (local != verdicts.end() && local->second.unix_time_s() >= upload.verdict().unix_time_s())
    *upload.mutable_verdict() = local->second;
}

Task<Result<wire::Verdict>> find_verdict(Job& job, const CatalogIndex& index,
                                         wire::CatalogEntry upload) {
  CO_ASSIGN_OR_RETURN(const LocalVerdicts verdicts, co_await read_local_verdicts(job, index));
  apply_local_verdict(verdicts, upload);
  co_return upload.verdict();
}

Task<Result<DamagedPaths>> search_with_timeout(Job& job, AddressPrefixes chunks,
                                               LinkPath location) {
  DamageSearch search(job, std::move(chunks));
  co_return co_await run_with_timeout(job.get_loop(), kSearchTimeout,
                                      search.search_location(std::move(location)));
}

// Returns the fields of a verdict that tell other homes which chunks are damaged or intact again.
Task<wire::Verdict> describe_finding(Job& job, const DamageRecorder& recorder,
                                     const VerificationResult& verification, bool was_damaged) {
  const LinkPath& location = verification.location;
  wire::Verdict finding;
  finding.set_finding_id(recorder.get_finding_id() != 0 ? recorder.get_finding_id()
                                                        : generate_finding_id(job));
  finding.set_link(location.link.to_text());
  finding.set_observed_revision(verification.observed_revision);
  // A timeout would make the intact cards of a large project damaged in the other homes.
  DamageSearch search(job, recorder.list_missing_chunks());
  for (const std::string& path :
       (co_await search.search_location(location)).value_or(DamagedPaths{""}))
    finding.add_damaged_paths(append_path(location.path, path));
  const AddressPrefixes cleared = recorder.list_cleared_chunks();
  if (!verification.is_complete || (cleared.empty() && !was_damaged)) co_return finding;
  if (verification.probed_files.empty()) {
    finding.add_intact_paths(append_path(location.path, ""));
    co_return finding;
  }
  const DamagedPaths cleared_paths =
      (co_await search_with_timeout(job, cleared, location)).value_or(DamagedPaths{""});
  for (const std::string& file : verification.probed_files) {
    if (std::ranges::any_of(cleared_paths, std::bind_front(is_within_path, file)))
      finding.add_intact_paths(append_path(location.path, file));
  }
  co_return finding;
}

// Returns whether `previous` stays the verdict of `upload`, although `verdict` is later.
Task<Result<bool>> keeps_verdict(Job& job, const wire::CatalogEntry& upload,
                                 const wire::Verdict& previous, const wire::Verdict& verdict,
                                 const VerificationResult& verification) {
  if (verdict.result() == "damaged") co_return false;
  if (previous.result() == "damaged" || upload.verdict().result() == "damaged") {
    CO_ASSIGN_OR_RETURN(const LinkPath root, LinkPath::from_text(upload.link()));
    CO_ASSIGN_OR_RETURN(AddressPrefixes chunks, co_await read_damaged_chunks(job));
    if (co_await search_with_timeout(job, std::move(chunks), root) != DamagedPaths())
      co_return true;
  } else if (verification.is_sampled && is_good(verdict) && !previous.result().empty() &&
             !is_good(previous) &&
             (verdict.result() != "safe_to_erase" || previous.result() != "not_safe_to_erase")) {
    co_return true;
  }
  if (!is_good(verdict) && verdict.result() != "under_replicated") co_return false;
  co_return co_await has_grown(job, verification.location, upload);
}

Task<Result<>> write_verdict(Job& job, Catalog& catalog, const VerificationResult& verification,
                             const wire::Verdict& finding) {
  const CatalogIndex& index = catalog.get_index();
  const auto upload = index.find_link(verification.location.link.to_text());
  if (!upload) co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Verdict previous, co_await find_verdict(job, index, *upload));
  wire::Verdict verdict;
  verdict.set_finding_id(finding.finding_id());
  verdict.set_result(finding.damaged_paths().empty() ? verification.result : "damaged");
  verdict.set_skipped_count(verification.skipped_count);
  verdict.set_path(verification.location.path.substr(0, kMaxPathSize));
  // The later time decides, also between computers whose clocks differ.
  const bool is_same = verdict.result() == previous.result() && verdict.path() == previous.path();
  verdict.set_unix_time_s(std::max(to_unix_seconds(job.get_loop().get_unix_time()),
                                   previous.unix_time_s() + (is_same ? 0 : 1)));
  CO_ASSIGN_OR_RETURN(const bool is_kept,
                      co_await keeps_verdict(job, *upload, previous, verdict, verification));
  if (!is_kept) std::ignore = store_verdict(job, upload->link(), verdict);
  if (finding.damaged_paths().empty() && finding.intact_paths().empty() &&
      (is_kept || !verdict.result().ends_with("safe_to_erase"))) {
    co_return {};
  }
  // A new entry would undo a `rename` or `forget` in an unreadable record.
  CO_RETURN_IF_ERROR(catalog.check_current());
  bool has_changed = false;
  const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
    has_changed = is_good(verdict) && !is_kept &&
                  (entry.link() != upload->link() || (entry.verdict().result() == "damaged" &&
                                                      upload->verdict().result() != "damaged"));
    if (has_changed)
      return make_error(ErrorCode::kBusy, "another command has just changed '{}'", entry.name());
    if (!is_kept) *entry.mutable_verdict() = verdict;
    attach_finding(finding, ensure_verdict(entry, verdict.unix_time_s()));
    return {};
  };
  const Result<> result = co_await catalog.modify_upload(job, upload->link(), set_verdict);
  // The change is usually another card, which leaves the verified part as it was.
  if (result || !has_changed) co_return result;
  CO_RETURN_IF_ERROR(co_await import_findings(job, index));
  co_return co_await write_verdict(job, catalog, verification, finding);
}

// `is_resolved` tells how far a cancelled call has come.
Task<Result<>> resolve_damage(Job& job, const CatalogIndex& index,
                              std::span<wire::CatalogEntry> uploads,
                              std::vector<bool>& is_resolved) {
  CO_RETURN_IF_ERROR(co_await import_findings(job, index));
  co_await attribute_findings(job, index, kAttributionTimeout);
  CO_ASSIGN_OR_RETURN(AddressPrefixes chunks, co_await read_damaged_chunks(job));
  CO_ASSIGN_OR_RETURN(const int64_t unix_time_s, co_await read_damage_unix_time(job));
  DamageSearch search(job, std::move(chunks));
  for (size_t upload_index = 0; upload_index < uploads.size(); ++upload_index) {
    wire::CatalogEntry& upload = uploads[upload_index];
    const Result<LinkPath> root = LinkPath::from_text(upload.link());
    if (!root) continue;
    const Result<DamagedPaths> paths = co_await search.search_location(*root);
    if (!paths) continue;
    is_resolved[upload_index] = true;
    const bool was_damaged = upload.verdict().result() == "damaged";
    if (paths->empty()) {
      if (was_damaged) upload.clear_verdict();
      continue;
    }
    wire::Verdict verdict;
    verdict.set_result("damaged");
    verdict.set_unix_time_s(was_damaged ? upload.verdict().unix_time_s() : unix_time_s);
    verdict.set_path(
        std::accumulate(paths->begin(), paths->end(), *paths->begin(), find_common_path));
    *upload.mutable_verdict() = verdict;
  }
  co_return {};
}

}  // namespace

Task<Result<LocalVerdicts>> read_stored_verdicts(StateDatabase& state) {
  return state.run_query([](sqlite::Database& database) -> Result<LocalVerdicts> {
    LocalVerdicts verdicts;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT link, verdict FROM verdicts", {}, [&](const sqlite::Row& row) {
          if (auto verdict = parse_message<wire::Verdict>(row.get_bytes(1))) {
            verdicts.emplace(row.get_bytes(0), std::move(*verdict));
          }
        }));
    return verdicts;
  });
}

Task<int64_t> prepare_verification(Job& job, Catalog& catalog, std::optional<Duration> timeout) {
  co_await publish_pending_findings(job, catalog);
  const auto revision = static_cast<int64_t>(catalog.get_index().get_last_revision());
  Task<Result<>> import = import_findings(job, catalog.get_index());
  // A finding that is not imported now stays in force, which is safe.
  if (timeout) import = run_with_timeout(job.get_loop(), *timeout, std::move(import));
  std::ignore = co_await std::move(import);
  co_return revision;
}

Task<std::optional<int64_t>> synchronize_for_verification(Job& job, Catalog& catalog) {
  const Result<CatalogStatus> status = co_await catalog.synchronize_for_listing(job);
  if (status) co_return co_await prepare_verification(job, catalog);
  job.log_warning("`ls` will not show this verdict: {}", status.error().message);
  co_return std::nullopt;
}

Task<> record_verdict(Job& job, Catalog& catalog, const DamageRecorder& recorder,
                      VerificationResult verification) {
  if (const Result<> stored = co_await recorder.wait_for_commit(); !stored)
    job.log_warning("the home cannot store which chunks are damaged: {}", stored.error().message);
  const auto upload = catalog.get_index().find_link(verification.location.link.to_text());
  if (!upload) co_return co_await defer_finding(job, recorder, verification.location);
  const bool was_damaged = upload->verdict().result() == "damaged" ||
                           has_uncleared_finding(catalog.get_index(), verification.location);
  const wire::Verdict finding = co_await describe_finding(job, recorder, verification, was_damaged);
  const Result<> outcome = co_await run_with_timeout(
      job.get_loop(), kVerdictRecordTimeout, write_verdict(job, catalog, verification, finding));
  if (outcome) co_return;
  job.log_warning("`ls` on other computers will not show this verdict: {}",
                  outcome.error().message);
  co_await defer_finding(job, recorder, verification.location);
}

Task<> record_probe_verdict(Job& job, Catalog* catalog, const DamageRecorder& recorder,
                            LinkPath location, std::optional<int64_t> observed_revision,
                            const Result<TreeProbe>& probe) {
  if (catalog == nullptr || (!probe && recorder.list_missing_chunks().empty())) co_return;
  if (!observed_revision) co_return co_await defer_finding(job, recorder, std::move(location));
  if (probe)
    co_await publish_other_damage(job, *catalog, location.link.to_text(), probe->missing_siblings);
  const bool is_complete = probe && probe->chunks.checked_count == probe->chunks.chunk_count;
  co_await record_verdict(job, *catalog, recorder,
                          {.location = std::move(location),
                           .result = std::string(probe ? probe->chunks.get_result() : "damaged"),
                           .observed_revision = *observed_revision,
                           .is_complete = is_complete,
                           .is_sampled = !is_complete});
}

Task<Result<>> resolve_verdicts(Job& job, const CatalogIndex& index,
                                std::span<wire::CatalogEntry> uploads) {
  CO_ASSIGN_OR_RETURN(const LocalVerdicts verdicts, co_await read_local_verdicts(job, index));
  for (wire::CatalogEntry& upload : uploads) apply_local_verdict(verdicts, upload);
  std::vector<bool> is_resolved(uploads.size());
  std::ignore = co_await run_with_timeout(job.get_loop(), kSearchTimeout,
                                          resolve_damage(job, index, uploads, is_resolved));
  for (size_t upload_index = 0; upload_index < uploads.size(); ++upload_index) {
    wire::CatalogEntry& upload = uploads[upload_index];
    if (!is_resolved[upload_index] && upload.has_verdict() && !is_bad(upload.verdict()))
      upload.mutable_verdict()->set_result("not_checked");
  }
  co_return {};
}

Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link) {
  const auto upload = index.find_link(link);
  if (!upload) co_return false;
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *upload));
  co_return is_bad(verdict);
}

}  // namespace larkspur
