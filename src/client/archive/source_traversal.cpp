#include "client/archive/source_traversal.hpp"

#include <algorithm>

#include "client/archive/link.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/unicode.hpp"
#include "common/platform/share.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using platform::FileType;
using platform::FollowLink;
using platform::SystemResult;

constexpr size_t kBatchSize = 256;
// The longest name of exFAT and NTFS. The name of a root must also fit into a catalog record.
constexpr size_t kMaxRootNameSize = 765;
constexpr uint64_t kMaxNamedUnreadableCount = 50;
// Bounds the time to count omitted files, because a link may lead to a whole server.
constexpr uint64_t kMaxOmittedEntryCount = 100'000;

// Returns the names as the drive stores them, so that every system computes the same chunks.
SystemResult<std::vector<std::string>> list_stored_names(const fs::path& path) {
  ASSIGN_OR_RETURN(const auto directory, platform::open_file(path, FileAccess::kDirectory));
  ASSIGN_OR_RETURN(auto names, platform::list_names(directory));
  if (platform::decomposes_names(directory)) {
    for (std::string& name : names) name = normalize_unicode(name);
  }
  return names;
}

// An ASC MHL history without its chain file or a generation is corrupt, so only a pattern for its
// directory, which the walk then does not enter, excludes them.
bool is_excluded(const PathPatterns& excluded, const std::string& path, bool is_directory) {
  if (!excluded.matches(path, is_directory)) return false;
  const std::vector<std::string> names = split_path(path);
  return names.size() < 2 || names[names.size() - 2] != "ascmhl" ||
         (names.back() != "ascmhl_chain.xml" && !names.back().ends_with(".mhl"));
}

void count_files(const fs::path& path, FollowLink follow_link, Omission& omission,
                 uint64_t& visited_count, const std::set<fs::path>& uncounted_paths = {}) {
  if (uncounted_paths.contains(path)) {
    omission.is_lower_bound = true;
    return;
  }
  const auto status = platform::get_status(path, follow_link);
  if (status && status->type == FileType::kRegular) {
    ++omission.file_count;
    omission.size += status->size;
  }
  if (!status) omission.is_lower_bound = true;
  if (!status || status->type != FileType::kDirectory) return;
  const auto names = visited_count < kMaxOmittedEntryCount
                         ? list_stored_names(path)
                         : platform::make_failure(std::errc::value_too_large);
  if (!names) {
    omission.is_lower_bound = true;
    return;
  }
  visited_count += names->size();
  for (const std::string& name : *names)
    count_files(path / name, FollowLink::kNo, omission, visited_count, uncounted_paths);
}

// Counts the files at and below `entry` that the system may not have written.
Omission count_unrecognized_files(const SourceEntry& entry, EntryType type) {
  Omission totals{entry.relative_path, OmissionReason::kSystemMetadata, ""};
  // Every walk must reach the same decision, so this count has a limit of its own.
  uint64_t visited_count = 0;
  if (type == EntryType::kFile) {
    count_files(entry.path, FollowLink::kNo, totals, visited_count);
    return totals;
  }
  const auto names = list_stored_names(entry.path);
  totals.is_lower_bound = !names;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (!is_system_store(entry.metadata.name, name))
      count_files(fs::path(entry.path) / name, FollowLink::kNo, totals, visited_count);
  }
  return totals;
}

}  // namespace

std::set<fs::path> list_excluded_shares(const fs::path& resolved_root,
                                        const PathPatterns& excluded) {
  std::set<fs::path> paths;
  if (excluded.is_empty()) return paths;
  for (const fs::path& path : platform::list_share_mount_points()) {
    const fs::path relative = path.lexically_relative(resolved_root);
    if (!relative.empty() && *relative.begin() != ".." &&
        is_excluded(excluded, relative.generic_string(), true)) {
      paths.insert(relative);
    }
  }
  return paths;
}

Result<std::vector<SourceEntry>> SourceTraversal::read_batch() {
  if (!canonical_root_) RETURN_IF_ERROR(visit_root());
  while (!stack_.empty() && batch_.size() < kBatchSize) {
    Directory& directory = stack_.back();
    if (directory.remaining_names.empty()) {
      stack_.pop_back();
      continue;
    }
    const std::string name = std::move(directory.remaining_names.back());
    directory.remaining_names.pop_back();
    const Result<> result = visit_entry({.path = (directory.path / name).string(),
                                         .relative_path = directory.relative_prefix + name,
                                         .depth = stack_.size(),
                                         .metadata = {.name = name}});
    if (mode_ != WalkMode::kListReadable || entry_count_ > kMaxEntryCount) RETURN_IF_ERROR(result);
    if (skipped_error_) skipped_error_ = result;
  }
  if (stack_.empty()) RETURN_IF_ERROR(check_all_readable());
  return std::exchange(batch_, {});
}

