#pragma once

#include "client/catalog/catalog.hpp"

// The argument of a command that names an upload: a link, a gateway's URL or a name in the catalog,
// each optionally followed by "/PATH".
namespace larkspur {

// Returns whether `text` is probably a damaged link, and not a name.
bool resembles_link(std::string_view text);
Task<Result<LinkPath>> resolve_link(ArchiveReader& reader, std::string text);

// Synchronizes the catalog only for a name, which fails if the catalog may lack a record. Without a
// `catalog`, `text` must be a link.
Task<Result<LinkPath>> resolve_location(Job& job, Catalog* catalog, std::string text);
// The same for a `catalog` that the job has synchronized.
Task<Result<LinkPath>> resolve_in_catalog(Job& job, Catalog& catalog, std::string text);
// Returns a snapshot in which no undecided record can change the project of `link`. It waits only
// for JobOptions::retry_duration.
Task<Result<CatalogSnapshot>> load_decided_snapshot(Job& job, Catalog& catalog, Link link,
                                                    CatalogSource source = CatalogSource::kLoaded);

}  // namespace larkspur
