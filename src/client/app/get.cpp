#include "client/app/get.hpp"

#include "client/app/cached_reader.hpp"
#include "client/app/check_report.hpp"
#include "client/app/path_output.hpp"
#include "client/app/transfer_output.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

Result<> report_restore(CommandContext& context, const RestoreResult& restored,
                        const std::string& output_path, uint64_t size) {
  CommandOutput& output = context.report.get_output();
  output.json = {{"bytes", size},
                 {"file_count", restored.file_count},
                 {"existing_file_count", restored.existing_file_count},
                 {"received_bytes", context.account.get_received_bytes()},
                 {"elapsed_s", to_seconds(context.job.get_elapsed_time())},
                 {"warnings", restored.warnings},
                 {"renamed", Json::array()}};
  report_transfers(context.job, Direction::kDownload, output);
  for (const std::string& warning : restored.warnings) context.job.log_warning("{}", warning);
  for (const auto& [path, output_name] : restored.renamed) {
    Json& item = output.json["renamed"].emplace_back();
    set_name_member(item, "path", path);
    set_name_member(item, "name", output_name);
    output.text +=
        escape_text(fmt::format("'{}' is named '{}' on this drive.", path, output_name)) + "\n";
  }
  add_failures(output, "failure", restored.failures);
  RETURN_IF_ERROR(check_no_failures(restored.failures, "path", "restored"));
  output.text += fmt::format("Fetched {} in {} to '{}' in {}.", format_size(size),
                             format_count(restored.file_count, "file"), escape_text(output_path),
                             format_duration(context.job.get_elapsed_time()));
  if (restored.existing_file_count > 0)
    output.text += fmt::format(" It already had {} of them.", restored.existing_file_count);
  output.text += "\n";
  return {};
}

}  // namespace

Task<Result<>> run_get(CommandContext& context, std::string link, DownloadOptions options) {
  options.on_commit = [&] { context.defer_stop_signal(); };
  CachedReader cached(context.job);
  co_await cached.open_cache(context);
  options.reader = &cached.get_reader();
  CO_ASSIGN_OR_RETURN(const Download download,
                      co_await context.account.download_tree(context.job, link, options));
  CO_RETURN_IF_ERROR(
      report_restore(context, download.restored, options.output_path, download.size));
  if (const auto& generation = download.mhl_generation) {
    CommandOutput& output = context.report.get_output();
    report_mhl_counts(generation->counts, output);
    set_name_member(output.json, "mhl", generation->path.string());
    output.text += fmt::format("Wrote '{}'.\n", escape_text(generation->path.string()));
    report_findings(generation->findings, output);
  }
  co_return download.check_result;
}

}  // namespace larkspur::client_app