SourceFindings SourceTraversal::take_findings() {
  std::ranges::sort(empty_directories_);
  // Cameras create empty directories too, so one that the system does not designate counts as a
  // mount point only if a drive is mounted at the same level.
  for (const auto& [level, path] : empty_directories_) {
    if (mount_levels_.contains(level)) {
      findings_.omissions.push_back({path, OmissionReason::kEmptyMountPoint, ""});
    } else if (std::ranges::none_of(split_path(path), is_system_name)) {
      findings_.empty_directories.push_back(path);
    }
  }
  return std::move(findings_);
}

// The walk sees neither the mounts in excluded paths nor a bind mount of the same file system.
void SourceTraversal::find_mount_levels() {
  for (const fs::path& path : platform::list_mount_points()) {
    const fs::path relative = path.lexically_relative(*canonical_root_);
    if (relative.empty() || *relative.begin() == "..") continue;
    mount_points_.add_path(path);
    if (relative == ".") continue;
    const auto contains_parent = [directory =
                                      root_ / relative.parent_path()](const fs::path& share) {
      return std::ranges::mismatch(share, directory).in1 == share.end();
    };
    if (std::ranges::any_of(excluded_shares_, contains_parent)) continue;
    // The walk cannot enter a parent that cannot be examined either.
    if (const auto parent = platform::get_status(path.parent_path(), FollowLink::kNo)) {
      mount_levels_.emplace(std::distance(relative.begin(), relative.end()),
                            parent->file_system_id);
    }
  }
}

bool SourceTraversal::is_known_mount_point(const SourceEntry& directory) const {
  const fs::path path = (*canonical_root_ / directory.relative_path).make_preferred();
  return mount_points_.is_mount_point(path);
}

Result<> SourceTraversal::visit_root() {
  const SystemResult<fs::path> resolved = platform::resolve_path(root_);
  if (!resolved) return make_unreadable_error(root_.string(), resolved.error());
  canonical_root_ = *resolved;
  for (const fs::path& path : list_excluded_shares(*resolved, excluded_))
    excluded_shares_.insert(root_ / path);
  if (mode_ == WalkMode::kInspect) find_mount_levels();
  const std::string name = platform::get_entry_name(*resolved);
  return visit_entry({.path = root_.string(),
                      .metadata = {.name = is_valid_name(name, kMaxRootNameSize) ? name : "root"}});
}

Result<> SourceTraversal::visit_entry(SourceEntry entry) {
  if (entry.depth > kMaxTreeDepth || ++entry_count_ > kMaxEntryCount) {
    return make_error(ErrorCode::kSourceUnreadable,
                      "'{}' exceeds the limit of {} directory levels or {} entries", entry.path,
                      kMaxSourceDepth, kMaxEntryCount);
  }
  if (!excluded_shares_.empty() && excluded_shares_.contains(entry.path)) {
    add_omission(entry, OmissionReason::kExcluded);
    return {};
  }
  const bool is_root = entry.depth == 0;
  const auto status =
      platform::get_status(entry.path, is_root ? FollowLink::kYes : FollowLink::kNo);
  if (is_excluded(excluded_, entry.relative_path, status && status->type == FileType::kDirectory)) {
    add_omission(entry, OmissionReason::kExcluded);
    return {};
  }
  if (!is_root && omit_system_metadata(entry, status)) return {};
  if (!is_selected(entry.relative_path)) {
    add_omission(entry, OmissionReason::kExcluded);
    return {};
  }
  if (!status) return handle_unreadable(entry, status.error());
  if (status->type == FileType::kSpecial) {
    add_omission(entry, OmissionReason::kSpecialFile);
    if (!is_root) return {};
    return make_error(ErrorCode::kSourceUnreadable,
                      "'{}' is a device, FIFO or socket; pass a stream as standard input",
                      entry.path);
  }
  if (const auto result = examine_entry(entry, *status); !result) {
    return handle_unreadable(entry, result.error());
  }
  if (!check_metadata(entry.metadata)) {
    return make_error(ErrorCode::kSourceUnreadable,
                      "'{}' has a name of over {} bytes, or a malformed time or link target; "
                      "--exclude leaves a path out",
                      entry.path, kMaxNameSize);
  }
  if (mode_ == WalkMode::kEvictCaches && status->type == FileType::kRegular) {
    RETURN_IF_ERROR(cache_evictor_.evict_file(entry));
  }
  batch_.push_back(std::move(entry));
  return {};
}

