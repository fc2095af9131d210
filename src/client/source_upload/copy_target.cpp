#include "client/source_upload/copy_target.hpp"

#include "client/archive/output_name.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using platform::FileType;
using platform::FollowLink;

// Returns `entry` as it is at `path` now.
Result<SourceEntry> relocate_file(SourceEntry entry, const fs::path& path) {
  ASSIGN_OR_RETURN(const auto status,
                   describe_failure(platform::get_status(path, FollowLink::kNo), "examine", path));
  entry.path = path.string();
  entry.size = status.size;
  entry.fingerprint = compute_fingerprint(entry.relative_path, status);
  return entry;
}

platform::Timestamp get_timestamp(const SourceEntry& entry) {
  const FileTime time = entry.metadata.modification_time.value_or(FileTime());
  return {time.seconds, time.nanoseconds};
}

}  // namespace

std::unexpected<Error> make_foreign_copy_error(const fs::path& path, std::string_view reason) {
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' exists and is no copy of this source: {}. Nothing was overwritten. Give "
                    "another card its own --name, or eject that card to resume the upload of "
                    "the earlier one",
                    path.string(), reason);
}

Result<bool> RangeChecker::compare_range(const SourceRecord& record, const EntryRange& range,
                                         const SourceEntry& file) {
  if (file.size != record.entries[range.entry_index].size) return false;
  if (range.size == 0) return true;
  if (range.offset == 0) {
    const Result<> eviction = evictor_.evict_file(file);
    if (!trusts_cache_) RETURN_IF_ERROR(eviction);
    if (!eviction && !cached_path_) cached_path_ = file.path;
  }
  ASSIGN_OR_RETURN(const Payload bytes, read_source_uncached(file, range.offset, range.size));
  for (size_t offset = 0; offset < range.size; offset += kPieceSize) {
    if (mhl::compute_xxh3(bytes.get_bytes().substr(offset, kPieceSize)) !=
        record.checksums[range.entry_index][(range.offset + offset) / kPieceSize]) {
      return false;
    }
  }
  return true;
}

Result<bool> RangeChecker::compare_copy_range(const SourceRecord& record, const EntryRange& range,
                                              const fs::path& path) {
  ASSIGN_OR_RETURN(const SourceEntry file, relocate_file(record.entries[range.entry_index], path));
  return compare_range(record, range, file);
}

CopyTarget::CopyTarget(std::shared_ptr<const SourceRecord> record, fs::path path, File directory,
                       bool trusts_cache)
    : record_(std::move(record)),
      path_(std::move(path)),
      directory_(std::move(directory)),
      staging_name_(get_staging_name(record_->identity)),
      checker_(trusts_cache) {}

Result<std::shared_ptr<CopyTarget>> CopyTarget::open(std::shared_ptr<const SourceRecord> record,
                                                     const fs::path& path, bool trusts_cache) {
  ASSIGN_OR_RETURN(File directory, File::open(path.parent_path(), FileAccess::kDirectory));
  auto target =
      std::make_shared<CopyTarget>(std::move(record), path, std::move(directory), trusts_cache);
  for (size_t index = 0; index < target->record_->entries.size(); ++index) {
    ASSIGN_OR_RETURN(target->states_.emplace_back(), target->examine_existing_entry(index));
  }
  return target;
}

std::string CopyTarget::get_final_name(const SourceEntry& entry) const {
  return path_.filename().string() + (entry.depth == 0 ? "" : "/") + entry.relative_path;
}

std::string CopyTarget::get_staged_name(const SourceEntry& entry) const {
  return fmt::format("{}/{}{}{}", staging_name_, kStagedCopyName, entry.depth == 0 ? "" : "/",
                     entry.relative_path);
}

fs::path CopyTarget::get_full_path(const std::string& name) const {
  return (directory_.get_path() / name).make_preferred();
}

std::unexpected<Error> CopyTarget::make_conflict_error(const SourceEntry& entry) const {
  return make_foreign_copy_error(path_, fmt::format("'{}' differs", get_final_name(entry)));
}

