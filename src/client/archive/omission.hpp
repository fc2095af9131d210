#pragma once

#include <cstdint>
#include <iterator>
#include <string>
#include <string_view>
#include <vector>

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

// Omissions in the order of their addition. A source may have millions, so each keeps only the part
// of its path that differs from the previous one, and a few more bytes.
class OmissionList {
 public:
  class Iterator {
   public:
    using value_type = Omission;
    using difference_type = ptrdiff_t;

    explicit Iterator(std::string_view bytes) : rest_(bytes) { ++*this; }
    const Omission& operator*() const { return omission_; }
    Iterator& operator++();
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return has_ended_; }

   private:
    std::string_view rest_;
    Omission omission_;
    bool has_ended_ = false;
  };

  void push_back(const Omission& omission);
  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  Omission front() const { return *begin(); }
  Iterator begin() const { return Iterator(bytes_); }
  static std::default_sentinel_t end() { return {}; }
  // Returns at most `count`, by descending size and then by path.
  std::vector<Omission> select_largest(size_t count) const;

 private:
  std::string bytes_;
  std::string last_path_;
  size_t count_ = 0;
};

// Returns the snake_case name that `--json` prints.
std::string_view get_omission_name(OmissionReason reason);
// Returns one line, in which names are not escaped.
std::string describe_omission(const Omission& omission);
// Returns, for example, "2 skipped paths with 14 files, 9.0 GiB".
std::string describe_omissions(const OmissionList& omissions);

}  // namespace larkspur
