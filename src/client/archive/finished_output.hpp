#pragma once

#include "client/archive/restore.hpp"

namespace larkspur {

// Returns whether `output_path` looks like a finished restore of `root` with `options`: it has the
// selected files and directories with their sizes, and besides them only system files and
// RestoreOptions::added_name. Reads no content, and changes nothing.
Task<Result<bool>> is_finished_output(ArchiveReader& reader, Entry root,
                                      std::filesystem::path output_path,
                                      const RestoreOptions& options);

}  // namespace larkspur
