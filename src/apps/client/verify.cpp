#include "apps/client/verify.hpp"

#include "catalog/location.hpp"
#include "core/units.hpp"
#include "session/path_output.hpp"
#include "verify/earlier_links.hpp"
#include "verify/erase_verdict.hpp"
#include "verify/verdict_log.hpp"
#include "verify/verification_report.hpp"

namespace larkspur::client_app {
namespace {

constexpr size_t kMaxConcurrentUploadCount = 16;

Task<Result<>> verify_source(Session& session, const VerifyOptions& options) {
  CommandOutput& output = session.get_report().get_output();
  output.json["safe_to_erase"] = false;
  output.json["erase_check"] = get_result_name(CheckResult::kNotChecked);
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session));
  CO_ASSIGN_OR_RETURN(const LinkPath location,
                      co_await resolve_location(session, catalog, *options.link));
  session.get_report().begin_list("chunks");
  CO_ASSIGN_OR_RETURN(const SourceSnapshot source,
                      co_await scan_source_tree(session, *options.source, options.excluded));
  report_source(source, output);
  EraseVerdict verdict(session, catalog, location, source,
                       {.trusts_cache = options.trusts_cache,
                        .lists_chunks = true,
                        .settle_duration = session.get_options().retry_duration.value_or(0s)});
  const CheckOutcome outcome = co_await verdict.check_source(output);
  output.json["safe_to_erase"] = outcome.has_passed();
  output.json["erase_check"] = get_result_name(outcome.get_result());
  output.text += format_verdict_line(outcome.has_passed(), source);
  co_return outcome.require_passed();
}

Task<Result<>> verify_link(Session& session, const VerifyOptions& options,
                           VerificationReport& report) {
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_location(session, *options.link));
  session.get_report().begin_list("chunks");
  ChunkProber prober(session, true, 0s);
  CO_ASSIGN_OR_RETURN(const TreeProbe probe,
                      co_await probe_tree(session, prober, location, {options.sample_size}));
  CommandOutput& output = session.get_report().get_output();
  report_probe(probe, output);
  Json& files = output.json["files"] = Json::array();
  for (const ProbedFile& file : probe.files) files.push_back(format_file(file));
  co_await record_probe_verdict(session, location, probe.chunks);
  if (options.report_path) {
    // The argument may be the link, which the report must not reveal.
    const auto root = co_await session.get_reader().open_entry(location);
    CO_RETURN_IF_ERROR(co_await report.add_upload(root ? root->metadata.name : "", probe));
    CO_RETURN_IF_ERROR(report.write_file());
  }
  co_return probe.check_complete();
}

// Verifies the uploads of the catalog concurrently.
class CatalogVerification {
 public:
  CatalogVerification(Session& session, const VerifyOptions& options, VerificationReport& report)
      : session_(session), options_(options), report_(report) {}

  Task<Result<>> verify_uploads() {
    CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session_));
    const std::vector<wire::CatalogEntry> uploads = catalog.get_index().list_uploads();
    const std::vector<std::string> names = list_unique_names(uploads);
    uint64_t probe_count = 0;
    for (const wire::CatalogEntry& upload : uploads) {
      probe_count +=
          std::min(upload.chunk_count(), options_.sample_size.value_or(upload.chunk_count()));
    }
    session_.get_progress().start_phase("probing", probe_count, ProgressUnit::kChunks);
    session_.get_report().begin_list("uploads");

    TaskScope tasks(session_.get_loop());
    for (size_t index = 0; index < uploads.size() && outcome_; ++index) {
      tasks.spawn(keep_first_error(verify_upload(catalog, uploads[index], names[index])));
      co_await tasks.wait_until_fewer_than(kMaxConcurrentUploadCount);
    }
    co_await tasks.wait_for_all();
    CO_RETURN_IF_ERROR(outcome_);
    CO_RETURN_IF_ERROR(catalog.check_complete());
    CO_RETURN_IF_ERROR(report_.write_file());

    CommandOutput& output = session_.get_report().get_output();
    output = {format_counts(totals_), describe_counts(totals_)};
    output.json["received_bytes"] = session_.get_received_bytes();
    add_failures(output, "failure", failures_);
    co_return check_no_failures(failures_, "upload", "verified");
  }

 private:
  Task<> keep_first_error(Task<Result<>> task) {
    const Result<> result = co_await task;
    if (outcome_) outcome_ = result;
  }

  Task<Result<>> verify_earlier_links(const Catalog& catalog, const wire::CatalogEntry& upload) {
    CO_ASSIGN_OR_RETURN(const SliceMap missing,
                        co_await probe_earlier_links(session_, catalog.get_index(), upload));
    if (missing.empty()) co_return {};
    co_return make_error(
        ErrorCode::kUnavailable,
        "no node proved possession of {} of its earlier links; run `larkspur repair --all`",
        format_count(missing.size(), "chunk"));
  }

  // An upload whose holders cannot be asked is "not_checked", and does not stop the others.
  Task<Result<>> verify_upload(Catalog& catalog, const wire::CatalogEntry& upload,
                               const std::string& name) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, LinkPath::from_text(upload.link()));
    ChunkProber prober(session_, false, 0s);
    prober.enable_progress();
    const auto probed =
        co_await probe_tree(session_, prober, location, {options_.sample_size, false});
    const Result<> result = probed ? probed->check_complete() : std::unexpected(probed.error());
    if (!probed && probed.error().code == ErrorCode::kNetworkUnreachable) co_return result;
    if (!result) failures_.add_failure(name, result.error());
    const TreeProbe probe =
        probed.value_or(TreeProbe{.chunks = {.chunk_count = upload.chunk_count()}});
    const ChunkCounts& chunks = probe.chunks;
    if (probed) {
      const Semaphore::Permit permit = co_await catalog_lock_.acquire();
      co_await record_probe_verdict(session_, catalog, location, chunks);
    }
    if (result) {
      const Result<> earlier = co_await verify_earlier_links(catalog, upload);
      if (!earlier) failures_.add_failure(name, earlier.error());
    }
    totals_ += chunks;

    Json item;
    set_name_member(item, "name", name);
    item.update(format_counts(chunks));
    Json& files = item["files"] = Json::array();
    for (const ProbedFile& file : probe.files) files.push_back(format_file(file));
    session_.get_report().add_item(
        item, describe_damaged_files(probe, name + "/") +
                  fmt::format("{:16}  {} ({})", chunks.get_result(), escape_text(name),
                              format_count(files.size(), "file")));
    co_return co_await report_.add_upload(name, probe);
  }

  Session& session_;
  const VerifyOptions& options_;
  VerificationReport& report_;
  Result<> outcome_;
  Semaphore catalog_lock_{session_.get_loop(), 1};
  ChunkCounts totals_;
  FailureList failures_;
};

}  // namespace

Task<Result<>> run_verify(Session& session, VerifyOptions options) {
  if (options.link.has_value() == options.checks_all) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "verify requires either LINK or --all; see --help");
  }
  if (options.source) co_return co_await verify_source(session, options);
  VerificationReport report(session, options.report_path);
  CO_RETURN_IF_ERROR(report.check_path());
  if (options.link) co_return co_await verify_link(session, options, report);
  CatalogVerification verification(session, options, report);
  co_return co_await verification.verify_uploads();
}

}  // namespace larkspur::client_app
