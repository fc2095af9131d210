#pragma once

#include "client/archive/chunk_list.hpp"
#include "client/catalog/catalog.hpp"
#include "client/network_session/job.hpp"

namespace larkspur {

// The chunks that only the earlier links of an upload need, and that may be missing.
struct EarlierDamage {
  std::set<ChunkAddress> addresses;
  SliceMap slices;  // Of those that can be rebuilt.
};

// Probes the chunks that only the earlier links of `upload` need. Logs a warning if a missing one
// cannot be rebuilt. The caller passes the addresses to publish_other_damage after any repair.
Task<Result<EarlierDamage>> probe_earlier_links(Job& job, const CatalogIndex& index,
                                                const wire::CatalogEntry& upload,
                                                std::optional<uint64_t> sample_size = {});

// Probes the paths that findings have reported as damaged in the earlier links of `upload`, unless
// the home still knows damage there. Tells the other homes which of them are intact again.
Task<> publish_earlier_repairs(Job& job, Catalog& catalog, const wire::CatalogEntry& upload);

}  // namespace larkspur
