#pragma once

#include <filesystem>
#include <set>

#include "client/archive/failure_list.hpp"
#include "client/archive/selection_cursor.hpp"

namespace larkspur {

struct RestoreOptions {
  // Adds to an existing output. An existing file is kept, and is a failure if its content differs.
  bool is_update = false;
  // Treats an output for which is_finished_output holds as with `is_update`, because the run that
  // has written it may have been killed before it could report that.
  bool confirms_finished_output = false;
  // The name of the directories that on_files_restored creates or changes.
  std::string added_name{};
  PathPatterns included;
  // The small files that may exist with other content, if `is_extension` holds for that.
  PathPatterns kept;
  std::function<bool(std::string_view existing, std::string_view stored)> is_extension{};
  // See StagingRequest.
  std::string argument{};
  std::set<std::string> selection{};
  ProgressCallback on_progress = [](uint64_t /*byte_count*/) {};
  // Runs once all files have their names, while all directories are still writable. If it returns
  // false, the restore stays unfinished, so that it can be resumed.
  std::function<Task<bool>()> on_files_restored{};
  // Precedes the last, short step. A restore that is cancelled in it cannot be resumed.
  std::function<void()> on_commit = [] {};
  // Gets the time that a piece has waited for its write.
  std::function<void(Duration)> on_piece_written = [](Duration /*duration*/) {};
};

// An entry whose name the destination does not allow.
struct RenamedPath {
  std::string path;
  std::string output_name;
};

struct RestoreResult {
  // The paths that could not be restored while the others were.
  FailureList failures;
  // One for each kind of thing that the destination could not keep.
  std::vector<std::string> warnings;
  std::vector<RenamedPath> renamed;  // At most FailureList::kMaxListedCount.
  // The regular files that are complete, and those of them that were so before this run.
  uint64_t file_count = 0;
  uint64_t existing_file_count = 0;
  // A device behind a FUSE driver that this user cannot open. The driver reports a failed write to
  // only one program, so the files may be damaged although no call has failed.
  std::optional<std::filesystem::path> unchecked_device;
};

// Durably writes `root` to `output_path`, or resumes an earlier attempt. An error, such as a full
// disk, ends the restore at once.
Task<Result<RestoreResult>> restore_tree(ArchiveReader& reader, Entry root,
                                         std::filesystem::path output_path, RestoreOptions options);

}  // namespace larkspur
