#include "client/app/verify.hpp"

#include "client/app/check_report.hpp"
#include "client/app/path_output.hpp"
#include "client/app/probe_report.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

ProbeObserver make_observer(CommandContext& context) {
  return {[&context] { context.report.begin_list("chunks"); },
          make_chunk_printer(context.report, context.account.get_network().parameters.group_size)};
}

Task<Result<>> verify_source(CommandContext& context, const VerifyOptions& options) {
  CommandOutput& output = context.report.get_output();
  output.json["safe_to_erase"] = false;
  output.json["erase_check"] = get_result_name(CheckResult::kNotChecked);
  const EraseCheckOptions check{*options.source, options.excluded, options.trusts_cache};
  CO_ASSIGN_OR_RETURN(const EraseReport report,
                      co_await context.account.verify_source(context.job, *options.link, check,
                                                             make_observer(context)));
  const auto& [source, evidence, outcome] = report;
  report_source(context.report, source, output);
  report_evidence(evidence, output);
  output.json["safe_to_erase"] = outcome.has_passed();
  output.json["erase_check"] = get_result_name(outcome.get_result());
  output.text += format_verdict_line(outcome.has_passed(), source, describe_source(source));
  co_return outcome.require_passed();
}

Task<Result<>> verify_link(CommandContext& context, std::string link, ProbeOptions options) {
  CO_ASSIGN_OR_RETURN(
      const LinkVerification verification,
      co_await context.account.verify_upload(context.job, link, options, make_observer(context)));
  CommandOutput& output = context.report.get_output();
  report_probe(verification.probe, output);
  if (context.report.is_json()) {
    context.report.begin_list("files");
    for (const ProbedFile& file : verification.probe.files.list_files())
      context.report.add_item(format_file(file), "");
  }
  co_return verification.result;
}

void add_upload_item(Report& report, const std::string& name, const TreeProbe& probe) {
  Json item;
  set_name_member(item, "name", name);
  item.update(format_counts(probe.chunks));
  const std::string line =
      describe_damaged_files(probe, name + "/") +
      fmt::format("{:16}  {} ({})", probe.chunks.get_result(), escape_text(name),
                  format_count(probe.files.get_count(), "file"));
  report.add_item(item, line, "files", probe.files.get_count(),
                  [&](size_t index) { return format_file(probe.files.get_file(index)); });
}

Task<Result<>> verify_all(CommandContext& context, ProbeOptions options) {
  const UploadObserver<TreeProbe> observer{
      [&] { context.report.begin_list("uploads"); },
      std::bind_front(add_upload_item, std::ref(context.report))};
  CO_ASSIGN_OR_RETURN(const CatalogVerification verification,
                      co_await context.account.verify_all_uploads(context.job, options, observer));
  CommandOutput& output = context.report.get_output();
  output = {format_counts(verification.totals), describe_counts(verification.totals)};
  output.json["received_bytes"] = context.account.get_received_bytes();
  add_failures(output, "failure", verification.failures);
  co_return check_no_failures(verification.failures, "upload", "verified");
}

}  // namespace

Task<Result<>> run_verify(CommandContext& context, VerifyOptions options) {
  if (options.link.has_value() == options.checks_all) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "verify requires either LINK or --all; see --help");
  }
  if (options.source) co_return co_await verify_source(context, options);
  const ProbeOptions probe{options.sample_size, options.report_path};
  if (options.link) co_return co_await verify_link(context, *options.link, probe);
  co_return co_await verify_all(context, probe);
}

}  // namespace larkspur::client_app
