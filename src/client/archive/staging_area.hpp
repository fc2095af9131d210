#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "client/archive/manifest.hpp"
#include "common/core/file.hpp"

namespace larkspur {

struct StagingRequest {
  std::filesystem::path output_path;
  Entry root;
  Totals totals;
  bool is_update = false;
  // What the user has called `root`. It stays the same when a project gets a new link.
  std::string argument;
  // The user's patterns for a part of the tree. Empty for all of it.
  std::set<std::string> selection;
};

// Where a restore keeps its partial files. Their names identify their content, so a later run
// resumes them, also under another link. A tree's area has markers, which are empty files.
struct StagingArea {
  // Two runs belong to the same upload if either of the first two hashes is equal.
  struct Owner {
    std::string link_hash;
    std::string argument_hash;
    std::string selection_suffix;  // Empty for the whole tree.
  };

  // Blocks. Unless `is_update`, returns kAlreadyExists if `output_path` is neither absent, an empty
  // directory for a tree, nor an unfinished restore of `root` or `argument`, and kDiskFull if
  // `totals` cannot fit. Returns kBusy if another process uses the area.
  static Result<StagingArea> open(const StagingRequest& request);

  bool is_tree() const { return root_name.empty(); }
  // Returns the path below `base` of the partial file for the entry at `path`.
  std::string get_partial_name(const std::string& path, const Entry& file) const;
  // Renames the partial file that a release up to 0.2.0 left for the entry at `path`, if any, to
  // `partial_name`, unless that exists.
  Result<> migrate_partial_file(const std::string& path, const std::string& partial_name) const;
  // Fails if the area was removed, after which another process may have created its names again.
  Result<> check_lock() const;
  Result<> remove_partial_files() const;
  // Removes the area, or only the markers of `owner` if another restore is unfinished. Returns
  // whether it has removed the area.
  Result<bool> release_ownership();

  // Records that the directory at `path` is writable only until the restore has finished.
  Result<> mark_protected(const std::string& path) const;
  // Makes the existing `directory` at `path` writable. Returns whether it is marked as protected,
  // as it then is unless it was writable already.
  Result<bool> lift_protection(const std::string& path, const File& directory) const;

  File base;              // The output directory of a tree; otherwise the output path's parent.
  std::string root_name;  // The output path's name in `base`; empty for a tree.
  std::string name;  // In `base`: a tree's directory of partial files, or the one partial file.
  File lock;         // A tree's PieceJournal, or the one partial file.
  bool is_resumed = false;
  bool has_output = false;  // The output path existed before this run.
  Owner owner;
};

// Returns false if no restore owns the staging directory of the tree `output_path`. Blocks.
bool has_unfinished_restore(const std::filesystem::path& output_path);
// A crash in platform::rename_child may leave a partial file as a second name of the published one,
// which its user may have edited since. This removes such a name.
Result<> remove_linked_partial(const std::filesystem::path& path);
// Opens an entry of `directory` without following a symbolic link.
Result<File> open_child(const File& directory, const std::string& name, FileAccess access);
// Removes a file or a tree. An absent `path` is no error.
Result<> remove_path(const std::filesystem::path& path);

}  // namespace larkspur
