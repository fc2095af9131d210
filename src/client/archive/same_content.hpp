#pragma once

#include "client/archive/reader.hpp"

namespace larkspur {

class ParityAudit;

// Unlike operator==, it also compares the redundancy.
bool is_same_slice(const Slice& left, const Slice& right);

// Returns whether two stored entries of one secret are equal but for their own names, modes and
// times, the times of directories, and system metadata that only `left` has, even if their tails
// are packed differently. Before it returns true, it has read the chunks of `left` that `right`
// does not share, so a lost one is an error. With `parity_audit`, the files of `left` whose slices
// differ from those in `right` must also have valid parity. `source_path` is that of `right` in the
// audit's source.
Task<Result<bool>> has_same_content(ArchiveReader& reader, Entry left, Entry right,
                                    ParityAudit* parity_audit = nullptr,
                                    std::string source_path = "");

// Returns whether an error of reading a stored entry concerns only that entry, which is then no
// reason to omit another copy.
inline bool is_unreadable_entry(ErrorCode code) {
  return is_missing_chunk(code) || code == ErrorCode::kInvalidManifest;
}

// For a `file` that fits in memory.
Task<Result<std::string>> read_stored_file(ArchiveReader& reader, Entry file);

}  // namespace larkspur
