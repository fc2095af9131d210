#include "archive/staging_area.hpp"

#include <algorithm>

#include "archive/link.hpp"
#include "archive/omission.hpp"
#include "core/hash.hpp"
#include "core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

std::string compute_short_hash(std::string_view first, std::string_view second) {
  return compute_sha256({first, second}).to_hex().substr(0, 32);
}

// The root of a new drive is not literally empty.
bool is_unused_directory(const fs::path& path) {
  const auto directory = platform::open_file(path, FileAccess::kDirectory);
  if (!directory) return false;
  const auto names = platform::list_names(*directory);
  return names && std::ranges::all_of(*names, is_system_name);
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
  // After a crash, only this entry shows that the other ones belong to an unfinished restore.
  RETURN_IF_ERROR(base.sync());
  for (const char digit : std::string_view("0123456789abcdef")) {
    RETURN_IF_ERROR(ensure_child_directory(base, fmt::format("{}/{}", name, digit)));
  }
  return {};
}

// A share without locks is still usable, because two runs would write the same bytes.
Result<> lock_if_supported(const File& file) {
  Result<> result = file.lock();
  return !result && result.error().code == ErrorCode::kBusy ? result : Result<>();
}

}  // namespace

Result<File> open_child(const File& directory, const std::string& name, FileAccess access) {
  fs::path path = name == "." ? directory.get_path() : directory.get_path() / name;
  ASSIGN_OR_RETURN(
      auto handle,
      describe_failure(platform::open_child(directory.get_handle(), name, access), "open", path));
  return File(std::move(handle), std::move(path));
}

Result<File> open_writable(const File& directory, const std::string& name, bool is_resumed) {
  // An earlier run may have made the file read-only just before it was interrupted.
  if (is_resumed) std::ignore = platform::make_writable(directory.get_handle(), name);
  return open_child(directory, name, FileAccess::kCreate);
}

Result<StagingArea> StagingArea::open(const fs::path& output_path, const Entry& root,
                                      const Totals& totals, bool is_update) {
  const bool is_tree = root.metadata.type == EntryType::kDirectory;
  const bool has_output = !is_absent(output_path);
  if (output_path.empty() || (!is_tree && !has_output && !output_path.has_filename())) {
    return make_error(ErrorCode::kInvalidArgument, "output path '{}' has no file name",
                      output_path.string());
  }
  const fs::path parent_path = get_parent_directory(output_path);
  const fs::path base_path = is_tree ? output_path : parent_path;
  const std::string root_name = is_tree ? "" : output_path.filename().string();
  // The manifest cannot contain this name, because the name depends on the manifest's hash.
  const std::string name =
      ".larkspur-partial-" + compute_short_hash(Link{root.record}.to_text(), root_name);
  const bool is_resumed = !is_absent(base_path / name);
  const bool can_reuse_output = is_tree
                                    ? is_update || is_resumed || is_unused_directory(output_path)
                                    : is_update && !root_name.empty();
  if (has_output && !can_reuse_output) {
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' already exists, and is never overwritten; the output path names the "
                      "new {} itself, not its parent directory{}",
                      output_path.string(), is_tree ? "directory" : "file",
                      is_tree ? ", and --update adds to an existing one" : "");
  }
  RETURN_IF_ERROR(ensure_directory(parent_path, 0777));
  if (!is_resumed && !(is_update && has_output)) {
    RETURN_IF_ERROR(check_free_space(has_output ? output_path : parent_path, totals));
  }
  RETURN_IF_ERROR(ensure_directory(base_path, root.metadata.mode | 0700));
  ASSIGN_OR_RETURN(File base, File::open(base_path, FileAccess::kDirectory));
  if (is_tree) RETURN_IF_ERROR(create_staging_directory(base, name));
  // The lock is a writable regular file, because neither Windows nor NFS locks anything else.
  ASSIGN_OR_RETURN(File lock, open_writable(base, is_tree ? name + "/journal" : name, is_resumed));
  RETURN_IF_ERROR(lock_if_supported(lock));
  return StagingArea{std::move(base), root_name, name, std::move(lock), is_resumed, has_output};
}

std::string StagingArea::get_partial_name(const std::string& path) const {
  if (!is_tree()) return name;
  const std::string hash = compute_short_hash(path, "");
  return fmt::format("{}/{}/{}", name, hash.front(), hash);
}

}  // namespace larkspur
