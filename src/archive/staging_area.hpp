#pragma once

#include <filesystem>
#include <string>

#include "archive/manifest.hpp"
#include "core/file.hpp"

namespace larkspur {

// Where a restore keeps its partial files. The name identifies the link, so a later run resumes.
struct StagingArea {
  // Blocks. Unless `is_update`, returns kAlreadyExists if `output_path` is neither absent, an empty
  // directory for a tree, nor an unfinished restore of `root`, and kDiskFull if `totals` cannot
  // fit. Returns kBusy if another process restores `root` there.
  static Result<StagingArea> open(const std::filesystem::path& output_path, const Entry& root,
                                  const Totals& totals, bool is_update);

  bool is_tree() const { return root_name.empty(); }
  // Returns the path below `base` of the partial file for the entry at `path`.
  std::string get_partial_name(const std::string& path) const;

  File base;              // The output directory of a tree; otherwise the output path's parent.
  std::string root_name;  // The output path's name in `base`; empty for a tree.
  std::string name;  // In `base`: a tree's directory of partial files, or the one partial file.
  File lock;         // A tree's PieceJournal, or the one partial file.
  bool is_resumed = false;
  bool has_output = false;  // The output path existed before this run.
};

// Opens an entry of `directory` without following a symbolic link.
Result<File> open_child(const File& directory, const std::string& name, FileAccess access);
// Opens or creates a partial file.
Result<File> open_writable(const File& directory, const std::string& name, bool is_resumed);

}  // namespace larkspur
