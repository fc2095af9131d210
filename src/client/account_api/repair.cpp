#include "client/account_api/repair.hpp"

#include "client/account_api/account.hpp"
#include "client/account_api/verdict_target.hpp"
#include "client/archive/repair.hpp"
#include "client/catalog/location.hpp"
#include "client/source_upload/source_upload.hpp"
#include "client/verify/earlier_links.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

// Returns the state of `location` once no further chunk can be rebuilt.
Task<Result<TreeProbe>> restore_chunks(Job& job, ChunkProber& prober, const LinkPath& location,
                                       uint64_t& restored_count) {
  // Rebuilding a chunk needs no proof of its loss.
  prober.set_collects_inconclusive(true);
  const TreeProbeOptions options{.probes_siblings = true};
  CO_ASSIGN_OR_RETURN(TreeProbe probe, co_await probe_tree(job, prober, location, options));
  prober.set_collects_inconclusive(false);
  std::set<ChunkAddress> missing = prober.take_missing_addresses();
  missing.merge(probe.missing_siblings);
  if (!missing.empty()) {
    job.get_progress().start_phase("rebuilding");
    CO_ASSIGN_OR_RETURN(const auto lost,
                        co_await restore_missing_chunks(job.get_loop(), job, location, missing));
    restored_count = missing.size() - lost.size();
    CO_ASSIGN_OR_RETURN(probe, co_await probe_tree(job, prober, location, options));
  }
  co_return probe;
}

Task<Result<>> add_parity(Job& job, Catalog* catalog, const LinkPath& location,
                          UploadRepair& repair) {
  // Under any other secret, every chunk would get a new address and be paid again.
  const auto refusal =
      make_error(ErrorCode::kPermissionDenied,
                 "the upload has no parity, which only the account that saved it can "
                 "add, and only to the whole upload as its `larkspur ls` lists it");
  if (catalog == nullptr || !split_path(location.path).empty()) co_return refusal;
  CO_RETURN_IF_ERROR(
      co_await load_decided_snapshot(job, *catalog, location.link, CatalogSource::kLedger));
  const auto upload = catalog->get_snapshot().get_index().find_link(location.link.to_text());
  if (!upload) co_return refusal;
  if (upload->link() != location.link.to_text()) {
    repair.newer_link = upload->link();
    co_return {};
  }
  Source source{.path = fmt::format("{}'{}@{}'", kRepairSourcePrefix, upload->name(),
                                    compute_upload_id(*upload)),
                .name = upload->name()};
  CO_RETURN_IF_ERROR(catalog->get_snapshot().check_current());
  CO_ASSIGN_OR_RETURN(source.stored_root, co_await job.get_reader().open_entry(location));
  UploadDestination destination(job, *catalog, std::nullopt, std::nullopt, false);
  CO_RETURN_IF_ERROR(co_await upload_source(job, source, destination, repair.parity_upload));
  co_return {};
}

Task<Result<>> repair_location(Account& account, Job& job, Catalog* catalog,
                               const LinkPath& location, UploadRepair& repair) {
  repair.link = location.link;
  ChunkProber prober(job);
  Result<TreeProbe> probed =
      co_await restore_chunks(job, prober, location, repair.restored_chunk_count);
  co_await record_link_verdict(account, job, prober, location, probed);
  CO_ASSIGN_OR_RETURN(repair.probe, std::move(probed));
  const TreeProbe& probe = *repair.probe;
  if (probe.chunks.is_damaged()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{} cannot be rebuilt; repeat this when more holders have returned, or "
                         "`put` the source again at no cost",
                         format_count(probe.chunks.missing_count, "chunk"));
  }
  if (!probe.missing_siblings.empty()) {
    co_return make_error(ErrorCode::kUnderReplicated,
                         "the files are complete, but their parity also covers {} of other files "
                         "that cannot be rebuilt; repeat this when more holders have returned",
                         format_count(probe.missing_siblings.size(), "chunk"));
  }
  if (probe.has_parity) co_return {};
  co_return co_await add_parity(job, catalog, location, repair);
}

