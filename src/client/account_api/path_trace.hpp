#pragma once

#include "client/archive/reader.hpp"
#include "client/catalog/catalog_index.hpp"

namespace larkspur {

// Returns the path in the project's `link` of the entry that has `path` in the link of
// `earlier_entry`, whose later edits are all undone. The paths differ if one of those undos has
// given a number to that entry, or to a directory above.
Task<Result<std::vector<std::string>>> trace_path(ArchiveReader& reader, const CatalogIndex& index,
                                                  const wire::CatalogEntry& earlier_entry,
                                                  std::string link, std::vector<std::string> path);

}  // namespace larkspur
