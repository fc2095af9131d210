#pragma once

#include "client/source_upload/copied_source.hpp"
#include "client/source_upload/source_upload.hpp"
#include "client/verify/erase_verdict.hpp"

// The arguments and results of Account::put_sources.
namespace larkspur {

struct SourceOutcome;

struct PutOptions {
  std::vector<std::string> paths;             // "-" is the stream.
  std::string name{};                         // Defaults to the last component of the path.
  std::optional<std::string> project_path{};  // "NAME[/PATH]".
  std::vector<std::string> excluded{};
  bool is_dry_run = false;
  bool should_verify = false;
  bool trusts_cache = false;
  // See Source.
  std::optional<uint64_t> stream_size{};
  std::shared_ptr<const File> stream{};
  platform::CommandLine command_line{};
  // Without this or `stream_size`, `stream` must be a regular file: a pipe has no exit status.
  bool accepts_unchecked_stream = false;

  // Stands for the NAME of `project_path` while that project is listed, under whatever name.
  std::optional<ProjectId> project_id{};

  // Each gets a verified copy of each source, from the first of which it is then uploaded.
  std::vector<std::string> copy_directories{};
  // Adds the new files of a directory to the upload or the project's directory of its name.
  bool is_update = false;
  // If not null, the other paths are skipped, and may change meanwhile.
  std::shared_ptr<const PathSelection> selection{};
  // Of the only path. No other card there is read, and one that is copied is not needed again. If
  // another card's copy has the name, this one's gets a number. An empty fingerprint matches any.
  std::optional<SourceIdentity> expected_identity{};
  // The drive of a finished copy is absent or replaced, so the card is not copied again.
  bool is_copy_drive_absent = false;
  // Awaited once the card is scanned and identified, so the later steps read the card that it has
  // examined. Its error counts as an absent card. It does not run on a resume from the copies.
  std::function<Task<Result<>>(const SourceOutcome&)> on_scanned{};
  // Awaited before the scanned card is read for the copies. After its error no copy is made.
  std::function<Task<Result<>>(const SourceSnapshot&)> on_copy_started{};
  // Runs once the card is no longer needed, before any use of the network, and also on a resume.
  std::function<void(const SourceOutcome&)> on_copied{};
  // Awaited before the verdict's first step. With it, the verdict also stores challenges.
  std::function<Task<>()> prepare_later_checks{};
  // Awaited before the first use of the network. Its result is released once the last source is
  // read to its end, or has failed.
  std::function<Task<std::shared_ptr<void>>()> acquire_upload_turn{};
};

Result<> check_put_options(const PutOptions& options);
// Returns whether every later source would wait for the same error.
bool is_outage(ErrorCode code);

// These two convert the options that a command line can give, except for the paths.
wire::UploadOptions encode_put_options(const PutOptions& options, const JobOptions& limits = {});
PutOptions decode_put_options(const wire::UploadOptions& message);

struct UpdateSummary {
  uint64_t added_file_count = 0;
  uint64_t unchanged_file_count = 0;
  // The stored paths of the entries whose names had other content, by their paths in the source.
  std::map<std::string, std::string> renamed_paths{};
  StoredNames stored_names{};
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
  std::optional<LinkPath> location{};     // Of the saved source, below a link of the catalog.
  std::optional<ProjectId> project_id{};  // Of the upload or project that has or gets it.
  std::optional<Link> own_link{};         // Opens `location`, and nothing else of its project.
  EraseEvidence evidence{};
  CheckResult erase_check = CheckResult::kNotChecked;
  std::optional<Error> error{};
  bool is_finished = false;
  // It has failed because its card or the drive of a copy is absent, or another card is there.
  bool is_device_absent = false;
  std::optional<UpdateSummary> update{};
  // Ascending. The SourceEntry::fingerprint on the card of each entry that this run has read or
  // compared, and that the destination has. Empty until `location` is set.
  std::vector<uint64_t> saved_fingerprints{};

  std::vector<LocalCopy> copies{};
  std::shared_ptr<CopiedSource> copied_source{};
  std::optional<int64_t> read_unix_time_s{};  // When the card was last read for `copies`.
  bool is_resumed_from_copies = false;        // This run has not read the card.
  bool has_other_card = false;  // At the time of the verdict, which does not cover that card.

  bool is_copied() const {
    return copied_source && std::ranges::none_of(copies, [](const LocalCopy& copy) {
             return copy.error.has_value();
           });
  }
  // `erase_check` is about the card, but this is about whatever is at its path.
  bool is_safe_to_erase() const {
    return is_finished && erase_check == CheckResult::kPassed && !has_other_card;
  }
  bool has_failed() const { return error.has_value(); }
};

struct PutOutcome {
  // Empty if the options are invalid. One for each path, and then one for each further absent card
  // of a path that resumes from its copies.
  std::vector<SourceOutcome> sources;
  Result<> result;  // Succeeds only if every source is finished.
};

}  // namespace larkspur
