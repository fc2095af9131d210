#include "apps/client/verify.hpp"

#include "apps/client/catalog.hpp"
#include "apps/client/chunk_prober.hpp"
#include "apps/client/pasted_text.hpp"
#include "apps/client/path_output.hpp"
#include "archive/chunk_list.hpp"
#include "archive/compare.hpp"
#include "core/units.hpp"

namespace larkspur::client_app {
namespace {

// The members that were not needed for a chunk's receipts may still be receiving it.
constexpr Duration kNewUploadSettleDuration = 60s;

// Probes the chunks that `prober` has not seen yet, and reports the totals.
Task<Result<ProbeSummary>> probe_tree(Session& session, ChunkProber& prober, LinkPath location) {
  CO_ASSIGN_OR_RETURN(const ChunkList chunks,
                      co_await list_chunks(session.get_loop(), session, std::move(location)));
  session.get_progress().start_phase("probing", chunks.addresses.size(), ProgressUnit::kChunks);
  session.get_progress().add_completed(prober.get_summary().chunk_count);
  prober.enable_progress();
  for (const ChunkAddress& address : chunks.addresses) co_await prober.start_probe(address, {});
  CO_ASSIGN_OR_RETURN(const ProbeSummary summary, co_await prober.wait_for_summary());

  CommandOutput& output = session.get_report().get_output();
  output.json.update({{"chunk_count", summary.chunk_count},
                      {"under_replicated_count", summary.under_replicated_count},
                      {"missing_count", summary.missing_count},
                      {"repair_backlog_bytes", summary.repair_backlog_bytes},
                      {"repair_estimate_s", to_seconds(summary.repair_duration)}});
  output.text +=
      fmt::format("Checked {} chunks: {} under-replicated, {} missing.\n", summary.chunk_count,
                  summary.under_replicated_count, summary.missing_count);
  if (summary.under_replicated_count > 0 && summary.repair_duration > 0s) {
    output.text += fmt::format("The busiest holder has {} left to repair, in about {}.\n",
                               format_size(summary.repair_backlog_bytes),
                               format_duration(summary.repair_duration));
  }
  if (const auto& error = chunks.manifest_error) {
    co_return make_error(error->code,
                         "a part of the manifest is missing, so the chunks below it "
                         "were not checked: {}",
                         error->message);
  }
  if (summary.missing_count == 0) co_return summary;
  co_return make_error(ErrorCode::kUnavailable, "no node proved possession of {} of {} chunks",
                       summary.missing_count, summary.chunk_count);
}

Task<Result<>> compare_source(Session& session, ChunkProber& prober, LinkPath location,
                              const SourceSnapshot& source) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await session.get_reader().open_entry(std::move(location)));
  session.get_progress().start_phase("comparing", source.get_size());
  // The source reproduces most chunks, so their probes need no download.
  const auto probe = std::bind_front(&ChunkProber::start_probe, &prober);
  CO_ASSIGN_OR_RETURN(const FailureList differences,
                      co_await compare_tree(session.get_reader(), std::move(root), source,
                                            session.get_progress().get_callback(), probe));
  add_failures(session.get_report().get_output(), "difference", differences);
  if (differences.count == 0) co_return {};
  const PathFailure& first = differences.listed.front();
  co_return make_error(
      ErrorCode::kSourceChanged, "{} paths differ from the upload; '{}' {}", differences.count,
      (first.path.empty() ? source.get_root() : source.get_root() / first.path).string(),
      first.error.message);
}

Task<Result<>> check_safe_to_erase(Session& session, ChunkProber& prober, const LinkPath& location,
                                   const SourceSnapshot& source) {
  const Result<> comparison = co_await compare_source(session, prober, location, source);
  const Result<ProbeSummary> summary = co_await probe_tree(session, prober, location);
  CO_RETURN_IF_ERROR(comparison);
  if (!summary) co_return std::unexpected(summary.error());
  if (summary->under_replicated_count > 0) {
    co_return make_error(ErrorCode::kUnderReplicated,
                         "{} chunks are not on all {} members of their group; verify again later",
                         summary->under_replicated_count,
                         session.get_network().parameters.group_size);
  }
  CO_ASSIGN_OR_RETURN(const bool is_cataloged, co_await is_in_catalog(session, location.link));
  if (!is_cataloged) {
    co_return make_error(ErrorCode::kNotFound,
                         "the link is not in this account's catalog, so the recovery key would not "
                         "restore it; `larkspur put` of the source adds it");
  }
  // The probes can take long enough for a camera or another program to write to the source.
  co_return co_await source.check_unchanged(session.get_loop());
}

Task<Result<>> report_safe_to_erase(Session& session, ChunkProber& prober, LinkPath location,
                                    const SourceSnapshot& source) {
  CommandOutput& output = session.get_report().get_output();
  output.json["safe_to_erase"] = false;
  const Result<> result = co_await check_safe_to_erase(session, prober, location, source);
  output.json["safe_to_erase"] = result.has_value();
  output.text += fmt::format("{}: '{}'\n", result ? "SAFE TO ERASE" : "NOT SAFE TO ERASE",
                             escape_text(source.get_root().string()));
  co_return result;
}

}  // namespace

Task<Result<>> run_verify(Session& session, VerifyOptions options) {
  if (options.source) session.get_report().get_output().json["safe_to_erase"] = false;
  CO_ASSIGN_OR_RETURN(const LinkPath location, parse_pasted_link(options.link));
  const Duration settle_duration =
      options.source ? session.get_options().retry_duration.value_or(0s) : 0s;
  ChunkProber prober(session, true, settle_duration);
  session.get_report().begin_list("chunks");
  if (!options.source) {
    CO_RETURN_IF_ERROR(co_await probe_tree(session, prober, location));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const SourceSnapshot source,
                      co_await SourceSnapshot::scan_tree(session.get_loop(), *options.source));
  co_return co_await report_safe_to_erase(session, prober, location, source);
}

Task<Result<>> verify_new_upload(Session& session, Link link, const SourceSnapshot& source) {
  const Duration retry_duration = session.get_options().retry_duration.value_or(0s);
  ChunkProber prober(session, false, std::max(kNewUploadSettleDuration, retry_duration));
  co_return co_await report_safe_to_erase(session, prober, {.link = link}, source);
}

}  // namespace larkspur::client_app
