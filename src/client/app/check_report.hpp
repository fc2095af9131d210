#pragma once

#include "client/app/report.hpp"
#include "client/verify/erase_verdict.hpp"
#include "common/cli/command_output.hpp"

// The output of the checks of a local tree.
namespace larkspur::client_app {

// Adds the number of files, and the paths that no upload of `source` contains.
void report_source(Report& report, const SourceSnapshot& source, CommandOutput& output);
void report_mhl_counts(const mhl::MatchCounts& counts, CommandOutput& output);
void report_findings(const CheckFindings& findings, CommandOutput& output);
std::string format_verdict_line(bool is_safe, const SourceSnapshot& source,
                                std::string_view coverage);

void report_evidence(const EraseEvidence& evidence, CommandOutput& output);

}  // namespace larkspur::client_app
