#include "client/app/find.hpp"

#include "client/app/path_output.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

void add_file_item(Report& report, const wire::CatalogEntry& upload, const std::string& unique_name,
                   const wire::FileList::File& file) {
  Json item;
  set_name_member(item, "name", upload.name());
  item["link"] = upload.link();
  set_name_member(item, "path", file.path());
  item["bytes"] = file.size();
  report.add_item(item, fmt::format("{:>10}  {}", format_size(file.size()),
                                    escape_text(unique_name + "/" + file.path())));
}

}  // namespace

Task<Result<>> run_find(CommandContext& context, std::string pattern) {
  CO_ASSIGN_OR_RETURN(const FileSearch search,
                      co_await context.account.find_files(context.job, pattern));
  const auto& [status, matches, failures] = search;
  Report& report = context.report;
  report.begin_list("entries");
  report.get_output().json["is_synchronized"] = status.is_synchronized;
  for (const FileSearch::Match& match : matches) {
    for (const auto& file : match.files.files())
      add_file_item(report, match.upload, match.unique_name, file);
  }
  if (matches.empty() && failures.count == 0 && status.completeness) {
    report.get_output().text =
        fmt::format("No file name matches '{}'. To find a part of a name, use '*PART*'.\n",
                    escape_text(pattern));
  }
  add_failures(report.get_output(), "failure", failures);
  CO_RETURN_IF_ERROR(status.completeness);
  co_return check_no_failures(failures, "upload", "searched");
}

}  // namespace larkspur::client_app
