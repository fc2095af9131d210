#pragma once

#include <span>
#include <vector>

#include "common/dht/records.hpp"

// Both ends of the ListSection exchange, which sends only the records that the asker lacks.
namespace larkspur::dht {

struct SectionListing {
  AddressRange range;  // `records` has every node with an id in it.
  std::vector<RecordPtr> records;
};

// Returns `responder` and its siblings, limited to its subtree of depth `min_depth`. With
// `source_address`, it returns the sources that the responder lists for that chunk instead.
Task<Result<SectionListing>> query_section(NetworkContext context, RecordPtr responder,
                                           int min_depth, std::vector<RecordPtr> known_records,
                                           std::optional<ChunkAddress> source_address = {},
                                           bool includes_activating = false);

// `records` are those of the responder's subtree of `depth`.
Result<wire::ListSectionResponse> encode_section(const wire::ListSectionRequest& request, int depth,
                                                 std::span<const RecordPtr> records);

}  // namespace larkspur::dht
