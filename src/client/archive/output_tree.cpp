#include "client/archive/output_tree.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// Shorter runs of zeros, such as the padding of video frames, would fragment the file.
constexpr size_t kMinHoleSize = 64 * kKiB;

bool is_all_zeros(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == '\0' && bytes.starts_with(bytes.substr(1)));
}

Result<> write_sparsely(const File& file, uint64_t offset, std::string_view bytes) {
  size_t data_start = 0;
  for (size_t start = 0; start + kMinHoleSize <= bytes.size(); start += kMinHoleSize) {
    if (!is_all_zeros(bytes.substr(start, kMinHoleSize))) continue;
    if (data_start == 0) platform::allow_holes(file.get_handle());
    RETURN_IF_ERROR(
        file.write_at(offset + data_start, bytes.substr(data_start, start - data_start)));
    data_start = start + kMinHoleSize;
  }
  return file.write_at(offset + data_start, bytes.substr(data_start));
}

// The caller has found no entry of exactly this name.
Result<> check_creation(const platform::SystemResult<>& result, const fs::path& path) {
  if (result || result.error() != std::errc::file_exists) {
    return describe_failure(result, "create", path);
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists, and is never overwritten; this drive may ignore letter "
                    "case or Unicode normalization, and `larkspur get LINK/PATH NEW_PATH` fetches "
                    "the entry under another name",
                    path.string());
}

Result<File> open_for_lookup(const File& parent, const std::string& name) {
  fs::path path = name == "." ? parent.get_path() : parent.get_path() / name;
  ASSIGN_OR_RETURN(
      auto handle,
      describe_failure(platform::open_for_lookup(parent.get_handle(), name), "open", path));
  return File(std::move(handle), std::move(path));
}

// Returns the name that the partial file `staged_name` has outside the StagingArea.
std::string format_sibling_name(std::string_view staged_name) {
  return fmt::format("{}{}", kPartialPrefix, staged_name.substr(staged_name.rfind('/') + 1));
}

// Only a FUSE driver or a share may lack both an exclusive rename and hard links.
bool may_reserve_names(const File& directory) {
  return platform::get_file_system_traits(directory.get_handle()).has_user_space_driver ||
         !platform::list_cached_devices(directory.get_handle());
}

// After a failed write-back the page cache holds bytes that no later sync writes to the disk.
Result<> evict_pages(const File& file) {
  return describe_failure(platform::evict_cached_pages(file.get_handle()), "write",
                          file.get_path());
}

}  // namespace

Result<std::shared_ptr<OutputTree>> OutputTree::open(StagingArea staging) {
  ASSIGN_OR_RETURN(const platform::FileStatus status, staging.base.get_status());
  auto tree = std::make_shared<OutputTree>(std::move(staging), status.file_system_id);
  const StagingArea& area = tree->staging_;
  if (area.is_tree()) {
    // After a crash, only these entries show that the other ones belong to an unfinished restore.
    ASSIGN_OR_RETURN(const File directory,
                     open_child(area.base, area.name, FileAccess::kDirectory));
    RETURN_IF_ERROR(tree->sync_file(directory));
    RETURN_IF_ERROR(tree->sync_file(area.base));
    RETURN_IF_ERROR(tree->journal_.load_records(area.lock));
  }
  RETURN_IF_ERROR(tree->open_device(area.base, area.is_resumed || area.has_output));
  return tree;
}

Result<> OutputTree::open_device(const File& directory, bool evicts_cache) {
  if (!platform::get_file_system_traits(directory.get_handle()).has_user_space_driver) return {};
  ASSIGN_OR_RETURN(const platform::FileStatus status, directory.get_status());
  const std::scoped_lock lock(sync_mutex_);
  const auto [item, is_new] = devices_.try_emplace(status.file_system_id);
  if (!is_new) return {};
  const auto path = platform::find_fuse_device(directory.get_handle());
  if (!path) return {};
  Result<File> device = File::open(*path, FileAccess::kReadRegular);
  if (!device) {
    unchecked_device_ = path;
    return {};
  }
  const File& file = item->second.emplace(*std::move(device));
  return evicts_cache ? evict_pages(file) : Result<>();
}

OutputTree::OutputTree(StagingArea staging, uint64_t file_system_id)
    : staging_(std::move(staging)),
      file_system_id_(file_system_id),
      traits_(platform::get_file_system_traits(staging_.base.get_handle())),
      decomposes_names_(platform::decomposes_names(staging_.base.get_handle())) {
  // One file is not worth waiting for the writes of other programs.
  if (!staging_.is_tree()) traits_.can_sync_at_once = false;
}

std::string OutputTree::get_stored_name(std::string_view manifest_name) const {
  return decomposes_names_ ? normalize_unicode(manifest_name) : std::string(manifest_name);
}

