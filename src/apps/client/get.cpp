#include "apps/client/get.hpp"

#include <spdlog/spdlog.h>

#include "archive/output_name.hpp"
#include "archive/restore.hpp"
#include "catalog/location.hpp"
#include "core/units.hpp"
#include "mhl/generation_writer.hpp"
#include "session/path_output.hpp"
#include "verify/erase_verdict.hpp"

namespace larkspur::client_app {
namespace {

// Reads the output back from its device, compares it with its histories, and records the result.
Task<Result<>> write_mhl_generation(Session& session, const std::string& output_path,
                                    const RestoreOptions& options, CommandOutput& output) {
  EventLoop& loop = session.get_loop();
  CO_ASSIGN_OR_RETURN(const SourceSnapshot tree,
                      co_await SourceSnapshot::scan_tree(
                          loop, output_path, PathPatterns({fmt::format("{}*", kPartialPrefix)}), {},
                          kMaxTreeDepth));
  session.get_progress().start_phase("hashing", tree.get_size());
  mhl::TreeHasher hasher(loop, tree);
  CO_RETURN_IF_ERROR(co_await hasher.read_lists(options.included));
  CO_RETURN_IF_ERROR(co_await hasher.read_files(session.get_progress().get_callback()));
  CO_ASSIGN_OR_RETURN(
      const auto written,
      mhl::write_generations(hasher, output_path, to_unix_seconds(loop.get_unix_time())));
  if (!written.omitted_paths.empty()) {
    spdlog::warn("the ASC MHL omits {} that XML cannot name, such as '{}'",
                 format_count(written.omitted_paths.size(), "file"),
                 escape_text(written.omitted_paths.front()));
  }

  // A card that was deleted and fetched again lacks the generations that only this copy had.
  if (options.is_update) {
    for (const std::string& path : hasher.get_records().dismiss_absent_generations()) {
      spdlog::warn("the ASC MHL generation '{}' is absent; the remaining ones were checked",
                   escape_text(path));
    }
  }
  CheckFindings findings;
  report_mhl_counts(hasher.check_files(findings), output);
  set_name_member(output.json, "mhl", written.paths.back().string());
  output.text += fmt::format("Wrote '{}'.\n", escape_text(written.paths.back().string()));
  report_findings(findings, output);
  switch (findings.get_result()) {
    case CheckResult::kPassed:
      break;
    case CheckResult::kNotChecked:
      co_return std::unexpected(describe_unchecked(findings.unchecked, output_path));
    case CheckResult::kFailed:
      co_return make_error(ErrorCode::kHashMismatch, "the MHL lists contradict {}, such as '{}'",
                           format_count(findings.differences.count, "file"),
                           findings.differences.listed.front().path);
  }
  co_return {};
}

// Puts any error into `output`. Returns false if the same command may still write the generation.
Task<bool> try_mhl_generation(Session& session, const std::string& output_path,
                              const RestoreOptions& options, CommandOutput& output) {
  const Result<> result = co_await write_mhl_generation(session, output_path, options, output);
  if (result) co_return true;
  output.error = result.error();
  const ErrorCode code = result.error().code;
  co_return code == ErrorCode::kHashMismatch || code == ErrorCode::kCorruptData ||
      code == ErrorCode::kAlreadyExists || code == ErrorCode::kNotChecked;
}

Result<> report_restore(Session& session, const RestoreResult& restored,
                        const std::string& output_path, uint64_t size) {
  CommandOutput& output = session.get_report().get_output();
  output.json = {{"bytes", size},
                 {"file_count", restored.file_count},
                 {"existing_file_count", restored.existing_file_count},
                 {"received_bytes", session.get_received_bytes()},
                 {"elapsed_s", session.get_elapsed_seconds()},
                 {"warnings", restored.warnings},
                 {"renamed", Json::array()}};
  session.get_progress().clear_line();
  for (const std::string& warning : restored.warnings) spdlog::warn("{}", escape_text(warning));
  for (const auto& [path, output_name] : restored.renamed) {
    Json& item = output.json["renamed"].emplace_back();
    set_name_member(item, "path", path);
    set_name_member(item, "name", output_name);
    output.text +=
        escape_text(fmt::format("'{}' is named '{}' on this drive.", path, output_name)) + "\n";
  }
  add_failures(output, "failure", restored.failures);
  RETURN_IF_ERROR(check_no_failures(restored.failures, "path", "restored"));
  output.text += fmt::format("Fetched {} in {} to '{}' in {}.", format_size(size),
                             format_count(restored.file_count, "file"), escape_text(output_path),
                             format_duration(from_seconds(session.get_elapsed_seconds())));
  if (restored.existing_file_count > 0)
    output.text += fmt::format(" It already had {} of them.", restored.existing_file_count);
  output.text += "\n";
  return {};
}

// A file that its own stripe could not complete may share the lost chunk with a later file.
Task<Result<RestoreResult>> restore_with_all_stripes(Session& session, const Entry& root,
                                                     uint64_t size, const std::string& output_path,
                                                     const RestoreOptions& options) {
  const ChunkLoader& loader = session.get_reader().get_chunk_loader();
  std::optional<uint64_t> existing_file_count;
  while (true) {
    const size_t recovered_count = loader.count_recovered_chunks();
    session.get_progress().start_phase("fetching", size);
    CO_ASSIGN_OR_RETURN(RestoreResult restored,
                        co_await restore_tree(session.get_reader(), root, output_path, options));
    if (!existing_file_count) existing_file_count = restored.existing_file_count;
    restored.existing_file_count = *existing_file_count;
    if (restored.failures.count == 0 || loader.count_recovered_chunks() <= recovered_count)
      co_return restored;
  }
}

}  // namespace

Task<Result<>> run_get(Session& session, std::string link, GetOptions options) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_location(session, link));
  if ((options.writes_mhl || !options.included.empty()) &&
      root.metadata.type != EntryType::kDirectory) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--include and --mhl need a directory, but '{}' is none",
                         root.metadata.name);
  }
  Progress& progress = session.get_progress();
  RestoreOptions restore_options{
      .is_update = options.is_update,
      .confirms_finished_output = true,
      .added_name = mhl::kHistoryDirectoryName,
      .included = PathPatterns(options.included),
      // Each verification of a copy extends its chain file.
      .kept = PathPatterns({fmt::format("{}/{}", mhl::kHistoryDirectoryName, mhl::kChainFileName)}),
      .is_extension = mhl::extends_chain,
      .argument = link,
      .selection = {options.included.begin(), options.included.end()},
      .on_progress = progress.get_callback(),
      .on_commit = [&] { session.defer_stop_signal(); }};
  CO_ASSIGN_OR_RETURN(Totals totals,
                      co_await sum_included(session.get_reader(), root, restore_options.included));
  if (options.writes_mhl && !options.included.empty()) {
    // The cards' histories and lists are fetched too. Without them, a damaged clip would count as
    // an original.
    options.included.push_back(fmt::format("{}/", mhl::kHistoryDirectoryName));
    options.included.emplace_back("*.mhl");
    restore_options.included = PathPatterns(options.included);
    CO_ASSIGN_OR_RETURN(
        totals, co_await sum_included(session.get_reader(), root, restore_options.included));
  }
  std::optional<uint64_t> fetched_size;
  CommandOutput mhl_output;
  const auto write_mhl = [&]() -> Task<bool> {
    fetched_size = progress.get_completed();
    return try_mhl_generation(session, options.output_path, restore_options, mhl_output);
  };
  if (options.writes_mhl) restore_options.on_files_restored = write_mhl;
  CO_ASSIGN_OR_RETURN(const RestoreResult restored,
                      co_await restore_with_all_stripes(session, root, totals.size,
                                                        options.output_path, restore_options));
  CO_RETURN_IF_ERROR(report_restore(session, restored, options.output_path,
                                    fetched_size.value_or(progress.get_completed())));
  CommandOutput& output = session.get_report().get_output();
  if (!mhl_output.json.empty()) output.json.update(mhl_output.json);
  output.text += mhl_output.text;
  if (mhl_output.error) co_return std::unexpected(*mhl_output.error);
  if (restored.unchecked_device && !options.trusts_cache) {
    co_return make_error(ErrorCode::kNotChecked,
                         "all files are written, but a failed write may have gone unnoticed, "
                         "because this user cannot read '{}' behind the FUSE driver; mount the "
                         "drive again and repeat the command with --trust-cache, which compares "
                         "every file, or mount it with a kernel driver, such as ntfs3 or exfat",
                         restored.unchecked_device->string());
  }
  co_return {};
}

}  // namespace larkspur::client_app
