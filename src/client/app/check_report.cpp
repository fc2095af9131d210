#include "client/app/check_report.hpp"

#include <ranges>

#include "client/app/path_output.hpp"
#include "client/app/probe_report.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

constexpr size_t kMaxDescribedOmissionCount = 20;

Json format_omission(const Omission& omission) {
  Json item;
  set_name_member(item, "path", omission.path);
  item.update({{"reason", get_omission_name(omission.reason)},
               {"file_count", omission.file_count},
               {"bytes", omission.size}});
  return item;
}

// Adds all paths of `member` under `key`, and the line "The NOUN 'PATH' PREDICATE." for the first
// ones.
void report_paths(Report& report, const std::shared_ptr<const SourceFindings>& findings,
                  std::vector<std::string> SourceFindings::* member, const char* key,
                  std::string_view noun, std::string_view predicate, CommandOutput& output) {
  const std::vector<std::string>& paths = (*findings).*member;
  output.json[key] = report.defer_list(paths.size(), [findings, member](size_t index) {
    Json item;
    set_name_member(item, "path", ((*findings).*member)[index]);
    return item;
  });
  for (const std::string& path : paths | std::views::take(kMaxDescribedOmissionCount)) {
    output.text += fmt::format("The {} '{}' {}.\n", noun, escape_text(path), predicate);
  }
  if (paths.size() > kMaxDescribedOmissionCount) {
    output.text += fmt::format("The same holds for {} more, which --json lists.\n",
                               paths.size() - kMaxDescribedOmissionCount);
  }
}

}  // namespace

void report_source(Report& report, const SourceSnapshot& source, CommandOutput& output) {
  output.json["file_count"] = source.get_file_count();
  const std::shared_ptr<const SourceFindings> shared_findings = source.share_findings();
  const SourceFindings& findings = *shared_findings;
  // The text has room for the largest omissions only.
  const OmissionList& omissions = findings.omissions;
  for (const Omission& omission : omissions.select_largest(kMaxDescribedOmissionCount))
    output.text += "Skipped: " + escape_text(describe_omission(omission)) + "\n";
  if (omissions.size() > kMaxDescribedOmissionCount) {
    output.text += fmt::format("Skipped: {} more, which --json lists\n",
                               omissions.size() - kMaxDescribedOmissionCount);
  }
  output.json["skipped"] =
      report.defer_list(omissions.size() + findings.system_metadata.size(),
                        [shared_findings, position = omissions.begin()](size_t index) mutable {
                          if (index == 0) position = shared_findings->omissions.begin();
                          if (index == shared_findings->omissions.size())
                            position = shared_findings->system_metadata.begin();
                          Json item = format_omission(*position);
                          ++position;
                          return item;
                        });
  if (!findings.system_metadata.empty()) {
    output.text += fmt::format("Skipped: {} with metadata of an operating system, such as '{}'\n",
                               format_count(findings.system_metadata.size(), "path"),
                               escape_text(findings.system_metadata.front().path));
  }
  // Nothing tells these from the mount point of an absent card, or from a link into one.
  report_paths(report, shared_findings, &SourceFindings::empty_directories, "empty_directories",
               "directory", "is empty", output);
  report_paths(report, shared_findings, &SourceFindings::dangling_links, "dangling_links",
               "symbolic link", "has no target", output);
}

void report_mhl_counts(const mhl::MatchCounts& counts, CommandOutput& output) {
  output.json["mhl_verified_count"] = counts.verified_count;
  output.json["mhl_size_only_count"] = counts.size_only_count;
  output.text +=
      fmt::format("The MHL lists confirm {}{}.\n", format_count(counts.verified_count, "file"),
                  counts.size_only_count == 0
                      ? ""
                      : fmt::format(", and only the size of {} more", counts.size_only_count));
}

void report_findings(const CheckFindings& findings, CommandOutput& output) {
  add_failures(output, "difference", findings.differences);
  if (findings.unchecked.count > 0) output.text += "NOT CHECKED, which is no sign of damage:\n";
  add_failures(output, "unchecked_path", findings.unchecked);
}

std::string format_verdict_line(bool is_safe, const SourceSnapshot& source,
                                std::string_view coverage) {
  return fmt::format("{}: '{}' ({})\n", is_safe ? "SAFE TO ERASE" : "NOT SAFE TO ERASE",
                     escape_text(source.get_root().string()), coverage);
}

void report_evidence(const EraseEvidence& evidence, CommandOutput& output) {
  if (evidence.mhl_counts) report_mhl_counts(*evidence.mhl_counts, output);
  if (evidence.findings) report_findings(*evidence.findings, output);
  if (evidence.probe) report_probe(*evidence.probe, output);
}

}  // namespace larkspur::client_app
