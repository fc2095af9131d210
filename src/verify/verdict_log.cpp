#include "verify/verdict_log.hpp"

#include <numeric>

#include "archive/same_content.hpp"
#include "catalog/edit_history.hpp"
#include "core/async.hpp"
#include "core/unicode.hpp"
#include "protocol/signing.hpp"
#include "verify/damage_search.hpp"
#include "verify/finding_import.hpp"

namespace larkspur {
namespace {

// A verdict is part of a catalog record, whose size is limited.
constexpr size_t kMaxPathSize = 512;
// A team's members drop a verdict of over 600 bytes, which include its time.
constexpr size_t kMaxVerdictSize = 580;
// A verdict does not depend on its own record, so a silent ledger must not delay it for long.
constexpr Duration kVerdictRecordTimeout = 10s;
// A search that it cancels resumes in the next call.
constexpr Duration kSearchTimeout = 5s;

bool is_good(const wire::Verdict& verdict) {
  return verdict.result() == "intact" || verdict.result() == "safe_to_erase";
}

bool is_bad(const wire::Verdict& verdict) {
  return verdict.result() == "damaged" || verdict.result() == "not_safe_to_erase";
}

std::string append_path(const std::string& directory, const std::string& path) {
  return join_path(split_path(directory + "/" + path));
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

// Replaces the deepest paths by their parents.
DamagedPaths shorten_paths(const DamagedPaths& paths) {
  size_t max_depth = 0;
  for (const std::string& path : paths) max_depth = std::max(max_depth, split_path(path).size());
  DamagedPaths shortened;
  for (const std::string& path : paths) {
    std::vector<std::string> names = split_path(path);
    names.resize(std::min(names.size(), max_depth - 1));
    shortened.insert(join_path(names));
  }
  return shortened;
}

// Copies `finding` into `verdict`. As far as the size of a record requires, it names directories
// instead of their damaged files, and omits intact paths.
void attach_finding(const wire::Verdict& finding, wire::Verdict& verdict) {
  verdict.set_finding_id(finding.finding_id());
  verdict.set_link(finding.link());
  verdict.set_observed_revision(finding.observed_revision());
  verdict.clear_intact_paths();
  const auto is_too_large = [&] { return verdict.ByteSizeLong() > kMaxVerdictSize; };
  for (DamagedPaths paths(finding.damaged_paths().begin(), finding.damaged_paths().end());;
       paths = shorten_paths(paths)) {
    verdict.mutable_damaged_paths()->Assign(paths.begin(), paths.end());
    if (is_too_large() && verdict.result() == "damaged") verdict.clear_path();
    if (!is_too_large() || paths.empty() || paths.rbegin()->empty()) break;
  }
  for (const std::string& path : finding.intact_paths()) {
    verdict.add_intact_paths(path);
    if (is_too_large()) verdict.mutable_intact_paths()->RemoveLast();
  }
  if (verdict.result() == "damaged" || !verdict.damaged_paths().empty() ||
      !verdict.intact_paths().empty()) {
    return;
  }
  verdict.clear_link();
  verdict.clear_observed_revision();
}

// A finding needs a verdict that carries it.
wire::Verdict& ensure_verdict(wire::CatalogEntry& entry, int64_t unix_time_s) {
  if (!entry.has_verdict()) {
    entry.mutable_verdict()->set_result("not_checked");
    entry.mutable_verdict()->set_unix_time_s(unix_time_s);
  }
  return *entry.mutable_verdict();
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

// Attributes the home's `chunks` to the finding `id`, so that it does not import that again.
Result<> assign_finding(int64_t id, int64_t unix_time_s, const AddressPrefixes& chunks,
                        sqlite::Database& database) {
  RETURN_IF_ERROR(database.execute("REPLACE INTO findings VALUES (?, NULL, ?)", {id, unix_time_s}));
  for (const uint64_t prefix : chunks) {
    RETURN_IF_ERROR(database.execute(
        "UPDATE damaged_chunks SET finding_id = ? WHERE address_prefix = ?", {id, prefix}));
  }
  return {};
}

Task<Result<>> write_other_damage(Job& job, Catalog& catalog, const std::string& present_link,
                                  const std::set<ChunkAddress>& addresses) {
  CO_ASSIGN_OR_RETURN(const AddressPrefixes known, co_await read_damaged_chunks(job));
  AddressPrefixes chunks;
  for (const ChunkAddress& address : addresses) {
    if (std::ranges::binary_search(known, address.get_prefix()))
      chunks.push_back(address.get_prefix());
  }
  std::ranges::sort(chunks);
  DamageSearch search(job, chunks);
  // A file that several edits have kept in its place needs one finding.
  std::set<DamagedPaths> published_paths{{}};
  for (const std::string& link : list_edited_links(catalog.get_index(), present_link)) {
    CO_ASSIGN_OR_RETURN(const LinkPath root, LinkPath::from_text(link));
    // The directories of an earlier link are not those of the files that the project still has.
    DamagedPaths paths = (co_await search.search_entry(root)).value_or(DamagedPaths());
    if (link != present_link) paths.erase("");
    if (!published_paths.insert(paths).second) continue;
    wire::Verdict finding;
    finding.set_finding_id(generate_finding_id(job));
    finding.set_link(link);
    finding.mutable_damaged_paths()->Assign(paths.begin(), paths.end());
    const int64_t unix_time_s = to_unix_seconds(job.get_loop().get_unix_time());
    job.get_state().submit_mutation(
        std::bind_front(assign_finding, finding.finding_id(), unix_time_s, chunks));
    const auto add_finding = [&](wire::CatalogEntry& entry) -> Result<> {
      attach_finding(finding, ensure_verdict(entry, unix_time_s));
      return {};
    };
    CO_RETURN_IF_ERROR(catalog.check_current());
    CO_RETURN_IF_ERROR(
        co_await run_with_timeout(job.get_loop(), kVerdictRecordTimeout,
                                  catalog.modify_upload(job, present_link, add_finding)));
  }
  co_return {};
}

// `is_resolved` tells how far a cancelled call has come.
Task<Result<>> resolve_damage(Job& job, const CatalogIndex& index,
                              std::span<wire::CatalogEntry> uploads,
                              std::vector<bool>& is_resolved) {
  CO_ASSIGN_OR_RETURN(AddressPrefixes chunks, co_await load_damaged_chunks(job, index));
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

Task<int64_t> prepare_verification(Job& job, const Catalog& catalog,
                                   std::optional<Duration> timeout) {
  const auto revision = static_cast<int64_t>(catalog.get_index().get_last_revision());
  Task<Result<>> import = import_findings(job, catalog.get_index());
  // A finding that is not imported now stays in force, which is safe.
  if (timeout) import = run_with_timeout(job.get_loop(), *timeout, std::move(import));
  std::ignore = co_await std::move(import);
  co_return revision;
}

Task<std::optional<int64_t>> synchronize_for_verification(Job& job, Catalog* catalog) {
  if (catalog == nullptr) co_return std::nullopt;
  const Result<CatalogStatus> status = co_await catalog->synchronize_for_listing(job);
  if (status) co_return co_await prepare_verification(job, *catalog);
  job.log_warning("`ls` will not show this verdict: {}", status.error().message);
  co_return std::nullopt;
}

Task<> record_verdict(Job& job, Catalog& catalog, const DamageRecorder& recorder,
                      VerificationResult verification) {
  if (const Result<> stored = co_await recorder.wait_for_commit(); !stored)
    job.log_warning("the home cannot store which chunks are damaged: {}", stored.error().message);
  const auto upload = catalog.get_index().find_link(verification.location.link.to_text());
  if (!upload) co_return;
  const bool was_damaged = upload->verdict().result() == "damaged" ||
                           has_uncleared_finding(catalog.get_index(), verification.location);
  const wire::Verdict finding = co_await describe_finding(job, recorder, verification, was_damaged);
  const Result<> outcome = co_await run_with_timeout(
      job.get_loop(), kVerdictRecordTimeout, write_verdict(job, catalog, verification, finding));
  if (!outcome)
    job.log_warning("`ls` on other computers will not show this verdict: {}",
                    outcome.error().message);
}

Task<> record_probe_verdict(Job& job, Catalog& catalog, const DamageRecorder& recorder,
                            LinkPath location, int64_t observed_revision,
                            const Result<TreeProbe>& probe) {
  if (!probe && recorder.list_missing_chunks().empty()) co_return;
  if (probe)
    co_await publish_other_damage(job, catalog, location.link.to_text(), probe->missing_siblings);
  const bool is_complete = probe && probe->chunks.checked_count == probe->chunks.chunk_count;
  co_await record_verdict(job, catalog, recorder,
                          {.location = std::move(location),
                           .result = std::string(probe ? probe->chunks.get_result() : "damaged"),
                           .observed_revision = observed_revision,
                           .is_complete = is_complete,
                           .is_sampled = !is_complete});
}

Task<> publish_other_damage(Job& job, Catalog& catalog, std::string link,
                            std::set<ChunkAddress> addresses) {
  const auto upload = catalog.get_index().find_link(link);
  if (addresses.empty() || !upload) co_return;
  const Result<> result = co_await write_other_damage(job, catalog, upload->link(), addresses);
  if (!result)
    job.log_warning("other computers will not learn of this damage: {}", result.error().message);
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
