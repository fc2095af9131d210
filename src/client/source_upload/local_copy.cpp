#include "client/source_upload/local_copy.hpp"

#include "client/mhl/generation_writer.hpp"
#include "client/source_upload/copy_pipeline.hpp"
#include "client/source_upload/existing_copy.hpp"
#include "client/verify/erase_verdict.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// The second attempt replaces the files of an earlier run that a power loss has damaged.
constexpr int kMaxAttemptCount = 2;
// Each of these reads the card twice.
constexpr int kMaxNumberingCount = 10;
// The holder may be hashing a whole copy.
constexpr Duration kDirectoryLockTimeout = 1h;
constexpr Duration kDirectoryLockInterval = 100ms;

bool contains_path(const fs::path& directory, const fs::path& path) {
  const fs::path relative = path.lexically_relative(directory);
  return !relative.empty() && *relative.begin() != "..";
}

// Creates at most the last component, so that no copy fills the disk below an absent drive.
Result<> prepare_directory(const fs::path& directory, const Home& home) {
  // The handle stays on the drive, should that be unmounted after the check.
  const Result<File> parent = File::open(directory.parent_path(), FileAccess::kDirectory);
  RETURN_IF_ERROR(MountPointLog(home.get_directory()).check_and_add_drive(directory));
  if (!is_absent(directory)) return {};
  if (is_absent(directory.parent_path())) {
    return make_error(ErrorCode::kNotFound, "--copy-to '{}': '{}' is absent; is its drive mounted?",
                      directory.string(), directory.parent_path().string());
  }
  if (!parent) return std::unexpected(parent.error());
  const auto result =
      platform::create_child_directory(parent->get_handle(), directory.filename().string(), 0777);
  if (result || result.error() == std::errc::file_exists) return parent->sync();
  // exfat-fuse answers an invalid name with ENOENT.
  auto failure = make_file_error(result.error(), "create", directory);
  if (failure.error().code == ErrorCode::kNotFound && !is_absent(directory.parent_path()))
    failure.error().code = ErrorCode::kInvalidArgument;
  return failure;
}

// Keeps other commands from giving names to entries, or adding generations, in the copies in
// `directory`. A system that cannot lock a directory gives no such exclusion.
Task<Result<File>> lock_directory(EventLoop& loop, fs::path directory) {
  const auto try_lock = [directory]() -> Result<File> {
    ASSIGN_OR_RETURN(File file, File::open(directory, FileAccess::kDirectory));
    if (const Result<> lock = file.lock(); !lock && lock.error().code == ErrorCode::kBusy)
      return std::unexpected(lock.error());
    return file;
  };
  for (const TimePoint deadline = loop.get_time() + kDirectoryLockTimeout;;) {
    Result<File> lock = co_await run_offloaded(loop, WorkKind::kBlockingIo, try_lock);
    if (lock || lock.error().code != ErrorCode::kBusy || loop.get_time() >= deadline)
      co_return lock;
    co_await sleep_for(loop, kDirectoryLockInterval);
  }
}

class SourceCopier {
 public:
  SourceCopier(Job& job, const SourceSnapshot& source, SourceIdentity identity, CopyOptions options)
      : job_(job),
        loop_(job.get_loop()),
        source_(source),
        options_(std::move(options)),
        record_(std::make_shared<SourceRecord>(source.get_resolved_root(), std::move(identity))),
        hasher_(loop_, source) {}

  Task<Result<SourceRecord>> make_copies(std::vector<LocalCopy>& copies) {
    copies.clear();
    for (const fs::path& directory : options_.directories)
      copies.push_back({directory / options_.name});
    CO_RETURN_IF_ERROR(check_copy_paths(record_->root, options_));
    CO_RETURN_IF_ERROR(co_await check_source_identity(loop_, source_, record_->identity));
    CO_RETURN_IF_ERROR(co_await list_entries());
    // A card whose history is damaged is copied all the same.
    const Result<> lists = record_->mhl_result =
        co_await hasher_.read_lists(mhl::ListScope::kDrive);
    CO_ASSIGN_OR_RETURN(std::vector<RunningCopy> running, co_await select_targets(copies));
    for (size_t index = 0; index < copies.size(); ++index)
      copies[index].path = running[index].target->get_path();
    CO_RETURN_IF_ERROR(co_await run_attempts(running));
    CO_RETURN_IF_ERROR(co_await check_source_identity(loop_, source_, record_->identity));
    record_->read_unix_time_s = to_unix_seconds(loop_.get_unix_time());
    if (!record_->checksums.empty()) check_lists();

    for (size_t index = 0; index < copies.size(); ++index) {
      LocalCopy& copy = copies[index];
      copy.path = running[index].target->get_path();
      Result<> result = running[index].result;
      if (result && lists && is_directory()) result = co_await write_generation(copy.path);
      copy.is_verified = result.has_value();
      // A copy that lacks only its generation has failed, but still supplies the upload.
      if (result || (running[index].result && result.error().code != ErrorCode::kAlreadyExists))
        record_->copy_paths.push_back(copy.path);
      if (!result) copy.error = co_await classify_error(result.error(), copy.path.parent_path());
    }
    if (record_->copy_paths.empty()) co_return std::unexpected(*copies.front().error);
    co_return std::move(*record_);
  }

