#pragma once

#include "client/archive/tree_editor.hpp"

// The edits that a user names by typed paths. None replaces an entry.
namespace larkspur {

// Returns whether both have the same metadata and the same stored bytes.
bool is_same_entry(const Entry& left, const Entry& right);

Task<Result<std::optional<Entry>>> find_exact_entry(ArchiveReader& reader, Link root,
                                                    PathNames path);

// Returns the stored names of `path`, which may be in another Unicode form, as far as they exist.
Task<Result<std::vector<std::string>>> resolve_stored_names(ArchiveReader& reader, Link root,
                                                            std::string path);

// `root` is the tree of `editor`, which has no changes yet. It creates the missing directories of
// `new_path`, unless one would differ from an existing name only in letter case.
Task<Result<>> move_tree_entry(TreeEditor& editor, Link root, PathNames path, PathNames new_path);

// Adds at or below `new_path` the entries at or below `path` that `before` has and `after` lacks or
// has replaced. An entry whose name now has a file or a saved directory becomes "NAME (2)".
// Returns the path of the last such entry, if any.
Task<Result<std::string>> restore_removed_entries(TreeEditor& editor, Link before, Link after,
                                                  PathNames path, PathNames new_path);
// Adds the stored `entry` at `path` in the same way, and returns the same.
Task<Result<std::string>> merge_moved_entry(TreeEditor& editor, Entry entry, PathNames path);
// Returns the name that `entry` got when one of these added it at `path`, and so turned `before`
// into `after`.
Task<Result<std::string>> find_restored_name(ArchiveReader& reader, Link before, Link after,
                                             Entry entry, std::vector<std::string> path);

}  // namespace larkspur