Result<CopyTarget::EntryState> CopyTarget::examine_existing_entry(size_t index) const {
  const SourceEntry& entry = record_->entries[index];
  const fs::path path = get_copy_path(path_, entry);
  if (is_absent(path)) return EntryState::kAbsent;
  ASSIGN_OR_RETURN(const auto status,
                   describe_failure(platform::get_status(path, FollowLink::kNo), "examine", path));
  const auto original = platform::get_status(entry.path, FollowLink::kNo);
  if (original && original->file_system_id == status.file_system_id &&
      original->file_id == status.file_id) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is no copy, but the same file as '{}'",
                      path.string(), entry.path);
  }
  bool is_equal = false;
  if (entry.metadata.type == EntryType::kDirectory) {
    is_equal = status.type == FileType::kDirectory;
  } else if (entry.metadata.type == EntryType::kSymbolicLink) {
    is_equal = platform::read_symbolic_link(path) == entry.metadata.link_target;
  } else if (status.type == FileType::kRegular && status.size == entry.size) {
    ASSIGN_OR_RETURN(is_equal, has_same_sample(entry, path, entry.size));
  } else if (status.type == FileType::kRegular && record_->chain_files.contains(index)) {
    ASSIGN_OR_RETURN(const std::string chain, mhl::read_document(path));
    if (mhl::extends_chain(chain, record_->chain_files.at(index))) return EntryState::kExtended;
  }
  if (!is_equal) return make_conflict_error(entry);
  return EntryState::kPresent;
}

Result<> CopyTarget::prepare_staging() {
  if (!has_staging_) leftover_description_ = adopt_partial_copy(directory_.get_path(), *record_);
  uint64_t required_size = 0;
  for (size_t index = 0; index < states_.size(); ++index) {
    const SourceEntry& entry = record_->entries[index];
    if (states_[index] != EntryState::kAbsent || entry.metadata.type != EntryType::kFile) continue;
    const auto status =
        platform::get_status(get_full_path(get_staged_name(entry)), FollowLink::kNo);
    const bool is_file = status && status->type == FileType::kRegular;
    if (is_file && status->size == entry.size) states_[index] = EntryState::kStaged;
    required_size += entry.size - std::min(entry.size, is_file ? status->size : 0);
  }
  traits_ = platform::get_file_system_traits(directory_.get_handle());
  if (traits_.free_size && *traits_.free_size < required_size) {
    return make_error(ErrorCode::kDiskFull, "the copy '{}' needs {}, but its drive has {} free{}{}",
                      path_.string(), format_size(required_size), format_size(*traits_.free_size),
                      leftover_description_.empty() ? "" : "; ", leftover_description_);
  }
  if (has_staging_) return {};
  const auto created =
      platform::create_child_directory(directory_.get_handle(), staging_name_, 0777);
  if (!created && created.error() != std::errc::file_exists)
    return make_file_error(created.error(), "write to", directory_.get_path());
  auto lock = lock_staging_directory(get_full_path(staging_name_));
  if (!lock && lock.error().code == ErrorCode::kBusy)
    return make_error(ErrorCode::kBusy, "another command is writing '{}'", path_.string());
  if (!lock) return std::unexpected(lock.error());
  if (*lock) lock_.emplace(**std::move(lock));
  has_staging_ = true;
  Result<> result = check_names();
  if (result) result = check_symbolic_links();
  if (!result && result.error().code == ErrorCode::kInvalidArgument) remove_staging();
  return result;
}

Result<> CopyTarget::check_symbolic_links() const {
  const auto link = std::ranges::find(record_->entries, EntryType::kSymbolicLink,
                                      [](const SourceEntry& entry) { return entry.metadata.type; });
  if (link == record_->entries.end()) return {};
  const std::string name = staging_name_ + "/link";
  const auto result = platform::create_symbolic_link(directory_.get_handle(), name, "target");
  std::ignore = platform::remove_tree(get_full_path(name));
  if (result || !is_unsupported_feature(result.error())) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the drive of '{}' cannot store the symbolic link '{}'; use another drive, or --exclude it",
      path_.string(), link->relative_path);
}

