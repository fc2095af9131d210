#include "client/account_api/verification.hpp"

#include "client/account_api/account.hpp"
#include "client/account_api/verdict_target.hpp"
#include "client/catalog/location.hpp"
#include "client/source_upload/card_check.hpp"
#include "client/verify/earlier_links.hpp"
#include "client/verify/secret_search.hpp"
#include "client/verify/verdict_log.hpp"
#include "client/verify/verification_report.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

constexpr size_t kMaxConcurrentUploadCount = 16;
// `put` ends at a majority of receipts, so the other holders of a new upload may lack it briefly.
constexpr Duration kMaxSettleDuration = 5s;

Duration choose_settle_duration(const Job& job) {
  return std::min(kMaxSettleDuration,
                  job.get_options().retry_duration.value_or(kMaxSettleDuration));
}

// Verifies the uploads of the catalog concurrently.
class CatalogVerifier {
 public:
  CatalogVerifier(Job& job, Catalog& catalog, ProbeOptions options,
                  UploadObserver<TreeProbe> observer)
      : job_(job),
        catalog_(catalog),
        options_(std::move(options)),
        observer_(std::move(observer)),
        report_(job, options_.report_path) {}

  Task<Result<CatalogVerification>> verify_uploads() {
    CO_RETURN_IF_ERROR(report_.check_path());
    CO_RETURN_IF_ERROR(
        co_await catalog_.load_snapshot(job_, {.missing_records = MissingRecords::kRetry}));
    const std::vector<wire::CatalogEntry> uploads =
        catalog_.get_snapshot().get_index().list_uploads();
    const std::vector<std::string> names = list_unique_names(uploads);
    uint64_t probe_count = 0;
    for (const wire::CatalogEntry& upload : uploads) {
      probe_count +=
          std::min(upload.chunk_count(), options_.sample_size.value_or(upload.chunk_count()));
    }
    job_.get_progress().start_phase("probing", probe_count, ProgressUnit::kChunks);
    observer_.on_listed();

    TaskScope tasks(job_.get_loop());
    for (size_t index = 0; index < uploads.size() && outcome_; ++index) {
      tasks.spawn(keep_first_error(verify_upload(uploads[index], names[index])));
      co_await tasks.wait_until_fewer_than(kMaxConcurrentUploadCount);
    }
    co_await tasks.wait_for_all();
    CO_RETURN_IF_ERROR(outcome_);
    CO_RETURN_IF_ERROR(catalog_.get_snapshot().check_complete());
    CO_RETURN_IF_ERROR(co_await report_.write_file());

    co_return CatalogVerification{totals_, failures_};
  }

 private:
  Task<> keep_first_error(Task<Result<>> task) {
    const Result<> result = co_await task;
    if (outcome_) outcome_ = result;
  }

  Task<Result<>> verify_earlier_links(const wire::CatalogEntry& upload) {
    CO_ASSIGN_OR_RETURN(const SliceMap missing,
                        co_await probe_earlier_links(job_, catalog_.get_snapshot().get_index(),
                                                     upload, options_.sample_size));
    if (missing.empty()) co_return {};
    co_return make_error(
        ErrorCode::kUnavailable,
        "no node proved possession of {} of its earlier links; run `larkspur repair --all`",
        format_count(missing.size(), "chunk"));
  }

  // An upload whose holders cannot be asked is "not_checked", and does not stop the others.
  Task<Result<>> verify_upload(const wire::CatalogEntry& upload, const std::string& name) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, LinkPath::from_text(upload.link()));
    ChunkProber prober(job_, {}, choose_settle_duration(job_));
    prober.skip_wait_for_missing();
    prober.enable_progress();
    auto probed = co_await probe_tree(
        job_, prober, location,
        {.sample_size = options_.sample_size, .shows_progress = false, .probes_siblings = true});
    Result<> result = probed ? probed->check_complete() : std::unexpected(probed.error());
    {
      const Semaphore::Permit permit = co_await verdict_lock_.acquire();
      co_await record_probe_verdict(job_, catalog_, prober, location, probed);
    }
    if (!probed && probed.error().code == ErrorCode::kNetworkUnreachable) co_return result;
    const auto probe = std::make_shared<const TreeProbe>(
        probed ? std::move(*probed) : TreeProbe{.chunks = {.chunk_count = upload.chunk_count()}});
    const ChunkCounts& chunks = probe->chunks;
    if (result) result = co_await verify_earlier_links(upload);
    if (result) result = probe->check_replicated(job_.get_network().parameters.group_size);
    if (!result) failures_.add_failure(name, result.error());
    totals_ += chunks;

    observer_.on_upload(name, *probe);
    report_.add_upload(name, probe);
    co_return {};
  }

  Job& job_;
  Catalog& catalog_;
  ProbeOptions options_;
  UploadObserver<TreeProbe> observer_;
  VerificationReport report_;
  Result<> outcome_;
  // Keeps the wait for the other verdicts out of the timeout of each.
  Semaphore verdict_lock_{job_.get_loop(), 1};
  ChunkCounts totals_;
  FailureList failures_;
};

