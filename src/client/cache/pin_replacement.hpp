#pragma once

#include "client/archive/reader.hpp"
#include "client/cache/home_records.hpp"
#include "client/catalog/catalog_index.hpp"

// Which earlier pins of the same path of a project a new pin replaces.
namespace larkspur::cache {

// Returns the name of a pin that was made by link. Its suffix keeps that from answering for a
// project that has the name of its root.
std::string describe_link(const Entry& root, const LinkPath& location);
bool is_link_pin(const PinRecord& pin);
bool is_at_or_below(const std::string& path, const std::string& ancestor);

// Returns whether files of `pinned` are outside its path in the later version `link`, or may be.
Task<bool> has_moved_files(ArchiveReader& reader, const CatalogIndex& index, LinkPath pinned,
                           Link link);

}  // namespace larkspur::cache
