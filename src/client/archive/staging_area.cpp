#include "client/archive/staging_area.hpp"

#include <algorithm>

#include "client/archive/link.hpp"
#include "client/archive/output_name.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/hash.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHexadecimalDigits = "0123456789abcdef";
constexpr std::string_view kOwnerPrefix = "owner-";

std::string compute_short_hash(std::string_view first, std::string_view second) {
  return compute_sha256({first, second}).to_hex().substr(0, 32);
}

// The keys derive from the content.
std::string compute_content_hash(std::string_view path, const Entry& file) {
  std::string keys;
  for (const Span& span : file.spans) keys += span.slice.key.get_view();
  return compute_short_hash(compute_short_hash(keys, ""), path);
}

Result<std::vector<std::string>> list_directory(const fs::path& path) {
  ASSIGN_OR_RETURN(const File directory, File::open(path, FileAccess::kDirectory));
  return describe_failure(platform::list_names(directory.get_handle()), "list", path);
}

// The root of a new drive is not literally empty.
bool is_unused_directory(const fs::path& path) {
  const auto names = list_directory(path);
  return names && std::ranges::all_of(*names, [](const std::string& name) {
           return is_system_name(name) || name == kStagingDirectoryName;
         });
}

Result<> check_free_space(const fs::path& path, const Totals& totals) {
  ASSIGN_OR_RETURN(const File directory, File::open(path, FileAccess::kDirectory));
  const auto traits = platform::get_file_system_traits(directory.get_handle());
  if (traits.free_size && totals.size > *traits.free_size) {
    return make_error(ErrorCode::kDiskFull, "the disk of '{}' has {} free, but {} are needed",
                      path.string(), format_size(*traits.free_size), format_size(totals.size));
  }
  if (traits.free_inode_count && totals.entry_count > *traits.free_inode_count) {
    return make_error(ErrorCode::kDiskFull,
                      "the disk of '{}' has {} free inodes, but {} are needed", path.string(),
                      *traits.free_inode_count, totals.entry_count);
  }
  return {};
}

Result<> ensure_child_directory(const File& directory, const std::string& name) {
  const auto result = platform::create_child_directory(directory.get_handle(), name, 0700);
  if (result || result.error() == std::errc::file_exists) return {};
  return make_file_error(result.error(), "create directory", directory.get_path() / name);
}

// Threads that create files in one directory spin on its lock, so a partial file goes into the
// subdirectory that is named after the first digit of its own name.
Result<> create_staging_directory(const File& base, const std::string& name) {
  RETURN_IF_ERROR(ensure_child_directory(base, name));
  for (const char digit : kHexadecimalDigits) {
    RETURN_IF_ERROR(ensure_child_directory(base, fmt::format("{}/{}", name, digit)));
  }
  return {};
}

// A share without locks is still usable, because two runs would write the same bytes.
Result<> lock_if_supported(const File& file) {
  Result<> result = file.lock();
  return !result && result.error().code == ErrorCode::kBusy ? result : Result<>();
}

std::string format_partial_name(std::string_view hash) {
  return fmt::format("{}/{}/{}", kStagingDirectoryName, hash.front(), hash);
}

std::string format_marker_name(std::string_view kind, std::string_view value) {
  return fmt::format("{}/{}-{}", kStagingDirectoryName, kind, compute_short_hash(value, ""));
}

bool has_marker(const fs::path& base_path, std::string_view kind, std::string_view value) {
  return platform::get_status(base_path / format_marker_name(kind, value),
                              platform::FollowLink::kNo)
      .has_value();
}

Result<> add_marker(const File& base, const std::string& name) {
  ASSIGN_OR_RETURN(File marker, open_child(base, name, FileAccess::kCreate));
  return marker.close();
}

// Returns whether it has changed the mode. If it may not, that matters only once an entry is
// created.
Result<bool> grant_owner_access(const File& directory) {
  ASSIGN_OR_RETURN(const platform::FileStatus status, directory.get_status());
  return (status.mode & 0700) != 0700 &&
         platform::set_mode(directory.get_handle(), status.mode | 0700);
}

// Has one word for each pattern, or one for all if the name would be too long.
std::string format_selection_suffix(const std::set<std::string>& selection) {
  constexpr size_t kMaxSuffixSize = 180;
  std::string suffix;
  for (const std::string& pattern : selection)
    suffix += fmt::format("+{:.8}", compute_short_hash(pattern, ""));
  return suffix.size() <= kMaxSuffixSize ? suffix : "+" + compute_short_hash(suffix, "");
}