Task<Result<EraseReport>> compare_with_source(Job& job, Catalog& catalog, std::string upload,
                                              EraseCheckOptions options, ProbeObserver observer) {
  CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job));
  CO_ASSIGN_OR_RETURN(const LinkPath location,
                      co_await resolve_in_catalog(job, catalog, std::move(upload)));
  observer.on_resolved();
  CO_RETURN_IF_ERROR(co_await examine_copied_cards(job.get_loop(), job.get_session().get_home(),
                                                   resolve_existing_prefix(options.source_path)));
  CO_ASSIGN_OR_RETURN(SourceSnapshot source,
                      co_await scan_source_tree(job, options.source_path, options.excluded));
  CO_RETURN_IF_ERROR(co_await check_no_recovery_kit(job.get_loop(), source,
                                                    job.get_session().get_own_secrets().secret));
  const Result<SourceIdentity> identity = co_await identify_source(job.get_loop(), source);
  const auto check_card = co_await prepare_card_check(job.get_loop(), source, identity);
  EraseVerdict verdict(job, catalog, location, source,
                       {.trusts_cache = options.trusts_cache,
                        .on_probed = observer.on_probed,
                        .settle_duration = job.get_options().retry_duration.value_or(0s),
                        .check_original = check_card});
  EraseEvidence evidence;
  CheckOutcome outcome = co_await verdict.check_source(evidence);
  co_return EraseReport{std::move(source), std::move(evidence), std::move(outcome)};
}

}  // namespace

Task<Result<EraseReport>> Account::verify_source(Job& job, std::string upload,
                                                 EraseCheckOptions options,
                                                 ProbeObserver observer) {
  Result<EraseReport> report = co_await compare_with_source(
      job, get_catalog(), std::move(upload), std::move(options), std::move(observer));
  if (!report) co_await record_failed_verification(job);
  co_return report;
}

Task<Result<LinkVerification>> Account::verify_upload(Job& job, std::string upload,
                                                      ProbeOptions options,
                                                      ProbeObserver observer) {
  VerificationReport report(job, options.report_path);
  CO_RETURN_IF_ERROR(report.check_path());
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_location(job, std::move(upload)));
  observer.on_resolved();
  ChunkProber prober(job, observer.on_probed, choose_settle_duration(job));
  prober.skip_wait_for_missing();
  Result<TreeProbe> probed = co_await probe_tree(
      job, prober, location, {.sample_size = options.sample_size, .probes_siblings = true});
  co_await record_link_verdict(*this, job, prober, location, probed);
  if (!probed) co_await record_failed_verification(job);
  CO_RETURN_IF_ERROR(probed);
  const auto probe = std::make_shared<TreeProbe>(*std::move(probed));
  Result<> result;
  if (options.report_path) {
    // The argument may be the link, which the report must not reveal.
    const auto root = co_await job.get_reader().open_entry(location);
    std::string name = root ? root->metadata.name : "";
    // The root entry keeps its name when the upload gets another.
    if (catalog_) {
      if (const auto entry =
              catalog_->get_snapshot().get_index().find_link(location.link.to_text()))
        name = entry->name() + (location.path.empty() ? "" : "/") + location.path;
    }
    report.add_upload(name, probe);
    result = co_await report.write_file();
  }
  if (result) result = probe->check_replicated(get_network().parameters.group_size);
  co_return LinkVerification{std::move(*probe), std::move(result)};
}

Task<Result<CatalogVerification>> Account::verify_all_uploads(Job& job, ProbeOptions options,
                                                              UploadObserver<TreeProbe> observer) {
  CatalogVerifier verifier(job, get_catalog(), std::move(options), std::move(observer));
  Result<CatalogVerification> verification = co_await verifier.verify_uploads();
  if (!verification || verification->failures.count > 0) co_await record_failed_verification(job);
  co_return verification;
}

}  // namespace larkspur