bool SourceTraversal::omit_system_metadata(const SourceEntry& entry,
                                           const SystemResult<platform::FileStatus>& status) {
  const std::string& name = entry.metadata.name;
  if (metadata_policy_ == MetadataPolicy::kKeep || !may_be_system_metadata(name)) return false;
  // The system may have removed the entry since its directory was listed.
  if (!status) return status.error() == std::errc::no_such_file_or_directory;
  if (status->type != FileType::kRegular && status->type != FileType::kDirectory) return false;
  // Without the entry that it would describe, the file may be the user's.
  if (name.starts_with(kAppleDoublePrefix) &&
      is_absent(fs::path(entry.path).replace_filename(name.substr(kAppleDoublePrefix.size())))) {
    return false;
  }
  const EntryType type =
      status->type == FileType::kRegular ? EntryType::kFile : EntryType::kDirectory;
  if (!is_system_metadata(name, type, 0)) return false;
  const Omission unrecognized = count_unrecognized_files(entry, type);
  if (!is_system_metadata(name, type, unrecognized.size)) return false;
  // The verdict must name a directory whose content is unknown, as it does an unreadable trash.
  add_omission(entry, type == EntryType::kDirectory && unrecognized.is_lower_bound
                          ? OmissionReason::kSystemDirectory
                          : OmissionReason::kSystemMetadata);
  return true;
}

SystemResult<> SourceTraversal::examine_entry(SourceEntry& entry,
                                              const platform::FileStatus& status) {
  Metadata& metadata = entry.metadata;
  metadata.mode = status.mode;
  metadata.modification_time = {status.modification_time.seconds,
                                status.modification_time.nanoseconds};
  if (status.type == FileType::kDirectory) {
    metadata.type = EntryType::kDirectory;
    return enter_directory(entry, status.file_system_id);
  }
  entry.fingerprint = compute_fingerprint(entry.relative_path, status);
  if (status.type == FileType::kSymbolicLink) {
    metadata.type = EntryType::kSymbolicLink;
    ASSIGN_OR_RETURN(metadata.link_target, platform::read_symbolic_link(entry.path));
    if (mode_ == WalkMode::kInspect) inspect_link(entry);
    return {};
  }
  entry.size = status.size;
  entry.file_id = status.file_id;
  // Two writes can share a time in whole seconds.
  findings_.has_change_times &= status.change_time.nanoseconds != 0;
  if (mode_ != WalkMode::kInspect && mode_ != WalkMode::kTrackWrites) return {};
  return inspect_file(entry, status.file_system_id);
}

SystemResult<> SourceTraversal::inspect_file(SourceEntry& file, uint64_t file_system_id) {
  ASSIGN_OR_RETURN(const auto handle, platform::open_file(file.path, FileAccess::kReadRegular));
  ASSIGN_OR_RETURN(file.has_reliable_times, platform::track_mapped_writes(handle));
  if (mode_ != WalkMode::kInspect) return {};
  findings_.has_reliable_times &= file.has_reliable_times;
  // The files of an overlay, whose times are never reliable, may share an id but not a layer.
  const bool is_first = inspected_file_system_ids_.insert(file_system_id).second;
  findings_.has_change_times &=
      file.has_reliable_times &&
      (!is_first || platform::get_file_system_traits(handle).has_change_times);
  if (findings_.cached_path || (!is_first && file.has_reliable_times)) return {};
  const auto devices = platform::list_cached_devices(handle);
  if (devices) return {};
  if (devices.error() != std::errc::not_supported) return std::unexpected(devices.error());
  findings_.cached_path = file.path;
  return {};
}

void SourceTraversal::inspect_link(const SourceEntry& link) {
  const std::string& target = link.metadata.link_target;
  const bool is_dangling = !platform::get_status(link.path, FollowLink::kYes);
  // These are the targets that ntfs-3g gives to an unknown tag and to a junction to another drive.
  if (is_dangling && (target.starts_with("unsupported reparse ") || target.contains(".NTFS-3G/"))) {
    add_omission(link, OmissionReason::kReparsePoint);
  } else if (is_external_link(link)) {
    add_omission(link, OmissionReason::kExternalLink);
  } else if (is_dangling) {
    findings_.dangling_links.push_back(link.relative_path);
  }
}