// Repairs what leads to `upload`: its catalog record on the nodes, and its earlier links.
Task<Result<>> repair_references(Job& job, Catalog& catalog, const wire::CatalogEntry& upload,
                                 const Link& link) {
  CO_ASSIGN_OR_RETURN(const SliceMap missing, co_await probe_earlier_links(
                                                  job, catalog.get_snapshot().get_index(), upload));
  CO_ASSIGN_OR_RETURN(const auto restored, co_await restore_slices(job.get_loop(), job, missing));
  CO_RETURN_IF_ERROR(catalog.get_snapshot().get_index().check_decided(link.to_text()));
  CO_RETURN_IF_ERROR(co_await catalog.replicate_link(job, link));
  if (restored.size() == missing.size()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "{} of its earlier links cannot be rebuilt now",
                       format_count(missing.size() - restored.size(), "chunk"));
}

Task<Result<>> repair_argument(Account& account, Job& job, Catalog* catalog, std::string upload,
                               UploadRepair& repair) {
  CO_ASSIGN_OR_RETURN(const LinkPath location,
                      co_await resolve_location(job, catalog, std::move(upload)));
  co_return co_await repair_location(account, job, catalog, location, repair);
}

Task<Result<>> repair_catalog(Account& account, Job& job, bool accepts_lost_records,
                              UploadObserver<UploadRepair> observer, CatalogRepair& outcome) {
  Catalog& catalog = account.get_catalog();
  CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job));
  if (accepts_lost_records) {
    CO_ASSIGN_OR_RETURN(outcome.lost_record_count, co_await catalog.accept_lost_records(job));
  } else {
    CO_RETURN_IF_ERROR(
        co_await catalog.load_snapshot(job, {CatalogSource::kLoaded, MissingRecords::kRetry}));
  }
  const std::vector<wire::CatalogEntry> uploads = catalog.get_snapshot().get_index().list_uploads();
  const std::vector<std::string> names = list_unique_names(uploads);
  observer.on_listed();
  FailureList failures;
  for (size_t index = 0; index < uploads.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, LinkPath::from_text(uploads[index].link()));
    UploadRepair repair;
    Result<>& result = repair.result;
    result = co_await repair_location(account, job, &catalog, location, repair);
    if (result || result.error().code != ErrorCode::kNetworkUnreachable) {
      // Parity gives an upload a new link.
      const wire::CatalogEntry upload = catalog.get_snapshot()
                                            .get_index()
                                            .find_link(uploads[index].link())
                                            .value_or(uploads[index]);
      const Result<> references = co_await repair_references(job, catalog, upload, location.link);
      if (result) result = references;
    }
    observer.on_upload(names[index], repair);
    if (result) continue;
    if (result.error().code == ErrorCode::kNetworkUnreachable ||
        job.get_retry_policy().is_exhausted())
      co_return result;
    failures.add_failure(names[index], result.error());
  }
  outcome.failures = std::move(failures);
  const Result<> key_records = co_await catalog.replicate_key_records(job);
  const Result<> all_records = co_await catalog.replicate_all_records(job);
  CO_RETURN_IF_ERROR(key_records);
  CO_RETURN_IF_ERROR(all_records);
  co_return catalog.get_snapshot().check_complete();
}

}  // namespace

Task<UploadRepair> Account::repair_upload(Job& job, std::string upload) {
  UploadRepair repair;
  repair.result = co_await job.run_cancellable(
      repair_argument(*this, job, catalog_.get(), std::move(upload), repair));
  co_return repair;
}

Task<CatalogRepair> Account::repair_all_uploads(Job& job, bool accepts_lost_records,
                                                UploadObserver<UploadRepair> observer) {
  CatalogRepair outcome;
  outcome.result = co_await job.run_cancellable(
      repair_catalog(*this, job, accepts_lost_records, std::move(observer), outcome));
  co_return outcome;
}

}  // namespace larkspur
