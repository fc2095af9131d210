#include "client/app/catalog_commands.hpp"

#include "client/app/path_output.hpp"
#include "client/app/resume_hint.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

std::string format_upload_line(int64_t unix_time_s, uint64_t size, std::string_view cost,
                               std::string_view title, std::string_view detail) {
  return fmt::format("{}  {:>10}  cost {:<9}  {}\n    {}", format_local_time(unix_time_s),
                     format_size(size), cost, escape_text(title), escape_text(detail));
}

std::string describe_verdict(const wire::Verdict& verdict) {
  std::string result = verdict.result();
  std::ranges::replace(result, '_', ' ');
  if (verdict.skipped_count() > 0)
    result += " WITHOUT " + format_count(verdict.skipped_count(), "skipped path");
  return fmt::format("  [{}{}, {}]", verdict.path().empty() ? "" : verdict.path() + ": ", result,
                     format_local_time(verdict.unix_time_s()));
}

void add_saved_item(CommandContext& context, const wire::CatalogEntry& entry,
                    const ProjectId& project_id, UploadState state, std::string title) {
  constexpr std::array kStateNames = {"saved", "forgotten", "replaced"};
  Json item;
  set_name_member(item, "name", entry.name());
  item["id"] = compute_upload_id(entry);
  item["project_id"] = project_id.to_hex();
  item["state"] = kStateNames.at(std::to_underlying(state));
  item["link"] = entry.link();
  item["unix_time_s"] = entry.unix_time_s();
  item["bytes"] = entry.size();
  item["chunk_count"] = entry.chunk_count();
  item["cost"] = entry.cost();
  Json& verdict = item["verdict"];
  if (entry.has_verdict()) {
    verdict["result"] = entry.verdict().result();
    verdict["unix_time_s"] = entry.verdict().unix_time_s();
    verdict["skipped_count"] = entry.verdict().skipped_count();
    set_name_member(verdict, "path", entry.verdict().path());
    title += describe_verdict(entry.verdict());
  }
  context.report.add_item(
      item, format_upload_line(entry.unix_time_s(), entry.size(),
                               context.job.format_amount({entry.cost()}), title, entry.link()));
}

void add_unfinished_item(CommandContext& context, UnfinishedUpload upload) {
  if (upload.options) upload.options->set_team(context.options.account.team);
  Json item;
  set_name_member(item, "name", upload.name);
  set_name_member(item, "source", upload.source);
  item.update({{"state", "unfinished"},
               {"link", nullptr},
               {"unix_time_s", upload.unix_time_s},
               {"bytes", upload.size},
               {"saved_bytes", upload.saved_size},
               {"cost", upload.paid_amount.value},
               {"prepaid_amount", upload.prepaid_amount.value}});
  // JSON would change any other bytes, and a changed pattern excludes nothing.
  const auto arguments = list_resume_arguments(upload);
  if (arguments && std::ranges::all_of(*arguments, is_utf8)) item["resume_arguments"] = *arguments;
  const std::string detail =
      fmt::format("UNFINISHED: {} saved, {} prepaid; to resume, {}", format_size(upload.saved_size),
                  context.job.format_amount(upload.prepaid_amount), format_resume_hint(upload));
  context.report.add_item(
      item, format_upload_line(upload.unix_time_s, upload.size,
                               context.job.format_amount(upload.paid_amount), upload.name, detail));
}

void report_upload(CommandContext& context, const std::string& name, const std::string& link,
                   std::string text) {
  CommandOutput& output = context.report.get_output();
  set_name_member(output.json, "name", name);
  output.json["link"] = link;
  output.text = std::move(text);
}

}  // namespace

Task<Result<>> run_list_uploads(CommandContext& context, UploadState state) {
  CO_ASSIGN_OR_RETURN(const UploadListing listing,
                      co_await context.account.list_uploads(context.job, state));
  const auto& [status, uploads, unfinished, project_ids] = listing;
  const std::vector<std::string> names = list_unique_names(uploads);
  Report& report = context.report;
  report.get_output().json = {{"is_synchronized", status.is_synchronized},
                              {"unreadable_record_count", status.unreadable_count}};
  report.begin_list("entries");
  for (size_t index = 0; index < uploads.size(); ++index)
    add_saved_item(context, uploads[index], project_ids[index], state, names[index]);
  for (const UnfinishedUpload& upload : unfinished) add_unfinished_item(context, upload);
  if (uploads.empty() && unfinished.empty() && status.completeness)
    report.get_output().text = "No uploads.";
  co_return status.completeness;
}

Task<Result<>> run_rename(CommandContext& context, std::string upload, std::string new_name) {
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry old_entry,
                      co_await context.account.rename_upload(context.job, upload, new_name));
  report_upload(context, new_name, old_entry.link(),
                escape_text(fmt::format("Renamed '{}' to '{}'.", old_entry.name(), new_name)));
  co_return {};
}

Task<Result<>> run_forget(CommandContext& context, std::string upload) {
  CO_ASSIGN_OR_RETURN(const auto entry,
                      co_await context.account.forget_upload(context.job, upload));
  if (!entry) {
    context.report.get_output() = {
        {{"link", nullptr}},
        "Removed the unfinished upload from the list. Its paid chunks stay paid."};
    co_return {};
  }
  report_upload(
      context, entry->name(), entry->link(),
      fmt::format(
          "Removed only the catalog entry of '{}'. The footage stays on the network, "
          "nothing is refunded,\nand its link still works. `larkspur ls --forgotten` lists it, "
          "and `larkspur rename LINK NAME` undoes this.",
          escape_text(entry->name())));
  co_return {};
}

}  // namespace larkspur::client_app
