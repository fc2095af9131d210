#include "client/verify/erase_verdict.hpp"

#include "client/archive/compare.hpp"
#include "client/mhl/tree_hasher.hpp"
#include "client/verify/file_hashes.hpp"
#include "client/verify/stored_challenges.hpp"
#include "client/verify/suspend_monitor.hpp"
#include "client/verify/verdict_log.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

// A verdict needs only the damaged files, and each kept one takes about 100 bytes.
constexpr size_t kMaxKeptFileCount = 100'000;
// Each takes 8 bytes in the record of a queued job.
constexpr size_t kMaxHashedFileCount = 4096;

std::set<uint64_t> hash_paths(const std::vector<std::string>& files) {
  std::set<uint64_t> hashes;
  for (const std::string& file : files) {
    const std::vector<std::string> names = split_path(file);
    for (size_t depth = 0; depth <= names.size(); ++depth)
      hashes.insert(hash_stored_path(join_path(std::span(names).first(depth))));
  }
  return hashes;
}

std::string describe_first_path(const FailureList& failures, const std::filesystem::path& root) {
  const auto& [path, error] = failures.listed.front();
  return fmt::format("'{}' {}", (path.empty() ? root : root / path).string(), error.message);
}

Task<Result<CheckFindings>> compare_source(Job& job, ChunkProber& prober, mhl::TreeHasher& hasher,
                                           LinkPath location, const SourceSnapshot& source,
                                           EraseEvidence& evidence,
                                           const std::optional<StoredNames>& names) {
  if (!source.is_recorded()) CO_RETURN_IF_ERROR(co_await hasher.read_lists(mhl::ListScope::kDrive));
  CO_ASSIGN_OR_RETURN(Entry root, co_await job.get_reader().open_entry(std::move(location)));
  job.get_progress().start_phase("comparing", source.get_size());
  // The source reproduces most chunks, so their probes need no download.
  CheckFindings findings;
  CO_ASSIGN_OR_RETURN(findings.differences,
                      co_await compare_tree(job.get_reader(), std::move(root), source,
                                            job.get_progress().get_callback(),
                                            std::bind_front(&ChunkProber::start_probe, &prober),
                                            std::bind_front(&mhl::TreeHasher::add_piece, &hasher),
                                            names ? &*names : nullptr));
  if (hasher.get_records().has_lists()) evidence.mhl_counts = hasher.check_files(findings);
  evidence.findings = findings;
  co_return findings;
}

uint64_t hash_file(const std::string& path, const mhl::HashedFile& file) {
  return compute_sha256({file.hashes.at(mhl::HashFormat::kXxh64), path}).get_prefix();
}

TreeProbe keep_damaged_files(const TreeProbe& probe) {
  return {probe.summary, probe.chunks, probe.files.select_damaged_files(), probe.manifest_error,
          probe.has_parity};
}

Result<> check_replicated(const Job& job, const TreeProbe& probe) {
  return probe.check_replicated(job.get_network().parameters.group_size);
}

// `put` can list a replaced link again as another upload, to which that link then leads. If the
// files are only in the project that has replaced it, this returns the link of that project.
Task<Link> select_listed_link(Job& job, const CatalogIndex& index, LinkPath location,
                              const PathSelection* selection) {
  const auto files = co_await find_listed_files(job.get_reader(), index, location, selection);
  const auto upload = index.find_link(location.link.to_text());
  if (!files || (upload && upload->link() == files->location.link.to_text()))
    co_return location.link;
  co_return files->location.link;
}

// Returns nullopt for an omission that does not deny the verdict.
std::optional<std::string_view> find_remedy(OmissionReason reason) {
  switch (reason) {
    case OmissionReason::kExternalLink:
      return "save its target as a source, and --exclude the link";
    case OmissionReason::kEmptyMountPoint:
      return "mount its card, or --exclude it";
    case OmissionReason::kRepeatedName:
      return "the file system may be damaged, so recover the other entry, or --exclude the name";
    case OmissionReason::kReparsePoint:
      return "save it from Windows, or --exclude it";
    case OmissionReason::kHome:
      return "keep the recovery kit elsewhere, and --exclude the home";
    case OmissionReason::kExcluded:
    case OmissionReason::kSpecialFile:
    case OmissionReason::kSystemDirectory:
    case OmissionReason::kSystemMetadata:
      return std::nullopt;
  }
  std::unreachable();
}

}  // namespace

