#pragma once

#include <set>

#include "archive/link.hpp"
#include "catalog/catalog_index.hpp"

// The parts of a project that its verifications have found damaged.
namespace larkspur {

// In Normalization Form C, and relative to the project's present link. A directory stands for all
// of its files.
using DamagedPaths = std::set<std::string>;

// Returns the path at or below which all of `location` is now, unless it was removed.
std::string follow_moves(const CatalogIndex& index, const LinkPath& location);

// Returns no path unless the result of `verdict` is "damaged".
DamagedPaths read_damaged_paths(const CatalogIndex& index, const wire::Verdict& verdict);

// Returns the verdict for at least one path of the present `link`. It names directories instead of
// their files as far as the size of a catalog record requires.
wire::Verdict make_damaged_verdict(const std::string& link, const std::string& verified_path,
                                   DamagedPaths paths);

// Returns a verdict for the present `link` that is later than both, and has the paths of both.
// The result of `damage` must be "damaged".
wire::Verdict merge_damage(const CatalogIndex& index, const std::string& link,
                           const wire::Verdict& verdict, const wire::Verdict& damage);

}  // namespace larkspur
