#include "client/account_api/download.hpp"

#include "client/account_api/account.hpp"
#include "client/archive/output_name.hpp"
#include "client/mhl/generation_writer.hpp"
#include "client/verify/erase_verdict.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

// Reads the output back from its device, compares it with its histories, and records the result.
Task<Result<>> write_mhl_generation(Job& job, const std::string& output_path,
                                    const RestoreOptions& options, Download& download) {
  EventLoop& loop = job.get_loop();
  CO_ASSIGN_OR_RETURN(const SourceSnapshot tree,
                      co_await SourceSnapshot::scan_tree(
                          loop, output_path, PathPatterns({fmt::format("{}*", kPartialPrefix)}), {},
                          kMaxTreeDepth));
  job.get_progress().start_phase("hashing", tree.get_size());
  mhl::TreeHasher hasher(loop, tree);
  CO_RETURN_IF_ERROR(co_await hasher.read_lists(mhl::ListScope::kTree, options.included));
  CO_RETURN_IF_ERROR(co_await hasher.read_files(job.get_progress().get_callback()));
  CO_ASSIGN_OR_RETURN(const auto written,
                      mhl::write_generations(hasher.get_records(), hasher.get_files(), output_path,
                                             to_unix_seconds(loop.get_unix_time())));
  if (!written.omitted_paths.empty()) job.log_warning("{}", written.describe_omissions());

  // A card that was deleted and fetched again lacks the generations that only this copy had.
  if (options.is_update) {
    for (const std::string& path : hasher.get_records().dismiss_absent_generations()) {
      job.log_warning("the ASC MHL generation '{}' is absent; the remaining ones were checked",
                      path);
    }
  }
  MhlGeneration& generation = download.mhl_generation.emplace(written.paths.back());
  CheckFindings& findings = generation.findings;
  generation.counts = hasher.check_files(findings);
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

// Puts any error into `download`. Returns false if the same command may still write the generation.
Task<bool> try_mhl_generation(Job& job, const std::string& output_path,
                              const RestoreOptions& options, Download& download) {
  const Result<> result = co_await write_mhl_generation(job, output_path, options, download);
  if (result) co_return true;
  download.check_result = result;
  const ErrorCode code = result.error().code;
  co_return code == ErrorCode::kHashMismatch || code == ErrorCode::kCorruptData ||
      code == ErrorCode::kAlreadyExists || code == ErrorCode::kNotChecked;
}

// A file that its own stripe could not complete may share the lost chunk with a later file.
Task<Result<RestoreResult>> restore_with_all_stripes(Job& job, ArchiveReader& reader,
                                                     const Entry& root, uint64_t size,
                                                     const std::string& output_path,
                                                     const RestoreOptions& options) {
  const ChunkLoader& loader = reader.get_chunk_loader();
  std::optional<uint64_t> existing_file_count;
  while (true) {
    const size_t recovered_count = loader.count_recovered_chunks();
    job.get_progress().start_phase("fetching", size);
    CO_ASSIGN_OR_RETURN(RestoreResult restored,
                        co_await restore_tree(reader, root, output_path, options));
    if (!existing_file_count) existing_file_count = restored.existing_file_count;
    restored.existing_file_count = *existing_file_count;
    if (restored.failures.count == 0 || loader.count_recovered_chunks() <= recovered_count)
      co_return restored;
  }
}

// The output itself may be the former mount point of the card that it restores.
Result<> check_output_drive(const std::filesystem::path& home_path,
                            const std::filesystem::path& output_path) {
  // A reader of links may have no home.
  const Result<Home> home = Home::locate(home_path);
  const bool has_home = home && !is_absent(home->get_directory());
  return MountPointLog(has_home ? home->get_directory() : "")
      .check_and_add_drive(is_absent(output_path) ? get_parent_directory(output_path)
                                                  : output_path);
}

}  // namespace

Task<Result<Download>> Account::download_tree(Job& job, std::string upload,
                                              DownloadOptions options) {
  ArchiveReader& reader = options.reader != nullptr ? *options.reader : job.get_reader();
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(job, upload));
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(std::move(location)));
  CO_RETURN_IF_ERROR(co_await run_offloaded(
      job.get_loop(), WorkKind::kBlockingIo,
      std::bind_front(check_output_drive, options_.home, options.output_path)));
  if ((options.writes_mhl || !options.included.empty()) &&
      root.metadata.type != EntryType::kDirectory) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--include and --mhl need a directory, but '{}' is none",
                         root.metadata.name);
  }
  Progress& progress = job.get_progress();
  RestoreOptions restore_options{
      .is_update = options.is_update,
      .confirms_finished_output = true,
      .added_name = mhl::kHistoryDirectoryName,
      .included = PathPatterns(options.included),
      // Each verification of a copy extends its chain file.
      .kept = PathPatterns({fmt::format("{}/{}", mhl::kHistoryDirectoryName, mhl::kChainFileName)}),
      .is_extension = mhl::extends_chain,
      .argument = upload,
      .selection = {options.included.begin(), options.included.end()},
      .on_progress = progress.get_callback(),
      .on_commit = options.on_commit,
      .on_piece_written = [&job](Duration duration) {
        job.get_client().get_stages(Direction::kDownload).add_duration(Stage::kOutput, duration);
      }};
  CO_ASSIGN_OR_RETURN(Totals totals, co_await sum_included(reader, root, restore_options.included));
  if (options.writes_mhl && !options.included.empty()) {
    // The cards' histories and lists are fetched too. Without them, a damaged clip would count as
    // an original.
    options.included.push_back(fmt::format("{}/", mhl::kHistoryDirectoryName));
    options.included.emplace_back("*.[mM][hH][lL]");
    restore_options.included = PathPatterns(options.included);
    CO_ASSIGN_OR_RETURN(totals, co_await sum_included(reader, root, restore_options.included));
  }
  std::optional<uint64_t> fetched_size;
  Download download;
  const auto write_mhl = [&]() -> Task<bool> {
    fetched_size = progress.get_completed();
    return try_mhl_generation(job, options.output_path, restore_options, download);
  };
  if (options.writes_mhl) restore_options.on_files_restored = write_mhl;
  CO_ASSIGN_OR_RETURN(download.restored,
                      co_await restore_with_all_stripes(job, reader, root, totals.size,
                                                        options.output_path, restore_options));
  download.size = fetched_size.value_or(progress.get_completed());
  const auto& device = download.restored.unchecked_device;
  if (download.check_result && device && !options.trusts_cache) {
    download.check_result =
        make_error(ErrorCode::kNotChecked,
                   "all files are written, but a failed write may have gone unnoticed, "
                   "because this user cannot read '{}' behind the FUSE driver; mount the "
                   "drive again and repeat the command with --trust-cache, which compares "
                   "every file, or mount it with a kernel driver, such as ntfs3 or exfat",
                   device->string());
  }
  co_return download;
}

}  // namespace larkspur