uint64_t hash_stored_path(const std::string& path) {
  return compute_sha256({normalize_unicode(path)}).get_prefix();
}

Task<Result<SourceSnapshot>> scan_source_tree(Job& job, std::string path,
                                              std::vector<std::string> excluded,
                                              MetadataPolicy metadata_policy,
                                              std::shared_ptr<const PathSelection> selection) {
  const Home& home = job.get_session().get_home();
  co_return co_await SourceSnapshot::scan_tree(
      job.get_loop(), path, PathPatterns(excluded), get_parent_directory(home.get_state_path()),
      kMaxSourceDepth, metadata_policy, std::move(selection));
}

Task<Result<>> check_source_mounted(Job& job, const SourceSnapshot& source) {
  auto check = [log = MountPointLog(job.get_session().get_home().get_directory()),
                root = source.get_resolved_root()] { return log.check_drive_present(root); };
  Result<> result = co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo, std::move(check));
  if (!result) result.error().code = ErrorCode::kSourceUnreadable;
  co_return result;
}

Result<> check_uncached(const SourceSnapshot& source) {
  const auto& path = source.get_findings().cached_path;
  if (!path) return {};
  return make_error(
      ErrorCode::kSourceUnreadable,
      "cannot read '{}' from its device: a file server or driver in between has a cache "
      "that cannot be bypassed; verify the drive where it is mounted directly, or "
      "accept that cache with --trust-cache",
      *path);
}

Result<> check_self_contained(const SourceSnapshot& source) {
  for (const Omission& omission : source.get_omissions()) {
    if (const auto remedy = find_remedy(omission.reason)) {
      return make_error(ErrorCode::kSourceUnreadable, "in '{}', {}; {}", source.get_root().string(),
                        describe_omission(omission), *remedy);
    }
  }
  const bool is_single_file = source.get_entry_count() == source.get_file_count();
  if (source.has_user_data() || is_single_file) return {};
  return make_error(ErrorCode::kSourceUnreadable,
                    "'{}' has no data to save ({}); check that the card is mounted",
                    source.get_root().string(), describe_source(source));
}

std::string describe_source(const SourceSnapshot& source) {
  const size_t omission_count = source.get_omissions().size();
  return fmt::format(
      "{}, {}{}", format_count(source.get_file_count(), "file"), format_size(source.get_size()),
      omission_count == 0 ? "" : ", WITHOUT " + describe_omissions(source.get_omissions()));
}

Error describe_unchecked(const FailureList& unchecked, const std::filesystem::path& root) {
  return {ErrorCode::kNotChecked,
          fmt::format("{} could not be checked; {}", format_count(unchecked.count, "path"),
                      describe_first_path(unchecked, root))};
}

CheckOutcome classify_source_error(Result<> result) {
  if (result || result.error().code == ErrorCode::kSourceChanged)
    return CheckOutcome::from_finding(std::move(result));
  return std::unexpected(result.error());
}

CheckOutcome summarize_comparison(const Result<CheckFindings>& findings,
                                  const SourceSnapshot& source) {
  if (!findings) return classify_source_error(std::unexpected(findings.error()));
  switch (findings->get_result()) {
    case CheckResult::kPassed:
      return CheckOutcome::make_passed();
    case CheckResult::kNotChecked: {
      Error error = describe_unchecked(findings->unchecked, source.get_root());
      error.message += "; verify that list with the program that wrote it, then --exclude the list";
      return std::unexpected(std::move(error));
    }
    case CheckResult::kFailed:
      return CheckOutcome::from_finding(
          make_error(ErrorCode::kSourceChanged, "the source differs in {}; {}",
                     format_count(findings->differences.count, "path"),
                     describe_first_path(findings->differences, source.get_root())));
  }
  std::unreachable();
}

