#include "client/app/put_command.hpp"

#include "client/app/check_report.hpp"
#include "client/app/path_output.hpp"
#include "client/app/transfer_output.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

constexpr std::array kSummedKeys = {
    "bytes",       "file_count",     "chunk_count",        "paid_chunk_count",
    "paid_amount", "prepaid_amount", "unpaid_chunk_count", "estimated_amount"};

void report_estimate(const Job& job, const UploadEstimate& estimate, CommandOutput& output) {
  const auto& [size, chunk_count, unpaid_count, cost] = estimate;
  output.json.update({{"bytes", size},
                      {"chunk_count", chunk_count},
                      {"unpaid_chunk_count", unpaid_count},
                      {"estimated_amount", cost.expected_amount.value},
                      {"balance", cost.balance.value}});
  output.text +=
      fmt::format("{} in {}, {} unpaid. Estimated cost: {}. Balance: {}.\n", format_size(size),
                  format_count(chunk_count, "chunk"), unpaid_count,
                  job.format_amount(cost.expected_amount), job.format_amount(cost.balance));
}

void report_relabeling(const Job& job, const SourceOutcome& outcome, CommandOutput& output) {
  const UploadSummary& relabeling = *outcome.relabeling;
  if (relabeling.paid_chunk_count > 0) {
    output.json["paid_chunk_count"] =
        outcome.upload->paid_chunk_count + relabeling.paid_chunk_count;
    output.json["paid_amount"] = (outcome.upload->paid_amount + relabeling.paid_amount).value;
    output.text += fmt::format("Paid {} for {} to rename the copy.\n",
                               job.format_amount(relabeling.paid_amount),
                               format_count(relabeling.paid_chunk_count, "chunk"));
  }
  if (!outcome.label) return;
  const auto& [link, path] = *outcome.location;
  output.json["link"] = link.to_text();
  set_name_member(output.json, "path", path);
  output.text += fmt::format("The project keeps this {} copy as '{}'.\n",
                             outcome.label == CheckResult::kPassed ? "verified" : "doubtful",
                             escape_text(path));
}

// The link of a project opens all of it, so the text gives only this one.
void report_own_link(const SourceOutcome& outcome, CommandOutput& output) {
  if (!outcome.own_link) return;
  output.json["own_link"] = outcome.own_link->to_text();
  output.text += outcome.own_link->to_text() + "\n";
}

void report_update(const UpdateSummary& update, CommandOutput& output) {
  output.json["added_file_count"] = update.added_file_count;
  output.json["unchanged_file_count"] = update.unchanged_file_count;
  output.text +=
      fmt::format("{} new or different, {} saved before.\n",
                  format_count(update.added_file_count, "file"), update.unchanged_file_count);
  Json& items = output.json["renamed"] = Json::array();
  for (const auto& [path, stored_path] : update.renamed_paths) {
    set_name_member(items.emplace_back(), "path", path);
    set_name_member(items.back(), "stored_path", stored_path);
    output.text +=
        fmt::format("'{}' differs from the earlier entry of that name, and is saved as '{}'.\n",
                    escape_text(path), escape_text(stored_path));
  }
}

void report_copies(const SourceOutcome& outcome, CommandOutput& output) {
  if (outcome.read_unix_time_s) output.json["read_at"] = format_utc_time(*outcome.read_unix_time_s);
  if (outcome.has_other_card) output.json["has_other_card"] = true;
  for (const LocalCopy& copy : outcome.copies) {
    Json& item = output.json["copies"].emplace_back();
    set_name_member(item, "path", copy.path.string());
    item["is_verified"] = copy.is_verified;
    if (copy.error) item["error"] = format_error(*copy.error);
    const bool is_absent = outcome.copied_source && !copy.error;
    const char* failure = is_absent ? "Copied, but absent now" : "NOT COPIED";
    output.text += fmt::format("{}: '{}'\n", copy.is_verified ? "Copied and verified" : failure,
                               escape_text(copy.path.string()));
  }
}

// Returns what a verdict covers, such as "312 files, 61.0 GiB, as read at 2027-01-09 18:30".
std::string describe_coverage(const SourceOutcome& outcome) {
  std::string text = describe_source(*outcome.source.snapshot);
  if (outcome.read_unix_time_s)
    text += ", as read at " + format_local_time(*outcome.read_unix_time_s);
  return text;
}

// The verified card is no longer at its path, which has other footage.
bool is_replaced_card(const SourceOutcome& outcome) {
  return outcome.is_finished && outcome.has_other_card;
}

