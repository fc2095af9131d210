#include "node/replication/stored_sections.hpp"

namespace larkspur::replication {

Task<Result<std::vector<AddressRange>>> list_stored_sections(
    ChunkStore& store, int section_depth, std::optional<AddressRange> skipped_range) {
  std::vector<AddressRange> ranges;
  for (std::optional<ChunkAddress> after; store.get_usage().chunk_count > 0;) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await store.list_chunks({}, after, 1));
    if (entries.empty()) break;
    const Position position = entries.front().address.get_prefix();
    const bool is_skipped = skipped_range && skipped_range->contains(position);
    if (!is_skipped) ranges.push_back(AddressRange::from_prefix(position, section_depth));
    after = ChunkAddress::from_bytes(
        encode_big_endian((is_skipped ? *skipped_range : ranges.back()).get_last()) +
        std::string(ChunkAddress::kSize - sizeof(Position), '\xff'));
  }
  co_return ranges;
}

}  // namespace larkspur::replication
