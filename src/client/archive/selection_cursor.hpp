#pragma once

#include <deque>
#include <optional>

#include "client/archive/path_patterns.hpp"
#include "client/archive/reader.hpp"

namespace larkspur {

// As TreeCursor, but returns only the root, the paths that `included` matches, and the directories
// above them. Without patterns it returns every entry.
class SelectionCursor {
 public:
  SelectionCursor(ArchiveReader& reader, Entry root, PathPatterns included)
      : cursor_(reader, std::move(root)), included_(std::move(included)) {}

  Task<Result<std::optional<TreeEntry>>> read_next();
  // Omits the entries of the directory that read_next has just returned.
  void skip_directory();
  const std::string& get_directory_path() const { return cursor_.get_directory_path(); }

 private:
  TreeCursor cursor_;
  PathPatterns included_;
  // The entries from some ancestor of the cursor's position down to that position, which read_next
  // has not returned yet.
  std::deque<TreeEntry> pending_;
  bool is_pending_selected_ = false;
};

// Returns the totals of the entries that a SelectionCursor returns below `root`, without those that
// are unavailable. Returns kNotFound if there are patterns, and they match no path.
Task<Result<Totals>> sum_included(ArchiveReader& reader, Entry root, PathPatterns included);

}  // namespace larkspur
