#pragma once

#include <map>
#include <string>

#include "client/catalog/catalog.hpp"
#include "client/verify/tree_probe.hpp"
#include "wire/home.pb.h"

// The verdict of each upload, which `ls` shows.
namespace larkspur {

// What one verification has found.
struct VerificationResult {
  LinkPath location;
  std::string result;  // See wire::Verdict. A missing chunk replaces it by "damaged".
  uint64_t skipped_count = 0;
  int64_t observed_revision = 0;  // See prepare_verification.
  // Whether each chunk of `location`, or else of these files below it, was probed.
  bool is_complete = false;
  std::vector<std::string> probed_files{};
  bool is_sampled = false;  // A good `result` then replaces no bad one.
};

// Precedes the probes of a verification, so that they clear the damage that other homes have found.
// Publishes the pending findings, and returns the catalog's revision. Without `timeout` it waits as
// any read does.
Task<int64_t> prepare_verification(Job& job, Catalog& catalog,
                                   std::optional<Duration> timeout = {});
// Synchronizes the catalog first. Returns nullopt if it cannot be read.
Task<std::optional<int64_t>> synchronize_for_verification(Job& job, Catalog& catalog);

// Sets the verdict of the upload of the location, if it is listed. A good result counts only if
// that part has not grown since its link, and no other part is known to be damaged. Tells the other
// homes which paths `recorder` has found damaged, or intact again.
Task<> record_verdict(Job& job, Catalog& catalog, const DamageRecorder& recorder,
                      VerificationResult verification);
// For a verification without a source. `probe` may have failed after it has found damage.
// `observed_revision` is the result of synchronize_for_verification.
Task<> record_probe_verdict(Job& job, Catalog* catalog, const DamageRecorder& recorder,
                            LinkPath location, std::optional<int64_t> observed_revision,
                            const Result<TreeProbe>& probe);

// Gives each of `uploads` the later of its verdict and this home's. An upload is "damaged" exactly
// if it needs a damaged chunk; while that is unknown, a good verdict is "not_checked".
Task<Result<>> resolve_verdicts(Job& job, const CatalogIndex& index,
                                std::span<wire::CatalogEntry> uploads);
// Returns whether the latest verification of the upload of `link` has failed.
Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link);

// By link.
using LocalVerdicts = std::map<std::string, wire::Verdict>;
Task<Result<LocalVerdicts>> read_stored_verdicts(StateDatabase& state);

}  // namespace larkspur
