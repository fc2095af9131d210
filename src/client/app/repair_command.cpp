#include "client/app/repair_command.hpp"

#include "client/app/path_output.hpp"
#include "client/app/probe_report.hpp"
#include "client/app/put_command.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

CommandOutput format_repair(const Job& job, const UploadRepair& repair) {
  if (!repair.link) return {};
  CommandOutput output{
      {{"link", repair.link->to_text()}, {"paid_chunk_count", 0}, {"paid_amount", 0}}};
  if (!repair.probe) return output;
  output.json["restored_chunk_count"] = repair.restored_chunk_count;
  Json& files = output.json["damaged_files"] = Json::array();
  for (const ProbedFile& file : repair.probe->files.list_files()) {
    if (file.chunks.is_damaged()) files.push_back(format_file(file));
  }
  output.text += fmt::format("Stored {} again, at no cost.\n",
                             format_count(repair.restored_chunk_count, "lost chunk"));
  report_probe(*repair.probe, output);
  if (repair.newer_link) {
    output.json["link"] = *repair.newer_link;
    output.text += "This link has no parity. The catalog lists a newer one:\n" + *repair.newer_link;
  }
  report_upload(job, *repair.parity_upload, job.get_budget()->unconfirmed_amount, output);
  return output;
}

void report_lost_records(size_t lost_count, CommandOutput& output) {
  output.json["lost_record_count"] = lost_count;
  if (lost_count == 0) return;
  output.text += fmt::format(
      "Accepted the loss of {} of the catalog. Uploads may be unlisted, and a name may lead to an "
      "earlier link of its project; `put` those sources again.\n",
      format_count(lost_count, "record"));
}

Task<Result<>> repair_catalog(CommandContext& context, bool accepts_lost_records) {
  const auto add_item = [&](const std::string& name, const UploadRepair& repair) {
    CommandOutput item = format_repair(context.job, repair);
    set_name_member(item.json, "name", name);
    context.report.add_item(item.json, fmt::format("'{}':\n{}", escape_text(name), item.text));
  };
  const CatalogRepair repair = co_await context.account.repair_all_uploads(
      context.job, accepts_lost_records, {[&] { context.report.begin_list("uploads"); }, add_item});
  CommandOutput& output = context.report.get_output();
  if (repair.lost_record_count) report_lost_records(*repair.lost_record_count, output);
  output.json["paid_amount"] = context.job.get_budget()->paid_amount.value;
  if (repair.failures) {
    add_failures(output, "failure", *repair.failures);
    if (!context.job.is_cancelled())
      CO_RETURN_IF_ERROR(check_no_failures(*repair.failures, "upload", "repaired"));
  }
  co_return repair.result;
}

}  // namespace

Task<Result<>> run_repair(CommandContext& context, std::optional<std::string> link,
                          bool repairs_all, bool accepts_lost_records) {
  if (link.has_value() == repairs_all) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "repair requires either LINK or --all; see --help");
  }
  if (repairs_all) co_return co_await repair_catalog(context, accepts_lost_records);
  const UploadRepair repair = co_await context.account.repair_upload(context.job, *link);
  context.report.get_output() = format_repair(context.job, repair);
  co_return repair.result;
}

}  // namespace larkspur::client_app
