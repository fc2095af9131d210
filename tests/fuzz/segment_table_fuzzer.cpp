// The input is the body of a segment's table, a separator and its tombstones. The target adds the
// checksum, which the fuzzer would not find.

#include "common/core/check.hpp"
#include "common/core/hash.hpp"
#include "fuzz_target.hpp"
#include "node/storage/segment_table.hpp"

namespace larkspur::fuzz {
namespace {

using namespace storage;

constexpr SegmentId kSegmentId{1};
constexpr std::string_view kSeparator = "<tombstones>";

}  // namespace

std::vector<std::string> generate_seeds() {
  const std::string table =
      encode_table(kSegmentId, kGiB,
                   {{compute_chunk_address("a"), kSegmentId, 0, 170, 1, 5},
                    {compute_chunk_address("b"), kSegmentId, kBlockSize, 170, kMiB, 6}});
  return {table.substr(Digest::kSize + sizeof(uint32_t)).append(kSeparator) + encode_tombstone(0)};
}

bool run_input(std::string_view input) {
  std::ignore = decode_table(kSegmentId, input);
  const std::string_view body = input.substr(0, input.find(kSeparator));
  const std::string sealed =
      compute_sha256({encode_big_endian(std::to_underlying(kSegmentId)), body}).to_bytes() +
      encode_big_endian(static_cast<uint32_t>(body.size())).append(body);
  input.remove_prefix(std::min(input.size(), body.size() + kSeparator.size()));
  const auto table = decode_table(kSegmentId, sealed + std::string(input));
  if (!table) return false;
  uint64_t end_offset = 0;
  for (const RecordLocation& record : table->records) {
    check_invariant(end_offset <= record.offset && record.offset < record.get_end_offset(),
                    "records do not overlap");
    end_offset = record.get_end_offset();
  }
  check_invariant(end_offset <= table->segment_size, "records lie within the segment");
  check_invariant(encode_table(kSegmentId, table->segment_size, table->records) == sealed,
                  "a table survives a round trip");
  return true;
}

}  // namespace larkspur::fuzz
