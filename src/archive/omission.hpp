#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace larkspur {

enum class OmissionReason {
  kExcluded,
  kSpecialFile,      // A device, FIFO or socket.
  kSystemDirectory,  // Unreadable, and is_system_name holds.
  kExternalLink,     // The symbolic link is saved, but its target is outside the tree.
  kEmptyMountPoint,  // Designated by the system, used before, or beside a mounted drive.
  kRepeatedName,  // Its directory lists the name again, and only one of the entries can be opened.
  kReparsePoint,  // An NTFS driver shows an entry that it cannot read as a symbolic link.
  kHome,          // The client's home, which the command itself changes.
  kSystemMetadata,  // See is_system_metadata.
};

// A part of a source that an upload does not contain.
struct Omission {
  std::string path;  // Relative to the root.
  OmissionReason reason = OmissionReason::kExcluded;
  std::string link_target;
  // The regular files at and below the path, or the link's target.
  uint64_t file_count = 0;
  uint64_t size = 0;
  // A directory was unreadable, or too large to be counted.
  bool is_lower_bound = false;
};

// Returns the snake_case name that `--json` prints.
std::string_view get_omission_name(OmissionReason reason);
// Returns one line, in which names are not escaped.
std::string describe_omission(const Omission& omission);
// Returns, for example, "2 skipped paths with 14 files, 9.0 GiB".
std::string describe_omissions(std::span<const Omission> omissions);

}  // namespace larkspur
