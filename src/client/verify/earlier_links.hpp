#pragma once

#include "client/archive/chunk_list.hpp"
#include "client/catalog/catalog.hpp"
#include "client/network_session/job.hpp"

namespace larkspur {

// Probes the chunks that only the earlier links of `upload` need, and returns the missing ones that
// can be rebuilt. Logs a warning if another is missing.
Task<Result<SliceMap>> probe_earlier_links(Job& job, const CatalogIndex& index,
                                           const wire::CatalogEntry& upload,
                                           std::optional<uint64_t> sample_size = {});

}  // namespace larkspur
