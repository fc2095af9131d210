#pragma once

#include "catalog/catalog.hpp"

// The argument of a command that names an upload: a link, a gateway's URL or a name in the catalog,
// each optionally followed by "/PATH".
namespace larkspur {

// Returns kAccount if the home has a secret and `text` is no link, so that it may be a name.
Access choose_access(const SessionOptions& options, std::string_view text);

// Reads the catalog only for a name, which fails if the catalog may lack a record.
Task<Result<LinkPath>> resolve_location(Session& session, std::string text);
Task<Result<LinkPath>> resolve_location(Session& session, const Catalog& catalog, std::string text);

Task<Result<Entry>> open_location(Session& session, std::string text);

}  // namespace larkspur
