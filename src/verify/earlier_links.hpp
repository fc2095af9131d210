#pragma once

#include "archive/chunk_list.hpp"
#include "catalog/catalog.hpp"
#include "session/job.hpp"

namespace larkspur {

// Probes the chunks that only the earlier links of `upload` need. Returns those that may be missing
// and can be rebuilt, and logs a warning if others are missing.
Task<Result<SliceMap>> probe_earlier_links(Job& job, Catalog& catalog,
                                           const wire::CatalogEntry& upload,
                                           std::optional<uint64_t> sample_size = {});

}  // namespace larkspur