Task<Result<>> confirm_catalog_entry(Job& job, Catalog& catalog, Link link) {
  CO_RETURN_IF_ERROR(co_await catalog.confirm_link(job, link));
  // A record whose loss was accepted may return and remove the card, unless an entry is later. The
  // record of the verdict does not suffice, because it is optional.
  if (!catalog.get_snapshot().has_unknown_entries() || !catalog.get_snapshot().check_current())
    co_return {};
  Result<> result = co_await catalog.apply_operation(
      job, make_modification(link.to_text(), [](wire::CatalogEntry&) { return Result<>(); }));
  if (!result) {
    result.error().message.insert(
        0,
        "a lost catalog record may return and remove the card, unless a writer or owner verifies "
        "it: ");
  }
  co_return result;
}

Task<CheckOutcome> probe_listing(Job& job, ChunkProber& prober, const ListedFiles& files,
                                 Duration settle_duration) {
  const PathSelection only_root;
  const PathSelection* const selection = files.selection ? &*files.selection : nullptr;
  prober.renew_settle_deadline(std::max(settle_duration, kMinListingSettleDuration));
  CO_ASSIGN_OR_RETURN(
      const TreeProbe probe,
      co_await probe_tree(job, prober, files.location,
                          {.shows_progress = false,
                           .selection = files.is_same_entry ? &only_root : selection,
                           .max_file_count = 0}));
  co_return CheckOutcome::from_finding(check_replicated(job, probe));
}

EraseVerdict::EraseVerdict(Job& job, Catalog& catalog, LinkPath location,
                           const SourceSnapshot& source, Options options)
    : job_(job),
      catalog_(catalog),
      location_(std::move(location)),
      source_(source),
      options_(std::move(options)),
      prober_(job, options_.on_probed, options_.settle_duration) {
  if (options_.is_reported_later) prober_.enable_second_round();
  if (options_.stores_challenges) prober_.enable_stored_challenges();
}

Task<Result<TreeProbe>> EraseVerdict::probe_upload(std::optional<uint64_t> sample_size,
                                                   FileVisitor on_file) {
  TreeProbeOptions options{.sample_size = sample_size,
                           .on_file = std::move(on_file),
                           .max_file_count = kMaxKeptFileCount};
  is_probe_complete_ = false;
  if (options_.stored_names) {
    PathSelection& selection = selection_.emplace();
    updated_files_.clear();
    SourceWalker walker(job_.get_loop(), source_);
    for (size_t index = 0;; ++index) {
      CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
      if (!entry) break;
      CO_RETURN_IF_ERROR(source_.check_entry(index, *entry));
      const std::string path = get_stored_path(*options_.stored_names, entry->relative_path);
      selection.add_path(path);
      if (entry->metadata.type == EntryType::kFile) updated_files_.push_back(path);
    }
    options.selection = &selection;
  }
  Result<TreeProbe> probed = co_await probe_tree(job_, prober_, location_, options);
  if (!probed && prober_.get_summary().missing_count > 0) damaged_paths_.emplace();
  CO_ASSIGN_OR_RETURN(TreeProbe probe, std::move(probed));
  if (probe.chunks.is_damaged()) damaged_paths_ = list_damaged_paths(probe);
  is_probe_complete_ = probe.chunks.checked_count == probe.chunks.chunk_count &&
                       (!options_.stored_names || !updated_files_.empty());
  co_return probe;
}