Result<std::string> OutputTree::find_stored_name(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return location.name;
}

Result<std::string> OutputTree::choose_name(const File& directory,
                                            std::string_view manifest_name) const {
  if (is_portable_name(manifest_name)) return get_stored_name(manifest_name);
  ASSIGN_OR_RETURN(const platform::FileStatus status, directory.get_status());
  const uint64_t id = status.file_system_id;
  const std::scoped_lock lock(name_mutex_);
  if (!name_limits_.contains(id)) {
    ASSIGN_OR_RETURN(const File staging, open_for_lookup(staging_.base, staging_.name));
    ASSIGN_OR_RETURN(const NameLimits limits,
                     probe_name_limits(id == file_system_id_ ? staging : directory));
    name_limits_[id] = limits;
  }
  return get_stored_name(get_output_name(manifest_name, name_limits_[id]));
}

Result<OutputTree::Location> OutputTree::locate_path(const std::string& path) const {
  ASSIGN_OR_RETURN(File base, open_for_lookup(staging_.base, "."));
  Location location{std::move(base), staging_.is_tree() ? "." : staging_.root_name};
  for (const auto component : std::views::split(path, '/')) {
    if (location.name != ".") {
      ASSIGN_OR_RETURN(location.directory, open_for_lookup(location.directory, location.name));
    }
    ASSIGN_OR_RETURN(location.name,
                     choose_name(location.directory, {component.begin(), component.end()}));
  }
  return location;
}

Result<File> OutputTree::open_published(const std::string& path, FileAccess access) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return open_child(location.directory, location.name, access);
}

OutputTree::TargetPointer OutputTree::make_target(const std::string& path, const Entry& file,
                                                  bool is_on_other_drive, bool is_published) const {
  std::string name = staging_.get_partial_name(path, file);
  if (is_on_other_drive) name = format_sibling_name(name);
  return std::make_shared<Target>(path, file.metadata, file.get_totals().size, is_on_other_drive,
                                  is_published, std::move(name));
}

Result<OutputTree::Location> OutputTree::locate_partial(const Target& target) const {
  ASSIGN_OR_RETURN(Location location, locate_path(target.is_on_other_drive ? target.path : ""));
  location.name = target.partial_name;
  if (target.is_on_other_drive && !target.is_published) {
    const std::scoped_lock lock(sibling_mutex_);
    sibling_partials_.insert(location.get_path());
  }
  return location;
}

Result<File> OutputTree::open_partial(const Target& target, FileAccess access) const {
  ASSIGN_OR_RETURN(const Location location, locate_partial(target));
  return open_child(location.directory, location.name, access);
}

Result<> OutputTree::examine_target(const TargetPointer& target) const {
  if (is_resumed() || target->is_on_other_drive) RETURN_IF_ERROR(examine_partial(*target));
  return target->is_published ? examine_published(*target) : Result<>();
}

Result<> OutputTree::examine_partial(Target& target) const {
  if (!target.is_on_other_drive) {
    RETURN_IF_ERROR(staging_.migrate_partial_file(target.path, target.partial_name));
  }
  ASSIGN_OR_RETURN(const Location location, locate_partial(target));
  if (staging_.is_tree()) RETURN_IF_ERROR(remove_linked_partial(location.get_path()));
  // An earlier run may have made the file read-only. If this fails, an open reports it.
  std::ignore = platform::make_writable(location.directory.get_handle(), location.name);
  const Result<File> file = open_child(location.directory, location.name, FileAccess::kReadRegular);
  if (!file && file.error().code == ErrorCode::kNotFound) return {};
  if (!file) return std::unexpected(file.error());
  target.had_partial = true;
  return evict_pages(*file);
}

Result<> OutputTree::examine_published(Target& target) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(target.path));
  const fs::path path = location.get_path();
  ASSIGN_OR_RETURN(
      const auto status,
      describe_failure(platform::get_status(path, platform::FollowLink::kNo), "examine", path));
  if (status.type != platform::FileType::kRegular) return make_conflict_error(target.path);
  if (status.size == target.size) {
    if (target.size == 0) return {};
    ASSIGN_OR_RETURN(const File file, open_published(target.path, FileAccess::kReadRegular));
    return evict_pages(file);
  }
  if (status.size > 0 || !target.had_partial || !may_reserve_names(location.directory)) {
    return make_conflict_error(target.path);
  }
  ASSIGN_OR_RETURN(const File partial, open_partial(target, FileAccess::kReadRegular));
  ASSIGN_OR_RETURN(const platform::FileStatus partial_status, partial.get_status());
  if (partial_status.size != target.size) return make_conflict_error(target.path);
  // An earlier run was killed in platform::rename_child, which had only reserved the name.
  target.is_published = false;
  return remove_path(path);
}

