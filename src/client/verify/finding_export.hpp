#pragma once

#include "client/archive/link.hpp"
#include "client/catalog/catalog.hpp"
#include "client/verify/damaged_chunks.hpp"

// Writes findings into catalog records. See docs/design/damage.md.
namespace larkspur {

// A verdict does not depend on its own record, so a silent ledger must not delay it for long.
inline constexpr Duration kVerdictRecordTimeout = 10s;

std::string append_path(const std::string& directory, const std::string& path);

// Copies `finding` into `verdict`. As far as the size of a record requires, it names directories
// instead of their damaged files, and omits intact paths.
void attach_finding(const wire::Verdict& finding, wire::Verdict& verdict);
// A finding needs a verdict that carries it.
wire::Verdict& ensure_verdict(wire::CatalogEntry& entry, int64_t unix_time_s);

// Tells the other homes which of `addresses` are damaged, if they belong to other files or to
// earlier links of the upload of `link` than were verified. The upload keeps its verdict.
Task<> publish_other_damage(Job& job, Catalog& catalog, std::string link,
                            std::set<ChunkAddress> addresses);

// The same for each listed upload, if `chunks` were found under a link that `catalog` lacks.
Task<> publish_unlisted_damage(Job& job, Catalog& catalog, AddressPrefixes chunks);
// Tells them that `paths` of the earlier `link` are intact, as probed after `observed_revision`.
// `unix_time_s` precedes that verification.
Task<Result<>> publish_intact_paths(Job& job, Catalog& catalog, std::string link,
                                    std::set<std::string> paths, int64_t observed_revision,
                                    int64_t unix_time_s);

// Stores the damage that `recorder` has found at `location`, and no record carries, as pending.
Task<> defer_finding(Job& job, const DamageRecorder& recorder, LinkPath location);
// Publishes those chunks of the pending findings that are still damaged. After a failure or
// `timeout` a finding stays pending.
Task<> publish_pending_findings(Job& job, Catalog& catalog,
                                Duration timeout = kVerdictRecordTimeout);

}  // namespace larkspur
