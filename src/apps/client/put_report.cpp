#include "apps/client/put_report.hpp"

#include "session/path_output.hpp"
#include "verify/erase_verdict.hpp"

namespace larkspur::client_app {
namespace {

constexpr std::array kSummedKeys = {
    "bytes",       "file_count",     "chunk_count",        "paid_chunk_count",
    "paid_amount", "prepaid_amount", "unpaid_chunk_count", "estimated_amount"};

std::string format_table_row(const PutOptions& options, const PutJob& job) {
  std::string verdict = options.is_dry_run ? "ESTIMATED" : "SAVED";
  if (options.should_verify) verdict = "SAFE TO ERASE";
  std::string row =
      fmt::format("{:17}  '{}'", (job.is_finished ? "" : "NOT ") + verdict, job.argument);
  if (job.source.snapshot) row += fmt::format(" ({})", describe_source(*job.source.snapshot));
  if (!job.is_finished) row += ": " + (job.has_failed() ? job.output.error->message : "unfinished");
  return escape_text(row) + "\n";
}

CommandOutput summarize_jobs(const Session& session, const PutOptions& options,
                             const std::vector<PutJob>& jobs) {
  CommandOutput summary;
  std::string table;
  for (const PutJob& job : jobs) {
    const Json& json = job.output.json;
    for (const char* key : kSummedKeys) {
      if (json.contains(key))
        summary.json[key] = summary.json.value(key, int64_t{0}) + json[key].get<int64_t>();
    }
    if (json.contains("balance")) summary.json["balance"] = json["balance"];
    if (!job.output.text.empty())
      summary.text += fmt::format("'{}':\n{}\n", escape_text(job.argument), job.output.text);
    table += format_table_row(options, job);
  }
  const Amount total{
      summary.json.value(options.is_dry_run ? "estimated_amount" : "paid_amount", int64_t{0})};
  summary.text +=
      fmt::format("{} in all: {}.\n\n{}", options.is_dry_run ? "Estimated cost" : "Paid",
                  session.format_amount(total), table);
  return summary;
}

}  // namespace

void report_jobs(Session& session, const PutOptions& options, const std::vector<PutJob>& jobs) {
  CommandOutput& output = session.get_report().get_output();
  output = jobs.size() > 1 ? summarize_jobs(session, options, jobs)
                           : CommandOutput{jobs[0].output.json, jobs[0].output.text};
  if (const Amount amount = session.get_client().get_unconfirmed_amount(); amount > Amount())
    output.json["unconfirmed_amount"] = amount.value;
  output.json["sent_bytes"] = session.get_sent_bytes();
  output.json["elapsed_s"] = session.get_elapsed_seconds();
  if (options.should_verify) {
    output.json["safe_to_erase"] = std::ranges::all_of(jobs, &PutJob::is_finished);
    output.json["erase_check"] =
        get_result_name(std::ranges::max_element(jobs, {}, &PutJob::erase_check)->erase_check);
    if (jobs.size() == 1 && jobs[0].source.snapshot)
      output.text += format_verdict_line(jobs[0].is_finished, *jobs[0].source.snapshot);
  }
  for (const PutJob& job : jobs) {
    Json item;
    set_name_member(item, "source", job.argument);
    item.update(job.output.json);
    if (options.should_verify) {
      item["safe_to_erase"] = job.is_finished;
      item["erase_check"] = get_result_name(job.erase_check);
    }
    if (job.has_failed()) item["error"] = format_error(*job.output.error);
    if (options.project_path && job.location) output.json["link"] = job.location->link.to_text();
    output.json["sources"].push_back(std::move(item));
  }
}

}  // namespace larkspur::client_app