std::unexpected<Error> OutputTree::make_conflict_error(const std::string& path) const {
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists with other content, and is never overwritten; move it "
                    "away and repeat the command",
                    (staging_.base.get_path() / (staging_.root_name + path)).string());
}

Result<std::string> OutputTree::read_published(const std::string& path, size_t max_size) const {
  ASSIGN_OR_RETURN(const File file, open_published(path, FileAccess::kReadRegular));
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  if (status.type != platform::FileType::kRegular || status.size > max_size) {
    return make_conflict_error(path);
  }
  RETURN_IF_ERROR(evict_pages(file));
  return file.read_to_end(max_size);
}

Result<OutputTree::ExistingBytes> OutputTree::read_existing(const TargetPointer& target,
                                                            uint64_t offset,
                                                            const Slice& slice) const {
  ASSIGN_OR_RETURN(const File file, target->is_published
                                        ? open_published(target->path, FileAccess::kReadRegular)
                                        : open_partial(*target, FileAccess::kReadRegular));
  PayloadBuffer buffer(slice.length);
  ASSIGN_OR_RETURN(const size_t count, file.read_at(offset, buffer.get_span()));
  const Payload bytes = std::move(buffer).to_payload().get_slice(0, count);
  return ExistingBytes{bytes, journal_.contains(slice, bytes.get_bytes()),
                       !is_all_zeros(bytes.get_bytes())};
}

Result<> OutputTree::write_partial(const TargetPointer& target, const Piece& piece) {
  if (!target->partial) {
    // Pieces of an existing file may have been counted as intact, so it must not be created again.
    const bool exists = target->had_partial || !staging_.is_tree();
    ASSIGN_OR_RETURN(target->partial,
                     open_partial(*target, exists ? FileAccess::kUpdate : FileAccess::kCreate));
  }
  const File& file = *target->partial;
  const std::string_view bytes = piece.bytes.get_bytes();
  if (staging_.is_tree()) journal_.add_piece(piece.slice, bytes);
  RETURN_IF_ERROR(piece.replaces_data ? file.write_at(piece.offset, bytes)
                                      : write_sparsely(file, piece.offset, bytes));
  // Starting the writeback now overlaps it with the download. The final sync reports any failure.
  if (piece.slice.length == kPieceSize) {
    platform::start_writeback(file.get_handle(), piece.offset, kPieceSize);
  }
  return {};
}

Result<> OutputTree::finish_partial(const TargetPointer& target, const Piece& last_piece) {
  RETURN_IF_ERROR(write_partial(target, last_piece));
  File file = *std::exchange(target->partial, std::nullopt);
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  if (status.size != target->size) RETURN_IF_ERROR(file.set_size(target->size));
  RETURN_IF_ERROR(metadata_writer_.set_file_metadata(file, target->metadata));
  RETURN_IF_ERROR(target->is_on_other_drive ? sync_file(file) : sync_entry(file));
  return file.close();
}

Result<> OutputTree::sync_file(const File& file) {
  if (!platform::get_file_system_traits(file.get_handle()).has_user_space_driver)
    return file.sync();
  // The failed write may be one of any partial file, so no later sync may vouch for a file.
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  const std::scoped_lock lock(sync_mutex_);
  if (!drive_outcome_) return drive_outcome_;
  drive_outcome_ = file.sync();
  // The kernel reports a failed write once to each handle of the device. The driver passes its
  // report on to only one program.
  const auto device = devices_.find(status.file_system_id);
  if (drive_outcome_ && device != devices_.end() && device->second) {
    drive_outcome_ = device->second->sync();
  }
  if (drive_outcome_) return {};
  has_drive_failed_ = true;
  if (!staging_.remove_partial_files() || !remove_sibling_partials()) {
    drive_outcome_.error().message += "; mount the drive again before you repeat the command";
  }
  return drive_outcome_;
}

Result<> OutputTree::remove_sibling_partials() const {
  const std::scoped_lock lock(sibling_mutex_);
  for (const fs::path& path : sibling_partials_) {
    RETURN_IF_ERROR(remove_path(path));
  }
  return {};
}

Result<> OutputTree::sync_entry(const File& file) {
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  if (traits_.can_sync_at_once && status.file_system_id == file_system_id_) return {};
  return sync_file(file);
}