Task<CheckOutcome> EraseVerdict::check_upload(EraseEvidence& evidence) {
  CO_RETURN_IF_ERROR(check_self_contained(source_));
  if (!source_.is_recorded()) CO_RETURN_IF_ERROR(co_await check_source_mounted(job_, source_));
  SourceHashes hashes(job_.get_state());
  const auto add_hash = [&](const std::string& path, const mhl::HashedFile& file) {
    content_hash_ += hash_file(path, file);
    hashes.add_file(options_.stored_names ? get_stored_path(*options_.stored_names, path) : path,
                    file);
  };
  mhl::TreeHasher hasher(job_.get_loop(), source_, add_hash);
  const UnixTime start_unix_time = job_.get_loop().get_unix_time();
  const Result<CheckFindings> findings = co_await compare_source(
      job_, prober_, hasher, location_, source_, evidence, options_.stored_names);
  if (!source_.is_recorded() && !options_.is_reported_later) record_read(start_unix_time);
  const CheckOutcome comparison = summarize_comparison(findings, source_);
  if (options_.on_compared && findings)
    location_ = co_await options_.on_compared(comparison.get_result());
  // Once the source has denied the verdict, no further chunk is probed: each would be downloaded.
  std::optional<uint64_t> sample_size;
  if (!comparison.has_passed() && (findings || !is_temporary(findings.error().code)))
    sample_size = 0;
  FileVisitor on_file;
  if (comparison.has_passed()) on_file = std::bind_front(&SourceHashes::record_hash, &hashes);
  const Result<TreeProbe> probe = co_await probe_upload(sample_size, on_file);
  if (probe) evidence.probe = keep_damaged_files(*probe);
  if (!comparison.has_passed()) co_return comparison;
  if (!probe) co_return classify_source_error(std::unexpected(probe.error()));

  if (const Result<> recorded = co_await hashes.flush_hashes(); !recorded) {
    job_.log_warning("reports will lack the hashes of the files: {}", recorded.error().message);
  }
  co_return CheckOutcome::from_finding(check_replicated(job_, *probe));
}

// The wall clock also counts the time in which the computer sleeps.
void EraseVerdict::record_read(UnixTime start_unix_time) {
  const UnixTime end_unix_time = job_.get_loop().get_unix_time();
  reread_unix_time_ = end_unix_time + (end_unix_time - start_unix_time);
}

Task<Result<>> EraseVerdict::reread_source() {
  if (source_.is_recorded()) co_return co_await options_.reread_original();
  if (source_.get_findings().has_change_times) co_return {};
  uint64_t content_hash = 0;
  mhl::TreeHasher hasher(job_.get_loop(), source_,
                         [&](const std::string& path, const mhl::HashedFile& file) {
                           content_hash += hash_file(path, file);
                         });
  job_.get_progress().start_phase("rereading", source_.get_size());
  CO_RETURN_IF_ERROR(co_await hasher.read_files(job_.get_progress().get_callback()));
  if (content_hash == content_hash_) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "a file of '{}' has other content than when it was compared",
                       source_.get_root().string());
}

// Without change times, only a read shows a write. That read is itself as old as its duration when
// it ends, so it replaces only an earlier one that has aged by more.
Task<CheckOutcome> EraseVerdict::check_content() {
  const UnixTime start_unix_time = job_.get_loop().get_unix_time();
  if (start_unix_time < reread_unix_time_) co_return CheckOutcome::make_passed();
  const Result<> result = co_await reread_source();
  record_read(start_unix_time);
  co_return classify_source_error(result);
}

Task<CheckOutcome> EraseVerdict::check_listed() {
  CO_ASSIGN_OR_RETURN(
      const ListedFiles files,
      co_await find_listed_files(job_.get_reader(), catalog_.get_snapshot().get_index(), location_,
                                 selection_ ? &*selection_ : nullptr));
  listed_path_ = files.path;
  const Link& link = files.location.link;
  if (std::exchange(probed_link_, link) == link || link == location_.link)
    co_return CheckOutcome::make_passed();
  co_return co_await probe_listing(job_, prober_, files, options_.settle_duration);
}

Task<CheckOutcome> EraseVerdict::check_present_state() {
  const CheckOutcome listing = co_await check_listed();
  if (!listing.has_passed()) co_return listing;
  co_return co_await options_.check_original();
}

