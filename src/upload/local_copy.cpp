#include "upload/local_copy.hpp"

#include "archive/system_files.hpp"
#include "core/units.hpp"
#include "mhl/generation_writer.hpp"
#include "upload/copy_pipeline.hpp"
#include "verify/erase_verdict.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// The second attempt replaces the files of an earlier run that a power loss has damaged.
constexpr int kMaxAttemptCount = 2;
// Each of these reads the card twice.
constexpr int kMaxNumberingCount = 10;

bool contains_path(const fs::path& directory, const fs::path& path) {
  const fs::path relative = path.lexically_relative(directory);
  return !relative.empty() && *relative.begin() != "..";
}

bool is_unused_mount_point(const fs::path& path, const MountPointLog& mount_points) {
  if (!platform::is_designated_mount_point(path) && !mount_points.contains(path)) return false;
  std::error_code ignored;
  return is_absent(path) || (fs::is_empty(path, ignored) &&
                             std::ranges::count(platform::list_mount_points(), path) == 0);
}

// Creates at most the last component, so that no copy fills the disk below an absent drive.
Result<> prepare_directory(const fs::path& directory, const Home& home) {
  record_mount_points(home, directory);
  // The handle stays on the drive, should that be unmounted after the check.
  const Result<File> parent = File::open(directory.parent_path(), FileAccess::kDirectory);
  const MountPointLog mount_points(home.get_directory());
  for (const fs::path& path : {directory, directory.parent_path()}) {
    if (is_unused_mount_point(path, mount_points) || (path != directory && is_absent(path))) {
      return make_error(ErrorCode::kNotFound,
                        "--copy-to '{}': '{}' is absent, or a mount point without its drive",
                        directory.string(), path.string());
    }
  }
  if (!is_absent(directory)) return {};
  if (!parent) return std::unexpected(parent.error());
  const auto result =
      platform::create_child_directory(parent->get_handle(), directory.filename().string(), 0777);
  if (!result && result.error() != std::errc::file_exists)
    return make_file_error(result.error(), "create", directory);
  return parent->sync();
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
    CO_RETURN_IF_ERROR(co_await list_entries());
    CO_ASSIGN_OR_RETURN(std::vector<RunningCopy> running, co_await select_targets());
    for (size_t index = 0; index < copies.size(); ++index)
      copies[index].path = running[index].target->get_path();
    // A card whose history is damaged is copied all the same.
    const Result<> lists = record_->mhl_result = co_await hasher_.read_lists();
    CO_RETURN_IF_ERROR(co_await run_attempts(running));
    CO_RETURN_IF_ERROR(co_await source_.check_unchanged(loop_));
    record_->read_unix_time_s = to_unix_seconds(loop_.get_unix_time());
    check_lists();

    for (size_t index = 0; index < copies.size(); ++index) {
      LocalCopy& copy = copies[index];
      copy.path = running[index].target->get_path();
      Result<> result = running[index].result;
      if (result && lists && is_directory()) result = co_await write_generation(copy.path);
      copy.is_verified = result.has_value();
      if (result) {
        record_->copy_paths.push_back(copy.path);
      } else {
        copy.error = result.error();
      }
    }
    if (record_->copy_paths.empty()) co_return std::unexpected(*copies.front().error);
    co_return std::move(*record_);
  }

 private:
  bool is_directory() const { return record_->entries[0].metadata.type == EntryType::kDirectory; }

  Task<Result<>> list_entries() {
    record_->findings = source_.get_findings();
    for (SourceWalker walker(loop_, source_);;) {
      CO_ASSIGN_OR_RETURN(auto entry, co_await walker.read_next());
      if (!entry) co_return {};
      const size_t index = record_->entries.size();
      CO_RETURN_IF_ERROR(source_.check_entry(index, *entry));
      if (entry->metadata.type == EntryType::kFile && mhl::is_chain_path(entry->relative_path)) {
        CO_ASSIGN_OR_RETURN(
            record_->chain_files[index],
            co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                   std::bind_front(mhl::read_document, entry->path)));
      }
      record_->entries.push_back(*std::move(entry));
    }
  }

  // A directory with a file that the source lacks is another card's copy.
  Task<Result<>> check_no_foreign_files(fs::path path) {
    PathSelection own_paths;
    for (const SourceEntry& entry : record_->entries) own_paths.add_path(entry.relative_path);
    CO_ASSIGN_OR_RETURN(const SourceSnapshot copy,
                        co_await SourceSnapshot::scan_tree(loop_, path, source_.get_excluded()));
    for (SourceWalker walker(loop_, copy);;) {
      CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
      if (!entry) co_return {};
      if (entry->size == 0 || own_paths.contains(entry->relative_path) ||
          std::ranges::any_of(split_path(entry->relative_path), [](const std::string& name) {
            return name == mhl::kHistoryDirectoryName || is_system_name(name);
          })) {
        continue;
      }
      co_return make_foreign_copy_error(
          path, fmt::format("the source has no '{}'", entry->relative_path));
    }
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
    if (!options_.is_update && is_directory() && !is_absent(path))
      CO_RETURN_IF_ERROR(co_await check_no_foreign_files(path));
    co_return target;
  }

  std::string format_name(int number) const {
    return format_numbered_name({.name = options_.name, .type = record_->entries[0].metadata.type},
                                number);
  }

  Task<Result<std::vector<RunningCopy>>> open_targets(int number) {
    std::vector<RunningCopy> copies;
    for (const fs::path& directory : options_.directories) {
      CO_ASSIGN_OR_RETURN(copies.emplace_back().target,
                          co_await open_target(directory / format_name(number)));
      copies.back().number = number;
    }
    co_return copies;
  }

  // All copies get the same name.
  Task<Result<std::vector<RunningCopy>>> select_targets() {
    for (const fs::path& directory : options_.directories)
      CO_RETURN_IF_ERROR(co_await check_drive(directory));
    for (int number = 1;; ++number) {
      auto copies = co_await open_targets(number);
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
    co_return copy.result.error().code == ErrorCode::kHashMismatch&& attempt + 1 < kMaxAttemptCount;
  }

  Task<Result<>> run_attempts(std::vector<RunningCopy>& copies) {
    std::vector<RunningCopy*> pending;
    pending.reserve(copies.size());
    for (RunningCopy& copy : copies) pending.push_back(&copy);
    for (int attempt = 0; !pending.empty(); ++attempt) {
      for (RunningCopy* copy : pending) {
        copy->result =
            co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                   std::bind_front(&CopyTarget::prepare_staging, copy->target));
        if (attempt == 0) CO_RETURN_IF_ERROR(copy->result);
      }
      const auto earlier_checksums = std::exchange(record_->checksums, {});
      CO_RETURN_IF_ERROR(
          co_await run_copy_pipeline(job_, record_, pending, hasher_, options_.trusts_cache));
      // The copies that the first attempt has verified would differ from the record.
      if (attempt > 0 && record_->checksums != earlier_checksums) {
        CO_RETURN_IF_ERROR(pending.front()->result);
        co_return make_changed_error(record_->entries[0]);
      }
      for (RunningCopy* copy : std::exchange(pending, {})) {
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
    CO_ASSIGN_OR_RETURN(const SourceSnapshot copy, co_await SourceSnapshot::scan_tree(loop_, path));
    mhl::TreeHasher copy_hasher(loop_, copy);
    CO_RETURN_IF_ERROR(co_await copy_hasher.read_lists());
    // Another program may have recorded an existing copy in a format that the card's lists lack.
    const bool has_all_formats = std::ranges::all_of(hasher_.get_files(), [&](const auto& file) {
      return std::ranges::all_of(copy_hasher.get_records().list_formats(file.first),
                                 [&](auto format) { return file.second.hashes.contains(format); });
    });
    if (!has_all_formats) {
      job_.get_progress().start_phase("hashing", copy.get_size());
      CO_RETURN_IF_ERROR(co_await copy_hasher.read_files(job_.get_progress().get_callback()));
    }
    auto write = [records = std::move(copy_hasher.get_records()),
                  files = (has_all_formats ? hasher_ : copy_hasher).get_files(), path,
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

fs::path resolve_existing_prefix(const fs::path& path) {
  if (const auto resolved = platform::resolve_path(path)) return *resolved;
  std::error_code ignored;
  fs::path absolute = (fs::absolute(path, ignored).lexically_normal() / "").parent_path();
  if (!absolute.has_relative_path()) return absolute;
  return resolve_existing_prefix(absolute.parent_path()) / absolute.filename();
}

void record_mount_points(const Home& home, const fs::path& directory) {
  const MountPointLog mount_points(home.get_directory());
  for (const fs::path& path : platform::list_mount_points()) {
    if (contains_path(path, directory)) mount_points.add_path(path);
  }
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