std::string describe_replaced_card(const SourceOutcome& outcome) {
  return fmt::format(
      "the card '{}' ({}) is saved and verified, but '{}' now has other footage, which this "
      "command "
      "has not saved",
      outcome.source.name, describe_coverage(outcome), outcome.source.path);
}

std::string_view get_erase_check_name(const SourceOutcome& outcome) {
  return is_replaced_card(outcome) ? "other_card" : get_result_name(outcome.erase_check);
}

void announce_copies(const Job& job, const SourceOutcome& outcome) {
  if (outcome.is_resumed_from_copies) {
    job.log_notice("'{}' is absent, so its upload resumes from its copy ({})", outcome.argument,
                   describe_coverage(outcome));
  } else {
    job.log_notice(
        "'{}' is copied and verified ({}). The card can be removed, but do not erase it yet",
        outcome.argument, describe_source(*outcome.source.snapshot));
  }
}

std::vector<CommandOutput> format_sources(const Job& job, Report& report,
                                          const std::vector<SourceOutcome>& outcomes) {
  std::vector<CommandOutput> outputs(outcomes.size());
  // A silent ledger ends the job, so these payments are those of the last upload.
  Amount unconfirmed_amount = job.get_budget()->unconfirmed_amount;
  for (size_t index = outcomes.size(); index-- > 0;) {
    const SourceOutcome& outcome = outcomes[index];
    CommandOutput& output = outputs[index];
    if (outcome.source.snapshot) report_source(report, *outcome.source.snapshot, output);
    report_copies(outcome, output);
    if (outcome.update) report_update(*outcome.update, output);
    if (outcome.estimate) report_estimate(job, *outcome.estimate, output);
    report_upload(job, *outcome.upload, unconfirmed_amount, output);
    if (outcome.upload->has_started) unconfirmed_amount = {};
    report_relabeling(job, outcome, output);
    report_own_link(outcome, output);
    report_evidence(outcome.evidence, output);
  }
  return outputs;
}

std::string format_table_row(const PutOptions& options, const SourceOutcome& outcome) {
  if (is_replaced_card(outcome)) {
    return escape_text(fmt::format("NOT SAFE TO ERASE  '{}': {}", outcome.argument,
                                   describe_replaced_card(outcome))) +
           "\n";
  }
  std::string verdict = options.is_dry_run ? "ESTIMATED" : "SAVED";
  if (options.should_verify) verdict = "SAFE TO ERASE";
  std::string row =
      fmt::format("{:17}  '{}'", (outcome.is_finished ? "" : "NOT ") + verdict, outcome.argument);
  if (outcome.source.snapshot) row += fmt::format(" ({})", describe_coverage(outcome));
  if (!outcome.is_finished)
    row += ": " + (outcome.has_failed() ? outcome.error->message : "unfinished");
  return escape_text(row) + "\n";
}

CommandOutput summarize_sources(const Job& job, const PutOptions& options,
                                const std::vector<SourceOutcome>& outcomes,
                                const std::vector<CommandOutput>& outputs) {
  CommandOutput summary;
  std::string table;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const SourceOutcome& outcome = outcomes[index];
    const Json& json = outputs[index].json;
    for (const char* key : kSummedKeys) {
      if (json.contains(key))
        summary.json[key] = summary.json.value(key, int64_t{0}) + json[key].get<int64_t>();
    }
    for (const Json& copy : json.value("copies", Json::array()))
      summary.json["copies"].push_back(copy);
    if (json.contains("balance")) summary.json["balance"] = json["balance"];
    if (!outputs[index].text.empty())
      summary.text +=
          fmt::format("'{}':\n{}\n", escape_text(outcome.argument), outputs[index].text);
    table += format_table_row(options, outcome);
  }
  const Amount total{
      summary.json.value(options.is_dry_run ? "estimated_amount" : "paid_amount", int64_t{0})};
  summary.text +=
      fmt::format("{} in all: {}.\n\n{}", options.is_dry_run ? "Estimated cost" : "Paid",
                  job.format_amount(total), table);
  return summary;
}