SystemResult<> SourceTraversal::enter_directory(SourceEntry& entry, uint64_t file_system_id) {
  ASSIGN_OR_RETURN(auto names, list_stored_names(entry.path));
  std::ranges::sort(names, std::greater());
  const std::string prefix = entry.depth == 0 ? "" : entry.relative_path + "/";
  for (size_t index = 1; index < names.size() && mode_ == WalkMode::kInspect; ++index) {
    if (names[index] == names[index - 1] && !excluded_.matches(prefix + names[index])) {
      findings_.omissions.push_back({prefix + names[index], OmissionReason::kRepeatedName, ""});
    }
  }
  names.erase(std::ranges::unique(names).begin(), names.end());
  if (mode_ == WalkMode::kInspect && entry.depth > 0) {
    const uint64_t parent_id = stack_.back().file_system_id;
    if (file_system_id != parent_id) mount_levels_.emplace(entry.depth, parent_id);
    if (std::ranges::all_of(names, is_system_name)) {
      if (file_system_id == parent_id &&
          std::ranges::none_of(split_path(entry.relative_path), is_system_name) &&
          is_known_mount_point(entry)) {
        findings_.omissions.push_back({entry.relative_path, OmissionReason::kEmptyMountPoint, ""});
      } else {
        empty_directories_.emplace_back(Level(entry.depth, file_system_id), entry.relative_path);
      }
    } else if (const fs::path path = (*canonical_root_ / entry.relative_path).make_preferred();
               mount_points_.is_declared_mount_point(path) &&
               !mount_points_.check_drive_present(path)) {
      // Its entries are saved, but they are not those of the card.
      findings_.omissions.push_back({entry.relative_path, OmissionReason::kEmptyMountPoint, ""});
    }
  }
  stack_.push_back({entry.path, prefix, std::move(names), file_system_id});
  entry.fingerprint = compute_directory_fingerprint(entry, stack_.back());
  return {};
}

// A directory's times and size also change with the entries that the walk omits, so its names take
// their place. An entry that is left out here but not omitted has a fingerprint of its own.
uint64_t SourceTraversal::compute_directory_fingerprint(const SourceEntry& entry,
                                                        const Directory& directory) const {
  std::string text = entry.relative_path;
  for (const std::string& name : directory.remaining_names) {
    const std::string path = directory.relative_prefix + name;
    if (may_be_system_metadata(name) || is_excluded(excluded_, path, true) || !is_selected(path))
      continue;
    text.append(1, '\0').append(name);
  }
  return std::hash<std::string>()(text);
}

Result<> SourceTraversal::handle_unreadable(const SourceEntry& entry, std::error_code error) {
  const bool is_denied =
      error == std::errc::permission_denied || error == std::errc::operation_not_permitted;
  if (entry.depth > 0 && is_denied && entry.metadata.type == EntryType::kDirectory &&
      is_system_name(entry.metadata.name)) {
    add_omission(entry, OmissionReason::kSystemDirectory);
    return {};
  }
  if (mode_ == WalkMode::kListReadable && entry.depth > 0 &&
      error == std::errc::no_such_file_or_directory)
    return {};
  auto failure = make_unreadable_error(entry.path, error);
  if (mode_ != WalkMode::kInspect || entry.depth == 0) return failure;
  if (++unreadable_count_ <= kMaxNamedUnreadableCount) {
    unreadable_list_ += failure.error().message + "; ";
  }
  return {};
}

Result<> SourceTraversal::check_all_readable() const {
  if (unreadable_count_ == 0) return {};
  const std::string remainder =
      unreadable_count_ > kMaxNamedUnreadableCount
          ? fmt::format("and {} more; ", unreadable_count_ - kMaxNamedUnreadableCount)
          : "";
  return make_error(ErrorCode::kSourceUnreadable, "{}{}--exclude leaves a path out",
                    unreadable_list_, remainder);
}

bool SourceTraversal::is_external_link(const SourceEntry& link) const {
  // A dangling link may lead to a drive that is not mounted, so its text decides.
  const fs::path written_target =
      (*canonical_root_ / link.relative_path).parent_path() / link.metadata.link_target;
  const SystemResult<fs::path> resolved = platform::resolve_path(link.path);
  const fs::path relative_target =
      resolved.value_or(written_target.lexically_normal()).lexically_relative(*canonical_root_);
  // On Windows, a drive that is mounted on a directory is a link that resolves to its own path.
  if (resolved && relative_target == link.relative_path) return true;
  return relative_target.empty() || *relative_target.begin() == "..";
}

void SourceTraversal::add_omission(const SourceEntry& entry, OmissionReason reason) {
  if (mode_ != WalkMode::kInspect) return;
  Omission omission{entry.relative_path, reason, entry.metadata.link_target};
  count_files(entry.path,
              reason == OmissionReason::kExternalLink ? FollowLink::kYes : FollowLink::kNo,
              omission, omitted_entry_count_, excluded_shares_);
  (reason == OmissionReason::kSystemMetadata ? findings_.system_metadata : findings_.omissions)
      .push_back(omission);
}

}  // namespace larkspur
