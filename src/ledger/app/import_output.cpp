#include "ledger/app/import_output.hpp"

#include <fmt/format.h>

#include "common/core/utf8.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/bank_import/csv_row_reader.hpp"

namespace larkspur::ledger_app {
namespace {

// By wire::DepositStatus.
constexpr std::array kStatusNames = {"refused", "new", "recorded", "reversed"};

Json format_outcome(const bank_import::BankRow& row, const wire::DepositOutcome& outcome) {
  Json entry = {{"row", row.number}, {"status", kStatusNames.at(outcome.status())}};
  if (row.deposit) {
    entry.update({{"amount", row.deposit->amount()}, {"reference", row.deposit->reference()}});
  }
  if (outcome.status() != wire::DEPOSIT_STATUS_REFUSED) {
    entry.update({{"account", outcome.account()}, {"reference", outcome.reference()}});
    return entry;
  }
  entry.update({{"description", row.description}, {"reason", outcome.error_message()}});
  if (!outcome.similar_reference().empty())
    entry["similar_reference"] = outcome.similar_reference();
  return entry;
}

// Returns one line for each thing that `profile` confirms although no option states it.
std::string describe_assumptions(const bank_import::CsvProfile& profile,
                                 const bank_import::CsvTable& table) {
  std::string text;
  if (profile.settled_values.empty()) {
    text +=
        "The profile assumes that this bank exports no pending transfers; otherwise pass "
        "--settled.\n";
  }
  const auto add_column = [&](size_t index, const std::vector<std::string>& values) {
    text += fmt::format("The profile credits rows whose column {} has: {}\n",
                        bank_import::quote_excerpt(table.header.get_cell(index)),
                        fmt::join(values, ", "));
  };
  for (const auto& [index, values] : profile.known_values) {
    std::vector<std::string> quoted(values.size());
    std::ranges::transform(values, quoted.begin(), bank_import::quote_excerpt);
    add_column(index, quoted);
  }
  for (const auto& [index, patterns] : profile.known_patterns) {
    if (!profile.checks_patterns(index)) continue;
    std::vector<std::string> quoted(patterns.size());
    std::ranges::transform(patterns, quoted.begin(), [](const std::string& pattern) {
      return pattern == bank_import::kDigitPattern ? "text with digits"
                                                   : bank_import::quote_excerpt(pattern);
    });
    add_column(index, quoted);
  }
  for (const std::string& label : profile.known_labels) {
    if (!profile.checks_labels || !profile.accepts_label(label)) continue;
    text += fmt::format("The profile credits rows with the label {}\n",
                        bank_import::quote_excerpt(label));
  }
  for (const bank_import::CsvRow& row : table.preamble) {
    const std::string line = bank_import::join_cells(row);
    const std::string pattern = bank_import::make_line_pattern(line);
    if (profile.titles.contains(pattern) || profile.last_titles.contains(pattern)) {
      text += fmt::format("The profile credits rows below {}\n", bank_import::quote_excerpt(line));
    }
  }
  return text;
}

}  // namespace

CommandOutput describe_import(const bank_import::BankExport& bank_export,
                              std::span<const wire::DepositOutcome> outcomes, bool is_dry_run,
                              const Currency& currency) {
  Json summary = {{"is_dry_run", is_dry_run}};
  for (int status = 0; status < std::ssize(kStatusNames); ++status) {
    summary[fmt::format("{}_count", kStatusNames.at(status))] =
        std::ranges::count(outcomes, status, &wire::DepositOutcome::status);
  }
  int64_t new_amount = 0;
  Json entries = Json::array();
  std::string text;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const bank_import::BankRow& row = bank_export.rows[index];
    const wire::DepositOutcome& outcome = outcomes[index];
    entries.push_back(format_outcome(row, outcome));
    if (outcome.status() == wire::DEPOSIT_STATUS_REFUSED) {
      text += fmt::format("row {}{} is refused: {}\n", row.number,
                          row.description.empty() ? "" : " (" + row.description + ")",
                          escape_text(outcome.error_message()));
    } else if (outcome.status() == wire::DEPOSIT_STATUS_NEW) {
      new_amount += row.deposit->amount();
      if (!is_dry_run) continue;
      text += fmt::format("row {} would credit {} to {} as '{}'\n", row.number,
                          format_amount({row.deposit->amount()}, currency), outcome.account(),
                          escape_text(outcome.reference()));
    }
  }
  if (!std::ranges::all_of(outcomes, &std::string::empty,
                           &wire::DepositOutcome::similar_reference)) {
    text +=
        "A row that resembles a deposit needs your decision. Import the file again with "
        "--recorded-rows N if it is that deposit, or with --new-rows N if it is another "
        "transfer.\n";
  }
  summary["outgoing_count"] = bank_export.outgoing_row_numbers.size();
  summary["note_count"] = bank_export.note_row_numbers.size();
  summary["new_amount"] = new_amount;
  CommandOutput output = make_record_output(summary, currency);
  output.json["deposits"] = std::move(entries);
  output.json["outgoing_rows"] = bank_export.outgoing_row_numbers;
  output.json["note_rows"] = bank_export.note_row_numbers;
  output.text.insert(0, text);
  if (const int64_t refused_count = summary["refused_count"]; refused_count > 0) {
    output.error = Error{
        ErrorCode::kCorruptData,
        fmt::format(
            "{} of {} incoming transfers cannot be credited{}", refused_count, outcomes.size(),
            is_dry_run ? "" : "; the others are, and importing the file again is harmless")};
  }
  return output;
}

CommandOutput describe_proposal(const bank_import::ProfileProposal& proposal,
                                const bank_import::CsvTable& table,
                                const std::filesystem::path& path, bool was_save_requested) {
  const std::string command =
      fmt::format("larkspur-ledger deposit --csv {} {}", bank_import::quote_argument(path.string()),
                  bank_import::format_options(proposal.profile, table));
  std::vector<std::string> lines = {fmt::format(
      "'{}': {}.", path.string(),
      was_save_requested ? "the profile is not saved, because the file leaves something open"
                         : "nothing is credited, because no profile has its columns")};
  std::ranges::copy(proposal.open_questions, std::back_inserter(lines));
  lines.push_back(describe_assumptions(proposal.profile, table) +
                  "Correct this command if needed, and run it to see what it would credit:\n  " +
                  command);
  return {{{"proposed_command", command}},
          "",
          Error{was_save_requested ? ErrorCode::kInvalidArgument : ErrorCode::kNotFound,
                fmt::to_string(fmt::join(lines, "\n"))}};
}

CommandOutput describe_profile(const bank_import::CsvProfile& profile,
                               const bank_import::CsvTable& table, bool is_saved,
                               CommandOutput preview) {
  const std::string options = bank_import::format_options(profile, table);
  preview.error.reset();
  preview.json.update(
      {{"profile", profile.name}, {"profile_options", options}, {"is_profile_saved", is_saved}});
  preview.text +=
      fmt::format("\nThe profile is {}: {}\n", is_saved ? "saved" : "not saved", options);
  preview.text += describe_assumptions(profile, table);
  preview.text +=
      "Nothing is credited yet. If all of this is right, import the file with --csv alone.\n";
  return preview;
}

}  // namespace larkspur::ledger_app
