#pragma once

#include "client/catalog/catalog.hpp"
#include "client/verify/tree_probe.hpp"
#include "wire/home.pb.h"

// The last result of a verification of each upload, which `ls` shows. It is a fact about its date,
// so no later event withdraws it.
namespace larkspur {

// What one verification has found.
struct VerificationResult {
  LinkPath location;
  std::string result;  // See wire::Verdict.
  uint64_t skipped_count = 0;
  // Whether each chunk of `location` was probed. Otherwise only a failure is recorded.
  bool is_complete = false;
  std::vector<std::string> damaged_paths{};  // Below `location`.
};

std::vector<std::string> list_damaged_paths(const TreeProbe& probe);

// Sets the verdict of the upload of the location, if it is listed and still has what was verified.
// "damaged" stays until a complete verification covers its path.
Task<> record_verdict(Job& job, Catalog& catalog, VerificationResult verification);
// For a verification without a source. `probe` may have failed after `prober` has found damage.
Task<> record_probe_verdict(Job& job, Catalog& catalog, const ChunkProber& prober,
                            LinkPath location, const Result<TreeProbe>& probe);
// Ends each SAFE TO ERASE of the home of `job`, if it has one.
Task<> record_failed_verification(Job& job);

// Gives each of `uploads` the later of its verdict and this home's. The stored result
// "safe_to_erase" becomes "verified", because it is not the result of a check that has just run.
Task<Result<>> resolve_verdicts(Job& job, const CatalogIndex& index,
                                std::span<wire::CatalogEntry> uploads);
// Returns whether the latest verification of the upload of `link` has failed.
Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link);

}  // namespace larkspur
