#pragma once

#include <map>
#include <string>

#include "catalog/catalog.hpp"
#include "core/hash.hpp"
#include "verify/tree_probe.hpp"
#include "wire/home.pb.h"

// What the home keeps of the verifications that it has run.
namespace larkspur {

// Sets the verdict that `ls` shows for the upload of `location`, if it is listed. A good `result`
// counts only if that part has not grown since its link. A sampled one covers only
// `verified_files`, which are below `location`.
Task<> record_verdict(Job& job, Catalog& catalog, LinkPath location, std::string result,
                      uint64_t skipped_count = 0, bool is_sampled = false,
                      std::vector<std::string> verified_files = {});
// Sets the verdict "damaged" for `paths` below `location`. Each stays so until a result that is not
// sampled covers it. Like a verdict on a source, it is also recorded in the catalog.
Task<> record_damage(Job& job, Catalog& catalog, LinkPath location, std::vector<std::string> paths);
Task<> record_probe_verdict(Job& job, Catalog& catalog, LinkPath location, const TreeProbe& probe);
// Synchronizes the catalog first. Does nothing if `catalog` is null.
Task<> synchronize_probe_verdict(Job& job, Catalog* catalog, LinkPath location,
                                 const TreeProbe& probe);
// Returns the latest verdict of the catalog or of this home that applies to `upload`.
Task<Result<wire::Verdict>> find_verdict(Job& job, const CatalogIndex& index,
                                         wire::CatalogEntry upload);
// Gives the entry that undoes the last edit of `present_link` the damage that was known before that
// edit. A verification since cannot have covered the files that it has removed.
Task<Result<>> restore_damage(Job& job, const CatalogIndex& index, std::string present_link,
                              wire::CatalogEntry& undo_entry);
// Returns whether the latest verification of the upload of `link` has failed.
Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link);

// By link.
using LocalVerdicts = std::map<std::string, wire::Verdict>;
// A project's later link has all content of an earlier one, so it inherits a bad result.
Task<Result<LocalVerdicts>> read_local_verdicts(Job& job, const CatalogIndex& index);
// Sets the verdict of `upload`, unless that of the catalog is later.
void apply_local_verdict(const LocalVerdicts& verdicts, wire::CatalogEntry& upload);

}  // namespace larkspur