bool covers_selection(std::string_view suffix, std::string_view marker_name) {
  if (suffix.empty()) return true;
  for (size_t index = 0; (index = marker_name.find('+', index + 1)) != marker_name.npos;) {
    if (!suffix.contains(marker_name.substr(index, marker_name.find('+', index + 1) - index)))
      return false;
  }
  return marker_name.contains('+');
}

// One marker for each unfinished restore.
struct OwnerMarkers {
  std::vector<fs::path> own_paths;  // Of the restores that this run completes.
  size_t foreign_count = 0;
  bool has_same_upload = false;
};

Result<OwnerMarkers> list_owner_markers(const fs::path& path, const StagingArea::Owner& owner) {
  OwnerMarkers markers;
  if (is_absent(path)) return markers;
  ASSIGN_OR_RETURN(const auto names, list_directory(path));
  for (const std::string& name : names) {
    if (!name.starts_with(kOwnerPrefix)) continue;
    const bool is_same_upload =
        name.contains(owner.link_hash) || name.contains(owner.argument_hash);
    markers.has_same_upload |= is_same_upload;
    if (is_same_upload && covers_selection(owner.selection_suffix, name)) {
      markers.own_paths.push_back(path / name);
    } else {
      ++markers.foreign_count;
    }
  }
  return markers;
}

Result<> check_output_reusable(const StagingRequest& request, bool is_tree, bool is_own,
                               bool has_foreign_owner) {
  const fs::path& path = request.output_path;
  if (is_tree ? request.is_update || is_own || (!has_foreign_owner && is_unused_directory(path))
              : (request.is_update || is_own) && path.has_filename()) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists, and is never overwritten; the output path names the "
                    "new {} itself, not its parent directory, and --update {} an existing one",
                    path.string(), is_tree ? "directory" : "file", is_tree ? "adds to" : "checks");
}

// The lock is a writable regular file, because neither Windows nor NFS locks anything else.
Result<File> open_lock(const File& base, const std::string& name) {
  // An earlier run may have made a partial file read-only. If this fails, the open reports it.
  std::ignore = platform::make_writable(base.get_handle(), name);
  ASSIGN_OR_RETURN(File lock, open_child(base, name, FileAccess::kCreate));
  RETURN_IF_ERROR(lock_if_supported(lock));
  return lock;
}

}  // namespace

Result<File> open_child(const File& directory, const std::string& name, FileAccess access) {
  fs::path path = name == "." ? directory.get_path() : directory.get_path() / name;
  ASSIGN_OR_RETURN(
      auto handle,
      describe_failure(platform::open_child(directory.get_handle(), name, access), "open", path));
  return File(std::move(handle), std::move(path));
}

bool has_unfinished_restore(const fs::path& output_path) {
  const auto names = list_directory(output_path / kStagingDirectoryName);
  return !names || std::ranges::any_of(*names, [](const std::string& name) {
    return name.starts_with(kOwnerPrefix);
  });
}

Result<> remove_linked_partial(const fs::path& path) {
  const auto status = platform::get_status(path, platform::FollowLink::kNo);
  const bool is_linked =
      status && status->type == platform::FileType::kRegular && status->link_count > 1;
  return is_linked ? remove_path(path) : Result<>();
}

Result<> remove_path(const fs::path& path) {
  return describe_failure(platform::remove_tree(path), "remove", path);
}

