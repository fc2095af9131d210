#pragma once

#include "client/archive/reader.hpp"
#include "client/catalog/catalog_index.hpp"

// The moves and removals in the chain of a project's links.
namespace larkspur {

// A record has at most this prefix of a numbered entry's path.
inline constexpr size_t kMaxNumberedPathSize = 300;

// Returns whether `edit` has restored an entry as "NAME (2)". Its `new_path` then names one such
// entry.
bool has_numbered_entry(const wire::CatalogEdit& edit);

// Returns the edit that removes entries at or below `path`. It shortens a long path, so that the
// edit fits into a catalog record.
wire::CatalogEdit describe_removal(std::string path);

// Returns the entries with an edit that have led to `link`, the latest first. It omits each pair of
// an edit and its undo. With `earliest_link` it ends there, and keeps a pair after which the paths
// of that link no longer hold.
std::vector<wire::CatalogEntry> list_edits(const CatalogIndex& index, std::string link,
                                           const std::string& earliest_link = "");

// Fails with kNotFound if the project's present link may lack a part of `location`, whose path has
// the stored names.
Result<> check_not_removed(const CatalogIndex& index, const LinkPath& location);

// A verdict on a directory does not cover a change at or below `path`, but its damage remains.
void clear_outdated_verdict(wire::CatalogEntry& project, std::string_view path);

}  // namespace larkspur