 private:
  bool is_directory() const { return record_->entries[0].metadata.type == EntryType::kDirectory; }

  // Leaves kNotFound only to the error of an absent drive.
  Task<Error> classify_error(Error error, fs::path directory) {
    if (error.code == ErrorCode::kNotFound && co_await check_drive(directory))
      error.code = ErrorCode::kIoError;
    co_return error;
  }

  Task<Result<>> list_entries() {
    record_->findings = source_.get_findings();
    for (SourceWalker walker(loop_, source_);;) {
      CO_ASSIGN_OR_RETURN(auto entry, co_await walker.read_next());
      const size_t index = record_->entries.size();
      CO_RETURN_IF_ERROR(source_.check_next_entry(index, entry));
      if (!entry) co_return {};
      if (entry->metadata.type == EntryType::kFile && mhl::is_chain_path(entry->relative_path)) {
        CO_ASSIGN_OR_RETURN(
            record_->chain_files[index],
            co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                   std::bind_front(mhl::read_document, entry->path)));
      }
      record_->entries.push_back(*std::move(entry));
    }
  }

  Task<Result<>> check_own_copy(fs::path path) {
    if (!is_directory()) co_return {};
    if (co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::bind_front(is_absent, path)))
      co_return {};
    co_return co_await check_existing_copy(loop_, path, *record_, source_.get_excluded(), hasher_,
                                           options_.is_update);
  }

  // Another command may have put its card under that name since open_target.
  Task<Result<>> commit_copy(std::shared_ptr<CopyTarget> target) {
    CO_ASSIGN_OR_RETURN(const File lock,
                        co_await lock_directory(loop_, target->get_path().parent_path()));
    CO_RETURN_IF_ERROR(co_await check_own_copy(target->get_path()));
    co_return co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                     std::bind_front(&CopyTarget::commit_entries, target));
  }

  Task<Result<>> check_drive(const fs::path& directory) {
    return run_offloaded(
        loop_, WorkKind::kBlockingIo,
        std::bind_front(prepare_directory, directory, job_.get_session().get_home()));
  }

  Task<Result<std::shared_ptr<CopyTarget>>> open_target(fs::path path) {
    CO_ASSIGN_OR_RETURN(
        auto target, co_await run_offloaded(
                         loop_, WorkKind::kBlockingIo,
                         std::bind_front(CopyTarget::open, record_, path, options_.trusts_cache)));
    // The target must not have opened the bare mount point.
    CO_RETURN_IF_ERROR(co_await check_drive(path.parent_path()));
    CO_RETURN_IF_ERROR(co_await check_own_copy(path));
    co_return target;
  }

  std::string format_name(int number) const {
    return format_numbered_name({.name = options_.name, .type = record_->entries[0].metadata.type},
                                number);
  }

  Task<Result<std::vector<RunningCopy>>> open_targets(int number,
                                                      std::vector<LocalCopy>& outcomes) {
    std::vector<RunningCopy> copies;
    for (const fs::path& directory : options_.directories) {
      const auto target = co_await open_target(directory / format_name(number));
      if (target) {
        copies.push_back({.target = *target, .number = number});
        continue;
      }
      if (target.error().code == ErrorCode::kAlreadyExists && !options_.adds_number)
        outcomes[copies.size()].error = target.error();
      co_return std::unexpected(co_await classify_error(target.error(), directory));
    }
    co_return copies;
  }

  // All copies get the same name.
  Task<Result<std::vector<RunningCopy>>> select_targets(std::vector<LocalCopy>& outcomes) {
    for (const fs::path& directory : options_.directories)
      CO_RETURN_IF_ERROR(co_await check_drive(directory));
    for (int number = 1;; ++number) {
      auto copies = co_await open_targets(number, outcomes);
      if (copies || !options_.adds_number || copies.error().code != ErrorCode::kAlreadyExists)
        co_return copies;
    }
  }

  // Only the reread or the commit may show that the name of `copy` has another card.
  Task<bool> prepare_retry(RunningCopy& copy, int attempt) {
    while (options_.adds_number && copy.result.error().code == ErrorCode::kAlreadyExists &&
           attempt < kMaxNumberingCount) {
      auto target =
          co_await open_target(copy.target->get_path().parent_path() / format_name(++copy.number));
      if (target) {
        // The earlier target has the lock of their common staging directory.
        copy.target->release_staging();
        copy.target = *std::move(target);
        co_return true;
      }
      copy.result = std::unexpected(target.error());
    }
    if (copy.result.error().code != ErrorCode::kHashMismatch || attempt + 1 >= kMaxAttemptCount)
      co_return false;
    job_.log_warning(
        "{}; unless an interruption has damaged that file, do not trust the drive. "
        "It is written again",
        copy.result.error().message);
    co_return true;
  }

  Task<Result<>> run_attempts(std::vector<RunningCopy>& copies) {
    std::vector<RunningCopy*> pending;
    pending.reserve(copies.size());
    for (RunningCopy& copy : copies) pending.push_back(&copy);
    for (int attempt = 0; !pending.empty(); ++attempt) {
      for (RunningCopy* copy : pending) {
        const std::shared_ptr<CopyTarget>& target = copy->target;
        copy->result = co_await run_offloaded(
            loop_, WorkKind::kBlockingIo, std::bind_front(&CopyTarget::prepare_staging, target));
        if (attempt > 0) continue;
        if (!copy->result) {
          co_return std::unexpected(
              co_await classify_error(copy->result.error(), target->get_path().parent_path()));
        }
        if (!target->get_leftover_description().empty())
          job_.log_warning("{}", target->get_leftover_description());
      }
      options_.on_accepted();
      CO_RETURN_IF_ERROR(
          co_await run_copy_pipeline(job_, record_, pending, hasher_, options_.trusts_cache));
      if (record_->checksums.empty()) co_return {};
      for (RunningCopy* copy : std::exchange(pending, {})) {
        if (copy->result) copy->result = co_await commit_copy(copy->target);
        if (!copy->result && co_await prepare_retry(*copy, attempt)) pending.push_back(copy);
      }
    }
    co_return {};
  }

  void check_lists() {
    if (hasher_.get_records().has_lists()) {
      CheckFindings findings;
      record_->mhl_counts = hasher_.check_files(findings);
      record_->mhl_result = summarize_comparison(findings, source_).require_passed();
    }
    if (!record_->mhl_result) {
      job_.log_warning("'{}' fails the check against its own MHL lists: {}", record_->root.string(),
                       record_->mhl_result.error().message);
    }
  }

  Task<Result<>> write_generation(fs::path path) {
    CO_ASSIGN_OR_RETURN(const File lock, co_await lock_directory(loop_, path.parent_path()));
    CO_ASSIGN_OR_RETURN(const SourceSnapshot copy, co_await SourceSnapshot::scan_tree(loop_, path));
    mhl::TreeHasher copy_hasher(loop_, copy);
    CO_RETURN_IF_ERROR(co_await copy_hasher.read_lists(mhl::ListScope::kTree));
    // Another program may have recorded an existing copy in a format that the card's lists lack.
    const bool has_all_formats = std::ranges::all_of(hasher_.get_files(), [&](const auto& file) {
      return std::ranges::all_of(copy_hasher.get_records().list_formats(file.first),
                                 [&](auto format) { return file.second.hashes.contains(format); });
    });
    if (!has_all_formats) {
      job_.get_progress().start_phase("hashing", copy.get_size());
      CO_RETURN_IF_ERROR(co_await copy_hasher.read_files(job_.get_progress().get_callback()));
    }
    const mhl::HashedFiles& files = (has_all_formats ? hasher_ : copy_hasher).get_files();
    for (const auto& [name, original] : hasher_.get_files()) {
      if (files.contains(name) &&
          copy_hasher.get_records().check_file(name, files.at(name)) == CheckResult::kFailed &&
          !hasher_.get_records().has_records(name)) {
        co_return make_foreign_copy_error(path, fmt::format("its lists have another '{}'", name));
      }
    }
    auto write = [records = std::move(copy_hasher.get_records()), files, path,
                  time_s = record_->read_unix_time_s] {
      return mhl::write_generations(records, files, path, time_s);
    };
    CO_ASSIGN_OR_RETURN(const auto written,
                        co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::move(write)));
    if (!written.omitted_paths.empty()) job_.log_warning("{}", written.describe_omissions());
    co_return {};
  }

  Job& job_;
  EventLoop& loop_;
  const SourceSnapshot& source_;
  CopyOptions options_;
  std::shared_ptr<SourceRecord> record_;
  mhl::TreeHasher hasher_;
};

}  // namespace