Result<StagingArea> StagingArea::open(const StagingRequest& request) {
  const auto& [output_path, root, totals, is_update, argument, selection] = request;
  const bool is_tree = root.metadata.type == EntryType::kDirectory;
  const bool has_output = !is_absent(output_path);
  if (output_path.empty() || (!is_tree && !has_output && !output_path.has_filename())) {
    return make_error(ErrorCode::kInvalidArgument, "output path '{}' has no file name",
                      output_path.string());
  }
  const fs::path parent_path = get_parent_directory(output_path);
  const fs::path base_path = is_tree ? output_path : parent_path;
  const std::string root_name = is_tree ? "" : output_path.filename().string();
  const std::string link = Link{root.record}.to_text();
  const std::string prefix(kPartialPrefix);
  const std::string name =
      is_tree ? std::string(kStagingDirectoryName) : prefix + compute_content_hash(root_name, root);
  // Up to release 0.2.0, the name identified the link.
  const std::string old_name = prefix + compute_short_hash(link, root_name);
  const bool has_old_name = is_absent(base_path / name) && !is_absent(base_path / old_name);
  const bool is_resumed = has_old_name || !is_absent(base_path / name);
  const Owner owner{compute_short_hash(link, ""),
                    compute_short_hash(argument.empty() ? link : argument, ""),
                    format_selection_suffix(selection)};
  OwnerMarkers markers;
  if (is_tree && is_resumed) {
    ASSIGN_OR_RETURN(markers, list_owner_markers(base_path / name, owner));
  }
  const bool is_own = is_tree ? has_old_name || markers.has_same_upload : is_resumed;
  if (has_output) {
    RETURN_IF_ERROR(check_output_reusable(request, is_tree, is_own, markers.foreign_count > 0));
  }
  RETURN_IF_ERROR(ensure_directory(parent_path, 0777));
  if (!is_resumed && !(is_update && has_output)) {
    RETURN_IF_ERROR(check_free_space(has_output ? output_path : parent_path, totals));
  }
  RETURN_IF_ERROR(ensure_directory(base_path, root.metadata.mode | 0700));
  ASSIGN_OR_RETURN(File base, File::open(base_path, FileAccess::kDirectory));
  if (has_old_name) RETURN_IF_ERROR(rename_sibling(old_name, base_path / name, Overwrite::kNo));
  bool is_protected = is_tree && (root.metadata.mode & 0700) != 0700;
  if (is_protected && has_output) {
    ASSIGN_OR_RETURN(is_protected, grant_owner_access(base));
  }
  RETURN_IF_ERROR(is_tree ? create_staging_directory(base, name)
                          : remove_linked_partial(base_path / name));
  ASSIGN_OR_RETURN(File lock, open_lock(base, is_tree ? name + "/journal" : name));
  StagingArea area{std::move(base), root_name,  name, std::move(lock),
                   is_resumed,      has_output, owner};
  if (is_tree) {
    RETURN_IF_ERROR(
        add_marker(area.base, fmt::format("{}/{}{}-{}{}", name, kOwnerPrefix, owner.link_hash,
                                          owner.argument_hash, owner.selection_suffix)));
  }
  if (is_protected) RETURN_IF_ERROR(area.mark_protected(""));
  return area;
}

std::string StagingArea::get_partial_name(const std::string& path, const Entry& file) const {
  if (!is_tree()) return name;
  return format_partial_name(compute_content_hash(path, file));
}

Result<> StagingArea::migrate_partial_file(const std::string& path,
                                           const std::string& partial_name) const {
  if (!is_tree()) return {};
  const std::string old_name = format_partial_name(compute_short_hash(path, ""));
  const fs::path old_path = base.get_path() / old_name;
  if (is_absent(old_path) || !is_absent(base.get_path() / partial_name)) return {};
  return describe_failure(platform::rename_child(base.get_handle(), old_name, base.get_handle(),
                                                 partial_name, Overwrite::kYes),
                          "rename", old_path);
}

Result<> StagingArea::check_lock() const {
  const auto held = platform::get_status(lock.get_handle());
  const auto named = platform::get_status(lock.get_path(), platform::FollowLink::kNo);
  if (held && named && held->file_id == named->file_id) return {};
  return make_error(ErrorCode::kIoError,
                    "'{}' was removed or became unreadable while it was in use; repeat the command",
                    (base.get_path() / name).string());
}

Result<> StagingArea::remove_partial_files() const {
  if (!is_tree()) return remove_path(lock.get_path());
  for (const char digit : kHexadecimalDigits) {
    ASSIGN_OR_RETURN(const File directory,
                     open_child(base, fmt::format("{}/{}", name, digit), FileAccess::kDirectory));
    ASSIGN_OR_RETURN(const auto names,
                     describe_failure(platform::list_names(directory.get_handle()), "list",
                                      directory.get_path()));
    for (const std::string& child : names)
      RETURN_IF_ERROR(remove_path(directory.get_path() / child));
  }
  return {};
}

Result<bool> StagingArea::release_ownership() {
  const fs::path path = base.get_path() / name;
  if (is_tree()) {
    ASSIGN_OR_RETURN(const OwnerMarkers markers, list_owner_markers(path, owner));
    if (markers.foreign_count > 0) {
      for (const fs::path& marker_path : markers.own_paths)
        RETURN_IF_ERROR(remove_path(marker_path));
      return false;
    }
  }
  // NFS, FUSE and Windows keep a removed file in its directory while it is open. No content was
  // written through this handle.
  std::ignore = lock.close();
  RETURN_IF_ERROR(remove_path(path));
  return true;
}

Result<> StagingArea::mark_protected(const std::string& path) const {
  return add_marker(base, format_marker_name("protected", path));
}

Result<bool> StagingArea::lift_protection(const std::string& path, const File& directory) const {
  ASSIGN_OR_RETURN(const bool has_changed, grant_owner_access(directory));
  if (has_changed) RETURN_IF_ERROR(mark_protected(path));
  return has_marker(base.get_path(), "protected", path);
}

}  // namespace larkspur