Result<> OutputTree::publish_partial(const TargetPointer& target) {
  ASSIGN_OR_RETURN(const Location partial, locate_partial(*target));
  ASSIGN_OR_RETURN(const Location location, locate_path(target->path));
  const auto result =
      platform::rename_child(partial.directory.get_handle(), partial.name,
                             location.directory.get_handle(), location.name, Overwrite::kNo);
  // A bind mount, a project quota or a union refuses a rename within one file system.
  if (!result && result.error() == std::errc::cross_device_link && !target->is_on_other_drive) {
    RETURN_IF_ERROR(copy_to_other_drive(target));
    RETURN_IF_ERROR(publish_partial(target));
    return remove_path(partial.get_path());
  }
  if (!result && is_absent(partial.get_path())) {
    return make_error(ErrorCode::kIoError,
                      "the partial file of '{}' was removed; repeat the command",
                      location.get_path().string());
  }
  const std::scoped_lock lock(sibling_mutex_);
  sibling_partials_.erase(partial.get_path());
  return check_creation(result, location.get_path());
}

Result<> OutputTree::copy_to_other_drive(const TargetPointer& target) {
  ASSIGN_OR_RETURN(const File source, open_partial(*target, FileAccess::kReadRegular));
  target->is_on_other_drive = true;
  target->had_partial = false;
  target->partial_name = format_sibling_name(target->partial_name);
  ASSIGN_OR_RETURN(const Location copy, locate_partial(*target));
  RETURN_IF_ERROR(remove_path(copy.get_path()));
  for (uint64_t offset = 0; offset < target->size; offset += kPieceSize) {
    PayloadBuffer buffer(std::min(kPieceSize, target->size - offset));
    ASSIGN_OR_RETURN(const size_t count, source.read_at(offset, buffer.get_span()));
    if (count < buffer.get_span().size()) {
      return make_error(ErrorCode::kIoError, "'{}' was truncated", source.get_path().string());
    }
    RETURN_IF_ERROR(
        write_partial(target, {.offset = offset, .bytes = std::move(buffer).to_payload()}));
  }
  return finish_partial(target, {});
}

Result<> OutputTree::create_directory(const std::string& path, const Metadata& metadata) const {
  if ((metadata.mode & 0700) != 0700) RETURN_IF_ERROR(staging_.mark_protected(path));
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return check_creation(platform::create_child_directory(location.directory.get_handle(),
                                                         location.name, metadata.mode | 0700),
                        location.get_path());
}

Result<OutputTree::Listing> OutputTree::enter_existing_directory(const std::string& path,
                                                                 const Metadata& metadata) {
  ASSIGN_OR_RETURN(const File directory, open_published(path, FileAccess::kDirectory));
  ASSIGN_OR_RETURN(const auto names, describe_failure(platform::list_names(directory.get_handle()),
                                                      "list", directory.get_path()));
  ASSIGN_OR_RETURN(const platform::FileStatus status, directory.get_status());
  Listing listing{.is_on_other_drive = status.file_system_id != file_system_id_};
  if (listing.is_on_other_drive) RETURN_IF_ERROR(open_device(directory, true));
  for (const std::string& name : names) listing.names.insert(get_stored_name(name));
  if ((metadata.mode & 0700) != 0700) {
    ASSIGN_OR_RETURN(listing.is_protected, staging_.lift_protection(path, directory));
  }
  return listing;
}

Result<std::string> OutputTree::convert_link_target(const File& directory, std::string_view target,
                                                    size_t internal_size) const {
  std::vector<std::string> names;
  for (const auto component : std::views::split(target.substr(0, internal_size), '/')) {
    std::string& name = names.emplace_back(component.begin(), component.end());
    if (!name.empty() && name != "." && name != "..") {
      ASSIGN_OR_RETURN(name, choose_name(directory, name));
    }
  }
  return fmt::format("{}{}", fmt::join(names, "/"), target.substr(internal_size));
}

Result<> OutputTree::create_symbolic_link(const std::string& path, const Metadata& metadata,
                                          size_t internal_size, bool is_listed) {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  Metadata stored = metadata;
  if (!is_listed || platform::read_symbolic_link(location.get_path()) != metadata.link_target) {
    ASSIGN_OR_RETURN(stored.link_target,
                     convert_link_target(location.directory, metadata.link_target, internal_size));
  }
  return metadata_writer_.create_symbolic_link(location.directory, location.name, stored,
                                               is_listed);
}

Result<> OutputTree::finish_directory(const std::string& path, const Metadata& metadata) {
  ASSIGN_OR_RETURN(const File directory, open_published(path, FileAccess::kDirectory));
  RETURN_IF_ERROR(metadata_writer_.set_directory_metadata(directory, metadata));
  return sync_entry(directory);
}

Result<> OutputTree::sync_all() {
  RETURN_IF_ERROR(journal_.write_records(staging_.lock));
  const File& base = staging_.base;
  if (!traits_.can_sync_at_once) return sync_file(base);
  return describe_failure(platform::sync_file_system(base.get_handle()), "sync", base.get_path());
}

}  // namespace larkspur
