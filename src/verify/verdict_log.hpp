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
// counts only if that part has not grown since its link. "damaged" stays until a result that is not
// sampled covers its path, and like a verdict on a source it is also recorded in the catalog.
Task<> record_verdict(Job& job, Catalog& catalog, LinkPath location, std::string result,
                      uint64_t skipped_count = 0, bool is_sampled = false);
Task<> record_probe_verdict(Job& job, Catalog& catalog, LinkPath location,
                            const ChunkCounts& chunks);
// Synchronizes the catalog first. Does nothing if `catalog` is null.
Task<> synchronize_probe_verdict(Job& job, Catalog* catalog, LinkPath location, ChunkCounts chunks);
// Returns the latest verdict of the catalog or of this home that applies to `upload`.
Task<Result<wire::Verdict>> find_verdict(Job& job, const CatalogIndex& index,
                                         const wire::CatalogEntry& upload);
// Returns whether the latest verification of the upload of `link` has failed.
Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link);
// By link.
Task<Result<std::map<std::string, wire::Verdict>>> read_verdicts(StateDatabase& state);

}  // namespace larkspur
