#pragma once

#include <set>
#include <vector>

#include "client/archive/path_selection.hpp"
#include "client/archive/reader.hpp"

namespace larkspur {

struct ChunkList {
  std::vector<ChunkAddress> addresses;  // Distinct and sorted.
  // Why a manifest chunk could not be read. It is listed, but the chunks below it are unknown.
  std::optional<Error> manifest_error;
  std::set<ChunkAddress> unfetched_addresses;  // The manifest chunks that no node has supplied.
  // The other data chunks of the stripes, such as those of a removed file. A rebuild needs them.
  std::set<ChunkAddress> sibling_addresses;
};

// Receives a file and those of its pieces that the manifest still names.
using FileVisitor = std::function<Task<>(const TreeEntry& file, const std::vector<Slice>& pieces)>;

// Lists every manifest and data chunk that reading `location` needs, with their mirrors and parity.
// Fetches only the manifest. With a `selection`, it omits the other files.
Task<Result<ChunkList>> list_chunks(EventLoop& loop, ChunkSource& source, LinkPath location,
                                    FileVisitor on_file = {},
                                    const PathSelection* selection = nullptr);

// By Slice::get_stripe_key and address, so the members of a stripe are consecutive.
using SliceMap = std::map<std::pair<CipherKey, ChunkAddress>, Slice>;

// Returns for those of `addresses` that list_chunks lists, also as siblings, the slices that
// ChunkLoader::rebuild_chunk can use: one for each stripe of which the chunk is a member.
Task<Result<SliceMap>> find_slices(EventLoop& loop, ChunkSource& source, LinkPath location,
                                   std::set<ChunkAddress> addresses);

// Returns the chunks of the directories and files that only the `earlier_links` of the project
// `link` have, with their mirrors and stripes. Shared links and `undo` need them.
Task<Result<SliceMap>> list_replaced_chunks(EventLoop& loop, ChunkSource& source, Link link,
                                            std::vector<Link> earlier_links);

}  // namespace larkspur
