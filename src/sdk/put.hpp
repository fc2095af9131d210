#pragma once

#include "upload/source_upload.hpp"
#include "verify/erase_verdict.hpp"

// The arguments and results of Account::put_sources.
namespace larkspur {

struct PutOptions {
  std::vector<std::string> paths;  // "-" is the stream.
  std::string name{};              // Defaults to the last component of the path.
  std::optional<std::string> project_path{};
  std::vector<std::string> excluded{};
  bool is_dry_run = false;
  bool should_verify = false;
  bool trusts_cache = false;
  // See Source.
  std::optional<uint64_t> stream_size{};
  std::shared_ptr<const File> stream{};
  platform::CommandLine command_line{};
};

// A source that was interrupted or never started is neither finished nor failed.
struct SourceOutcome {
  std::string argument;
  Source source{};
  std::optional<UploadEstimate> estimate{};
  // A payment that is still unconfirmed when the job ends is added once the ledger answers.
  std::shared_ptr<UploadSummary> upload = std::make_shared<UploadSummary>();
  std::shared_ptr<UploadSummary> relabeling = std::make_shared<UploadSummary>();
  // The comparison that has given the copy another name in its project.
  std::optional<CheckResult> label{};
  std::optional<LinkPath> location{};  // Of the saved source, below a link of the catalog.
  EraseEvidence evidence{};
  CheckResult erase_check = CheckResult::kNotChecked;
  std::optional<Error> error{};
  bool is_finished = false;

  bool has_failed() const { return error.has_value(); }
};

struct PutOutcome {
  std::vector<SourceOutcome> sources;  // Empty if the options are invalid.
  Result<> result;                     // Succeeds only if every source is finished.
};

}  // namespace larkspur