void report_sources(CommandContext& context, const PutOptions& options,
                    const std::vector<SourceOutcome>& outcomes) {
  const std::vector<CommandOutput> outputs = format_sources(context.job, context.report, outcomes);
  CommandOutput& output = context.report.get_output();
  output =
      outcomes.size() > 1 ? summarize_sources(context.job, options, outcomes, outputs) : outputs[0];
  if (const Amount amount = context.job.get_budget()->unconfirmed_amount; amount > Amount())
    output.json["unconfirmed_amount"] = amount.value;
  output.json["sent_bytes"] = context.account.get_sent_bytes();
  output.json["elapsed_s"] = to_seconds(context.job.get_elapsed_time());
  if (!options.is_dry_run) report_transfers(context.job, Direction::kUpload, output);
  if (options.should_verify) {
    output.json["safe_to_erase"] = std::ranges::all_of(outcomes, &SourceOutcome::is_safe_to_erase);
    output.json["erase_check"] = get_erase_check_name(
        *std::ranges::max_element(outcomes, {}, [](const SourceOutcome& outcome) {
          return std::pair(outcome.erase_check, outcome.has_other_card);
        }));
    if (const SourceOutcome& first = outcomes[0]; outcomes.size() == 1 && first.source.snapshot) {
      output.text += format_verdict_line(
          first.is_safe_to_erase(), *first.source.snapshot,
          is_replaced_card(first) ? "it has other footage now" : describe_coverage(first));
    }
  }
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const SourceOutcome& outcome = outcomes[index];
    Json item;
    set_name_member(item, "source", outcome.argument);
    item.update(outputs[index].json);
    if (options.should_verify) {
      item["safe_to_erase"] = outcome.is_safe_to_erase();
      item["erase_check"] = get_erase_check_name(outcome);
    }
    if (outcome.has_failed()) item["error"] = format_error(*outcome.error);
    if (options.project_path && outcome.location)
      output.json["link"] = outcome.location->link.to_text();
    output.json["sources"].push_back(std::move(item));
  }
}

}  // namespace

void report_upload(const Job& job, const UploadSummary& upload, Amount unconfirmed_amount,
                   CommandOutput& output) {
  if (!upload.has_started) return;
  const auto& location = upload.location;
  if (location && !location->path.empty()) {
    set_name_member(output.json, "path", location->path);
    output.text += fmt::format("Its path in the project is '{}'.\n", escape_text(location->path));
  }
  if (location) output.json["link"] = location->link.to_text();
  const double elapsed_s = to_seconds(upload.elapsed_time);
  output.json.update({{"bytes", upload.saved_size},
                      {"chunk_count", upload.chunk_count},
                      {"paid_chunk_count", upload.paid_chunk_count},
                      {"paid_amount", upload.paid_amount.value},
                      {"prepaid_amount", upload.prepaid_amount.value},
                      {"sent_bytes", upload.sent_size},
                      {"elapsed_s", elapsed_s}});
  output.text += fmt::format(
      "Saved {} in {} in {} ({}/s). Paid {} for {}.\n", format_size(upload.saved_size),
      format_count(upload.chunk_count, "chunk"), format_duration(upload.elapsed_time),
      format_size(static_cast<uint64_t>(static_cast<double>(upload.saved_size) / elapsed_s)),
      job.format_amount(upload.paid_amount), format_count(upload.paid_chunk_count, "chunk"));
  if (unconfirmed_amount > Amount()) {
    output.json["unconfirmed_amount"] = unconfirmed_amount.value;
    output.text += fmt::format("The ledger has not answered whether it charged another {}.\n",
                               job.format_amount(unconfirmed_amount));
  }
  if (location && !location->path.empty()) return;
  output.text += location ? location->link.to_text() + "\n"
                          : fmt::format(
                                "The upload is UNFINISHED, with {} prepaid. The same command "
                                "resumes it and pays for no chunk twice.\n",
                                job.format_amount(upload.prepaid_amount));
}

Task<Result<>> run_put(CommandContext& context, PutOptions options) {
  if (std::ranges::count(options.paths, "-") > 0 && options.command_line.empty())
    options.stream = std::make_shared<File>(File::open_standard_input());
  if (options.trusts_cache && !options.should_verify && options.copy_directories.empty())
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--trust-cache requires --verify or --copy-to");
  options.on_copied = std::bind_front(announce_copies, std::cref(context.job));
  const PutOutcome outcome = co_await context.account.put_sources(context.job, options);
  if (!outcome.sources.empty()) report_sources(context, options, outcome.sources);
  CO_RETURN_IF_ERROR(outcome.result);
  // A script erases the path after status 0.
  const auto replaced = std::ranges::find_if(outcome.sources, is_replaced_card);
  if (replaced == outcome.sources.end()) co_return {};
  co_return make_error(ErrorCode::kSourceChanged, "{}", describe_replaced_card(*replaced));
}

}  // namespace larkspur::client_app