void record_mount_points(const Home& home, const fs::path& directory) {
  MountPointLog(home.get_directory()).add_drives(directory);
}

Result<> check_copy_paths(const fs::path& root, const CopyOptions& options) {
  if (!is_valid_name(options.name, kMaxNameSize) || fs::path(options.name).has_parent_path())
    return make_error(ErrorCode::kInvalidArgument, "a copy cannot have the name '{}'",
                      options.name);
  std::vector<fs::path> paths{root};
  for (const fs::path& directory : options.directories) {
    const fs::path copy_path = directory / options.name;
    for (const fs::path& path : paths) {
      if (!contains_path(path, copy_path) && !contains_path(copy_path, path)) continue;
      return make_error(ErrorCode::kInvalidArgument, "the copy '{}' would overlap the {} '{}'",
                        copy_path.string(), path == root ? "source" : "copy", path.string());
    }
    paths.push_back(copy_path);
  }
  return {};
}

Task<Result<SourceRecord>> copy_source(Job& job, const SourceSnapshot& source,
                                       SourceIdentity identity, CopyOptions options,
                                       std::vector<LocalCopy>& copies) {
  SourceCopier copier(job, source, std::move(identity), std::move(options));
  co_return co_await copier.make_copies(copies);
}

}  // namespace larkspur
