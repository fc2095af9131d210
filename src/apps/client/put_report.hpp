#pragma once

#include "apps/client/put_command.hpp"
#include "archive/check_result.hpp"
#include "upload/source_upload.hpp"

namespace larkspur::client_app {

// One source of a `put` command. A job that was interrupted or never started is neither finished
// nor failed.
struct PutJob {
  std::string argument;
  Source source;
  CommandOutput output;
  std::optional<LinkPath> location;  // Of the saved source, below a link of the catalog.
  bool is_finished = false;
  CheckResult erase_check = CheckResult::kNotChecked;

  bool has_failed() const { return output.error.has_value(); }
};

// Sets the command's output: that of a single job, or the totals and a table of the verdicts.
void report_jobs(Session& session, const PutOptions& options, const std::vector<PutJob>& jobs);

}  // namespace larkspur::client_app