Result<> CopyTarget::check_names() const {
  const fs::path staging_path = get_full_path(staging_name_);
  const bool ignores_case = !is_absent(staging_path / "LOCK");
  std::optional<NameLimits> limits;
  std::set<std::string> folded_paths;
  for (const SourceEntry& entry : record_->entries) {
    const std::string name = entry.depth == 0 ? path_.filename().string() : entry.metadata.name;
    if (!limits && !is_portable_name(name)) {
      ASSIGN_OR_RETURN(const File staging, File::open(staging_path, FileAccess::kDirectory));
      ASSIGN_OR_RETURN(limits, probe_name_limits(staging));
    }
    const bool is_repeated =
        ignores_case && !folded_paths.insert(fold_case(entry.relative_path)).second;
    if (!is_repeated && (!limits || get_output_name(name, *limits) == name)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the drive of '{}' cannot store the name '{}'{}; use another drive, or {}",
                      path_.string(), entry.depth == 0 ? name : entry.relative_path,
                      is_repeated ? " beside one in another letter case" : "",
                      entry.depth == 0 ? "another --name" : "--exclude it");
  }
  return {};
}

Result<File> CopyTarget::open_staged_entry(const SourceEntry& entry, FileAccess access) const {
  const fs::path path = get_copy_path(path_, entry);
  ASSIGN_OR_RETURN(auto handle,
                   describe_failure(platform::open_child(directory_.get_handle(),
                                                         get_staged_name(entry), access),
                                    "create", path));
  return File(std::move(handle), path);
}

Result<> CopyTarget::create_entry(const SourceEntry& entry) {
  const platform::FileHandle& directory = directory_.get_handle();
  const std::string name = get_staged_name(entry);
  const fs::path path = get_copy_path(path_, entry);
  if (entry.metadata.type == EntryType::kDirectory) {
    const auto result = platform::create_child_directory(directory, name, 0777);
    if (!result && result.error() == std::errc::file_exists) return {};
    return describe_failure(result, "create", path);
  }
  std::ignore = platform::remove_tree(get_full_path(name));
  if (entry.metadata.type == EntryType::kSymbolicLink) {
    RETURN_IF_ERROR(describe_failure(
        platform::create_symbolic_link(directory, name, entry.metadata.link_target),
        "create the symbolic link", path));
    std::ignore = platform::set_link_time(directory, name, get_timestamp(entry));
    return {};
  }
  ASSIGN_OR_RETURN(open_file_, open_staged_entry(entry, FileAccess::kCreateNew));
  return {};
}

Result<> CopyTarget::finish_entry(const SourceEntry& entry, File file) const {
  // The copy is read again, and its directories get generations and later files.
  const FileMode owner_mode = entry.metadata.type == EntryType::kDirectory ? 0700 : 0400;
  for (const auto& result :
       {platform::set_modification_time(file.get_handle(), get_timestamp(entry)),
        platform::set_mode(file.get_handle(), entry.metadata.mode | owner_mode)}) {
    if (!result && !is_unsupported_feature(result.error()))
      return make_file_error(result.error(), "set the time and mode of", file.get_path());
  }
  if (!traits_.can_sync_at_once) RETURN_IF_ERROR(file.sync());
  return file.close();
}

Result<> CopyTarget::write_range(const EntryRange& range, std::string_view bytes) {
  const SourceEntry& entry = record_->entries[range.entry_index];
  EntryState& state = states_[range.entry_index];
  if (state == EntryState::kStaged && entry.metadata.type == EntryType::kFile &&
      range.offset == 0) {
    // The earlier attempt may have ended just after the file's last write.
    std::ignore = platform::make_writable(directory_.get_handle(), get_staged_name(entry));
    ASSIGN_OR_RETURN(File file, open_staged_entry(entry, FileAccess::kUpdate));
    return finish_entry(entry, std::move(file));
  }
  // An existing directory may get staged entries.
  if (state != EntryState::kAbsent)
    return entry.metadata.type == EntryType::kDirectory ? create_entry(entry) : Result<>();
  if (range.offset == 0) RETURN_IF_ERROR(create_entry(entry));
  if (!bytes.empty()) {
    RETURN_IF_ERROR(open_file_->write_at(range.offset, bytes));
    // Small files are written faster together.
    if (entry.size >= kPieceSize)
      platform::start_writeback(open_file_->get_handle(), range.offset, bytes.size());
  }
  if (range.offset + range.size < entry.size) return {};
  state = EntryState::kStaged;
  return open_file_ ? finish_entry(entry, *std::exchange(open_file_, {})) : Result<>();
}

