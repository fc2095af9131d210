#pragma once

#include "client/archive/path_selection.hpp"
#include "client/archive/reader.hpp"
#include "client/catalog/catalog_index.hpp"

// The one place that decides whether every file of a card is listed now. It compares content, so it
// does not depend on which edits have led to the project's present link.
namespace larkspur {

// Where the present link of a listed upload has the files.
struct ListedFiles {
  LinkPath location;
  std::optional<PathSelection> selection{};  // Below `location`. Without it, all its files.
  bool is_same_entry = false;  // `location` has the very chunks of the entry that was sought.
  std::string path{};          // The upload's name, and the directory that has all of the files.
};

// Seeks the files and symbolic links of `location`, or only those in `selection`. Each may have
// moved within its project. Returns kNotFound exactly if no listed upload that continues the link
// of `location` has all of them.
Task<Result<ListedFiles>> find_listed_files(ArchiveReader& reader, const CatalogIndex& index,
                                            LinkPath location, const PathSelection* selection);

}  // namespace larkspur
