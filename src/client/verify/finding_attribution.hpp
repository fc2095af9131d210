#pragma once

#include "client/catalog/catalog_index.hpp"
#include "client/network_session/job.hpp"

namespace larkspur {

// A verdict "damaged" of release 0.4.0 names no link, so import_findings also marks the files that
// edits had removed. This clears them if the nodes claim each chunk that only those links need.
// After a failure or `timeout` they stay damaged, and the next call resumes.
Task<> attribute_findings(Job& job, const CatalogIndex& index, Duration timeout);

}  // namespace larkspur
