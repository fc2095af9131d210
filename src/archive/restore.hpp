#pragma once

#include <filesystem>

#include "archive/failure_list.hpp"
#include "archive/reader.hpp"

namespace larkspur {

// Durably writes `root` to `output_path`, or resumes an earlier attempt. Returns the paths that
// could not be restored while the others were; an error, such as a full disk or an invalid
// manifest, ends the restore at once.
Task<Result<FailureList>> restore_tree(ArchiveReader& reader, Entry root,
                                       std::filesystem::path output_path,
                                       ProgressCallback on_progress);

}  // namespace larkspur