Task<> EraseVerdict::publish_verdict(bool is_safe) {
  const char* const failure = damaged_paths_ ? "damaged" : "not_safe_to_erase";
  return record_verdict(job_, catalog_,
                        {.location = location_,
                         .result = is_safe ? "safe_to_erase" : failure,
                         .skipped_count = is_safe ? source_.get_omissions().size() : 0,
                         .is_complete = is_probe_complete_ && !is_partial_,
                         .damaged_paths = damaged_paths_.value_or(std::vector<std::string>())});
}

Task<CheckOutcome> EraseVerdict::run_checks(EraseEvidence& evidence) {
  if (options_.stores_challenges) std::ignore = co_await delete_old_challenges(job_);
  const CheckOutcome outcome = co_await check_upload(evidence);
  if (!outcome.has_passed()) co_return outcome;
  if (!options_.trusts_cache) CO_RETURN_IF_ERROR(check_uncached(source_));
  if (options_.stored_names) {
    CO_ASSIGN_OR_RETURN(const Entry root, co_await job_.get_reader().open_entry(location_));
    is_partial_ = root.get_totals().size != source_.get_size();
    if (updated_files_.size() <= kMaxHashedFileCount)
      evidence.path_hashes = hash_paths(updated_files_);
  }
  // The card ages while the catalog is confirmed, and the catalog while the card is read.
  for (const bool is_catalog_confirmed : {false, true}) {
    if (!options_.is_reported_later) {
      const CheckOutcome content = co_await check_content();
      if (!content.has_passed()) co_return content;
    }
    if (is_catalog_confirmed) break;
    const Link link = co_await select_listed_link(job_, catalog_.get_snapshot().get_index(),
                                                  location_, selection_ ? &*selection_ : nullptr);
    CO_RETURN_IF_ERROR(co_await confirm_catalog_entry(job_, catalog_, link));
  }
  co_return co_await check_present_state();
}

Task<CheckOutcome> EraseVerdict::check_source(EraseEvidence& evidence) {
  SuspendMonitor suspend_monitor(job_.get_loop());
  const CheckOutcome outcome = co_await run_checks(evidence);
  if (!outcome.has_passed()) co_return co_await renew_verdict(outcome);
  if (suspend_monitor.has_suspended()) {
    co_return co_await renew_verdict(
        make_error(ErrorCode::kBusy,
                   "the computer was suspended during the verification, so its proofs are "
                   "outdated; repeat it"));
  }
  evidence.listed_path = listed_path_;
  co_await publish_verdict(true);
  // This comes last, because the card or the catalog may have changed meanwhile.
  co_return co_await confirm_unchanged();
}

Task<CheckOutcome> EraseVerdict::confirm_content() {
  co_return co_await renew_verdict(co_await check_content());
}

Task<CheckOutcome> EraseVerdict::confirm_holders(EraseEvidence& evidence) {
  probed_link_.reset();
  prober_.start_second_round(options_.settle_duration);
  const Result<TreeProbe> probe = co_await probe_upload();
  if (!probe) co_return co_await renew_verdict(std::unexpected(probe.error()));
  evidence.probe = keep_damaged_files(*probe);
  co_return co_await renew_verdict(CheckOutcome::from_finding(check_replicated(job_, *probe)));
}

Task<CheckOutcome> EraseVerdict::confirm_catalog() {
  const Result<> result = co_await catalog_.confirm_link(job_, location_.link);
  if (result) co_return CheckOutcome::make_passed();
  co_return co_await renew_verdict(std::unexpected(result.error()));
}

Task<CheckOutcome> EraseVerdict::confirm_unchanged() {
  co_return co_await renew_verdict(co_await check_present_state());
}

Task<CheckOutcome> EraseVerdict::renew_verdict(CheckOutcome outcome) {
  if (outcome.has_passed()) co_return outcome;
  co_await record_failed_verification(job_);
  co_await publish_verdict(false);
  co_return outcome;
}

}  // namespace larkspur