// Another program may have written the file a moment ago.
Result<> CopyTarget::sync_existing_file(const SourceEntry& entry) const {
  ASSIGN_OR_RETURN(const File file,
                   File::open(get_copy_path(path_, entry), FileAccess::kReadRegular));
  const auto result = platform::sync_durably(file.get_handle());
  // Windows syncs no file that is open only for reading.
  if (!result && result.error() == std::errc::permission_denied) return {};
  return describe_failure(result, "write", file.get_path());
}

Result<> CopyTarget::sync_entries() {
  checker_.forget_evictions();
  for (size_t index = 0; index < states_.size(); ++index) {
    const SourceEntry& entry = record_->entries[index];
    if (states_[index] == EntryState::kPresent && entry.size > 0 && !traits_.can_sync_at_once)
      RETURN_IF_ERROR(sync_existing_file(entry));
    if (states_[index] != EntryState::kStaged || entry.metadata.type != EntryType::kDirectory)
      continue;
    ASSIGN_OR_RETURN(File directory, open_staged_entry(entry, FileAccess::kDirectory));
    RETURN_IF_ERROR(finish_entry(entry, std::move(directory)));
  }
  if (!traits_.can_sync_at_once) return {};
  return describe_failure(platform::sync_file_system(directory_.get_handle()), "write", path_);
}

Result<> CopyTarget::check_range(const EntryRange& range) {
  const SourceEntry& entry = record_->entries[range.entry_index];
  EntryState& state = states_[range.entry_index];
  const bool is_staged = state == EntryState::kStaged;
  if (entry.metadata.type != EntryType::kFile || (!is_staged && state != EntryState::kPresent))
    return {};
  const fs::path path = get_full_path(is_staged ? get_staged_name(entry) : get_final_name(entry));
  ASSIGN_OR_RETURN(const bool is_equal, checker_.compare_copy_range(*record_, range, path));
  if (is_equal) return {};
  if (!is_staged) {
    remove_staging();
    return make_conflict_error(entry);
  }
  state = EntryState::kAbsent;
  return describe_failure(platform::remove_tree(path), "delete", path);
}

Result<> CopyTarget::check_complete() const {
  if (const auto state = std::ranges::find(states_, EntryState::kAbsent); state != states_.end()) {
    return make_error(ErrorCode::kHashMismatch,
                      "'{}' reads back other bytes than were written; its drive or cable is "
                      "faulty, or the drive takes two names of the source for one",
                      get_copy_path(path_, record_->entries[state - states_.begin()]).string());
  }
  return {};
}

Result<> CopyTarget::commit_entries() {
  std::set<fs::path> changed_directories;
  std::optional<size_t> moved_depth;  // Of the entry that has taken the current one with it.
  for (size_t index = 0; index < states_.size(); ++index) {
    const SourceEntry& entry = record_->entries[index];
    if (moved_depth && entry.depth > *moved_depth) continue;
    moved_depth.reset();
    if (states_[index] != EntryState::kStaged) continue;
    const fs::path path = get_copy_path(path_, entry);
    RETURN_IF_ERROR(describe_failure(
        platform::rename_child(directory_.get_handle(), get_staged_name(entry),
                               directory_.get_handle(), get_final_name(entry), Overwrite::kNo),
        "create", path));
    changed_directories.insert(path.parent_path());
    moved_depth = entry.depth;
  }
  for (const fs::path& path : changed_directories) RETURN_IF_ERROR(sync_directory(path));
  remove_staging();
  return {};
}

void CopyTarget::remove_staging() {
  if (!std::exchange(has_staging_, false)) return;
  open_file_.reset();
  std::optional<LockFile> lock = std::move(lock_);
  lock_.reset();
  std::ignore = remove_staging_directory(get_full_path(staging_name_), std::move(lock));
}

}  // namespace larkspur
