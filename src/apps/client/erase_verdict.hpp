#pragma once

#include "apps/client/catalog.hpp"
#include "apps/client/chunk_prober.hpp"
#include "archive/source.hpp"

// Whether a source may be erased because an upload has all of it.
namespace larkspur::client_app {

// Fails if no upload can make `source` safe to erase, because the footage is probably elsewhere:
// the directory has no data, has an empty mount point, or has a symbolic link that leaves it.
Result<> check_self_contained(const SourceSnapshot& source);

// Returns, for example, "312 files, 61.0 GiB".
std::string describe_source(const SourceSnapshot& source);
// Adds the number of files, and the paths that no upload of `source` contains.
void report_source(const SourceSnapshot& source, CommandOutput& output);

// Rereads `source`, and fails unless it is safe to erase. Adds the evidence to `output`, and
// records the verdict in the catalog.
Task<Result<>> check_safe_to_erase(Session& session, Catalog& catalog, ChunkProber& prober,
                                   LinkPath location, const SourceSnapshot& source,
                                   CommandOutput& output);

std::string format_verdict_line(bool is_safe, const SourceSnapshot& source);

}  // namespace larkspur::client_app
